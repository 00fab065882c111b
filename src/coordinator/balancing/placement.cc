#include "coordinator/balancing/placement.h"

#include <algorithm>
#include <cmath>
#include <functional>
#include <map>
#include <optional>
#include <ranges>
#include <span>
#include <string>
#include <string_view>
#include <utility>

#include "block/entry.h"
#include "coordinator/balancing/move_planner.h"
#include "coordinator/balancing/replica_chooser.h"

namespace buftree {
namespace {

constexpr size_t kShardsPerNode = 8;
// Every process holds every shard, so a large cluster gets half as many beyond this number.
constexpr size_t kMaxFullShardCount = 1024;
// Shards that are not worth a move take at most half of what the directory lacks to this size.
constexpr size_t kMinShardBudget = 256;
constexpr size_t kShardBudgetPerNode = 32;
constexpr size_t kMinSamplesPerShard = 16;
// A sixteenth of the samples is cut into smaller shards, which are assigned last and even the
// totals.
constexpr double kFineFractionDivisor = 16;
constexpr double kFineSizeDivisor = 4;
// A separator this much longer than the table's shortest one lies inside a key prefix, such as one
// merchant. Keys within a prefix tend to grow at its right edge, so a cut there moves no load.
constexpr size_t kPrefixSeparatorBytes = 6;
// The same inside such a prefix, whose shortest separator already ends near the next key column.
constexpr size_t kInnerPrefixSeparatorBytes = 3;
// A prefix with more than this fraction of one node's traffic is striped, or else cut.
constexpr double kMaxPrefixLoad = 0.6;
// A batch is in key order if at most this fraction of either half overlaps the other half.
constexpr size_t kOverlapDivisor = 10;
// A shard of such a batch has this many times round_bytes_per_node. With two copies, a round then
// has one replica for each node.
constexpr double kSortedShardRounds = 2;
constexpr size_t kMaxSortedShardCount = 2048;
// A table is level if no node has more than this multiple of the mean.
constexpr double kMaxLevelImbalance = 1.05;

struct Piece {
  KeyRange range;
  std::span<const KeySample> samples;
  double weight = 0;
  bool is_striped = false;
};

class SampleSplitter {
 public:
  // REQUIRES: `samples` is sorted and has no duplicates.
  SampleSplitter(std::span<const KeySample> samples, double node_weight, size_t shard_count,
                 bool may_stripe, size_t prefix_separator_bytes = kPrefixSeparatorBytes)
      : samples_(samples),
        max_prefix_weight_(kMaxPrefixLoad * node_weight),
        may_stripe_(may_stripe),
        prefix_separator_bytes_(prefix_separator_bytes) {
    for (const KeySample& sample : samples) {
      cumulative_weights_.push_back(cumulative_weights_.back() + sample.weight);
    }
    const double total_weight = cumulative_weights_.back();
    target_weight_ = total_weight / static_cast<double>(std::clamp<size_t>(
                                        samples.size() / kMinSamplesPerShard, 1, shard_count));
  }

  // Omits the ranges without a sample.
  std::vector<Piece> SplitRanges(const RangeSet& ranges) {
    if (samples_.size() > 1) {
      shortest_size_ = FindShortestSeparator(samples_.front().key, samples_.back().key).size();
    }
    const auto find_index = [this](const std::string& key) -> size_t {
      return std::ranges::lower_bound(samples_, key, {}, &KeySample::key) - samples_.begin();
    };
    for (const KeyRange& range : ranges) {
      const size_t begin = find_index(range.lower);
      const size_t end = find_index(range.upper);
      if (begin < end) SplitRange(range, begin, end);
    }
    return std::move(pieces_);
  }

 private:
  std::string GetSeparator(size_t index) const {
    return FindShortestSeparator(samples_[index - 1].key, samples_[index].key);
  }

  bool IsInsidePrefix(size_t index) const {
    const std::string& left = samples_[index - 1].key;
    const auto difference = std::ranges::mismatch(left, samples_[index].key).in1;
    return std::cmp_greater_equal(difference - left.begin(),
                                  shortest_size_ + prefix_separator_bytes_);
  }

  // Returns the index of the first sample on the right: near the middle, and between two prefixes
  // if possible.
  size_t ChooseCut(size_t begin, size_t end) const {
    const double middle = (cumulative_weights_[begin] + cumulative_weights_[end]) / 2;
    return std::ranges::min(std::views::iota(begin + 1, end), {}, [&](size_t index) {
      return std::pair(IsInsidePrefix(index), std::abs(cumulative_weights_[index] - middle));
    });
  }

