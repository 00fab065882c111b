#pragma once

#include <cstddef>
#include <cstdint>
#include <functional>
#include <memory>
#include <vector>

#include "base/status.h"
#include "sort/block_store.h"

namespace buftree {

struct PrefixStoreOptions {
  // The longest fence key that the wrapped store takes.
  size_t prefix_bytes = 0;
  std::vector<int> key_indices;
  // Blocks with equal prefixes are ordered in memory up to this size, and beyond it in a store of
  // their own.
  uint64_t max_group_bytes = 0;
  std::function<Result<std::unique_ptr<BlockStore>>()> open_group_store;
};

// Adapts a store that orders blocks only by a prefix of their fence keys.
std::unique_ptr<BlockStore> MakePrefixBlockStore(std::unique_ptr<BlockStore> store,
                                                 PrefixStoreOptions options);

}  // namespace buftree
