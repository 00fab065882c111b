#include "coordinator/balancing/placement.h"

#include <algorithm>
#include <cstdlib>
#include <functional>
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
constexpr size_t kFineFractionDivisor = 16;
constexpr size_t kFineSizeDivisor = 4;
// A separator this much longer than the table's shortest one lies inside a key prefix, such as one
// merchant. Keys within a prefix tend to grow at its right edge, so a cut there moves no load.
constexpr size_t kPrefixSeparatorBytes = 6;
// A prefix with more than this fraction of one node's traffic is striped, or else cut.
constexpr double kMaxPrefixLoad = 0.6;
// A batch is in key order if at most this fraction of either half overlaps the other half.
constexpr size_t kOverlapDivisor = 10;
// A shard of such a batch has this many times round_bytes_per_node. With two copies, a round then
// has one replica for each node.
constexpr double kSortedShardRounds = 2;
constexpr size_t kMaxSortedShardCount = 2048;

struct Piece {
  KeyRange range;
  std::span<const KeySample> samples;
  bool is_striped = false;
};

class SampleSplitter {
 public:
  // REQUIRES: `samples` is sorted and has no duplicates.
  SampleSplitter(std::span<const KeySample> samples, size_t node_count, size_t shard_count,
                 bool may_stripe)
      : samples_(samples),
        target_count_(std::max(kMinSamplesPerShard, samples.size() / shard_count)),
        max_prefix_count_(static_cast<size_t>(kMaxPrefixLoad * static_cast<double>(samples.size()) /
                                              static_cast<double>(node_count))),
        may_stripe_(may_stripe) {}

  std::vector<Piece> SplitTable(const KeyRange& range) {
    if (samples_.size() > 1) {
      shortest_size_ = FindShortestSeparator(samples_.front().key, samples_.back().key).size();
    }
    SplitRange(range, 0, samples_.size());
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
                                  shortest_size_ + kPrefixSeparatorBytes);
  }

  // Returns the index of the first sample on the right: near the middle, and between two prefixes
  // if possible.
  size_t ChooseCut(size_t begin, size_t end) const {
    return std::ranges::min(std::views::iota(begin + 1, end), {}, [&](size_t index) {
      return std::pair(IsInsidePrefix(index),
                       std::abs(static_cast<ptrdiff_t>(2 * index - begin - end)));
    });
  }

  void SplitRange(const KeyRange& range, size_t begin, size_t end) {
    const std::span samples = samples_.subspan(begin, end - begin);
    const size_t divisor = end <= samples_.size() / kFineFractionDivisor ? kFineSizeDivisor : 1;
    if (samples.size() <= target_count_ / divisor) {
      pieces_.push_back({range, samples});
      return;
    }
    const size_t cut = ChooseCut(begin, end);
    if (IsInsidePrefix(cut) && (may_stripe_ || samples.size() <= max_prefix_count_)) {
      pieces_.push_back({range, samples, samples.size() > max_prefix_count_});
      return;
    }
    const std::string separator = GetSeparator(cut);
    SplitRange({range.lower, separator}, begin, cut);
    SplitRange({separator, range.upper}, cut, end);
  }

  std::span<const KeySample> samples_;
  size_t target_count_;
  size_t max_prefix_count_;
  bool may_stripe_;
  size_t shortest_size_ = 0;
  std::vector<Piece> pieces_;
};

size_t ChooseShardCount(const ControlState& state, const CoordinatorOptions& options,
                        size_t node_count, double byte_count) {
  const size_t full_count = kShardsPerNode * node_count;
  const size_t budget = kMinShardBudget + kShardBudgetPerNode * node_count;
  const size_t spare_count = (budget - std::min(budget, state.directory->size())) / 2;
  return std::min(
      {full_count, kMaxFullShardCount + full_count / 2,
       std::max(spare_count, static_cast<size_t>(byte_count) / options.min_move_bytes)});
}

// Returns whether the first half of `samples` lies on one side of the second half.
bool IsInKeyOrder(std::span<const KeySample> samples) {
  const size_t half_count = samples.size() / 2;
  if (half_count < kMinSamplesPerShard) return false;
  const auto find_bounds = [half_count](std::span<const KeySample> half) {
    std::vector<std::string_view> keys(std::from_range,
                                       half | std::views::transform(&KeySample::key));
    std::ranges::sort(keys);
    const size_t index = half_count / kOverlapDivisor;
    return std::pair(keys[index], keys[half_count - 1 - index]);
  };
  const auto [first_lower, first_upper] = find_bounds(samples.first(half_count));
  const auto [last_lower, last_upper] = find_bounds(samples.last(half_count));
  return first_upper < last_lower || last_upper < first_lower;
}

