#include "coordinator/balancing/traffic_planner.h"

#include <algorithm>
#include <cmath>
#include <ranges>
#include <span>
#include <tuple>

#include "block/entry.h"

namespace buftree {
namespace {

// A shard or striping is hot if it alone gives a node this fraction of its fair share.
constexpr double kHotLoad = 0.5;
constexpr size_t kMinHotSamples = 16;
constexpr double kOldestFraction = 0.25;
// A range is moving if this fraction of its newer samples lies beyond all the older ones.
constexpr double kMovingFraction = 0.08;
constexpr ptrdiff_t kMinPrefixStepBytes = 3;
// Smaller moves are not worth a shard.
constexpr double kMinMovedLevel = 0.03;

// Removes the neighbours of a hot key prefix from both ends of `hot_range`. They share far fewer
// bytes with the median key than the prefix's own keys do. A short separator at that step leaves
// the keys that the prefix is yet to get inside the range.
void TrimRange(HotRange& hot_range) {
  std::vector<KeySample>& samples = hot_range.samples;
  KeyRange& range = hot_range.range;
  const size_t count = samples.size();
  const auto count_shared_bytes = [&](size_t index) {
    const std::string& key = samples[index].key;
    return std::ranges::mismatch(key, samples[count / 2].key).in1 - key.begin();
  };
  const auto get_step = [&](size_t index) {
    return std::abs(count_shared_bytes(index) - count_shared_bytes(index - 1));
  };
  const auto trim_bound = [&](size_t first_index, size_t end_index, std::string& bound) {
    const size_t index = std::ranges::max(std::views::iota(first_index, end_index), {}, get_step);
    if (get_step(index) < kMinPrefixStepBytes) return;
    bound = FindShortestSeparator(samples[index - 1].key, samples[index].key);
  };
  trim_bound(1, count / 3, range.lower);
  trim_bound(count - count / 3, count, range.upper);
  std::erase_if(samples, [&](const KeySample& sample) { return !range.Contains(sample.key); });
}

// REQUIRES: `samples` is in key order.
bool IsMoving(std::span<const KeySample> samples) {
  const auto [oldest, newest] = std::ranges::minmax(samples, {}, &KeySample::position);
  const double middle = (oldest.position + newest.position) / 2;
  const auto is_older = [middle](const KeySample& sample) { return sample.position <= middle; };
  const auto reversed = samples | std::views::reverse;
  const ptrdiff_t beyond_count = (std::ranges::find_if(samples, is_older) - samples.begin()) +
                                 (std::ranges::find_if(reversed, is_older) - reversed.begin());
  return static_cast<double>(beyond_count) >
         kMovingFraction * static_cast<double>(samples.size()) / 2;
}

}  // namespace

TrafficPlanner::TrafficPlanner(const ControlState& state, TrafficMonitor& monitor)
    : state_(state), monitor_(monitor), layout_(state.GetLayout()) {
  samples_.reserve(monitor.samples().size());
  for (const KeySample& sample : monitor.samples()) {
    RoutedSample& routed = samples_.emplace_back(&sample, layout_->GetStoredKey(sample.key));
    routed.shard_index = state.directory->FindShard(routed.stored_key);
    routed.striping = layout_->FindStriping(sample.key);
    for (const NodeId node :
         GetLoadedNodes(state.directory->GetShard(routed.shard_index), sample)) {
      samples_by_node_[node].push_back(&routed);
    }
  }
}

std::optional<HotRange> TrafficPlanner::FindHotRange(
    const TrafficMonitor::Overload& overload) const {
  const auto node_samples = samples_by_node_.find(overload.node);
  if (node_samples == samples_by_node_.end()) return std::nullopt;
  const double onset = std::max(overload.onset_position, samples_.front().sample->position);
  const double total_weight = monitor_.position() - onset;

  std::map<size_t, double> shard_weights;
  const RoutedSample* heaviest = nullptr;
  double heaviest_weight = 0;
  for (const RoutedSample* routed : node_samples->second) {
    if (routed->sample->position < onset) continue;
    const double weight = shard_weights[routed->shard_index] += routed->sample->weight;
    if (weight > heaviest_weight) std::tie(heaviest, heaviest_weight) = std::pair(routed, weight);
  }
  if (heaviest == nullptr ||
      heaviest_weight < kHotLoad * monitor_.GetFairShare(overload.node) * total_weight) {
    return std::nullopt;
  }

  HotRange hot_range;
  // The traffic from the overload's onset to the first sample is taken to be like that of the
  // oldest samples.
  hot_range.node_weight = heaviest_weight;
  for (const RoutedSample* routed : node_samples->second) {
    if (routed->sample->position > onset + kOldestFraction * total_weight) break;
    if (routed->shard_index != heaviest->shard_index) continue;
    hot_range.node_weight += routed->sample->weight * (onset - overload.onset_position) /
                             (kOldestFraction * total_weight);
  }
  const std::string& key = heaviest->sample->key;
  if (heaviest->striping != nullptr) {
    hot_range.striping = *heaviest->striping;
    hot_range.range = FromWire(heaviest->striping->range());
  } else {
    // A shard may span several tables, but a striping cannot.
    const KeyRange shard_range =
        state_.directory->GetRange(heaviest->shard_index).Intersect(GetTableRange(GetTableId(key)));
    for (const Layout::Interval& interval : layout_->SplitRange(shard_range)) {
      if (interval.range.Contains(key)) hot_range.range = interval.range;
    }
  }
  for (const RoutedSample& routed : samples_) {
    if (routed.sample->position >= onset && hot_range.range.Contains(routed.sample->key)) {
      hot_range.samples.push_back(*routed.sample);
    }
  }
  if (hot_range.samples.size() < kMinHotSamples) return std::nullopt;
  std::ranges::sort(hot_range.samples, {}, &KeySample::key);
  TrimRange(hot_range);

  // Nothing spreads one key.
  const std::vector<KeySample>& samples = hot_range.samples;
  if (samples[samples.size() / 4].key == samples[samples.size() * 3 / 4].key) return std::nullopt;
  const double copy_count = state_.cluster.replication_factor();
  for (const KeySample& sample : samples) {
    hot_range.load_share += sample.weight * (sample.is_query ? 1 : copy_count) / total_weight;
  }
  hot_range.is_moving = IsMoving(samples);
  hot_range.stored_range = hot_range.range;
  if (hot_range.striping) {
    hot_range.stored_range =
        GetStoredRange(*hot_range.striping, GetStripeIndex(heaviest->stored_key), hot_range.range);
  }
  return hot_range;
}

std::pair<KeyRange, double> TrafficPlanner::CutShard(Samples samples, double weight) const {
  std::ranges::sort(samples, {}, &RoutedSample::stored_key);
  const KeyRange shard_range = state_.directory->GetRange(samples.front()->shard_index);
  std::pair<KeyRange, double> piece = {{shard_range.lower, shard_range.lower}, 0};
  double cumulative_weight = 0;
  for (size_t index = 0; index < samples.size(); ++index) {
    cumulative_weight += samples[index]->sample->weight;
    if (cumulative_weight > weight) break;
    const std::string& key = samples[index]->stored_key;
    if (index + 1 == samples.size()) return {shard_range, cumulative_weight};
    if (const std::string& next = samples[index + 1]->stored_key; next != key) {
      piece = {{shard_range.lower, FindShortestSeparator(key, next)}, cumulative_weight};
    }
  }
  return piece;
}

std::optional<Move> TrafficPlanner::PlanTrafficMove(NodeId node, const NodeLoads& loads) {
  std::map<size_t, Samples> samples_by_shard;
  double node_weight = 0;
  for (const RoutedSample* routed : samples_by_node_[node]) {
    samples_by_shard[routed->shard_index].push_back(routed);
    node_weight += routed->sample->weight;
  }
  std::vector<std::pair<double, NodeId>> targets;
  for (const auto& [other, load] : loads) {
    if (load.is_target && load.incoming_count < 2) {
      targets.emplace_back(monitor_.GetLevel(other), other);
    }
  }
  std::ranges::sort(targets);
  // The updates of a shard with replicas in two groups are relayed twice.
  std::ranges::stable_partition(targets, [&](const auto& target) {
    return GetGroupId(state_, target.second) == GetGroupId(state_, node);
  });
  const double level = monitor_.GetLevel(node);
  for (const auto& [target_level, target] : targets) {
    const double size_ratio = monitor_.GetFairShare(target) / monitor_.GetFairShare(node);
    const double moved_level =
        std::min(level - 1, (level - target_level) * size_ratio / (1 + size_ratio));
    if (moved_level < kMinMovedLevel || target_level > 1) continue;
    Move move{Move::Kind::kTraffic, node, target, node};
    double best_weight = 0;
    for (const auto& [index, samples] : samples_by_shard) {
      const wire::Shard& shard = state_.directory->GetShard(index);
      if (!IsStable(shard) || !ApplyMove(state_, shard, move)) continue;
      if (auto [range, weight] = CutShard(samples, node_weight * moved_level / level);
          weight > best_weight) {
        move.candidates = {std::move(range)};
        best_weight = weight;
      }
    }
    if (best_weight == 0) continue;
    monitor_.AdjustLevel(node, -level * best_weight / node_weight);
    monitor_.AdjustLevel(target, level * best_weight / node_weight / size_ratio);
    return move;
  }
  return std::nullopt;
}

std::vector<wire::Command> PlanScattering(const HotRange& hot_range, ReplicaChooser& chooser) {
  const std::vector<KeySample>& samples = hot_range.samples;
  const size_t piece_count = std::min<size_t>(
      ChooseStripeCount(hot_range.load_share, chooser.node_count()), samples.size());
  std::vector<wire::Command> commands;
  KeyRange piece = hot_range.range;
  for (size_t number = 1; number <= piece_count; ++number) {
    const size_t index = number * samples.size() / piece_count;
    if (index < samples.size() && samples[index - 1].key == samples[index].key) continue;
    piece.upper = index < samples.size()
                      ? FindShortestSeparator(samples[index - 1].key, samples[index].key)
                      : hot_range.range.upper;
    const auto nodes = chooser.ChooseReplicas(1);
    if (!nodes) return {};
    commands.push_back(MakeSetReplicas(piece, *nodes));
    piece.lower = piece.upper;
  }
  return commands;
}

}  // namespace buftree
