#pragma once

#include <cstddef>
#include <memory>
#include <string>
#include <string_view>
#include <vector>

#include <arrow/type.h>

#include "base/bytes.h"
#include "base/status.h"

namespace buftree {

// A key or record is as long as the sum of its columns: the length of a string or binary value,
// and GetFixedWidth for any other.
constexpr size_t kMaxKeyBytes = kKiB;
constexpr size_t kMaxRecordBytes = kMiB;
constexpr size_t kMaxColumnCount = 1024;
constexpr size_t kMaxColumnNameBytes = 255;

// Reserved column names of batches and results.
inline constexpr std::string kOpColumn = "op";
inline constexpr std::string kLimitColumn = "limit";
inline constexpr std::string kOpIndexColumn = "op_index";
inline constexpr std::string kSequenceColumn = "sequence";
inline constexpr std::string kEndColumnPrefix = "end_";

// A "table type" is the one Arrow type that represents a column type. Timestamps have the zone
// "UTC", and decimals are decimal128 up to precision 38 and decimal256 above it.

// Returns the table type for a name such as "uint64" or "decimal(12,2)".
Result<std::shared_ptr<arrow::DataType>> ParseTypeName(std::string_view name);

// The inverse of ParseTypeName. REQUIRES: `type` is a table type.
std::string FormatTypeName(const arrow::DataType& type);

// Returns the table type that holds every value of `type`, or Invalid if there is none. A column of
// the null type becomes a string column.
Result<std::shared_ptr<arrow::DataType>> InferTableType(
    const std::shared_ptr<arrow::DataType>& type);

// Returns the encoded size of a value, or 0 for string and binary.
// REQUIRES: `type` is a table type.
size_t GetFixedWidth(const arrow::DataType& type);

// A valid table definition. Immutable.
class TableSchema {
 public:
  // Parses {"columns": [{"name", "type"}, ...], "key": [name, ...]}, followed by any number of
  // results of FormatAddedColumn.
  static Result<TableSchema> Parse(std::string_view text);

  // Returns the text that adds a value column if it is appended to that of a schema.
  static std::string FormatAddedColumn(const std::string& name, const arrow::DataType& type);

  // Applies InferTableType to every field of `schema`.
  static Result<TableSchema> Infer(const arrow::Schema& schema,
                                   const std::vector<std::string>& key_names);

  // Returns canonical JSON: equal schemas give equal strings. It lists added columns like others,
  // so it does not describe the encoding of values.
  std::string Serialize() const;

  // The columns in declaration order, with table types. Key columns are not nullable.
  const std::shared_ptr<arrow::Schema>& GetArrowSchema() const { return arrow_schema_; }

  // Field indices of the key columns, in key order.
  const std::vector<int>& GetKeyIndices() const { return key_indices_; }

  // Field indices of the other columns, ascending.
  const std::vector<int>& GetValueIndices() const { return value_indices_; }

  // How many of the last columns were added after the table's creation.
  size_t GetAddedColumnCount() const { return added_column_count_; }

 private:
  TableSchema() = default;

  std::shared_ptr<arrow::Schema> arrow_schema_;
  std::vector<int> key_indices_;
  std::vector<int> value_indices_;
  size_t added_column_count_ = 0;
};

}  // namespace buftree
