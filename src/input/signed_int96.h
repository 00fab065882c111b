#pragma once

#include <memory>

#include <parquet/file_reader.h>

namespace buftree {

// Spark stores INT96 timestamps before 4713 BC, and by an overflow those after the year 287564,
// with a negative day and negative nanoseconds. Arrow decodes both fields as unsigned. In the
// result, such values are those that Arrow converts to Spark's microseconds; see TranscodePages.
// REQUIRES: the timestamps are whole microseconds, and are read in that unit.
std::unique_ptr<parquet::ParquetFileReader> TranscodeSignedInt96(
    std::unique_ptr<parquet::ParquetFileReader> file);

}  // namespace buftree
