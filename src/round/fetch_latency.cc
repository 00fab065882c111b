#include "round/fetch_latency.h"

#include <algorithm>

namespace buftree {

void FetchLatency::RecordFetch(uint64_t round, Duration latency) {
  ++fetch_count_;
  total_duration_ += latency;
  if (round > round_) {
    round_ = round;
    max_latencies_ = {Duration::zero(), max_latencies_[0], max_latencies_[1]};
  }
  max_latencies_[0] = std::max(max_latencies_[0], latency);
}

CallTimeouts FetchLatency::ExtendHedgeTimeout(CallTimeouts timeouts) const {
  timeouts.hedge =
      std::clamp(std::min(max_latencies_[1], max_latencies_[2]), timeouts.hedge, timeouts.call);
  return timeouts;
}

}  // namespace buftree
