#include "coordinator/health/starvation_detector.h"

#include <algorithm>
#include <chrono>
#include <functional>
#include <ranges>
#include <utility>

#include <spdlog/spdlog.h>

namespace buftree {
namespace {

using Seconds = std::chrono::duration<double>;

// A lag is excessive above both of these.
constexpr int kMedianLagFactor = 6;
constexpr Duration kMinExcessiveLag = std::chrono::milliseconds(15);
// A node is starved once its lag has been excessive for this fraction of the averaged time. One
// report counts for a limited time, so a single pause is not enough.
constexpr double kStarvedFraction = 1.0 / 3;
constexpr Seconds kAveragedDuration{4};
constexpr Duration kMaxReportDuration = std::chrono::seconds(1);
// A node may lag less only because others do its work, so it stays starved for this long. After
// its data has moved, which is costly to undo, it stays for the second time.
constexpr Duration kStarvationLifetime = std::chrono::seconds(30);
constexpr Duration kReducedCapacityLifetime = std::chrono::minutes(10);
// A node trails if it is more than this many full rounds behind the median node.
constexpr uint64_t kToleratedRoundCount = 2;
constexpr Duration kOverloadDuration = std::chrono::seconds(10);
// Each such time of trailing halves the capacity. Most shortages end sooner than data can move.
constexpr Duration kCapacityHalfLife = std::chrono::minutes(1);
constexpr int64_t kMaxHalvingCount = 3;
// The other nodes need the memory and the disk bandwidth for that work. So at most this fraction of
// a group is starved, and of the cluster unless that is less.
constexpr size_t kGroupDivisor = 2;
constexpr size_t kClusterDivisor = 8;
// At these limits, a node displaces a starved one only with this many times its lag.
constexpr double kDisplacementFactor = 3;

template <typename Value>
Value FindMedian(std::vector<Value> values) {
  const auto middle = values.begin() + std::ssize(values) / 2;
  std::ranges::nth_element(values, middle);
  return *middle;
}

}  // namespace

void StarvationDetector::StartTerm(Time now) {
  nodes_.clear();
  starved_nodes_.assign_range(state_.cluster.starved_nodes());
  for (const NodeId node : starved_nodes_) {
    nodes_[node].starvation_end_time = now + kStarvationLifetime;
  }
}

Duration StarvationDetector::Node::AddReport(const wire::ProcessReport& report, Time now) {
  const wire::NodeUsage& usage = report.usage();
  const bool is_first = std::exchange(incarnation, report.incarnation()) != report.incarnation();
  if (!is_first && usage.loop_lag_sample_count() <= sample_count) return {};
  const uint64_t last_count = std::exchange(sample_count, usage.loop_lag_sample_count());
  const uint64_t last_lag = std::exchange(lag_microseconds, usage.loop_lag_microseconds());
  const Duration elapsed = now - std::exchange(sample_time, now);
  if (is_first) return {};
  lag = Duration((lag_microseconds - last_lag) / (sample_count - last_count));
  return std::min(elapsed, kMaxReportDuration);
}

void StarvationDetector::Node::UpdateState(Duration elapsed, bool is_lag_excessive,
                                           bool is_trailing, Time now) {
  const double weight = elapsed / kAveragedDuration;
  mean_lag_seconds += weight * (Seconds(lag).count() - mean_lag_seconds);
  excessive_fraction += weight * ((is_lag_excessive ? 1 : 0) - excessive_fraction);
  if (now >= starvation_end_time) trailing_duration = {};
  if (excessive_fraction <= kStarvedFraction) return;
  if (is_trailing) trailing_duration += elapsed;
  starvation_end_time = now + (trailing_duration >= kCapacityHalfLife ? kReducedCapacityLifetime
                                                                      : kStarvationLifetime);
}

void StarvationDetector::Update(const std::vector<const wire::ProcessReport*>& reports,
                                uint64_t round_bytes, Time now) {
  if (state_.cluster.group_size() == 0 || reports.empty()) return;
  std::vector<Duration> elapsed_times;
  std::vector<Duration> lags;
  std::vector<uint64_t> applied_rounds;
  for (const wire::ProcessReport* report : reports) {
    Node& node = nodes_[report->id()];
    elapsed_times.push_back(node.AddReport(*report, now));
    lags.push_back(node.lag);
    applied_rounds.push_back(report->applied_round());
  }
  const Duration max_lag =
      std::max(kMedianLagFactor * FindMedian(std::move(lags)), kMinExcessiveLag);
  const uint64_t median_bytes = state_.GetPlannedBytes(FindMedian(std::move(applied_rounds)));
  for (const auto& [report, elapsed] : std::views::zip(reports, elapsed_times)) {
    if (elapsed == Duration::zero()) continue;
    Node& node = nodes_.at(report->id());
    const bool is_trailing =
        state_.IsStarved(report->id()) &&
        state_.GetPlannedBytes(report->applied_round()) + (kToleratedRoundCount * round_bytes) <
            median_bytes;
    const bool was_overloaded = IsOverloaded(report->id());
    node.UpdateState(elapsed, node.lag > max_lag, is_trailing, now);
    if (IsOverloaded(report->id()) && !was_overloaded) {
      spdlog::warn("node {} lacks the CPU time for its share of the operations", report->id());
    }
  }
  SelectNodes(now);
}

Duration StarvationDetector::GetTrailingDuration(NodeId node) const {
  const auto entry = nodes_.find(node);
  return entry != nodes_.end() ? entry->second.trailing_duration : Duration::zero();
}

bool StarvationDetector::IsOverloaded(NodeId node) const {
  return GetTrailingDuration(node) >= kOverloadDuration;
}

double StarvationDetector::GetCapacity(NodeId node) const {
  return 1.0 / (1 << std::min(GetTrailingDuration(node) / kCapacityHalfLife, kMaxHalvingCount));
}

void StarvationDetector::SelectNodes(Time now) {
  const std::vector<NodeId> previous_nodes = std::exchange(starved_nodes_, {});
  std::vector<std::pair<double, NodeId>> candidates;
  for (const auto& [id, node] : nodes_) {
    if (now >= node.starvation_end_time) continue;
    const double factor = std::ranges::binary_search(previous_nodes, id) ? kDisplacementFactor : 1;
    candidates.emplace_back(factor * node.mean_lag_seconds, id);
  }
  std::ranges::sort(candidates, std::greater());
  const size_t max_count = std::max<size_t>(state_.nodes.size() / kClusterDivisor,
                                            state_.cluster.group_size() / kGroupDivisor);
  std::map<NodeId, size_t> counts_by_group;
  for (const NodeId node : std::views::values(candidates)) {
    if (starved_nodes_.size() == max_count) break;
    if (++counts_by_group[state_.GetGroup(node).first] >
        state_.GetGroupMembers(node).size() / kGroupDivisor) {
      continue;
    }
    starved_nodes_.push_back(node);
    if (std::ranges::binary_search(previous_nodes, node)) continue;
    spdlog::warn("node {} is short of CPU time: its event loop lags by {:.0f} ms", node,
                 1000 * nodes_.at(node).mean_lag_seconds);
  }
  std::ranges::sort(starved_nodes_);
  for (const NodeId node : previous_nodes) {
    if (std::ranges::binary_search(starved_nodes_, node)) continue;
    spdlog::info("node {} no longer counts as short of CPU time", node);
  }
}

}  // namespace buftree
