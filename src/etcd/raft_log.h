#pragma once

#include <compare>
#include <cstdint>
#include <filesystem>

#include "base/status.h"

namespace buftree {

// The last entry of a member's Raft log. Raft's vote compares logs in this order.
struct RaftPosition {
  uint64_t term = 0;
  uint64_t index = 0;

  auto operator<=>(const RaftPosition&) const = default;
};

// Reads the end of the write-ahead log in an etcd data directory, up to the first torn or damaged
// record. Returns {0, 0} if there is no log, or if no leader has written to it. etcd may be
// running.
Result<RaftPosition> ReadRaftPosition(const std::filesystem::path& data_directory);

}  // namespace buftree
