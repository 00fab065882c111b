#pragma once

#include <array>
#include <cstdint>

#include "base/runtime.h"
#include "net/rpc.h"

namespace buftree {

// The longest fetches of the last rounds. A substitute repeats the work of a fetch, so it is not
// asked before the time that this work has lately taken. See journal/slow-hosts.md.
class FetchLatency {
 public:
  // A fetch of an earlier round counts for the newest one.
  void RecordFetch(uint64_t round, Duration latency);

  // Returns `timeouts` with a hedge timeout of up to `timeouts.call`. One slow round does not
  // count.
  CallTimeouts ExtendHedgeTimeout(CallTimeouts timeouts) const;

  // Of all recorded fetches.
  uint64_t fetch_count() const { return fetch_count_; }
  Duration total_duration() const { return total_duration_; }

 private:
  uint64_t fetch_count_ = 0;
  Duration total_duration_{};
  uint64_t round_ = 0;
  // Of `round_` and of the two rounds before it.
  std::array<Duration, 3> max_latencies_{};
};

}  // namespace buftree
