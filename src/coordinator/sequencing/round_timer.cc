#include "coordinator/sequencing/round_timer.h"

#include <algorithm>
#include <chrono>
#include <ranges>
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

void RoundTimer::Update(const ControlState& state, Time now) {
  const wire::ClusterRecord& cluster = state.cluster;
  const uint64_t term = state.GetPosition().term();
  const bool is_new_term = std::exchange(term_, term) != term;
  if (is_new_term) {
    histogram_.clear();
    progress_by_round_.clear();
    applied_rounds_.clear();
    applied_histograms_ = {};
    last_node_counts_.clear();
  }
  planned_round_ = std::max(planned_round_, cluster.closed_round());
  while (planned_round_ < cluster.planned_round()) {
    plan_times_[++planned_round_] = now;
    if (is_new_term) continue;
    const auto node_count = static_cast<size_t>(std::ranges::count_if(
        std::views::keys(state.nodes), [&](NodeId node) { return state.IsUp(node); }));
    progress_by_round_[planned_round_] = {.plan_time = now, .node_count = node_count};
  }
  while (!plan_times_.empty() && plan_times_.begin()->first <= cluster.closed_round()) {
    ++histogram_[FindBucketBound(now - plan_times_.begin()->second)];
    plan_times_.erase(plan_times_.begin());
  }
  progress_by_round_.erase(progress_by_round_.begin(),
                           progress_by_round_.upper_bound(cluster.durable_round()));
}

void RoundTimer::RecordAppliedRound(NodeId node, uint64_t applied_round, Time now) {
  uint64_t& previous_round = applied_rounds_[node];
  if (applied_round <= previous_round) return;
  auto entry = progress_by_round_.upper_bound(std::exchange(previous_round, applied_round));
  while (entry != progress_by_round_.end() && entry->first <= applied_round) {
    RoundProgress& progress = entry->second;
    ++progress.applied_count;
    for (auto [percent, histogram] : std::views::zip(kAppliedPercents, applied_histograms_)) {
      if (progress.applied_count == (percent * progress.node_count + 99) / 100) {
        ++histogram[FindBucketBound(now - progress.plan_time)];
      }
    }
    if (progress.applied_count < progress.node_count) {
      ++entry;
      continue;
    }
    ++last_node_counts_[node];
    entry = progress_by_round_.erase(entry);
  }
}

}  // namespace buftree
