#include "node/stream_throttle.h"

#include <algorithm>
#include <chrono>
#include <ranges>
#include <utility>

#include <spdlog/spdlog.h>

#include "round/entry_transfer.h"

namespace buftree {
namespace {

constexpr Duration kUpdateInterval = std::chrono::milliseconds(100);
// While a stream waits only for the sweep, which would otherwise idle.
constexpr Duration kShortUpdateInterval = std::chrono::milliseconds(10);
// Bounds the time for which the tree goes on answering the queries of a fenced stream.
constexpr Duration kFenceSearchIntervalPerStream = std::chrono::milliseconds(8);
constexpr Duration kMaxFenceSearchInterval = std::chrono::seconds(2);
constexpr Duration kSpoolRetryDelay = std::chrono::milliseconds(250);

constexpr Duration kMinWaitShare = std::chrono::seconds(1);
// Resumed queries may return this multiple of their own bytes, which pays for moving them.
constexpr uint64_t kResumedCreditFactor = 8;
// A stream may spool this multiple of what its reader has recently taken from the spool, so that a
// reader that is this much slower than the disk gets the full quota in its first cycle.
constexpr uint64_t kDrainedCreditFactor = 8;

// Rows up to these bytes per query are never limited: their cost follows the size of the batch.
uint64_t GetQueryCreditBytes(const MemoryPlan& memory) {
  return std::clamp<size_t>(memory.percent_bytes / 16, 256, 16 * kKiB);
}

// In each period, a stream may take these bytes more than all other streams together.
uint64_t GetShareBytes(const MemoryPlan& memory) {
  return std::min(32 * memory.percent_bytes, ScaleDataBytes(64 * kMiB));
}

}  // namespace

StreamThrottle::StreamThrottle(Runtime& runtime, LocalReplica& local, ResultSpool& spool,
                               QueryRepeater& repeater)
    : runtime_(runtime),
      local_(local),
      state_(local.state()),
      spool_(spool),
      repeater_(repeater),
      changed_(runtime),
      scope_(runtime) {
  scope_.Spawn(UpdateRepeatedly());
}

StreamThrottle::Stream& StreamThrottle::GetStream(uint64_t stream_id) {
  if (streams_.empty()) {
    BeginPeriod();
    changed_.NotifyAll();
  }
  return streams_[stream_id];
}

bool StreamThrottle::IsAnswered(uint64_t round) const {
  return local_.tree().GetOldestUnansweredRound().value_or(UINT64_MAX) > round;
}

void StreamThrottle::RecordQueries(uint64_t stream_id, std::string_view packed) {
  Stream& stream = GetStream(stream_id);
  uint64_t query_count = 0;
  // The pieces of one range follow each other.
  for (Stamp stamp = 0; const Entry entry : EntryRange(packed)) {
    query_count += std::exchange(stamp, entry.stamp) != entry.stamp ? 1 : 0;
  }
  stream.credit_bytes += std::max<uint64_t>(query_count, 1) * GetQueryCreditBytes(local_.memory());
}

void StreamThrottle::RecordRows(uint64_t stream_id, size_t byte_count) {
  Stream& stream = GetStream(stream_id);
  stream.row_bytes += byte_count;
  period_row_bytes_ += byte_count;
  CheckShare(stream_id, stream);
}

void StreamThrottle::RecordWait(uint64_t stream_id, Duration duration) {
  Stream& stream = GetStream(stream_id);
  stream.wait_duration += duration;
  if (stream.ExceedsCredit()) period_wait_duration_ += duration;
  CheckShare(stream_id, stream);
}

void StreamThrottle::CheckShare(uint64_t stream_id, Stream& stream) {
  if (stream.exceeds_share || !stream.ExceedsCredit()) return;
  const uint64_t credit_bytes = stream.credit_bytes + stream.previous_credit_bytes;
  const uint64_t other_bytes = period_row_bytes_ - stream.row_bytes;
  if (stream.row_bytes - credit_bytes <= other_bytes + GetShareBytes(local_.memory()) &&
      std::max(stream.wait_duration, period_wait_duration_) <=
          std::max(kMinWaitShare, (runtime_.GetTime() - period_start_time_) / 2)) {
    return;
  }
  // Until the next round, nothing waits for resumed queries.
  if (IsAnswered(state_.cluster.planned_round())) return;
  stream.exceeds_share = true;
  throttled_ids_.insert(stream_id);
  ++suspension_count_;
  UpdateFilter();
  changed_.NotifyAll();
}

// The sweep waits for the spool's writes, so rows that neither the stream's queries nor its reader
// justify come from one budget for all streams. All quotas together are at most a quarter of the
// spare space.
uint64_t StreamThrottle::ComputeSpoolQuota(const Stream& stream) const {
  const size_t percent_bytes = local_.memory().percent_bytes;
  const size_t stream_count = std::max<size_t>(spooling_stream_count_, 2);
  const uint64_t credit_bytes =
      (25 * percent_bytes / stream_count) + stream.credit_bytes + stream.previous_credit_bytes +
      (kDrainedCreditFactor * (stream.drained_bytes + stream.previous_drained_bytes));
  return std::min<uint64_t>(
      {credit_bytes, 100 * percent_bytes, local_.GetSpareDiskBytes() / (4 * stream_count)});
}

void StreamThrottle::AddSpooledBytes(uint64_t stream_id, int64_t byte_count) {
  Stream& stream = GetStream(stream_id);
  spooling_stream_count_ -= stream.spooled_bytes != 0 ? 1 : 0;
  stream.spooled_bytes += byte_count;
  spooling_stream_count_ += stream.spooled_bytes != 0 ? 1 : 0;
  if (byte_count <= 0) {
    stream.drained_bytes -= byte_count;
    return;
  }
  if (stream.exceeds_quota || stream.spooled_bytes <= ComputeSpoolQuota(stream)) return;
  stream.exceeds_quota = true;
  throttled_ids_.insert(stream_id);
  ++suspension_count_;
  UpdateFilter();
}

Task<> StreamThrottle::KeepQueries(uint64_t stream_id, uint64_t watermark_round,
                                   std::string packed) {
  Stream& stream = GetStream(stream_id);
  stream.watermark_round =
      std::min(stream.watermark_round.value_or(watermark_round), watermark_round);
  throttled_ids_.insert(stream_id);
  // The last portion of a stream stays in memory until it is worth a request, as far as that fits.
  if (!stream.portions.empty() && !stream.portions.back().handle &&
      stream.portions.back().packed.size() + packed.size() <= local_.memory().credit_bytes) {
    memory_bytes_ -= stream.portions.back().packed.size();
    packed.insert(0, stream.portions.back().packed);
    stream.portions.pop_back();
  }
  ++stream.transfer_count;
  std::optional<ResultSpool::Handle> handle;
  while (!handle && memory_bytes_ + packed.size() > local_.memory().outbox_bytes / 4 &&
         !state_.IsFenced(stream_id)) {
    std::vector<std::vector<Bytes>> groups = {{EncodePayload(packed, /*is_compressed=*/true)}};
    const auto result = co_await spool_.WriteChunks(std::move(groups));
    if (result.ok()) {
      handle = result->front();
      std::string().swap(packed);
    } else {
      co_await Sleep(runtime_, kSpoolRetryDelay);
    }
  }
  --stream.transfer_count;
  memory_bytes_ += packed.size();
  stream.portions.push_back({std::move(packed), handle});
}

bool StreamThrottle::ExceedsQuota(uint64_t stream_id) const {
  const auto stream = streams_.find(stream_id);
  return stream != streams_.end() && stream->second.exceeds_quota;
}

std::optional<uint64_t> StreamThrottle::GetFloorRound(uint64_t stream_id) const {
  const auto stream = streams_.find(stream_id);
  return stream == streams_.end() ? std::nullopt : stream->second.watermark_round;
}

void StreamThrottle::AddStreamFloors(wire::ProcessReport& report) const {
  for (const uint64_t stream_id : throttled_ids_) {
    const Stream& stream = streams_.at(stream_id);
    if (!stream.watermark_round) continue;
    wire::StreamFloor& floor = *report.add_stream_floors();
    floor.set_stream_id(stream_id);
    floor.set_round(*stream.watermark_round);
  }
}

Task<> StreamThrottle::UpdateRepeatedly() {
  while (true) {
    co_await changed_.WaitUntil([this] { return !streams_.empty(); });
    const bool has_waiting_stream = std::ranges::any_of(throttled_ids_, [this](uint64_t stream_id) {
      const Stream& stream = streams_.at(stream_id);
      return !stream.exceeds_quota && (stream.exceeds_share || !stream.portions.empty());
    });
    co_await changed_.Wait(has_waiting_stream ? kShortUpdateInterval : kUpdateInterval);
    if (IsAnswered(period_round_)) BeginPeriod();
    for (const uint64_t stream_id : throttled_ids_) UpdateStream(stream_id, streams_.at(stream_id));
    std::erase_if(throttled_ids_, [this](uint64_t id) { return !streams_.at(id).IsThrottled(); });
    UpdateFilter();
  }
}

void StreamThrottle::BeginPeriod() {
  period_round_ = local_.applied().round() + 1;
  period_start_time_ = runtime_.GetTime();
  period_row_bytes_ = 0;
  period_wait_duration_ = {};
  for (Stream& stream : streams_ | std::views::values) {
    stream.previous_credit_bytes = std::exchange(stream.credit_bytes, 0);
    stream.previous_drained_bytes = std::exchange(stream.drained_bytes, 0);
    stream.row_bytes = 0;
    stream.wait_duration = {};
    stream.exceeds_share = false;
  }
  std::erase_if(streams_, [](const auto& entry) {
    const Stream& stream = entry.second;
    return stream.previous_credit_bytes == 0 && stream.spooled_bytes == 0 &&
           !stream.watermark_round;
  });
  std::erase_if(throttled_ids_, [this](uint64_t id) { return !streams_.contains(id); });
}

void StreamThrottle::UpdateStream(uint64_t stream_id, Stream& stream) {
  if (stream.exceeds_quota && stream.spooled_bytes <= ComputeSpoolQuota(stream) / 2) {
    stream.exceeds_quota = false;
  }
  if (!stream.watermark_round || stream.transfer_count != 0) return;
  // An answered round becomes unanswered again when a pass takes queries that damage had blocked,
  // so `resumed_round` is kept for as long as `watermark_round`.
  if (stream.resumed_round && !IsAnswered(*stream.resumed_round)) return;
  if (state_.IsFenced(stream_id)) DiscardPortions(stream);
  if (stream.portions.empty()) {
    // Resumed queries that wait for damaged keys do not have their own round.
    if (!std::ranges::contains(local_.tree().ListBlockedQueries(), stream_id,
                               &BlockedStamps::stream_id)) {
      stream.watermark_round.reset();
      stream.resumed_round.reset();
    }
  } else if (!stream.IsSuspended()) {
    ++stream.transfer_count;
    scope_.Spawn(ResumeQueries(stream_id, stream));
  }
}

void StreamThrottle::DiscardPortions(Stream& stream) {
  for (const Portion& portion : std::exchange(stream.portions, {})) {
    memory_bytes_ -= portion.packed.size();
    if (portion.handle) scope_.Spawn(spool_.FreeChunks({*portion.handle}));
  }
}

void StreamThrottle::UpdateFilter() {
  QuerySuspensionPolicy filter;
  for (const wire::CancelledQueries& queries : state_.cluster.cancelled_queries()) {
    filter.cancelled_stamps.emplace(queries.first_stamp(), queries.end_stamp());
  }
  const auto add_stream = [&](uint64_t stream_id) {
    const auto stream = streams_.find(stream_id);
    if (stream == streams_.end()) return;
    if (state_.IsFenced(stream_id)) {
      filter.cancelled_streams.insert(stream_id);
    } else if (stream->second.IsSuspended()) {
      filter.suspended_streams.insert(stream_id);
    }
  };
  if (const Time now = runtime_.GetTime(); now >= fence_search_time_) {
    fence_search_time_ = now + std::min(kFenceSearchIntervalPerStream * std::ssize(streams_),
                                        kMaxFenceSearchInterval);
    std::ranges::for_each(std::views::keys(streams_), add_stream);
  } else {
    std::ranges::for_each(filter_.cancelled_streams, add_stream);
    std::ranges::for_each(throttled_ids_, add_stream);
  }
  if (filter == filter_) return;
  filter_ = std::move(filter);
  local_.tree().SetQuerySuspensionPolicy(filter_);
}

Task<Result<std::string>> StreamThrottle::TakePortion(Stream& stream) {
  Portion portion = std::move(stream.portions.front());
  stream.portions.pop_front();
  memory_bytes_ -= portion.packed.size();
  if (!portion.handle) co_return std::move(portion.packed);
  const std::vector handles = {*portion.handle};
  const Result<std::vector<Bytes>> payloads = co_await spool_.ReadChunks(handles);
  co_await spool_.FreeChunks(handles);
  if (!payloads.ok()) co_return payloads.status();
  BUFTREE_CO_ASSIGN(const Bytes packed,
                    DecompressPayload(payloads->front(), /*is_compressed=*/true));
  co_return packed->ToString();
}

// The rest waits for these to be answered, because the next suspension would move it again.
Task<> StreamThrottle::ResumeQueries(uint64_t stream_id, Stream& stream) {
  for (uint64_t byte_count = 0; byte_count < GetShareBytes(local_.memory()) &&
                                !stream.portions.empty() && !stream.IsSuspended();) {
    const Result<std::string> packed = co_await TakePortion(stream);
    if (!packed.ok()) {
      spdlog::error("suspended queries are unreadable: {}", packed.status().message());
      DiscardPortions(stream);
      co_await repeater_.RepeatQueries(stream_id);
      break;
    }
    byte_count += packed->size();
    co_await local_.changed().WaitUntil([this] { return local_.tree().CanAddQueries(); });
    stream.resumed_round = local_.applied().round() + 1;
    // The loss of a copy has its queries repeated elsewhere.
    local_.tree().ResumeQueries(*stream.resumed_round, *packed, local_.GetCompleteRanges());
    stream.credit_bytes += kResumedCreditFactor * packed->size();
  }
  --stream.transfer_count;
}

}  // namespace buftree
