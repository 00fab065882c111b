#pragma once

#include <memory>
#include <string>
#include <vector>

#include <arrow/type_fwd.h>

#include "base/status.h"

namespace parquet {
class LogicalType;
class SchemaDescriptor;
class WriterProperties;
}  // namespace parquet

namespace buftree {

// What a file says about the type of a column, of which its plain type (columnar/plain_layout.h) is
// only a part.
struct DeclaredColumn {
  // May have extension types, also as metadata, but none of the layouts that RemoveLayouts removes.
  std::shared_ptr<arrow::Field> field;
  // Empty, or one for each Parquet leaf: a logical type that the plain type does not imply, such as
  // UUID, INTERVAL or a time in UTC, or else null.
  std::vector<std::shared_ptr<const parquet::LogicalType>> leaf_types;

  // Whether the declaration has anything that its plain type lacks.
  bool HasAnnotations() const;
  // Disregards the name and the nullability.
  bool HasEqualType(const DeclaredColumn& other) const;
  // Whether Parquet's INTERVAL is among the leaves.
  bool HasInterval() const;
  std::string FormatType() const;
};

// Returns one for each field of `schema`. `file_schema` is null unless the file is Parquet.
std::vector<DeclaredColumn> ListDeclaredColumns(const arrow::Schema& schema,
                                                const parquet::SchemaDescriptor* file_schema);

// Returns Invalid, naming the column, if Parquet has no type for it.
Status CheckFitsParquet(const std::shared_ptr<arrow::Field>& field);

// `columns` is empty, or has one for each field of `plain_schema`.
Result<std::shared_ptr<parquet::SchemaDescriptor>> MakeParquetSchema(
    const arrow::Schema& plain_schema, const std::vector<DeclaredColumn>& columns,
    const parquet::WriterProperties& properties);

// Returns the metadata of a Parquet file from which Arrow's readers restore what Parquet lacks,
// such as durations and time zones. Returns null if `columns` is empty.
Result<std::shared_ptr<const arrow::KeyValueMetadata>> SerializeDeclaredFields(
    const std::vector<DeclaredColumn>& columns);

}  // namespace buftree
