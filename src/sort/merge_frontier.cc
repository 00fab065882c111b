#include "sort/merge_frontier.h"

#include <algorithm>
#include <ranges>

#include "sort/row_size.h"
#include "sort/sort_key.h"

namespace buftree {

void MergeFrontier::AddBlock(RunBlock block) {
  new_bytes_ += block.byte_count;
  const std::pair position(block.fence.run_id, block.fence.block_index);
  blocks_.emplace(position, std::move(block));
}

MergeWindow MergeFrontier::TakeWindow(const BlockFence* next_fence) {
  MergeWindow window;
  for (auto entry = blocks_.begin(); entry != blocks_.end();) {
    RunBlock& block = entry->second;
    RowSlice& slice = block.slice;
    const uint32_t end = next_fence == nullptr ? slice.end : FindWindowEnd(block, *next_fence);
    if (end > slice.begin) {
      const uint64_t byte_count = ComputeRowBytes(*slice.rows, slice.begin, end);
      window.slices.push_back({slice.rows, std::exchange(slice.begin, end), end});
      window.byte_count += byte_count;
    }
    entry = slice.size() == 0 ? blocks_.erase(entry) : std::next(entry);
  }
  new_bytes_ = 0;
  return window;
}

uint32_t MergeFrontier::FindWindowEnd(const RunBlock& block, const BlockFence& next_fence) const {
  // No whole key equals a truncated one, because no key is a prefix of another.
  const bool takes_equal_keys = block.fence.run_id <= next_fence.run_id;
  const SortKeyEncoder encoder(*block.slice.rows, key_indices_);
  const auto precedes_fence = [&](uint32_t row) {
    const int order = encoder.EncodeKey(row).compare(next_fence.key);
    return order < 0 || (order == 0 && takes_equal_keys);
  };
  if (precedes_fence(block.slice.end - 1)) return block.slice.end;
  return *std::ranges::partition_point(std::views::iota(block.slice.begin, block.slice.end),
                                       precedes_fence);
}

}  // namespace buftree
