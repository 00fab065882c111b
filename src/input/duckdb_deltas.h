#pragma once

#include <memory>

#include <parquet/file_reader.h>

namespace buftree {

// DuckDB computes the deltas of 32-bit integers in 64 bits, which Arrow's 32-bit decoder rejects.
// If DuckDB wrote `file`, the result decodes such pages in 64 bits and yields them as plain pages.
// The result must not be used with PreBuffer, which assumes the library's own implementation.
std::unique_ptr<parquet::ParquetFileReader> TranscodeDuckDbDeltas(
    std::unique_ptr<parquet::ParquetFileReader> file);

}  // namespace buftree
