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

constexpr double kOldestFraction = 0.25;
// A range is moving if this fraction of its newer samples lies beyond all the older ones.
constexpr double kMovingFraction = 0.08;
// This many consecutive newer samples are the edge of one of several key prefixes.
constexpr ptrdiff_t kMinEdgeSampleCount = 10;
constexpr ptrdiff_t kMinPrefixStepBytes = 3;
// The neighbours at each end of a hot range leave its node at most this fraction of its fair share.
constexpr double kMaxNeighbourLoad = 0.25;
// Smaller moves are not worth a shard.
constexpr double kMinMovedLevel = 0.03;

// Returns the prefix of `median_key` that separates the hot keys from their neighbours at one end
// of a range. Those share far fewer bytes with `median_key`. The prefix is short, so that it
// includes the keys that are yet to come. `samples` begins at that end, and `bound` counts
// as a neighbour before them.
std::optional<std::string> FindHotPrefix(const std::ranges::sized_range auto& samples,
                                         const std::string& median_key, const std::string& bound,
                                         double max_neighbour_weight) {
  const auto count_shared_bytes = [&](const std::string& key) {
    return std::ranges::mismatch(key, median_key).in1 - key.begin();
  };
  std::optional<std::string> prefix;
  ptrdiff_t min_step = kMinPrefixStepBytes;
  ptrdiff_t outer_size = count_shared_bytes(bound);
  for (const KeySample& sample : samples | std::views::take(samples.size() / 2)) {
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

// Returns `range` without the neighbours of the key prefix that has most of `sorted_samples`.
KeyRange TrimRange(KeyRange range, std::span<const KeySample> sorted_samples,
                   double max_neighbour_weight) {
  const std::string& median_key = sorted_samples[sorted_samples.size() / 2].key;
  if (auto prefix = FindHotPrefix(sorted_samples, median_key, range.lower, max_neighbour_weight)) {
    range.lower = *std::move(prefix);
  }
  if (auto prefix = FindHotPrefix(sorted_samples | std::views::reverse, median_key, range.upper,
                                  max_neighbour_weight)) {
    std::string upper = GetPrefixEnd(*std::move(prefix));
    // A carry into the table id shortens it.
    upper.resize(std::max(upper.size(), kTableIdBytes));
    range.upper = std::min(range.upper, upper);
  }
  return range;
}

// Returns the key prefix around a chunk that has a third of the `sorted_samples` of one stripe, or
// else the whole range of `striping`.
KeyRange FindHotChunkRange(const wire::Striping& striping,
                           std::span<const KeySample> sorted_samples) {
  const auto share_chunk = [&](const KeySample& left, const KeySample& right) {
    return CountCommonBits(left.key, right.key) >= striping.hashed_bits();
  };
  const std::span<const KeySample> chunk =
      std::ranges::max(sorted_samples | std::views::chunk_by(share_chunk), {}, std::ranges::size);
  const KeyRange range = FromWire(striping.range());
  return chunk.size() < std::max(kMinHotSamples, sorted_samples.size() / 3)
             ? range
             : TrimRange(range, chunk, 0);
}

// REQUIRES: `samples` is in key order.
bool IsMoving(std::span<const KeySample> samples) {
  const auto [oldest, newest] = std::ranges::minmax(samples, {}, &KeySample::position);
  const double middle = (oldest.position + newest.position) / 2;
  const auto is_older = [middle](const KeySample& sample) { return sample.position <= middle; };
  const auto have_same_age = [&](const KeySample& left, const KeySample& right) {
    return is_older(left) == is_older(right);
  };
  ptrdiff_t beyond_count = 0;
  for (const auto run : samples | std::views::chunk_by(have_same_age)) {
    const bool is_edge = run.begin() == samples.begin() || run.end() == samples.end() ||
                         std::ssize(run) >= kMinEdgeSampleCount;
    if (is_edge && !is_older(run.front())) beyond_count += std::ssize(run);
  }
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
    const ShardCount* count = nullptr;
    double onset = 0;
    double weight = 0;
    double oldest_weight = 0;
  };
  std::map<size_t, ShardTraffic> traffic_by_shard;
  for (const RoutedSample* routed : node_samples->second) {
    const KeySample& sample = *routed->sample;
    const auto [entry, is_new] = traffic_by_shard.try_emplace(routed->shard_index);
    ShardTraffic& traffic = entry->second;
    if (is_new) {
      const ShardCount* count = traffic.count =
          monitor_.shard_counts().FindCount(state_.directory->GetRange(routed->shard_index));
      // After a split, the earlier samples of appends lie in the part that gets no more.
      const bool was_split = count != nullptr && count->bounds_position > count->onset_position;
      traffic.onset = was_split ? std::max(onset, count->bounds_position) : onset;
    }
    if (sample.position < traffic.onset) continue;
    traffic.member = routed;
    traffic.weight += sample.weight;
    if (sample.position <= onset + kOldestFraction * total_weight) {
      traffic.oldest_weight += sample.weight;
    }
  }
  std::erase_if(traffic_by_shard, [](const auto& entry) { return entry.second.member == nullptr; });
  const auto get_load = [&](const ShardTraffic& traffic) {
    return traffic.weight / (fair_share * (monitor_.position() - traffic.onset));
  };
  double max_load = 0;
  for (const ShardTraffic& traffic : std::views::values(traffic_by_shard)) {
    max_load = std::max(max_load, get_load(traffic));
  }
  std::vector<HotRange> hot_ranges;
  for (const ShardTraffic& traffic : std::views::values(traffic_by_shard)) {
    const double load = get_load(traffic);
    if (load < std::min(std::max(max_load, kHotLoad), 1.0)) continue;
    std::optional<HotRange> hot_range =
        DescribeHotRange(*traffic.member, traffic.onset, fair_share);
    if (!hot_range) continue;
    hot_range->node_load = load;
    // The traffic from the overload's onset to the first sample is taken to be like that of the
    // oldest samples.
    hot_range->node_weight = traffic.weight + traffic.oldest_weight *
                                                  (onset - overload.onset_position) /
                                                  (kOldestFraction * total_weight);
    if (traffic.count != nullptr) {
      hot_range->node_weight = std::max(hot_range->node_weight, traffic.count->weight);
    }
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
  if (member.striping != nullptr) {
    const auto is_in_stripe = [&](const KeySample& sample) {
      return ChooseStripe(*member.striping, sample.key) == GetStripeIndex(member.stored_key);
    };
    const std::vector stripe_samples(std::from_range,
                                     hot_range.samples | std::views::filter(is_in_stripe));
    hot_range.range = FindHotChunkRange(*member.striping, stripe_samples);
  } else {
    // A load in key order goes on to the keys beyond its present prefix.
    const bool is_at_table_edge =
        hot_range.range.lower == table_range.lower || hot_range.range.upper == table_range.upper;
    hot_range.is_open_ended = is_at_table_edge && IsMoving(hot_range.samples);
    if (!hot_range.is_open_ended) {
      hot_range.range = TrimRange(hot_range.range, hot_range.samples,
                                  kMaxNeighbourLoad * fair_share * total_weight);
    }
  }
  std::erase_if(hot_range.samples,
                [&](const KeySample& sample) { return !hot_range.range.Contains(sample.key); });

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
  const auto [batch_number, batch_weight] =
      *std::ranges::max_element(batch_weights, {}, [](const auto& entry) { return entry.second; });
  hot_range.max_batch_weight = batch_weight;
  hot_range.max_batch_span = {
      std::ranges::find(samples, batch_number, &KeySample::batch_number)->key,
      std::ranges::find_last(samples, batch_number, &KeySample::batch_number).front().key};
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
  for (size_t number = 1, index = 0; index < samples.size(); ++number) {
    index = std::max(index + 1, number * samples.size() / piece_count);
    while (index < samples.size() && samples[index - 1].key == samples[index].key) ++index;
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
