#pragma once

#include <cstdint>

#include "base/task.h"
#include "control/control_state.h"
#include "net/rpc.h"

namespace buftree {

// Decides whether a segment write that progresses, but has exceeded its timeout, continues. A
// refusal moves the client to another gateway, which helps only if that one is faster.
class SlowWritePolicy {
 public:
  SlowWritePolicy(Rpc& rpc, const ControlState& state);

  // For a write of `byte_count` bytes that has succeeded within its timeout.
  void RecordFastWrite(uint64_t byte_count);
  // Marks this gateway as slow. Returns false if a nearby gateway is known to be fast, or if one
  // has not been tried and the client has not yet tried as many as it will.
  Task<bool> ShouldContinueWrite(uint64_t byte_count);

 private:
  uint64_t GetFastByteCount() const;

  Rpc& rpc_;
  const ControlState& state_;
  // The size of the latest slow write, or 0 once a write of a similar size has been fast.
  uint64_t slow_byte_count_ = 0;
  uint64_t fast_byte_count_ = 0;
  Time fast_write_time_{};
};

}  // namespace buftree
