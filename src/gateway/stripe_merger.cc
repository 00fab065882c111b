#include "gateway/stripe_merger.h"

#include <algorithm>
#include <chrono>
#include <ranges>

#include "base/data_scale.h"
#include "block/stored_key.h"
#include "round/stored_entries.h"

namespace buftree {
namespace {

// Consecutive keys of about this many bytes share a stripe, which may need several fetches in a
// row. Reading ahead in more stripes than the memory has such chunks would fill it with later keys.
constexpr size_t kStripeChunkBytes = 32 * kKiB;
constexpr Duration kRetryDelay = std::chrono::milliseconds(200);

}  // namespace

StripeMerger::StripeMerger(Rpc& rpc, const ControlState& state, TaskScope& scope,
                           const Layout::Interval& interval, size_t memory_bytes)
    : rpc_(rpc),
      state_(state),
      scope_(scope),
      memory_bytes_(memory_bytes),
      fetch_bytes_(memory_bytes / 2 / interval.striping->stripe_count()),
      remaining_range_(interval.range),
      fetched_(rpc.runtime()) {
  for (KeyRange& range : interval.GetStoredRanges()) {
    if (!range.IsEmpty()) stripes_.push_back({std::move(range)});
  }
  for (Stripe& stripe : stripes_) fetch_positions_.insert(GetFetchPosition(stripe));
  starved_count_ = stripes_.size();
}

StripeMerger::Position StripeMerger::GetFetchPosition(Stripe& stripe) {
  const std::string_view key = stripe.remaining_range.lower;
  return {key.substr(std::min(key.size(), kStripePrefixBytes)), &stripe};
}

Task<Result<ExportChunk>> StripeMerger::ReadChunk(Snapshot snapshot, size_t byte_limit) {
  snapshot_ = snapshot;
  is_delayed_ = false;
  error_ = Status::OK();
  for (Stripe& stripe : stripes_) {
    stripe.has_failed = false;
    if (stripe.IsStarved()) StartFetch(stripe);
  }
  std::string packed;
  while (packed.size() < byte_limit && !remaining_range_.IsEmpty()) {
    co_await fetched_.WaitUntil([this] { return starved_count_ == 0 || is_delayed_; });
    if (starved_count_ > 0) {
      if (packed.empty() && !error_.ok()) co_return error_;
      break;
    }
    MergeEntries(byte_limit, packed);
    PrefetchStripes();
  }
  co_return ExportChunk{MakeBytes(std::move(packed)), remaining_range_};
}

size_t StripeMerger::EstimateFetchBytes(const Stripe& stripe) const {
  return std::max(fetch_bytes_, stripe.buffers.empty() ? 1 : stripe.buffers.back().size());
}

void StripeMerger::PrefetchStripes() {
  const size_t stripe_count = (memory_bytes_ / 2 / ScaleDataBytes(kStripeChunkBytes)) + 1;
  for (Stripe* stripe : fetch_positions_ | std::views::take(stripe_count) | std::views::values) {
    if (stripe->is_fetching || stripe->has_failed) continue;
    if (reserved_bytes_ + EstimateFetchBytes(*stripe) > memory_bytes_) return;
    StartFetch(*stripe);
  }
}

void StripeMerger::StartFetch(Stripe& stripe) {
  if (!std::exchange(stripe.is_fetching, true)) scope_.Spawn(FetchStripe(weak_from_this(), stripe));
}

// It finishes in a later callback than it starts in.
Task<> StripeMerger::FetchStripe(std::weak_ptr<StripeMerger> merger, Stripe& stripe) {
  std::shared_ptr<StripeMerger> self = merger.lock();
  Runtime& runtime = self->rpc_.runtime();
  const size_t reserved_bytes = self->EstimateFetchBytes(stripe);
  self->reserved_bytes_ += reserved_bytes;
  auto read = ReadStoredRange(self->rpc_, self->state_, self->snapshot_, stripe.remaining_range,
                              self->fetch_bytes_);
  self.reset();
  Result<ExportChunk> chunk = co_await read;
  if (!chunk.ok()) co_await Sleep(runtime, kRetryDelay);
  self = merger.lock();
  if (self == nullptr) co_return;
  self->reserved_bytes_ -= reserved_bytes;
  self->FinishFetch(stripe, std::move(chunk));
}

void StripeMerger::FinishFetch(Stripe& stripe, Result<ExportChunk> chunk) {
  const bool was_starved = stripe.IsStarved();
  stripe.is_fetching = false;
  stripe.has_failed = !chunk.ok();
  if (chunk.ok()) {
    fetch_positions_.erase(GetFetchPosition(stripe));
    stripe.remaining_range = std::move(chunk->remaining_range);
    if (!stripe.remaining_range.IsEmpty()) fetch_positions_.insert(GetFetchPosition(stripe));
    if (chunk->packed->size() > 0) {
      std::string& buffer = stripe.buffers.emplace_back();
      buffer.reserve(chunk->packed->size());
      AppendWithTableKeys(ViewBytes(chunk->packed), buffer);
      reserved_bytes_ += buffer.size();
      if (was_starved) heads_.emplace(stripe.GetNextEntry().key, &stripe);
    }
  }
  if (stripe.IsStarved()) {
    is_delayed_ = true;
    if (chunk.ok()) {
      StartFetch(stripe);
    } else if (error_.ok() || IsRefusal(error_)) {
      error_ = chunk.status();
    }
  } else if (was_starved) {
    --starved_count_;
  }
  PrefetchStripes();
  if (was_starved) fetched_.NotifyAll();
}

void StripeMerger::MergeEntries(size_t byte_limit, std::string& output) {
  while (!heads_.empty()) {
    Stripe& stripe = *heads_.top().second;
    heads_.pop();
    const std::string& buffer = stripe.buffers.front();
    const size_t first_offset = stripe.offset;
    Entry last;
    do {
      last = stripe.GetNextEntry();
      stripe.offset += GetPackedSize(last);
    } while (stripe.offset < buffer.size() &&
             output.size() + (stripe.offset - first_offset) < byte_limit &&
             (heads_.empty() || stripe.GetNextEntry().key < heads_.top().first));
    output.append(buffer, first_offset, stripe.offset - first_offset);
    remaining_range_.lower.assign(last.key).push_back('\0');
    if (stripe.offset == buffer.size()) {
      reserved_bytes_ -= std::exchange(stripe.offset, 0);
      stripe.buffers.pop_front();
    }
    if (!stripe.buffers.empty()) heads_.emplace(stripe.GetNextEntry().key, &stripe);
    if (stripe.IsStarved()) {
      ++starved_count_;
      StartFetch(stripe);
      return;
    }
    if (output.size() >= byte_limit) return;
  }
  remaining_range_.lower = remaining_range_.upper;
}

}  // namespace buftree
