#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "base/status.h"

namespace buftree {

// The end of the control log. Both fields are 0 while the log is empty.
struct LogHead {
  uint64_t term = 0;
  uint64_t index = 0;

  bool operator==(const LogHead&) const = default;
};

struct ControlCheckpoint {
  uint64_t index = 0;  // The last entry that `contents` includes.
  std::string contents;
};

// Linearizable, durable storage for the control log. Calls block for a bounded time, so they
// belong in Runtime::RunBlocking. Thread-safe.
class ControlStore {
 public:
  virtual ~ControlStore() = default;

  virtual Result<LogHead> ReadHead() = 0;

  // If the head equals `expected`, atomically stores `entry` at expected.index + 1, sets the head
  // to {term, expected.index + 1} and returns true. Otherwise returns false. After an error, the
  // append may have happened or may still happen.
  // REQUIRES: `entry` is at most 1 MiB.
  virtual Result<bool> CompareAndAppend(LogHead expected, uint64_t term,
                                        const std::string& entry) = 0;

  // Returns consecutive entries from `first_index`: at least one, but not necessarily all. Returns
  // none if that entry does not exist yet or a checkpoint has replaced it.
  virtual Result<std::vector<std::string>> ReadEntries(uint64_t first_index) = 0;

  // Atomically replaces any older checkpoint, then deletes the entries that this one includes.
  // `contents` may have any size. Safe against concurrent calls from other processes.
  virtual Status WriteCheckpoint(const ControlCheckpoint& checkpoint) = 0;

  virtual Result<std::optional<ControlCheckpoint>> ReadCheckpoint() = 0;
};

}  // namespace buftree
