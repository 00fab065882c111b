#pragma once

#include <cstdint>

#include "control/control_state.h"

namespace buftree {

// Holds commits back while the backlog, the committed operations that no closed round includes, is
// over its limit.
//
// A batch that is large next to the limit does not shut the other clients out. It raises the limit
// by its own size, and that allowance shrinks at half the pace at which the backlog drains.
class Admission {
 public:
  // Call before each entry is built. `round_bytes` is the byte limit of a round.
  void Update(const ControlState& state, uint64_t closed_round, uint64_t round_bytes);

  // Returns whether a batch may commit now, and if so counts it in the backlog.
  bool AdmitBatch(uint64_t update_bytes);

  uint64_t backlog_bytes() const { return backlog_bytes_; }
  uint64_t limit_bytes() const { return base_limit_bytes_ + allowance_bytes_; }

 private:
  uint64_t closed_bytes_ = 0;
  uint64_t backlog_bytes_ = 0;
  uint64_t base_limit_bytes_ = 0;
  uint64_t allowance_bytes_ = 0;
};

}  // namespace buftree
