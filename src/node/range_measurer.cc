#include "node/range_measurer.h"

#include <algorithm>
#include <functional>
#include <ranges>
#include <string>
#include <utility>
#include <vector>

#include "block/stored_key.h"

namespace buftree {
namespace {

// Each search for a split key runs on the event loop.
constexpr size_t kMaxCutRanges = 8;

// Returns a key with a whole table id or stripe prefix, from which its table can be read.
std::optional<std::string> FindShardBound(const BufferTree& tree, const KeyRange& range,
                                          uint64_t byte_count) {
  std::optional<std::string> key = tree.FindSplitKey(range, byte_count);
  if (!key) return std::nullopt;
  std::string padded_key = *key + std::string(kStripePrefixBytes, '\0');
  padded_key.resize(
      std::max(key->size(), IsStripedKey(padded_key) ? kStripePrefixBytes : kTableIdBytes));
  return padded_key < range.upper ? std::optional(padded_key) : std::nullopt;
}

}  // namespace

RangeMeasurer::RangeMeasurer(Rpc& rpc, LocalReplica& local)
    : runtime_(rpc.runtime()), local_(local) {
  rpc.Serve<wire::MeasureRanges>([this](Message<wire::MeasureRanges> request) {
    return ServeMeasure(std::move(request.body));
  });
  rpc.Serve<wire::SelectRanges>(
      [this](Message<wire::SelectRanges> request) { return ServeSelect(std::move(request.body)); });
}

Task<Reply<wire::MeasureRanges>> RangeMeasurer::ServeMeasure(wire::MeasureRanges request) {
  Message<wire::MeasureRanges::Response> response;
  for (const wire::MeasureRanges::Range& item : request.ranges()) {
    const KeyRange range = FromWire(item.keys());
    wire::MeasureRanges::Measurement& measurement = *response.body.add_measurements();
    measurement.set_stored_bytes(local_.tree().EstimateBytes(range));
    co_await AddSplitKeys(range, item.part_count(), measurement);
  }
  co_return response;
}

Task<> RangeMeasurer::AddSplitKeys(KeyRange range, uint32_t part_count,
                                   wire::MeasureRanges::Measurement& measurement) {
  if (part_count <= 1) co_return;
  // Lets other calls run between the searches.
  co_await Sleep(runtime_, Duration(1));
  const uint32_t lower_count = part_count / 2;
  const std::optional<std::string> key = FindShardBound(
      local_.tree(), range, local_.tree().EstimateBytes(range) / part_count * lower_count);
  if (!key) co_return;
  const KeyRange lower_part{range.lower, *key};
  co_await AddSplitKeys(lower_part, lower_count, measurement);
  measurement.add_split_keys(*key);
  range.lower = *key;
  co_await AddSplitKeys(range, part_count - lower_count, measurement);
}

std::optional<KeyRange> RangeMeasurer::CutRange(std::span<const KeyRange> ranges,
                                                uint64_t byte_count) const {
  std::optional<KeyRange> best_part;
  for (const KeyRange& range : ranges | std::views::take(kMaxCutRanges)) {
    std::optional<std::string> key = FindShardBound(local_.tree(), range, byte_count);
    // A long key lies inside a prefix, such as one merchant, whose new records all follow the cut.
    // The part before it would shrink while the other grows.
    if (key && (!best_part || key->size() < best_part->upper.size())) {
      best_part = KeyRange{range.lower, *std::move(key)};
    }
  }
  return best_part;
}

Task<Reply<wire::SelectRanges>> RangeMeasurer::ServeSelect(wire::SelectRanges request) {
  std::vector<std::pair<uint64_t, KeyRange>> candidates;
  for (const wire::KeyRange& range : request.candidates()) {
    candidates.emplace_back(local_.tree().EstimateBytes(FromWire(range)), FromWire(range));
  }
  std::ranges::stable_sort(candidates, std::greater(), &std::pair<uint64_t, KeyRange>::first);

  Message<wire::SelectRanges::Response> response;
  uint64_t remaining_bytes = request.byte_count();
  std::vector<KeyRange> large_ranges;
  // Whole candidates come first, because every cut adds a shard.
  for (auto& [byte_count, range] : candidates) {
    if (byte_count == 0 && !request.selects_any_size()) break;
    if (byte_count <= remaining_bytes + remaining_bytes / 4) {
      *response.body.add_ranges() = ToWire(range);
      remaining_bytes -= std::min(remaining_bytes, byte_count);
    } else {
      large_ranges.push_back(std::move(range));
    }
  }
  if (large_ranges.empty() || remaining_bytes < request.byte_count() / 4) co_return response;
  if (const std::optional<KeyRange> part = CutRange(large_ranges, remaining_bytes)) {
    *response.body.add_ranges() = ToWire(*part);
  } else if (request.selects_any_size()) {
    *response.body.add_ranges() = ToWire(large_ranges.back());
  }
  co_return response;
}

}  // namespace buftree
