#pragma once

#include <cstdint>
#include <memory>

#include <arrow/io/type_fwd.h>
#include <arrow/type_fwd.h>
#include <parquet/metadata.h>
#include <parquet/properties.h>

namespace buftree {

// Returns a precision whose width in Parquet a decimal of `precision` is stored with. DuckDB 1.5.1
// misreads a width above 16 bytes that is not a multiple of 8.
int GetStoredPrecision(int precision);

// Encodes `arrays` with the Parquet library, for the types that WriteColumnChunk lacks, such as
// lists. Appends one column chunk for each leaf of `field` to `output` and `row_group`, and returns
// their size before compression. Throws what that library throws.
// REQUIRES: `arrays` has at least one row.
int64_t WriteChunksWithLibrary(const std::shared_ptr<arrow::Field>& field,
                               const arrow::ArrayDataVector& arrays,
                               const std::shared_ptr<parquet::WriterProperties>& properties,
                               parquet::RowGroupMetaDataBuilder& row_group,
                               arrow::io::OutputStream& output);

}  // namespace buftree
