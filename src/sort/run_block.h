#pragma once

#include <compare>
#include <cstddef>
#include <cstdint>
#include <string>
#include <vector>

#include "base/bytes.h"
#include "sort/row_slice.h"

namespace buftree {

// The merge holds all blocks whose keys share a prefix of this size in memory.
inline constexpr size_t kMaxFenceKeyBytes = 64 * kKiB;

// The position of a block's first row in the output. A *run* is a sorted piece of the input, and
// run ids ascend in input order.
struct BlockFence {
  // From SortKeyEncoder, truncated to kMaxFenceKeyBytes.
  std::string key;
  uint64_t run_id = 0;
  uint32_t block_index = 0;

  auto operator<=>(const BlockFence&) const = default;
};

// Consecutive rows of a run.
struct RunBlock {
  BlockFence fence;
  RowSlice slice;
  // The rows' size in memory.
  uint64_t byte_count = 0;
};

}  // namespace buftree
