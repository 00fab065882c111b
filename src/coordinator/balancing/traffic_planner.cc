#include "coordinator/balancing/traffic_planner.h"

#include <algorithm>
#include <cmath>
#include <ranges>
#include <span>
#include <tuple>

#include "block/entry.h"
#include "record/key_codec.h"

namespace buftree {
namespace {

// A shard or striping is hot if it alone gives a node this fraction of its fair share.
constexpr double kHotLoad = 0.5;
constexpr size_t kMinHotSamples = 16;
constexpr double kOldestFraction = 0.25;
// A range is moving if this fraction of its newer samples lies beyond all the older ones.
constexpr double kMovingFraction = 0.08;
constexpr ptrdiff_t kMinPrefixStepBytes = 3;
// The neighbours at each end of a hot range leave its node at most this fraction of its fair share.
constexpr double kMaxNeighbourLoad = 0.25;
// Smaller moves are not worth a shard.
constexpr double kMinMovedLevel = 0.03;

// Returns the prefix of `median_key` that separates the hot keys from their neighbours at one end
// of a range. Those share far fewer bytes with `median_key`. The prefix is short, so that it
// includes the keys that are yet to come. `samples` begins at that end, and `bound`, if set, counts
// as a neighbour before them.
std::optional<std::string> FindHotPrefix(const std::ranges::sized_range auto& samples,
                                         const std::string& median_key, const std::string* bound,
                                         double max_neighbour_weight) {
  const auto count_shared_bytes = [&](const std::string& key) {
    return std::ranges::mismatch(key, median_key).in1 - key.begin();
  };
  std::optional<std::string> prefix;
  ptrdiff_t min_step = kMinPrefixStepBytes;
  ptrdiff_t outer_size = count_shared_bytes(bound != nullptr ? *bound : samples.front().key);
  for (const KeySample& sample : samples | std::views::take(samples.size() / 3)) {
    const ptrdiff_t size = count_shared_bytes(sample.key);
    if (size - outer_size >= min_step) {
      min_step = size - outer_size + 1;
      prefix = median_key.substr(0, outer_size + kMinPrefixStepBytes - 1);
    }
    outer_size = size;
    max_neighbour_weight -= sample.weight;
    if (max_neighbour_weight < 0) break;
  }
  return prefix;
}

// Removes the neighbours of a hot key prefix from both ends of `hot_range`.
void TrimRange(HotRange& hot_range, double max_neighbour_weight) {
  std::vector<KeySample>& samples = hot_range.samples;
  KeyRange& range = hot_range.range;
  const std::string& median_key = samples[samples.size() / 2].key;
  // Each remainder of a striping keeps all its stripes, so only sampled neighbours justify one.
  const bool is_striped = hot_range.striping.has_value();
  if (auto prefix = FindHotPrefix(samples, median_key, is_striped ? nullptr : &range.lower,
                                  max_neighbour_weight)) {
    range.lower = *std::move(prefix);
  }
  if (auto prefix = FindHotPrefix(samples | std::views::reverse, median_key,
                                  is_striped ? nullptr : &range.upper, max_neighbour_weight)) {
    range.upper = std::min(range.upper, GetPrefixEnd(*std::move(prefix)));
  }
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

std::vector<HotRange> TrafficPlanner::FindHotRanges(
    const TrafficMonitor::Overload& overload) const {
  const auto node_samples = samples_by_node_.find(overload.node);
  if (node_samples == samples_by_node_.end()) return {};
  const double onset = std::max(overload.onset_position, samples_.front().sample->position);
  const double total_weight = monitor_.position() - onset;
  const double fair_share = monitor_.GetFairShare(overload.node);

  struct ShardTraffic {
    const RoutedSample* member = nullptr;
    double weight = 0;
    double oldest_weight = 0;
  };
  std::map<size_t, ShardTraffic> traffic_by_shard;
  for (const RoutedSample* routed : node_samples->second) {
    const KeySample& sample = *routed->sample;
    if (sample.position < onset) continue;
    ShardTraffic& traffic = traffic_by_shard[routed->shard_index];
    traffic.member = routed;
    traffic.weight += sample.weight;
    if (sample.position <= onset + kOldestFraction * total_weight) {
      traffic.oldest_weight += sample.weight;
    }
  }
  std::vector<HotRange> hot_ranges;
  for (const ShardTraffic& traffic : std::views::values(traffic_by_shard)) {
    if (traffic.weight < kHotLoad * fair_share * total_weight) continue;
    std::optional<HotRange> hot_range = DescribeHotRange(*traffic.member, onset, fair_share);
    if (!hot_range) continue;
    // The traffic from the overload's onset to the first sample is taken to be like that of the
    // oldest samples.
    hot_range->node_weight = traffic.weight + traffic.oldest_weight *
                                                  (onset - overload.onset_position) /
                                                  (kOldestFraction * total_weight);
    hot_ranges.push_back(*std::move(hot_range));
  }
  return hot_ranges;
}

std::optional<HotRange> TrafficPlanner::DescribeHotRange(const RoutedSample& member, double onset,
                                                         double fair_share) const {
  const double total_weight = monitor_.position() - onset;
  const std::string& key = member.sample->key;
  const KeyRange table_range = GetTableRange(GetTableId(key));
  HotRange hot_range;
  if (member.striping != nullptr) {
    hot_range.striping = *member.striping;
    hot_range.range = FromWire(member.striping->range());
  } else {
    // A shard may span several tables, but a striping cannot.
    const KeyRange shard_range =
        state_.directory->GetRange(member.shard_index).Intersect(table_range);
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
  // A load in key order goes on to the keys beyond its present prefix.
  const bool is_at_table_edge =
      hot_range.range.lower == table_range.lower || hot_range.range.upper == table_range.upper;
  if (!is_at_table_edge || !IsMoving(hot_range.samples)) {
    TrimRange(hot_range, kMaxNeighbourLoad * fair_share * total_weight);
  }

  // Nothing spreads one key.
  const std::vector<KeySample>& samples = hot_range.samples;
  if (samples[samples.size() / 4].key == samples[samples.size() * 3 / 4].key) return std::nullopt;
  const double copy_count = state_.cluster.replication_factor();
  std::map<uint32_t, double> batch_weights;
  for (const KeySample& sample : samples) {
    hot_range.load_share += sample.weight * (sample.is_query ? 1 : copy_count) / total_weight;
    batch_weights[sample.batch_number] += sample.weight;
  }
  hot_range.batch_count = batch_weights.size();
  hot_range.max_batch_weight = std::ranges::max(std::views::values(batch_weights));
  hot_range.is_moving = IsMoving(samples);
  hot_range.stored_range = hot_range.range;
  if (hot_range.striping) {
    hot_range.stored_range =
        GetStoredRange(*hot_range.striping, GetStripeIndex(member.stored_key), hot_range.range);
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
