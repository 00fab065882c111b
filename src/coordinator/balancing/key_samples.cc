#include "coordinator/balancing/key_samples.h"

#include <algorithm>
#include <bit>
#include <cmath>
#include <functional>
#include <ranges>
#include <string_view>
#include <utility>

#include "block/entry.h"
#include "control/batch_tables.h"
#include "control/layout.h"

namespace buftree {
namespace {

// A query's packed bytes are little more than its key, but it returns records.
constexpr double kQueryWeightFactor = 3;
// A stripe gets this fraction of one node's traffic, or less.
constexpr double kStripeLoad = 0.25;
constexpr size_t kMinStripeCount = 8;
// Up to this many nodes, each gets a stripe, so that striping shifts no load between them.
constexpr size_t kMaxFullWidthNodeCount = 32;
// A chunk should get this fraction of round_bytes_per_node, 32 KiB by default, where the samples
// are densest. Smaller chunks would spread short range queries over more stripes.
constexpr double kChunkWeightDivisor = 128;
// Keys that are yet to come may be 16 times as dense as the densest sampled ones.
constexpr uint32_t kDensityMarginBits = 4;

}  // namespace

uint32_t CountCommonBits(std::string_view left, std::string_view right) {
  const auto [left_end, right_end] = std::ranges::mismatch(left, right);
  const auto bit_count = static_cast<uint32_t>(8 * (left_end - left.begin()));
  if (left_end == left.end() || right_end == right.end()) return bit_count;
  return bit_count + std::countl_zero(static_cast<uint8_t>(*left_end ^ *right_end));
}

std::vector<KeySample> GetKeySamples(const wire::Propose& request) {
  const wire::CommitBatch& commit = request.command().client_request().commit_batch();
  RangeSet table_ranges;
  for (const uint32_t table_id : std::views::keys(GetTableShares(commit))) {
    table_ranges.Add(GetTableRange(table_id));
  }
  std::vector<KeySample> samples;
  samples.reserve(request.key_samples_size() + request.query_samples_size());
  for (const bool is_query : {false, true}) {
    const auto& keys = is_query ? request.query_samples() : request.key_samples();
    double weight = 0;
    for (const wire::SegmentRecord& segment : commit.segments()) {
      if (segment.holds_queries() == is_query) weight += segment.packed_bytes();
    }
    weight *= (is_query ? kQueryWeightFactor : 1) / std::max(keys.size(), 1);
    for (const std::string& key : keys) {
      if (table_ranges.Contains(key)) samples.push_back({key, weight, is_query});
    }
  }
  return samples;
}

double SumWeights(std::span<const KeySample> samples) {
  return std::ranges::fold_left(samples | std::views::transform(&KeySample::weight), 0.0,
                                std::plus());
}

void MergeLightSamples(std::vector<KeySample>& samples, double min_weight) {
  size_t kept_count = 0;
  double credit = min_weight / 2;
  for (KeySample& sample : samples) {
    credit += sample.weight;
    if (credit < min_weight) continue;
    sample.weight = std::max(min_weight, sample.weight);
    credit -= sample.weight;
    std::swap(samples[kept_count++], sample);
  }
  samples.resize(kept_count);
}

uint32_t ChooseStripeCount(double load_share, size_t node_count) {
  if (node_count <= kMaxFullWidthNodeCount) return node_count;
  const auto count =
      static_cast<size_t>(load_share * static_cast<double>(node_count) / kStripeLoad);
  return std::clamp(count, kMinStripeCount, std::min<size_t>(node_count, kMaxStripeCount));
}

uint32_t ChooseHashedBits(std::span<const KeySample> sorted_samples, size_t round_bytes_per_node,
                          bool expects_denser_keys) {
  const double sample_weight = SumWeights(sorted_samples) / std::ssize(sorted_samples);
  // Samples this far apart should rarely share a chunk.
  const size_t distance = std::clamp<size_t>(
      std::llround(static_cast<double>(round_bytes_per_node) / kChunkWeightDivisor / sample_weight),
      1, std::max<size_t>(sorted_samples.size() / 256, 1));
  std::vector<uint32_t> bit_counts;
  for (size_t index = distance; index < sorted_samples.size(); ++index) {
    const std::string& left = sorted_samples[index - distance].key;
    const std::string& right = sorted_samples[index].key;
    if (left != right) bit_counts.push_back(CountCommonBits(left, right));
  }
  if (bit_counts.empty()) return 8 * kMaxEncodedKeyBytes;
  if (expects_denser_keys) return std::ranges::max(bit_counts) + 1 + kDensityMarginBits;
  const auto quantile = bit_counts.begin() + std::ssize(bit_counts) * 4 / 5;
  std::ranges::nth_element(bit_counts, quantile);
  return *quantile + 1;
}

std::optional<wire::Command> MakeLayoutChange(const KeyRange& range, uint32_t stripe_count,
                                              uint32_t hashed_bits, double weight,
                                              ReplicaChooser& chooser) {
  wire::Command command;
  wire::ChangeLayout& change = *command.mutable_change_layout();
  *change.mutable_striping()->mutable_range() = ToWire(range);
  change.mutable_striping()->set_stripe_count(stripe_count);
  change.mutable_striping()->set_hashed_bits(hashed_bits);
  const uint32_t set_count = std::max(stripe_count, 1U);
  for (uint32_t index = 0; index < set_count; ++index) {
    const auto nodes = chooser.ChooseReplicas(weight / set_count);
    if (!nodes) return std::nullopt;
    change.mutable_nodes()->Add(nodes->begin(), nodes->end());
  }
  return command;
}

}  // namespace buftree
