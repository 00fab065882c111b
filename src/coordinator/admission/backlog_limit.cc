#include "coordinator/admission/backlog_limit.h"

#include <algorithm>
#include <chrono>
#include <cmath>
#include <utility>

namespace buftree {

void BacklogLimit::Update(uint64_t drained_bytes, uint64_t backlog_bytes, uint64_t round_bytes,
                          Duration max_duration, Time now) {
  const std::chrono::duration<double> elapsed = now - std::exchange(update_time_, now);
  const double weight = std::exp(-elapsed / max_duration);
  const double drained_rounds =
      static_cast<double>(drained_bytes) / static_cast<double>(round_bytes);
  round_bytes_ = round_bytes;
  recent_rounds_ = (weight * recent_rounds_) + drained_rounds;
  // Few applied bytes show a loss of capacity only if the nodes had work to do.
  const double limit_rounds = backlog_bytes > round_bytes
                                  ? (weight * limit_rounds_) + drained_rounds
                                  : std::max(limit_rounds_, recent_rounds_);
  limit_rounds_ = std::clamp(limit_rounds, 1.0, kMaxRounds);
}

uint64_t BacklogLimit::GetLimitBytes() const {
  return static_cast<uint64_t>(limit_rounds_ * static_cast<double>(round_bytes_));
}

uint64_t BacklogLimit::GetLargeBatchBytes() const {
  return static_cast<uint64_t>(std::min(limit_rounds_, kMaxRounds / 2) *
                               static_cast<double>(round_bytes_));
}

}  // namespace buftree
