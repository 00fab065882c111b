#pragma once

#include <cstdint>
#include <string_view>
#include <vector>

namespace buftree {

// Returns the byte offsets of the entries of `packed`, in entry order.
// REQUIRES: `packed` is valid, is in ascending stamp order and is shorter than 4 GiB.
std::vector<uint32_t> SortEntryOffsets(std::string_view packed);

}  // namespace buftree
