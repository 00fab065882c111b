#pragma once

#include <memory>

#include <parquet/column_page.h>
#include <parquet/file_reader.h>
#include <parquet/schema.h>

namespace buftree {

// Returns `page`, which is decompressed, or its replacement. May throw ParquetException.
using PageTranscoder = std::shared_ptr<parquet::Page> (*)(std::shared_ptr<parquet::Page> page,
                                                          const parquet::ColumnDescriptor& column);

// Returns `file` with `transcode` applied to each page of the columns of `type`. The result must
// not be used with PreBuffer, which assumes the library's own implementation.
std::unique_ptr<parquet::ParquetFileReader> TranscodePages(
    std::unique_ptr<parquet::ParquetFileReader> file, parquet::Type::type type,
    PageTranscoder transcode);

// Returns the size of the repetition and definition levels, which precede the values.
int CountLevelBytes(const parquet::DataPageV1& page, const parquet::ColumnDescriptor& column);

}  // namespace buftree
