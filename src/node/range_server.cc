#include "node/range_server.h"

#include <algorithm>
#include <chrono>
#include <functional>
#include <ranges>
#include <utility>
#include <vector>

#include "block/stored_key.h"
#include "control/horizon.h"
#include "control/layout.h"
#include "control/unfilled_ranges.h"

namespace buftree {
namespace {

constexpr Duration kCatchUpTimeout = std::chrono::milliseconds(500);
// Shorter than every reader's hedge timeout. A reader that gave up on a slow scan would start a
// second one on another replica, and could miss the chunk that this one takes from the cursor.
constexpr Duration kChunkTimeout = std::chrono::seconds(1);
// A scan that yields no chunk in this time, not even an empty one, is refused, so that the reader
// tries another replica.
constexpr Duration kStalledScanTimeout = std::chrono::seconds(30);
// A backfill's reader pauses while its tree applies backpressure.
constexpr Duration kCursorLifetime = std::chrono::seconds(15);
// Under contention, an idle cursor lasts twice as long as its last chunk took to read, within these
// bounds. The reader of a striped range may be waiting for a cursor on another node.
constexpr Duration kMinContendedCursorLifetime = std::chrono::milliseconds(200);
constexpr Duration kMaxContendedCursorLifetime = std::chrono::seconds(3);
// The cursors' memory holds at least this many chunks of `credit_bytes`.
constexpr size_t kMinCursorCount = 8;
constexpr size_t kRepairCursorCount = 4;
// A chunk is at least `credit_bytes` divided by this.
constexpr size_t kMaxChunkDivisor = 4;

// `min_round` is part of the position: the copies of a layout change have stamp 0, so two snapshots
// with the same `end_stamp` may differ.
std::string GetPosition(wire::ReadRange request) {
  request.clear_credit_bytes();
  return request.SerializeAsString();
}

// Returns false for a backfill.
bool ReadsStripe(const wire::ReadRange& request) {
  return IsStripedKey(request.range().lower()) && !request.includes_history();
}

std::string GetEndKey(const wire::ReadRange& request) {
  return GetTableKeys(FromWire(request.range())).upper;
}

wire::ReadRange MakeNextRequest(wire::ReadRange request, const Entry& last) {
  request.mutable_range()->set_lower(last.key);
  if (request.includes_history()) {
    request.set_resume_stamp(last.stamp);
  } else {
    request.mutable_range()->mutable_lower()->push_back('\0');
  }
  return request;
}

}  // namespace

RangeServer::RangeServer(Rpc& rpc, LocalReplica& local, std::function<Status()> check_progress)
    : runtime_(rpc.runtime()),
      local_(local),
      check_progress_(std::move(check_progress)),
      chunk_read_(runtime_),
      scope_(runtime_) {
  rpc.Serve<wire::ReadRange>(
      [this](Message<wire::ReadRange> request) { return ServeRead(std::move(request.body)); });
  rpc.Serve<wire::CountScans>([this](const Message<wire::CountScans>&) { return ServeCount(); });
  scope_.Spawn(RemoveIdleCursors());
}

Task<Reply<wire::ReadRange>> RangeServer::ServeRead(wire::ReadRange request) {
  const KeyRange range = FromWire(request.range());
  const auto has_applied_rounds = [&] {
    return local_.applied().end_stamp() >= request.end_stamp() &&
           local_.applied().round() >= request.min_round();
  };
  // A history has a range tombstone only for the keys that the tree stores. The reader may get
  // further ones from the copies of a layout change, so those must be here first.
  const auto lacks_deleted_copies = [&] {
    return request.includes_history() &&
           FindUnfilledRanges(local_.state(), local_.applied().round())
               .Overlaps(range.lower, range.upper) &&
           local_.tree().HasRangeTombstones(range, request.end_stamp());
  };
  const auto is_covered = [&] {
    return local_.incarnation() != 0 && has_applied_rounds() && !lacks_deleted_copies() &&
           RangeSet(range).Subtract(local_.GetCompleteRanges()).IsEmpty();
  };
  const auto is_readable = [&] {
    return is_covered() && !local_.tree().GetUncomparedRanges().Overlaps(range.lower, range.upper);
  };
  if (!co_await local_.changed().WaitUntil(is_readable, kCatchUpTimeout)) {
    if (local_.GetDifferingRanges().Overlaps(range.lower, range.upper)) {
      co_return MakeCorruption("the replicas of the range differ; see `buftree status`");
    }
    if (is_covered()) {
      co_return MakeRefusal("node ", local_.id(), " has not compared the range with a replica yet");
    }
    if (!has_applied_rounds()) BUFTREE_CO_RETURN_NOT_OK(check_progress_());
    co_return MakeRefusal("node ", local_.id(), " does not hold every update of the range yet");
  }
  if (request.has_last_layout_id() &&
      request.last_layout_id() < local_.state().cluster.last_layout_id()) {
    co_return MakeRefusal("the reader does not know layout change ",
                          local_.state().cluster.last_layout_id(), " yet");
  }
  // The tree cannot tell: a backfill or a salvage brings only the versions that some pin needs.
  if (!request.includes_history() &&
      !CanExportAt(local_.state(), GetTableId(range.lower), request.end_stamp())) {
    co_return MakeRefusal("no export pins stamp ", request.end_stamp(), " any more");
  }
  // A cursor outlasts the changes of other ranges.
  request.clear_last_layout_id();

  const std::string key = GetPosition(request);
  std::shared_ptr<Cursor> cursor;
  if (const auto existing = cursors_.find(key); existing != cursors_.end()) {
    cursor = existing->second;
  } else if (!ReserveCursorMemory(request)) {
    co_return MakeRefusal("node ", local_.id(), " has too many open scans");
  } else {
    ScanRequest scan{range, request.end_stamp(), request.includes_history()};
    if (request.has_resume_stamp()) scan.resume_stamp = request.resume_stamp();
    if (request.includes_history()) scan.min_read_stamp = request.min_read_stamp();
    scan.is_repair = IsRepair(request);
    cursor = StartCursor(request,
                         std::make_unique<Reader>(local_.tree().OpenScan(scan), scan.is_repair));
  }
  co_await chunk_read_.WaitUntil([&] { return cursor->status.has_value(); }, kChunkTimeout);
  // Of several equal requests, the first takes the reader, and the others start again.
  if (cursor->status && cursor->reader != nullptr) {
    std::unique_ptr<Reader> reader = std::move(cursor->reader);
    if (const auto entry = cursors_.find(key); entry != cursors_.end() && entry->second == cursor) {
      cursors_.erase(entry);
    }
    BUFTREE_CO_RETURN_NOT_OK(*cursor->status);
    co_return TakeEntries(request, std::move(reader));
  }
  if (!cursor->status && runtime_.GetTime() - cursor->progress_time > kStalledScanTimeout) {
    co_return MakeRefusal("a scan on node ", local_.id(), " is making no progress");
  }
  Message<wire::ReadRange::Response> response{.payloads = {MakeBytes("")}};
  *response.body.mutable_next_request() = std::move(request);
  co_return response;
}

Message<wire::ReadRange::Response> RangeServer::TakeEntries(const wire::ReadRange& request,
                                                            std::unique_ptr<Reader> reader) {
  std::string& packed = reader->chunk.packed;
  const size_t first_offset = reader->offset;
  Entry last;
  while (
      reader->offset < packed.size() &&
      (reader->offset == first_offset || reader->offset - first_offset < request.credit_bytes())) {
    last = ReadEntry(packed.data() + reader->offset);
    reader->offset += GetPackedSize(last);
  }
  Message<wire::ReadRange::Response> response;
  const bool has_more = reader->offset < packed.size() || !reader->chunk.is_last;
  if (has_more) *response.body.mutable_next_request() = MakeNextRequest(request, last);
  const size_t size = reader->offset - first_offset;
  response.payloads.push_back(MakeBytes(size == packed.size() ? std::exchange(packed, {})
                                                              : packed.substr(first_offset, size)));
  if (has_more && !cursors_.contains(GetPosition(response.body.next_request()))) {
    // A merge stops while any of its stripes waits for a disk, and buffers little of each.
    const size_t chunk_bytes = ChooseChunkBytes(request);
    if (ReadsStripe(request) && !reader->chunk.is_last &&
        packed.size() <= reader->offset + (chunk_bytes / 2)) {
      packed = packed.substr(std::min(std::exchange(reader->offset, 0), packed.size()));
      StartRead(*reader, chunk_bytes);
    }
    StartCursor(response.body.next_request(), std::move(reader));
  }
  return response;
}

bool RangeServer::IsRepair(const wire::ReadRange& request) const {
  // Results wait for the copy of a hot range, so it is read like a repair, not after a late sweep.
  const auto is_copied_by = [&](const wire::LayoutChange& change) {
    return change.first_stamp() == request.end_stamp() && change.striping().stripe_count() > 1 &&
           FromWire(change.uncopied_ranges()).Contains(request.range().lower());
  };
  if (!request.includes_history())
    return std::ranges::any_of(local_.state().layout_changes, is_copied_by);
  const Directory& directory = *local_.state().directory;
  const wire::Shard& shard = directory.GetShard(directory.FindShard(request.range().lower()));
  return local_.state().CountMissingCopies(shard) > 0;
}

size_t RangeServer::ChooseChunkBytes(const wire::ReadRange& request) const {
  const size_t max_bytes = local_.memory().credit_bytes;
  // Each chunk of a stripe may open a reader, which costs a request per run.
  const size_t byte_count = size_t{request.credit_bytes()} * (ReadsStripe(request) ? 2 : 1);
  return std::clamp(byte_count, max_bytes / kMaxChunkDivisor, max_bytes);
}

bool RangeServer::ReserveCursorMemory(const wire::ReadRange& request) {
  const bool is_repair = IsRepair(request);
  const std::string end_key = GetEndKey(request);
  const MemoryPlan& memory = local_.memory();
  const size_t max_bytes =
      is_repair ? kRepairCursorCount * memory.credit_bytes
                : std::max(kMinCursorCount * memory.credit_bytes, memory.read_ahead_bytes);
  size_t byte_count = ChooseChunkBytes(request);
  for (const auto& [position, cursor] : cursors_) {
    if (cursor->is_repair == is_repair) byte_count += cursor->chunk_bytes;
  }
  std::erase_if(cursors_, [&](const auto& entry) {
    const Cursor& cursor = *entry.second;
    // A merge needs cursors on many nodes at once, and all of them prefer the same merges.
    const Duration lifetime =
        cursor.end_key < end_key ? kMaxContendedCursorLifetime : cursor.contended_lifetime;
    const bool is_evicted = byte_count > max_bytes && cursor.is_repair == is_repair &&
                            cursor.status && runtime_.GetTime() - cursor.use_time > lifetime;
    if (is_evicted) byte_count -= cursor.chunk_bytes;
    return is_evicted;
  });
  return byte_count <= max_bytes;
}

std::shared_ptr<RangeServer::Cursor> RangeServer::StartCursor(const wire::ReadRange& request,
                                                              std::unique_ptr<Reader> reader) {
  const bool is_repair = reader->is_repair;
  auto cursor = std::make_shared<Cursor>(std::move(reader), std::nullopt, runtime_.GetTime(),
                                         ChooseChunkBytes(request), is_repair);
  cursor->end_key = GetEndKey(request);
  cursors_[GetPosition(request)] = cursor;
  scope_.Spawn(ReadChunk(cursor));
  return cursor;
}

void RangeServer::StartRead(Reader& reader, size_t chunk_bytes) {
  if (reader.next_chunk != nullptr) return;
  reader.next_chunk = std::make_shared<std::optional<Result<ScanChunk>>>();
  reader.scan->ReadChunk(chunk_bytes, [this, result = reader.next_chunk](Result<ScanChunk> chunk) {
    *result = std::move(chunk);
    chunk_read_.NotifyAll();
  });
}

Task<> RangeServer::ReadChunk(std::shared_ptr<Cursor> cursor) {
  Reader& reader = *cursor->reader;
  Status status;
  while (status.ok() && reader.offset >= reader.chunk.packed.size() && !reader.chunk.is_last) {
    cursor->progress_time = runtime_.GetTime();
    StartRead(reader, cursor->chunk_bytes);
    co_await chunk_read_.WaitUntil([&] { return reader.next_chunk->has_value(); });
    status = std::move(**std::exchange(reader.next_chunk, nullptr)).Value(&reader.chunk);
    reader.offset = 0;
  }
  cursor->status = status;
  cursor->contended_lifetime =
      std::clamp<Duration>(2 * (runtime_.GetTime() - cursor->use_time), kMinContendedCursorLifetime,
                           kMaxContendedCursorLifetime);
  cursor->use_time = runtime_.GetTime();
  chunk_read_.NotifyAll();
}

Task<> RangeServer::RemoveIdleCursors() {
  while (true) {
    co_await Sleep(runtime_, kCursorLifetime / 3);
    std::erase_if(cursors_, [&](const auto& entry) {
      return entry.second->status && runtime_.GetTime() - entry.second->use_time > kCursorLifetime;
    });
  }
}

Task<Reply<wire::CountScans>> RangeServer::ServeCount() const {
  Message<wire::CountScans::Response> response;
  response.body.set_scan_count(
      std::ranges::count_if(cursors_, [](const auto& entry) { return !entry.second->status; }));
  co_return response;
}

}  // namespace buftree
