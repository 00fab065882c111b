#pragma once

#include <memory>

#include <arrow/io/interfaces.h>

#include "base/status.h"

namespace buftree {

// Returns the contents of `file`, decompressed if they start as gzip, zstd, LZ4 or bzip2. Reads
// fail if the last of any number of compressed streams is incomplete.
Result<std::shared_ptr<arrow::io::InputStream>> OpenDecompressed(
    const std::shared_ptr<arrow::io::RandomAccessFile>& file);

}  // namespace buftree
