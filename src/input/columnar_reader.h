#pragma once

#include <memory>
#include <string>
#include <vector>

#include <arrow/io/interfaces.h>

#include "base/status.h"
#include "input/block_reader.h"

namespace buftree {

// Readers of the formats that state their column types.

// `ignored_columns` are returned too, but may hold dates of another calendar.
Result<std::unique_ptr<BlockReader>> OpenParquetReader(
    const std::shared_ptr<arrow::io::RandomAccessFile>& contents,
    const std::vector<std::string>& ignored_columns);

// Each record batch is read whole into `pool`.
Result<std::unique_ptr<BlockReader>> OpenIpcFileReader(
    const std::shared_ptr<arrow::io::RandomAccessFile>& file, arrow::MemoryPool* pool);

// `file` may be compressed.
Result<std::unique_ptr<BlockReader>> OpenIpcStreamReader(
    const std::shared_ptr<arrow::io::RandomAccessFile>& file, arrow::MemoryPool* pool);

}  // namespace buftree
