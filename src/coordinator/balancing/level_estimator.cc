#include "coordinator/balancing/level_estimator.h"

#include <algorithm>
#include <cstddef>
#include <ranges>
#include <set>
#include <utility>
#include <vector>

#include "base/data_scale.h"

namespace buftree {
namespace {

// Averages span packed updates of this many times the stored bytes, which is several merges of
// every leaf.
constexpr double kAveragedTurnover = 2;
// A node's bytes differ from their long-run mean by up to this fraction of its buffered bytes, and
// by no more than kMaxMergeNoise of the total.
constexpr double kMergeNoisePerBufferedByte = 0.25;
constexpr double kMaxMergeNoise = 0.125;
// A tree cannot measure the updates that it has yet to sort. They take at most this fraction of the
// node's memory.
constexpr uint64_t kUnsortedMemoryDivisor = 32;
// A node oscillates if it has had the same roles this often in its latest changes, during updates
// of at most this fraction of the stored bytes. One return can be the end of a handover.
constexpr ptrdiff_t kOscillationCount = 3;
constexpr size_t kMaxRoleHashCount = 32;
constexpr double kMaxOscillationTurnover = 0.05;

struct Measurement {
  NodeId node = 0;
  // Stored and queried, extrapolated to the foremost node's round.
  std::array<double, 2> byte_counts{};
  // The most by which the stored bytes can be too low, and too high.
  double missing_bytes = 0;
  double surplus_bytes = 0;
};

// `share` is the fraction of all updates that a node stores.
Measurement MakeMeasurement(const ControlState& state, NodeId node, const NodeLoad& load,
                            uint64_t planned_bytes, double share) {
  const auto applied_bytes = static_cast<double>(state.GetPlannedBytes(load.usage.applied_round()));
  const double lag_bytes = static_cast<double>(planned_bytes) - applied_bytes;
  const double unflushed_bytes =
      applied_bytes - static_cast<double>(state.GetPlannedBytes(load.durable_round));
  const uint64_t max_unsorted_bytes =
      ScaleDataBytes(state.nodes.at(node).process().memory_bytes()) / kUnsortedMemoryDivisor;
  // The rounds that the node lacks are assumed to add as much per byte as all earlier ones did.
  const double factor = applied_bytes > 0 ? 1 + lag_bytes / applied_bytes : 1;
  // The tree may hold any part of the next round.
  const double next_round_bytes =
      static_cast<double>(state.GetPlannedBytes(load.usage.applied_round() + 1)) - applied_bytes;
  return {node,
          {factor * static_cast<double>(load.usage.stored_bytes()),
           factor * static_cast<double>(load.usage.queried_bytes())},
          share * lag_bytes +
              std::clamp(share * unflushed_bytes, 0.0, static_cast<double>(max_unsorted_bytes)),
          factor * share * next_round_bytes};
}

double EstimateMergeNoise(const wire::NodeUsage& usage) {
  return std::min(kMaxMergeNoise,
                  kMergeNoisePerBufferedByte * static_cast<double>(usage.buffered_bytes()) /
                      static_cast<double>(std::max<uint64_t>(usage.stored_bytes(), 1)));
}

// Returns the nodes with stored keys that a striping has replaced, and will drop when it settles.
std::set<NodeId> FindNodesWithFrozenKeys(const ControlState& state) {
  std::set<NodeId> nodes;
  for (const wire::LayoutChange& change : state.layout_changes) {
    // The stripes of a cold range leave in small steps.
    if (change.striping().stripe_count() <= 1) continue;
    for (const Layout::Interval& interval :
         state.settled_layout.SplitRange(FromWire(change.striping().range()))) {
      for (const KeyRange& range : interval.GetStoredRanges()) {
        for (const size_t index : state.directory->FindShards(range)) {
          nodes.insert_range(GetLastingNodes(state.directory->GetShard(index)));
        }
      }
    }
  }
  return nodes;
}

}  // namespace

void LevelEstimator::History::AddProgress(Progress progress, double retained_fraction) {
  const Progress last = std::exchange(last_progress, progress);
  // A restart resets the node's counter.
  if (retained_fraction == 0 || progress.applied_bytes < last.applied_bytes) {
    recent_progress = {};
    return;
  }
  for (double Progress::* field : {&Progress::applied_bytes, &Progress::planned_bytes}) {
    recent_progress.*field =
        retained_fraction * recent_progress.*field + progress.*field - last.*field;
  }
}

void LevelEstimator::NarrowByTraffic(double mean_bytes, double round_bytes,
                                     NodeLevels& levels) const {
  Progress total;
  for (const History& history : std::views::values(histories_)) {
    total.applied_bytes += history.recent_progress.applied_bytes;
    total.planned_bytes += history.recent_progress.planned_bytes;
  }
  if (total.applied_bytes <= 0) return;
  for (auto& [node, level] : levels) {
    const History& history = histories_.at(node);
    const auto [applied_bytes, planned_bytes] = history.recent_progress;
    if (planned_bytes <= round_bytes) continue;
    // Each report may include a part of the next round.
    const double scaled_bytes = applied_bytes * total.planned_bytes / total.applied_bytes;
    const double min_ratio = scaled_bytes / (planned_bytes + round_bytes);
    const double max_ratio = scaled_bytes / (planned_bytes - round_bytes);
    const double stored_ratio = history.ratios[0].latest;
    const ByteBounds stored = {mean_bytes * std::min(stored_ratio, min_ratio),
                               mean_bytes * std::max(stored_ratio, max_ratio)};
    level.stored = {std::max(level.stored.lower, std::min(stored.lower, level.stored.upper)),
                    std::min(level.stored.upper, std::max(stored.upper, level.stored.lower))};
  }
}

NodeLevels LevelEstimator::EstimateLevels(const ControlState& state, const NodeLoads& loads,
                                          uint32_t round_window) {
  std::vector<NodeId> nodes;
  uint64_t foremost_round = 0;
  for (const auto& [node, load] : loads) {
    if (!state.IsActiveAndNotDown(node) || load.usage.control_index() == 0) continue;
    nodes.push_back(node);
    foremost_round = std::max(foremost_round, load.usage.applied_round());
  }
  const bool has_same_nodes = std::ranges::equal(std::views::keys(histories_), nodes);
  std::erase_if(histories_,
                [&](const auto& entry) { return !std::ranges::binary_search(nodes, entry.first); });
  if (nodes.empty()) return {};

  const auto node_count = static_cast<double>(nodes.size());
  const double copy_count = state.cluster.replication_factor();
  const uint64_t planned_bytes = state.GetPlannedBytes(foremost_round);
  std::vector<Measurement> measurements;
  std::array<double, 2> means = {1, 1};
  for (const NodeId node : nodes) {
    const Measurement& measurement = measurements.emplace_back(
        MakeMeasurement(state, node, loads.at(node), planned_bytes, copy_count / node_count));
    for (const size_t index : {0, 1}) means[index] += measurement.byte_counts[index] / node_count;
  }
  const uint64_t new_bytes = planned_bytes - std::min(planned_bytes, planned_bytes_);
  planned_bytes_ = planned_bytes;
  const double turnover = std::min(
      kAveragedTurnover, static_cast<double>(new_bytes) * copy_count / node_count / means[0]);

  recent_turnover_ += turnover;
  if (!has_same_nodes || recent_turnover_ > kMaxOscillationTurnover) {
    recent_turnover_ = 0;
    for (History& history : std::views::values(histories_)) history.recent_role_hashes.clear();
  }

  NodeLevels levels;
  for (const Measurement& measurement : measurements) {
    const NodeLoad& load = loads.at(measurement.node);
    const auto [entry, is_new] = histories_.try_emplace(measurement.node);
    History& history = entry->second;
    if (std::exchange(history.replica_role_hash, load.replica_role_hash) !=
            load.replica_role_hash ||
        is_new) {
      history.change_index = state.cluster.index();
      std::vector<uint64_t>& hashes = history.recent_role_hashes;
      if (hashes.size() == kMaxRoleHashCount) hashes.erase(hashes.begin());
      hashes.push_back(load.replica_role_hash);
    }
    NodeLevel& level = levels[measurement.node];
    level.is_oscillating =
        std::ranges::count(history.recent_role_hashes, load.replica_role_hash) >= kOscillationCount;
    level.is_current = load.usage.control_index() >= history.change_index;
    level.is_lagging = load.usage.applied_round() + round_window < foremost_round;
    // What a move adds or removes cannot be told from noise, so the averages start again.
    const bool is_changing = !level.is_current || load.incoming_count > 0;
    const bool is_shifted = std::exchange(history.was_changing, is_changing) || is_changing;
    history.turnover = is_shifted ? 0 : std::min(kAveragedTurnover, history.turnover + turnover);
    history.AddProgress({static_cast<double>(load.usage.applied_bytes()),
                         static_cast<double>(state.GetPlannedBytes(load.usage.applied_round()))},
                        is_shifted ? 0 : 1 - turnover / kAveragedTurnover);

    for (const size_t index : {0, 1}) {
      const double byte_count = measurement.byte_counts[index];
      Ratio& ratio = history.ratios[index];
      ratio.latest = byte_count / means[index];
      if (is_shifted) {
        ratio.average = ratio.latest;
      } else if (turnover > 0) {
        ratio.average += (ratio.latest - ratio.average) * turnover / history.turnover;
      }
      const double noise = EstimateMergeNoise(load.usage);
      ratio.average =
          std::clamp(ratio.average, (1 - noise) * ratio.latest, (1 + noise) * ratio.latest);
      const double error = noise * byte_count * (1 - history.turnover / kAveragedTurnover);
      const double average = ratio.average * means[index];
      const double divisor = index == 0 ? 1 : copy_count;
      (index == 0 ? level.stored : level.queried) = {
          average - error - measurement.surplus_bytes / divisor,
          average + error + measurement.missing_bytes / divisor};
    }
  }
  const uint64_t round_bytes =
      planned_bytes - state.GetPlannedBytes(std::max<uint64_t>(foremost_round, 1) - 1);
  NarrowByTraffic(means[0], static_cast<double>(round_bytes), levels);
  for (const NodeId node : FindNodesWithFrozenKeys(state)) {
    const auto level = levels.find(node);
    if (level != levels.end()) level->second.stored.lower = level->second.queried.lower = 0;
  }
  return levels;
}

}  // namespace buftree
