#include "gateway/stripe_merger.h"

#include <algorithm>
#include <functional>
#include <queue>
#include <string_view>
#include <utility>

#include "base/data_scale.h"
#include "round/stored_entries.h"

namespace buftree {
namespace {

// Consecutive keys share a stripe, so one stripe at a time may drain much faster than the others.
constexpr size_t kStarvedReadBytes = 128 * kKiB;

}  // namespace

StripeMerger::StripeMerger(Rpc& rpc, const ControlState& state, const Layout::Interval& interval,
                           size_t memory_bytes)
    : rpc_(rpc), state_(state), memory_bytes_(memory_bytes), remaining_range_(interval.range) {
  for (KeyRange& range : interval.GetStoredRanges()) stripes_.push_back({std::move(range)});
}

Task<Result<ExportChunk>> StripeMerger::ReadChunk(Snapshot snapshot, size_t byte_limit) {
  const auto is_starved = [this] { return std::ranges::any_of(stripes_, &Stripe::IsStarved); };
  std::string packed;
  while (packed.size() < byte_limit && !remaining_range_.IsEmpty()) {
    if (is_starved()) {
      const Status status = co_await FillStripes(snapshot);
      if (is_starved() && packed.empty() && !status.ok()) co_return status;
      if (is_starved()) break;
    }
    MergeEntries(byte_limit, packed);
  }
  co_return ExportChunk{MakeBytes(std::move(packed)), remaining_range_};
}

Task<Status> StripeMerger::FillStripes(Snapshot snapshot) {
  // Half of the memory is for equal shares, of which a stripe holds up to two.
  const size_t share_bytes = memory_bytes_ / 4 / stripes_.size();
  size_t byte_count = 0;
  for (const Stripe& stripe : stripes_) byte_count += stripe.packed.size();
  Status status;
  std::vector<Task<>> reads;
  for (Stripe& stripe : stripes_) {
    if (stripe.remaining_range.IsEmpty() || stripe.GetBufferedBytes() > share_bytes) continue;
    const bool has_spare_memory =
        byte_count + ScaleDataBytes(kStarvedReadBytes) <= memory_bytes_ / 2;
    const size_t byte_limit =
        std::max(share_bytes,
                 stripe.IsStarved() && has_spare_memory ? ScaleDataBytes(kStarvedReadBytes) : 1);
    byte_count += byte_limit;
    reads.push_back(FillStripe(stripe, snapshot, byte_limit, status));
  }
  co_await AwaitAll(rpc_.runtime(), std::move(reads));
  co_return status;
}

Task<> StripeMerger::FillStripe(Stripe& stripe, Snapshot snapshot, size_t byte_limit,
                                Status& status) {
  auto chunk = co_await ReadStoredRange(rpc_, state_, snapshot, stripe.remaining_range, byte_limit);
  if (!chunk.ok()) {
    if (status.ok() || IsRefusal(status)) status = chunk.status();
    co_return;
  }
  std::string packed;
  packed.reserve(stripe.GetBufferedBytes() + chunk->packed->size());
  packed.append(stripe.packed, stripe.offset);
  AppendWithTableKeys(ViewBytes(chunk->packed), packed);
  stripe = {std::move(chunk->remaining_range), std::move(packed)};
}

void StripeMerger::MergeEntries(size_t byte_limit, std::string& output) {
  using Head = std::pair<std::string_view, Stripe*>;
  std::priority_queue<Head, std::vector<Head>, std::greater<>> heads;
  const auto push_head = [&](Stripe& stripe) {
    if (stripe.GetBufferedBytes() == 0) return;
    heads.emplace(ReadEntry(stripe.packed.data() + stripe.offset).key, &stripe);
  };
  std::ranges::for_each(stripes_, push_head);
  while (!heads.empty()) {
    const auto [key, stripe] = heads.top();
    heads.pop();
    const size_t size = GetPackedSize(ReadEntry(stripe->packed.data() + stripe->offset));
    output.append(stripe->packed, stripe->offset, size);
    stripe->offset += size;
    if (stripe->IsStarved() || output.size() >= byte_limit) {
      remaining_range_.lower.assign(key).push_back('\0');
      return;
    }
    push_head(*stripe);
  }
  remaining_range_.lower = remaining_range_.upper;
}

}  // namespace buftree