  void SplitRange(const KeyRange& range, size_t begin, size_t end) {
    const std::span samples = samples_.subspan(begin, end - begin);
    const double weight = cumulative_weights_[end] - cumulative_weights_[begin];
    const bool is_fine =
        cumulative_weights_[end] <= cumulative_weights_.back() / kFineFractionDivisor;
    if (samples.size() == 1 || weight <= target_weight_ / (is_fine ? kFineSizeDivisor : 1)) {
      pieces_.push_back({range, samples, weight});
      return;
    }
    const size_t cut = ChooseCut(begin, end);
    if (IsInsidePrefix(cut) && (may_stripe_ || weight <= max_prefix_weight_)) {
      pieces_.push_back({range, samples, weight, weight > max_prefix_weight_});
      return;
    }
    const std::string separator = GetSeparator(cut);
    SplitRange({range.lower, separator}, begin, cut);
    SplitRange({separator, range.upper}, cut, end);
  }

  std::span<const KeySample> samples_;
  // Element i is the weight of the first i samples.
  std::vector<double> cumulative_weights_ = {0};
  double target_weight_ = 0;
  double max_prefix_weight_;
  bool may_stripe_;
  size_t prefix_separator_bytes_;
  size_t shortest_size_ = 0;
  std::vector<Piece> pieces_;
};

size_t ChooseShardCount(const ControlState& state, const CoordinatorOptions& options,
                        const KeyRange& table_range, size_t node_count, double byte_count) {
  const size_t full_count = kShardsPerNode * node_count;
  const size_t budget = kMinShardBudget + kShardBudgetPerNode * node_count;
  const size_t other_count =
      state.directory->size() - state.directory->FindShards(table_range).size();
  const size_t spare_count = (budget - std::min(budget, other_count)) / 2;
  return std::min(
      {full_count, kMaxFullShardCount + full_count / 2,
       std::max(spare_count, static_cast<size_t>(byte_count) / options.min_move_bytes)});
}

enum class KeyOrder : uint8_t { kNone, kAscending, kDescending };

// Returns on which side of the first half of `samples` the second half lies, if on one.
KeyOrder FindKeyOrder(std::span<const KeySample> samples) {
  const size_t half_count = samples.size() / 2;
  if (half_count < kMinSamplesPerShard) return KeyOrder::kNone;
  const auto find_bounds = [half_count](std::span<const KeySample> half) {
    std::vector<std::string_view> keys(std::from_range,
                                       half | std::views::transform(&KeySample::key));
    std::ranges::sort(keys);
    const size_t index = half_count / kOverlapDivisor;
    return std::pair(keys[index], keys[half_count - 1 - index]);
  };
  const auto [first_lower, first_upper] = find_bounds(samples.first(half_count));
  const auto [last_lower, last_upper] = find_bounds(samples.last(half_count));
  if (first_upper < last_lower) return KeyOrder::kAscending;
  return last_upper < first_lower ? KeyOrder::kDescending : KeyOrder::kNone;
}

std::vector<Piece> SplitEvenly(const KeyRange& range, std::span<const KeySample> samples,
                               size_t max_count) {
  const double target_weight = SumWeights(samples) / static_cast<double>(max_count);
  std::vector<Piece> pieces = {{.range = range}};
  for (size_t index = 0; index < samples.size(); ++index) {
    if (pieces.back().weight > target_weight) {
      const std::string bound = FindShortestSeparator(samples[index - 1].key, samples[index].key);
      pieces.back().range.upper = bound;
      pieces.push_back({.range = {bound, range.upper}});
    }
    pieces.back().weight += samples[index].weight;
  }
  return pieces;
}

std::vector<wire::Command> AssignPieces(std::span<const Piece> pieces, double total_weight,
                                        const CoordinatorOptions& options,
                                        ReplicaChooser& chooser) {
  std::vector<wire::Command> commands;
  for (const Piece& piece : pieces) {
    if (piece.is_striped) {
      const uint32_t stripe_count =
          ChooseStripeCount(piece.weight / total_weight, chooser.node_count());
      auto command = MakeLayoutChange(piece.range, stripe_count,
                                      ChooseHashedBits(piece.samples, options.round_bytes_per_node),
                                      piece.weight, chooser);
      if (!command) return {};
      commands.push_back(*std::move(command));
      continue;
    }
    const auto nodes = chooser.ChooseReplicas(piece.weight);
    if (!nodes) return {};
    commands.push_back(MakeSetReplicas(piece.range, *nodes));
  }
  std::ranges::stable_partition(commands, &wire::Command::has_set_replicas);
  return commands;
}

}  // namespace

double ComputeMaxNodeWeight(const ControlState& state, std::span<const KeySample> samples) {
  const std::shared_ptr<const Layout> layout = state.GetLayout();
  const Directory& directory = *state.directory;
  std::map<NodeId, double> weights;
  double max_weight = 0;
  for (const KeySample& sample : samples) {
    const size_t index = directory.FindShard(layout->GetStoredKey(sample.key));
    for (const wire::Replica& replica : directory.GetShard(index).replicas()) {
      max_weight = std::max(max_weight, weights[replica.node()] += sample.weight);
    }
  }
  return max_weight;
}

std::vector<wire::Command> PlanPlacement(const ControlState& state, const NodeLoads& loads,
                                         const CoordinatorOptions& options,
                                         const wire::TableRecord& table,
                                         std::vector<KeySample> samples, bool is_provisional) {
  ReplicaChooser chooser(state, loads);
  const size_t node_count = chooser.node_count();
  const KeyRange table_range = GetTableRange(table.id());
  RangeSet ranges;
  const std::shared_ptr<const Layout> layout = state.GetLayout();
  for (const Layout::Interval& interval : layout->SplitRange(table_range)) {
    // An empty table has stripings only from a placement that a takeover has interrupted.
    if (interval.striping == nullptr || table.committed_bytes() == 0) ranges.Add(interval.range);
  }
  const bool has_striped_records = ranges != RangeSet(table_range);
  const double table_weight = SumWeights(samples);
  std::erase_if(samples, [&](const KeySample& sample) { return !ranges.Contains(sample.key); });
  if (node_count == 0 || samples.empty() || (has_striped_records && is_provisional)) return {};

  const double byte_count = SumWeights(samples);
  const double round_count = byte_count / static_cast<double>(options.round_bytes_per_node);
  const KeyOrder key_order = FindKeyOrder(samples);
  // A small batch says little about the traffic, and with so few nodes nothing can be spread. The
  // copy of a table's records must still find holders after the loss of a host.
  const bool may_stripe = AllowsStriping(options.hot_range_policy) && round_count >= 1 &&
                          !is_provisional &&
                          (table.committed_bytes() == 0 ? node_count : chooser.host_count()) >
                              state.cluster.replication_factor();
  const bool is_sorted_burst =
      !has_striped_records &&
      round_count > static_cast<double>(options.round_window * node_count) &&
      key_order != KeyOrder::kNone;
  std::ranges::sort(samples, {}, &KeySample::key);
  samples.erase(std::ranges::unique(samples, {}, &KeySample::key).begin(), samples.end());
  // Of the distinct keys, striped ones included.
  const double total_weight = table_weight * SumWeights(samples) / byte_count;
  const double node_weight = total_weight / static_cast<double>(node_count);

  const size_t shard_count = ChooseShardCount(state, options, table_range, node_count, byte_count);
  if (shard_count < 2) return {};
  std::vector<Piece> pieces;
  if (is_sorted_burst) {
    // Rounds take the segments in order, so consecutive shards must be small, and on distinct
    // nodes.
    const size_t burst_count = std::min(static_cast<size_t>(round_count / kSortedShardRounds),
                                        kMaxSortedShardCount + shard_count);
    pieces = SplitEvenly(table_range, samples, std::max(shard_count, burst_count));
  } else {
    pieces = SampleSplitter(samples, node_weight, shard_count, may_stripe).SplitRanges(ranges);
    // A load in key order goes on at one edge, whose samples do not show its future share. So a
    // large prefix there is cut, not striped. The large prefixes inside it that the load has
    // passed, such as merchants with adjacent ids, are striped first.
    for (const bool may_stripe_parts : {true, false}) {
      const auto edge = key_order == KeyOrder::kAscending ? pieces.end() - 1 : pieces.begin();
      if (key_order == KeyOrder::kNone || !edge->is_striped) break;
      const size_t part_count = shard_count * edge->samples.size() / samples.size() + 1;
      const std::vector<Piece> parts =
          SampleSplitter(edge->samples, node_weight, part_count, may_stripe_parts,
                         may_stripe_parts ? kInnerPrefixSeparatorBytes : kPrefixSeparatorBytes)
              .SplitRanges(RangeSet(edge->range));
      pieces.insert_range(pieces.erase(edge), parts);
    }
    if (!is_provisional && table.committed_bytes() != 0 &&
        node_count > state.cluster.replication_factor() &&
        std::ranges::none_of(pieces, &Piece::is_striped) &&
        ComputeMaxNodeWeight(state, samples) <=
            kMaxLevelImbalance * state.cluster.replication_factor() * SumWeights(samples) /
                static_cast<double>(node_count)) {
      return {};
    }
    // Stripes load the nodes evenly only while nothing else is assigned.
    std::ranges::stable_sort(pieces, std::greater(), [](const Piece& piece) {
      return std::pair(piece.is_striped, piece.samples.size());
    });
  }
  if (pieces.size() < 2) return {};
  return AssignPieces(pieces, total_weight, options, chooser);
}

}  // namespace buftree
