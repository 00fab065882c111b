#include "coordinator/sequencing/round_timer.h"

#include <algorithm>
#include <chrono>
#include <utility>

namespace buftree {
namespace {

Duration FindBucketBound(Duration duration) {
  for (Duration unit = std::chrono::microseconds(10);; unit *= 10) {
    for (const int factor : {100, 125, 160, 200, 250, 320, 400, 500, 630, 800}) {
      if (duration <= factor * unit) return factor * unit;
    }
  }
}

}  // namespace

void RoundTimer::Update(const wire::ClusterRecord& cluster, uint64_t term, Time now) {
  if (std::exchange(term_, term) != term) histogram_.clear();
  planned_round_ = std::max(planned_round_, cluster.closed_round());
  while (planned_round_ < cluster.planned_round()) plan_times_[++planned_round_] = now;
  while (!plan_times_.empty() && plan_times_.begin()->first <= cluster.closed_round()) {
    ++histogram_[FindBucketBound(now - plan_times_.begin()->second)];
    plan_times_.erase(plan_times_.begin());
  }
}

}  // namespace buftree
