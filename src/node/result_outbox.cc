#include "node/result_outbox.h"

#include <algorithm>
#include <chrono>
#include <functional>
#include <ranges>
#include <utility>

#include <spdlog/spdlog.h>

#include "base/data_scale.h"
#include "round/entry_transfer.h"
#include "round/stored_entries.h"

namespace buftree {
namespace {

using std::chrono::milliseconds;

constexpr Duration kRetryDelay = milliseconds(25);
constexpr Duration kMaxProbeDelay = milliseconds(400);
// When memory is full, a stream that takes longer than this for its share of a quarter of it is
// spooled. A faster one sets the sweep's pace instead, because spooling it would take the disk from
// the sweep.
constexpr Duration kSlowStreamTimeout = milliseconds(1000);
// A stream that its gateway does not refuse is spooled only with this many bytes in memory. If many
// have less, the delay is this node's own, and small reads of the spool would add to it.
constexpr size_t kMinSpooledBytes = 128 * kKiB;
constexpr Duration kRefusalLifetime = milliseconds(5000);
constexpr size_t kDeliveryBytes = 512 * kKiB;
// In a large cluster, a step of the sweep has only a few rows for each stream. Open chunks are not
// compressed, so they are smaller if they would take over a quarter of the memory.
constexpr size_t kMinSealedChunkBytes = 8 * kKiB;
constexpr size_t kMaxSealedChunkBytes = 32 * kKiB;
constexpr size_t kMaxChunksPerDelivery = 256;
// The spool may take this many times the outbox's memory from the disk reserve.
constexpr size_t kReserveOutboxCount = 4;
// An aggregator passes on only a node's latest report, so each report repeats the recent answers.
// The lifetime also covers a takeover.
constexpr size_t kMaxAnsweredItems = 64;
constexpr Duration kAnsweredItemLifetime = milliseconds(10'000);

}  // namespace

ResultOutbox::ResultOutbox(Rpc& rpc, LocalReplica& local, ResultSpool& spool,
                           StreamThrottle& throttle, QueryRepeater& repeater)
    : rpc_(rpc),
      local_(local),
      state_(local.state()),
      spool_(spool),
      throttle_(throttle),
      repeater_(repeater),
      relay_(rpc, local),
      scope_(rpc.runtime()) {
  scope_.Spawn(CollectResults());
  scope_.Spawn(CollectUrgentResults());
}

void ResultOutbox::AddProgress(wire::ProcessReport& report) const {
  AddStreamFloors(report);
  throttle_.AddStreamFloors(report);
  for (const BlockedStamps& stamps : local_.tree().ListBlockedQueries()) {
    if (state_.IsFenced(stamps.stream_id)) continue;
    wire::BlockedQueries* queries = report.add_blocked_queries();
    queries->set_stream_id(stamps.stream_id);
    queries->set_first_stamp(stamps.first_stamp);
    queries->set_last_stamp(stamps.last_stamp);
    queries->set_watermark_round(stamps.min_round - 1);
  }
  const bool has_exceptions = !report.stream_floors().empty() || !report.blocked_queries().empty();
  const Time now = rpc_.runtime().GetTime();
  for (const AnsweredItem& item : answered_items_) {
    if (now - item.time < kAnsweredItemLifetime &&
        (has_exceptions || GetItemRound(item.id) > report.answered_round())) {
      report.add_answered_items(item.id);
    }
  }
}

void ResultOutbox::AddStreamFloors(wire::ProcessReport& report) const {
  const Time late_time = rpc_.runtime().GetTime() - relay_.EstimateDeliveryTime();
  for (const auto& [id, stream] : streams_) {
    if (stream.queue.empty()) continue;
    const Chunk& oldest = *stream.queue.front();
    if (oldest.watermark_round >= report.answered_round()) continue;
    if (oldest.creation_time > late_time) {
      report.set_answered_round(oldest.watermark_round);
    } else {
      wire::StreamFloor* floor = report.add_stream_floors();
      floor->set_stream_id(id.stream_id);
      floor->set_round(oldest.watermark_round);
    }
  }
}

uint64_t ResultOutbox::GetOldestUndeliveredRound() const {
  const Time late_time =
      rpc_.runtime().GetTime() - std::max(relay_.EstimateDeliveryTime(), kSlowStreamTimeout);
  uint64_t round = UINT64_MAX;
  for (const Stream& stream : std::views::values(streams_)) {
    if (stream.queue.empty() || IsRefused(stream)) continue;
    const Chunk& oldest = *stream.queue.front();
    if (oldest.creation_time <= late_time) round = std::min(round, oldest.watermark_round + 1);
  }
  return round != UINT64_MAX ? round : 0;
}

Task<> ResultOutbox::CollectResults() {
  while (true) {
    const auto has_capacity = [this] { return memory_bytes_ < local_.memory().outbox_bytes; };
    row_timer_.SetWaiting(!has_capacity());
    if (!has_capacity()) {
      const Time start_time = rpc_.runtime().GetTime();
      if (!co_await SpoolChunks())
        co_await local_.changed().WaitUntil(has_capacity, kSlowStreamTimeout / 4);
      if (last_stream_id_ != 0)
        throttle_.RecordWait(last_stream_id_, rpc_.runtime().GetTime() - start_time);
      continue;
    }
    const uint64_t watermark_round = local_.GetAnsweredRound();
    std::optional<ResultChunk> results = local_.tree().TakeResults();
    if (!results) {
      co_await local_.changed().Wait();
      continue;
    }
    if (results->holds_queries) {
      query_timer_.SetWaiting(true);
      co_await throttle_.KeepQueries(results->stream_id, watermark_round,
                                     std::move(results->packed));
      query_timer_.SetWaiting(false);
      continue;
    }
    const uint64_t stream_id = results->stream_id;
    AddRows({stream_id}, watermark_round, ConvertToTableKeys(std::move(results->packed)));
    if (const auto round = throttle_.GetFloorRound(stream_id)) LowerFloors(stream_id, *round);
  }
}

Task<> ResultOutbox::CollectUrgentResults() {
  while (true) {
    // The sweep's rows stop at outbox_bytes, plus one chunk.
    const bool has_capacity = memory_bytes_ < local_.memory().outbox_bytes * 3 / 2;
    const uint64_t watermark_round = local_.GetAnsweredRound();
    std::optional<UrgentResults> results =
        has_capacity ? local_.tree().TakeUrgentResults() : std::nullopt;
    if (!results) {
      co_await local_.changed().Wait();
      continue;
    }
    const QueueId id{results->rows.stream_id, true};
    if (!results->rows.packed.empty()) {
      AddRows(id, watermark_round, ConvertToTableKeys(std::move(results->rows.packed)));
    }
    if (!results->answered_id) continue;
    if (const auto stream = streams_.find(id); stream != streams_.end()) {
      stream->second.queue.back()->answered_item_ids.push_back(*results->answered_id);
    } else {
      RecordAnsweredItem(*results->answered_id);
    }
  }
}

void ResultOutbox::RecordAnsweredItem(uint64_t item_id) {
  answered_items_.push_back({item_id, rpc_.runtime().GetTime()});
  if (answered_items_.size() > kMaxAnsweredItems) answered_items_.pop_front();
  local_.changed().NotifyAll();
}

void ResultOutbox::AddRows(QueueId id, uint64_t watermark_round, std::string rows) {
  last_stream_id_ = id.stream_id;
  throttle_.RecordRows(id.stream_id, rows.size());
  const Time now = rpc_.runtime().GetTime();
  const auto [stream, is_new] = streams_.try_emplace(id, Stream{.progress_time = now});
  auto& queue = stream->second.queue;
  // The first chunk's floor is reported for the whole queue, and `watermark_round` decreases when a
  // pass takes queries that damage had blocked.
  for (const std::shared_ptr<Chunk>& chunk : queue | std::views::reverse) {
    if (chunk->watermark_round <= watermark_round) break;
    chunk->watermark_round = watermark_round;
  }
  const size_t sealed_bytes =
      std::clamp(local_.memory().outbox_bytes / 2 / streams_.size(),
                 ScaleDataBytes(kMinSealedChunkBytes), ScaleDataBytes(kMaxSealedChunkBytes));
  memory_bytes_ += rows.size();
  if (!queue.empty() && !queue.back()->open_rows.empty() && rows.size() < sealed_bytes) {
    queue.back()->open_rows += rows;
  } else {
    if (!queue.empty()) SealChunk(*queue.back());
    queue.push_back(std::make_shared<Chunk>(watermark_round, now, std::move(rows)));
  }
  if (queue.back()->open_rows.size() >= sealed_bytes) SealChunk(*queue.back());
  if (IsFilling()) relay_.FlushRows();
  if (is_new) scope_.Spawn(DeliverStream(id));
}

void ResultOutbox::LowerFloors(uint64_t stream_id, uint64_t watermark_round) {
  const auto stream = streams_.find({stream_id});
  if (stream == streams_.end()) return;
  for (const std::shared_ptr<Chunk>& chunk : stream->second.queue | std::views::reverse) {
    if (chunk->watermark_round <= watermark_round && chunk->creation_time == Time::min()) break;
    chunk->watermark_round = std::min(chunk->watermark_round, watermark_round);
    chunk->creation_time = Time::min();
  }
}

void ResultOutbox::SealChunk(Chunk& chunk) {
  if (chunk.packed != nullptr || chunk.handle) return;
  chunk.row_bytes = chunk.open_rows.size();
  memory_bytes_ -= chunk.row_bytes;
  chunk.packed = EncodePayload(std::exchange(chunk.open_rows, {}),
                               CompressesEntries(state_, rpc_.transport().GetAddress()));
  memory_bytes_ += chunk.packed->size();
}

bool ResultOutbox::IsRefused(const Stream& stream) const {
  return stream.refusal_time + kRefusalLifetime > rpc_.runtime().GetTime();
}

std::vector<ResultOutbox::QueueId> ResultOutbox::ListStreamsToSpool() const {
  // The refused streams that stay in memory leave half of it to the others.
  const size_t share_bytes = local_.memory().outbox_bytes / 2 / streams_.size();
  std::multimap<size_t, QueueId, std::greater<>> ids_by_bytes;
  for (const auto& [id, stream] : streams_) {
    if (rpc_.runtime().GetTime() - stream.progress_time < kSlowStreamTimeout) continue;
    size_t byte_count = 0;
    for (const auto& chunk : stream.queue)
      byte_count += chunk->is_busy ? 0 : chunk->GetMemoryBytes();
    if (byte_count > ScaleDataBytes(kMinSpooledBytes) ||
        (byte_count > share_bytes && IsRefused(stream))) {
      ids_by_bytes.emplace(byte_count, id);
    }
  }
  return {std::from_range, std::views::values(ids_by_bytes)};
}

std::vector<ResultOutbox::SpoolGroup> ResultOutbox::SelectChunksToSpool() {
  // A small write leaves the other streams to grow, up to twice the mean.
  const size_t byte_limit =
      std::min(local_.memory().outbox_bytes / 8, ScaleDataBytes(kMaxIoRequestBytes));
  std::vector<SpoolGroup> groups;
  for (size_t byte_count = 0; const QueueId id : ListStreamsToSpool()) {
    SpoolGroup group{id.stream_id};
    for (const std::shared_ptr<Chunk>& chunk : streams_.at(id).queue | std::views::reverse) {
      if (chunk->handle || chunk->is_busy) continue;
      SealChunk(*chunk);
      byte_count += chunk->packed->size();
      // Only the first group is cut, since each group is read back with one request.
      if (byte_count > byte_limit && !groups.empty()) return groups;
      if (byte_count > byte_limit && !group.chunks.empty()) break;
      group.chunks.push_front(chunk);
    }
    groups.push_back(std::move(group));
    byte_count = RoundUpToIoAlignment(byte_count);
    if (byte_count >= byte_limit) break;
  }
  return groups;
}

Task<bool> ResultOutbox::SpoolChunks() {
  // A stream has no quota on a full disk, but the rows that it has taken must still leave memory.
  if (local_.GetSpareDiskBytes() == 0 &&
      spool_.byte_count() >= kReserveOutboxCount * local_.memory().outbox_bytes) {
    co_return false;
  }
  const std::vector<SpoolGroup> groups = SelectChunksToSpool();
  if (groups.empty()) co_return false;
  std::vector<std::vector<Bytes>> payloads;
  for (const SpoolGroup& group : groups) {
    payloads.emplace_back(std::from_range, std::views::transform(group.chunks, &Chunk::packed));
    for (const std::shared_ptr<Chunk>& chunk : group.chunks) chunk->is_busy = true;
  }
  const auto handles = co_await spool_.WriteChunks(std::move(payloads));
  for (size_t index = 0; const SpoolGroup& group : groups) {
    for (const std::shared_ptr<Chunk>& chunk : group.chunks) {
      chunk->is_busy = false;
      if (!handles.ok()) continue;
      chunk->handle = (*handles)[index++];
      throttle_.AddSpooledBytes(group.stream_id, static_cast<int64_t>(chunk->handle->size));
      memory_bytes_ -= std::exchange(chunk->packed, nullptr)->size();
    }
  }
  local_.changed().NotifyAll();
  co_return handles.ok();
}

Task<> ResultOutbox::DeliverStream(QueueId id) {
  Stream& stream = streams_.at(id);
  auto& queue = stream.queue;
  size_t failure_count = 0;
  for (Duration delay = kRetryDelay; !queue.empty();) {
    co_await local_.changed().WaitUntil([&] { return CanLoadChunk(*queue.front()); });
    if (state_.IsFenced(id.stream_id)) {
      co_await DiscardChunks(id, queue.size());
      continue;
    }
    Result<std::vector<Bytes>> payloads = co_await LoadPayloads(stream);
    if (!payloads.ok()) {
      spdlog::error("spooled results are unreadable: {}", payloads.status().message());
      // The queue holds the stream's floor meanwhile. Later rows go to another chunk.
      SealChunk(*queue.back());
      const size_t replaced_count = queue.size();
      co_await repeater_.RepeatQueries(id.stream_id);
      co_await DiscardChunks(id, replaced_count);
      continue;
    }
    const size_t chunk_count = payloads->size();
    const bool is_accepted = co_await SendPayloads(id, *std::move(payloads), failure_count);
    ReleaseChunks(stream, chunk_count);
    if (!is_accepted) {
      // The rows may be spooled until an empty delivery has been accepted.
      do {
        co_await Sleep(rpc_.runtime(), std::exchange(delay, std::min(2 * delay, kMaxProbeDelay)));
      } while (!state_.IsFenced(id.stream_id) && !co_await SendPayloads(id, {}, failure_count));
      continue;
    }
    failure_count = 0;
    delay = kRetryDelay;
    for (const std::shared_ptr<Chunk>& chunk : queue | std::views::take(chunk_count)) {
      stream.delivered_bytes += chunk->handle ? chunk->handle->size : chunk->packed->size();
      for (const uint64_t item_id : chunk->answered_item_ids) RecordAnsweredItem(item_id);
    }
    RemoveChunks(id, chunk_count);
    if (stream.delivered_bytes >= local_.memory().outbox_bytes / 4 / streams_.size()) {
      stream.progress_time = rpc_.runtime().GetTime();
      stream.delivered_bytes = 0;
    }
  }
  streams_.erase(id);
}

bool ResultOutbox::CanLoadChunk(const Chunk& chunk) const {
  return !chunk.is_busy && (!chunk.handle || loaded_bytes_ < local_.memory().outbox_bytes);
}

Task<Result<std::vector<Bytes>>> ResultOutbox::LoadPayloads(Stream& stream) {
  const size_t byte_limit = ScaleDataBytes(kDeliveryBytes);
  std::vector<Bytes> payloads;
  std::vector<ResultSpool::Handle> handles;
  for (size_t byte_count = 0;
       const auto& chunk : stream.queue | std::views::take(kMaxChunksPerDelivery)) {
    const bool continues_read =
        chunk->handle && !handles.empty() && chunk->handle->Follows(handles.back());
    // A group in the spool that exceeds `byte_limit` takes a second request.
    const size_t max_bytes = chunk->handle && !continues_read ? byte_limit / 2 : byte_limit;
    if (!payloads.empty() && byte_count >= max_bytes) break;
    if (!continues_read && !CanLoadChunk(*chunk)) break;
    SealChunk(*chunk);
    chunk->is_busy = true;
    byte_count += chunk->row_bytes;
    payloads.push_back(chunk->packed);
    if (!chunk->handle) continue;
    loaded_bytes_ += chunk->handle->size;
    handles.push_back(*chunk->handle);
  }
  if (handles.empty()) co_return payloads;
  Result<std::vector<Bytes>> loaded = co_await spool_.ReadChunks(std::move(handles));
  if (!loaded.ok()) {
    ReleaseChunks(stream, payloads.size());
    co_return loaded.status();
  }
  for (auto next = loaded->begin(); Bytes& payload : payloads) {
    if (payload == nullptr) payload = std::move(*next++);
  }
  co_return payloads;
}

void ResultOutbox::ReleaseChunks(Stream& stream, size_t chunk_count) {
  for (const auto& chunk : stream.queue | std::views::take(chunk_count)) {
    chunk->is_busy = false;
    if (chunk->handle) loaded_bytes_ -= chunk->handle->size;
  }
  local_.changed().NotifyAll();
}

Task<bool> ResultOutbox::SendPayloads(QueueId id, std::vector<Bytes> payloads,
                                      size_t& failure_count) {
  Stream& stream = streams_.at(id);
  if (!state_.IsFenced(id.stream_id) && state_.FindGateway(id.stream_id) != nullptr) {
    // Rows from the spool are late already.
    const bool is_filling = IsFilling() || (!payloads.empty() && stream.queue.front()->handle);
    StreamRows rows{.stream_id = id.stream_id, .is_urgent = id.is_urgent};
    rows.payloads = std::move(payloads);
    const DeliveryOutcome outcome =
        co_await relay_.DeliverRows(std::move(rows), failure_count, is_filling);
    if (outcome == wire::DeliverResults::OUTCOME_ACCEPTED) co_return true;
    if (outcome == wire::DeliverResults::OUTCOME_UNREACHABLE) ++failure_count;
  }
  stream.refusal_time = rpc_.runtime().GetTime();
  co_return false;
}

void ResultOutbox::RemoveChunks(QueueId id, size_t chunk_count) {
  auto& queue = streams_.at(id).queue;
  std::vector<ResultSpool::Handle> handles;
  for (; chunk_count > 0; --chunk_count, queue.pop_front()) {
    const Chunk& chunk = *queue.front();
    memory_bytes_ -= chunk.GetMemoryBytes();
    if (!chunk.handle) continue;
    throttle_.AddSpooledBytes(id.stream_id, -static_cast<int64_t>(chunk.handle->size));
    handles.push_back(*chunk.handle);
  }
  if (!handles.empty()) scope_.Spawn(spool_.FreeChunks(std::move(handles)));
}

Task<> ResultOutbox::DiscardChunks(QueueId id, size_t chunk_count) {
  const auto& queue = streams_.at(id).queue;
  co_await local_.changed().WaitUntil(
      [&] { return std::ranges::none_of(queue | std::views::take(chunk_count), &Chunk::is_busy); });
  RemoveChunks(id, chunk_count);
  local_.changed().NotifyAll();
}

}  // namespace buftree
