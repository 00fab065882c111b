#pragma once

#include <cstddef>
#include <string_view>

#include "base/status.h"
#include "tree/storage/extent.h"

namespace buftree::tree {

// Returns a corruption error unless `bytes` are the contents of the extent's granule `granule`.
// The first call for a granule of an extent without a write number compares it with the index, and
// records its checksum for the later calls. A valid block that contradicts the index makes a
// running ChecksumMigration fail. Thread-safe. REQUIRES: !extent.IsResident().
Status VerifyGranule(const Extent& extent, size_t granule, std::string_view bytes);

}  // namespace buftree::tree
