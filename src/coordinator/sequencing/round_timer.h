#pragma once

#include <cstdint>
#include <map>

#include "base/runtime.h"
#include "control/state.pb.h"

namespace buftree {

// Measures the time from the planning of each round to its closing. A standby runs it too, so that
// the rounds which a takeover delays are measured in full.
class RoundTimer {
 public:
  // Call after each change of the control state.
  void Update(const wire::ClusterRecord& cluster, uint64_t term, Time now);

  // Returns the number of rounds that were closed in the current term, by the smallest bound that
  // their time does not exceed. Consecutive bounds differ by about 25%.
  const std::map<Duration, uint64_t>& histogram() const { return histogram_; }

 private:
  uint64_t term_ = 0;
  uint64_t planned_round_ = 0;
  // Of the rounds that are not closed.
  std::map<uint64_t, Time> plan_times_;
  std::map<Duration, uint64_t> histogram_;
};

}  // namespace buftree
