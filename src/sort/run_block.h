#pragma once

#include <compare>
#include <cstdint>
#include <string>
#include <vector>

#include "sort/row_slice.h"

namespace buftree {

// The position of a block's first row in the output. A *run* is a sorted piece of the input, and
// run ids ascend in input order.
struct BlockFence {
  // A prefix of that row's key from SortKeyEncoder, which no earlier row of the run exceeds.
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
