#pragma once

#include <cstdint>

namespace buftree {

// What BufferTree::PurgeVersions is waiting for.
enum class PurgeStep : uint8_t {
  kHorizon,
  kMerges,
  // Running readers and the next commit, which end by themselves.
  kPages,
  kDamagedKeys,
  kFrozenSnapshot,
  kSetAsideVersions,
};

}  // namespace buftree