std::vector<Piece> SplitEvenly(const KeyRange& range, std::span<const KeySample> samples,
                               size_t max_count) {
  const size_t size = samples.size() / max_count + 1;
  std::vector<Piece> pieces;
  std::string lower = range.lower;
  for (; samples.size() > size; samples = samples.subspan(size)) {
    const std::string upper = FindShortestSeparator(samples[size - 1].key, samples[size].key);
    pieces.push_back({{std::exchange(lower, upper), upper}, samples.first(size)});
  }
  pieces.push_back({{lower, range.upper}, samples});
  return pieces;
}

std::vector<wire::Command> AssignPieces(std::span<const Piece> pieces, size_t sample_count,
                                        ReplicaChooser& chooser) {
  std::vector<wire::Command> commands;
  for (const Piece& piece : pieces) {
    const auto weight = static_cast<double>(piece.samples.size());
    if (piece.is_striped) {
      const uint32_t stripe_count =
          ChooseStripeCount(weight / static_cast<double>(sample_count), chooser.node_count());
      auto command = MakeLayoutChange(piece.range, stripe_count, ChooseHashedBits(piece.samples),
                                      weight, chooser);
      if (!command) return {};
      commands.push_back(*std::move(command));
      continue;
    }
    const auto nodes = chooser.ChooseReplicas(weight);
    if (!nodes) return {};
    commands.push_back(MakeSetReplicas(piece.range, *nodes));
  }
  std::ranges::stable_partition(commands, &wire::Command::has_set_replicas);
  return commands;
}

}  // namespace

std::vector<wire::Command> PlanPlacement(const ControlState& state, const NodeLoads& loads,
                                         const CoordinatorOptions& options,
                                         const wire::TableRecord& table,
                                         std::vector<KeySample> samples, bool is_provisional) {
  ReplicaChooser chooser(state, loads);
  const size_t node_count = chooser.node_count();
  const KeyRange table_range = GetTableRange(table.id());
  const std::shared_ptr<const Layout> layout = state.GetLayout();
  const auto is_striped = [](const Layout::Interval& interval) { return interval.striping; };
  // An empty table has stripings only from a placement that a takeover has interrupted.
  if (node_count == 0 || (table.committed_bytes() != 0 &&
                          std::ranges::any_of(layout->SplitRange(table_range), is_striped))) {
    return {};
  }

  const double byte_count = SumWeights(samples);
  const double round_count = byte_count / static_cast<double>(options.round_bytes_per_node);
  // A small batch says little about the traffic, and with so few nodes nothing can be spread. The
  // copy of a table's records must still find holders after the loss of a host.
  const bool may_stripe = AllowsStriping(options.hot_range_policy) && round_count >= 1 &&
                          !is_provisional &&
                          (table.committed_bytes() == 0 ? node_count : chooser.host_count()) >
                              state.cluster.replication_factor();
  const bool is_sorted_burst =
      round_count > static_cast<double>(options.round_window * node_count) && IsInKeyOrder(samples);
  std::ranges::sort(samples, {}, &KeySample::key);
  samples.erase(std::ranges::unique(samples, {}, &KeySample::key).begin(), samples.end());

  const size_t shard_count = ChooseShardCount(state, options, node_count, byte_count);
  if (shard_count < 2) return {};
  std::vector<Piece> pieces;
  if (is_sorted_burst) {
    // Rounds take the segments in order, so consecutive shards must be small, and on distinct
    // nodes.
    const size_t burst_count = std::min(static_cast<size_t>(round_count / kSortedShardRounds),
                                        kMaxSortedShardCount + shard_count);
    pieces = SplitEvenly(table_range, samples, std::max(shard_count, burst_count));
  } else {
    pieces = SampleSplitter(samples, node_count, shard_count, may_stripe).SplitTable(table_range);
    // Stripes load the nodes evenly only while nothing else is assigned.
    std::ranges::stable_sort(pieces, std::greater(), [](const Piece& piece) {
      return std::pair(piece.is_striped, piece.samples.size());
    });
  }
  if (pieces.size() < 2) return {};
  return AssignPieces(pieces, samples.size(), chooser);
}

}  // namespace buftree
