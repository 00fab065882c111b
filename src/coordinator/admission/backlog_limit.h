#pragma once

#include <cstdint>

#include "base/runtime.h"

namespace buftree {

// Limits the backlog to the bytes that the nodes apply in a given time, within 1 to kMaxRounds full
// rounds. Time is an input.
class BacklogLimit {
 public:
  static constexpr double kMaxRounds = 8;

  // `drained_bytes` have been applied since the last call, after which the backlog was
  // `backlog_bytes`. The backlog may take `max_duration`.
  void Update(uint64_t drained_bytes, uint64_t backlog_bytes, uint64_t round_bytes,
              Duration max_duration, Time now);

  // 0 before the first update.
  uint64_t GetLimitBytes() const;
  // A batch with more bytes of updates would take most of the backlog alone.
  uint64_t GetLargeBatchBytes() const;

 private:
  Time update_time_{};
  uint64_t round_bytes_ = 0;
  // The applied bytes in rounds, with weights that decay with the time constant `max_duration`.
  double recent_rounds_ = 0;
  double limit_rounds_ = kMaxRounds;
};

}  // namespace buftree
