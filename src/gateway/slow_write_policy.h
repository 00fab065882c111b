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
  // Marks this gateway as slow. Returns false if one of the next few gateways is not.
  Task<bool> ShouldContinueWrite(uint64_t byte_count);

 private:
  Rpc& rpc_;
  const ControlState& state_;
  // The size of the latest slow write, or 0 once a write of a similar size has been fast.
  uint64_t slow_byte_count_ = 0;
};

}  // namespace buftree
