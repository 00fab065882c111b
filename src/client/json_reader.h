#pragma once

#include <memory>

#include <arrow/io/interfaces.h>

#include "base/status.h"
#include "client/block_reader.h"

namespace buftree {

// Reads one JSON object per line. Numbers keep their spelling, so none is rounded. A field that an
// object lacks is null.
std::unique_ptr<BlockReader> OpenJsonReader(std::shared_ptr<arrow::io::InputStream> stream);

}  // namespace buftree
