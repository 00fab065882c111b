#pragma once

#include <memory>

#include <arrow/io/interfaces.h>

// Arrow's IPC readers use their memory pool only to decompress. These wrappers also allocate the
// buffers that are read from it.

namespace buftree {

std::shared_ptr<arrow::io::RandomAccessFile> MakePooledFile(
    std::shared_ptr<arrow::io::RandomAccessFile> file, arrow::MemoryPool* pool);

std::shared_ptr<arrow::io::InputStream> MakePooledStream(
    std::shared_ptr<arrow::io::InputStream> stream, arrow::MemoryPool* pool);

}  // namespace buftree
