#pragma once

#include <cstddef>
#include <cstdint>
#include <span>
#include <vector>

namespace buftree {

// Returns the share of each range, so that the shares have about equal sums of `byte_counts`.
// Ranges of equal size rotate over the shares.
std::vector<size_t> AssignShares(std::span<const uint64_t> byte_counts, size_t share_count);

// The same, but each share has consecutive ranges, and the shares ascend.
std::vector<size_t> AssignConsecutiveShares(std::span<const uint64_t> byte_counts,
                                            size_t share_count);

}  // namespace buftree
