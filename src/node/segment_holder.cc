#include "node/segment_holder.h"

#include <algorithm>
#include <chrono>
#include <tuple>
#include <utility>
#include <vector>

#include "base/work_counters.h"
#include "control/batch_tables.h"
#include "control/fragments.h"
#include "round/segment_fetch.h"

namespace buftree {
namespace {

constexpr Duration kScanInterval = std::chrono::milliseconds(500);
// The scrub reads at most one segment per kScanInterval, and this many bytes per second.
constexpr int64_t kScrubBytesPerSecond = 300 * kKiB;
constexpr Duration kRegistrationTimeout = std::chrono::seconds(2);
// With less spare disk space, dead segments do not wait for the deletion of their files. The commit
// or the flush of the other segments in those files may need their space.
constexpr uint64_t kPurgeSpareBytes = 256 * kMiB;
constexpr int kMaxReportedSegmentCount = 64;

}  // namespace

SegmentHolder::SegmentHolder(Rpc& rpc, LocalReplica& local, FenceWriter& fence,
                             std::unique_ptr<SegmentLog> log)
    : rpc_(rpc),
      local_(local),
      fence_(fence),
      state_(local.state()),
      log_(std::move(log)),
      cache_(local.memory().segment_cache_bytes, [this](SegmentId id) { return IsPending(id); }),
      scope_(rpc.runtime()) {
  rpc.Serve<wire::StoreSegment>(
      [this](Message<wire::StoreSegment> request) { return ServeStore(std::move(request)); });
  rpc.Serve<wire::CopySegment>(
      [this](Message<wire::CopySegment> request) { return ServeCopy(std::move(request.body)); });
  scope_.Spawn(RemoveDeadSegments());
  scope_.Spawn(CopyMissingSegments());
  scope_.Spawn(ScrubSegments());
}

Task<Result<Bytes>> SegmentHolder::ReadSegment(SegmentId id) {
  if (Bytes contents = cache_.FindSegment(id)) co_return contents;
  Bytes contents;
  // Every node's round waits for this read, so it must not queue behind the sweep's.
  if (const wire::SegmentRecord* segment = FindLiveSegment(id);
      segment != nullptr && segment->fragment_count() != 0 && !log_->HasSegment(id)) {
    BUFTREE_CO_ASSIGN(contents,
                      co_await FetchSegment(rpc_, state_, id, *segment, /*is_for_round=*/true));
  } else {
    BUFTREE_CO_ASSIGN(contents, co_await log_->ReadSegment(id, IoPriority::kLog));
  }
  cache_.AddLoadedSegment(id, contents);
  co_return contents;
}

wire::LogPosition SegmentHolder::GetRecoveredPosition() const {
  wire::LogPosition position;
  if (log_->GetRecoveredOrigins().empty()) return position;
  const SegmentOrigin origin = std::ranges::max(log_->GetRecoveredOrigins());
  position.set_recovery_count(static_cast<uint32_t>(origin.recovery_count));
  position.set_index(origin.index);
  position.set_term(origin.term);
  return position;
}

Task<Status> SegmentHolder::StoreSegment(const wire::StoreSegment& request, Bytes contents) {
  const SegmentId id{request.upload_id(), request.index()};
  SegmentId stored_id = id;
  Bytes stored = contents;
  if (const uint32_t data_count = request.data_fragment_count(); data_count != 0) {
    if (data_count > kMaxFragmentCount || request.fragment_index() >= kMaxFragmentCount) {
      co_return Status::Invalid("a segment has at most ", kMaxFragmentCount, " fragments");
    }
    stored_id = GetFragmentId(id, data_count, request.fragment_index());
    if (request.is_first_holder())
      stored = EncodeFragment(contents, data_count, request.fragment_index());
  }
  Status status = reserve_guard_.AdmitSegment(request, stored->size());
  const bool is_admitted = status.ok();
  if (is_admitted) status = co_await AppendSegment(stored_id, request.holds_queries(), stored);
  if (status.ok() && request.is_first_holder()) cache_.AddNewSegment(id, contents);
  const bool lacks_space = !is_admitted || IsDiskFull(status);
  if (lacks_space && request.may_stay_in_memory() && cache_.PinSegment(id, contents)) {
    // The fence file stores the position that the segment's record in the log would have.
    co_return co_await fence_.SyncCurrentPosition();
  }
  co_return status;
}

Task<Status> SegmentHolder::AppendSegment(SegmentId id, bool holds_queries, Bytes contents) {
  const wire::LogPosition position = state_.GetPosition();
  log_->SetOrigin(
      {state_.cluster.cluster_id(), position.recovery_count(), position.index(), position.term()});
  return log_->AppendSegment(id, holds_queries, std::move(contents));
}

Task<Reply<wire::StoreSegment>> SegmentHolder::ServeStore(Message<wire::StoreSegment> request) {
  if (request.payloads.size() != 1) co_return Status::Invalid("StoreSegment needs one payload");
  if (!local_.HasCheckpoint()) co_return MakeRefusal("node ", local_.id(), " is starting");
  if (log_->GetQueuedBytes() > local_.memory().log_queue_bytes) {
    co_return MakeRefusal("the log of node ", local_.id(), " is overloaded");
  }
  const SegmentId id{request.body.upload_id(), request.body.index()};
  // The origin must cover the gateway's registration and term, or an older control log could issue
  // the upload id again without a halt.
  const auto is_issued = [&] {
    return id.upload_id >> kRequestCounterBits <= state_.cluster.last_incarnation() &&
           request.body.term() <= state_.GetPosition().term();
  };
  if (!co_await local_.changed().WaitUntil(is_issued, kRegistrationTimeout)) {
    co_return MakeRefusal("node ", local_.id(), " does not know the gateway yet");
  }
  // A gateway in an earlier term may follow an old copy of the control log.
  if (request.body.term() != state_.GetPosition().term()) {
    co_return MakeRefusal("node ", local_.id(), " has fenced the term that the gateway follows");
  }
  BUFTREE_CO_RETURN_NOT_OK(co_await StoreSegment(request.body, request.payloads.front()));
  Message<wire::StoreSegment::Response> response;
  response.body.set_node(local_.id());
  response.body.set_incarnation(local_.incarnation());
  co_return response;
}

Task<Reply<wire::CopySegment>> SegmentHolder::ServeCopy(wire::CopySegment request) {
  SegmentId id{request.upload_id(), request.index()};
  Message<wire::CopySegment::Response> response;
  if (request.data_fragment_count() != 0) {
    const auto& holders = request.fragment_holders();
    response.body.set_fragment_index(std::ranges::find(holders, local_.id()) - holders.begin());
    id = GetFragmentId(id, request.data_fragment_count(), response.body.fragment_index());
  }
  Bytes contents = cache_.FindSegment(id);
  if (contents == nullptr) {
    const IoPriority priority = request.is_for_round() ? IoPriority::kLog : IoPriority::kRepair;
    BUFTREE_CO_ASSIGN(contents, co_await log_->ReadSegment(id, priority));
  }
  response.payloads = {std::move(contents)};
  co_return response;
}

const wire::SegmentRecord* SegmentHolder::FindLiveSegment(SegmentId id) const {
  const auto sequence = state_.sequences_by_upload.find(id.upload_id);
  if (sequence == state_.sequences_by_upload.end()) return nullptr;
  const wire::BatchRecord& batch = *state_.FindBatch(sequence->second);
  if (id.index >= static_cast<uint32_t>(batch.segments_size())) return nullptr;
  const wire::SegmentRecord& segment = batch.segments(static_cast<int>(id.index));
  return state_.IsSegmentLive(batch, segment) ? &segment : nullptr;
}

const wire::SegmentRecord* SegmentHolder::FindAssignedSegment(SegmentId stored_id) const {
  const SegmentId id = GetWholeSegmentId(stored_id);
  const wire::SegmentRecord* segment = FindLiveSegment(id);
  for (int index = 0; segment != nullptr && index < segment->holders_size(); ++index) {
    if (segment->holders(index) == local_.id() && GetStoredId(*segment, id, index) == stored_id) {
      return segment;
    }
  }
  return nullptr;
}

bool SegmentHolder::IsPending(SegmentId id) const {
  const wire::SegmentRecord* segment = FindLiveSegment(id);
  if (segment == nullptr) return false;
  const uint64_t closed_round = state_.cluster.closed_round();
  if (!segment->holds_queries()) return segment->round() == 0 || segment->round() > closed_round;
  const wire::BatchRecord& batch = *state_.FindBatch(state_.sequences_by_upload.at(id.upload_id));
  return batch.sequence() > state_.cluster.planned_sequence() ||
         std::ranges::any_of(batch.subscriptions(), [&](const wire::Subscription& subscription) {
           return !subscription.is_complete() &&
                  (subscription.last_round() == 0 || subscription.last_round() > closed_round);
         });
}

bool SegmentHolder::BelongsToDroppedTable(SegmentId id) const {
  const wire::SegmentRecord* segment = FindAssignedSegment(id);
  if (segment == nullptr) return false;
  const wire::BatchRecord& batch = *state_.FindBatch(state_.sequences_by_upload.at(id.upload_id));
  return state_.FindTable(GetSegmentTableId(batch, *segment)) == nullptr;
}

bool SegmentHolder::IsDead(SegmentId id) const {
  // Nodes skip such a segment. Its round may become durable only with the space that it frees.
  if (BelongsToDroppedTable(id) && local_.IsDiskSpaceLow()) return true;
  // An upload that is neither committed nor fenced may still commit.
  return FindAssignedSegment(id) == nullptr &&
         (state_.sequences_by_upload.contains(id.upload_id) || state_.IsFenced(id.upload_id));
}

Task<> SegmentHolder::RemoveDeadSegments() {
  while (true) {
    co_await Sleep(rpc_.runtime(), kScanInterval);
    if (local_.incarnation() == 0 || state_.cluster.is_halted()) continue;
    std::vector<SegmentId> ids = log_->ListSegments();
    ids.append_range(log_->ListDamagedSegments());
    ids.append_range(cache_.ListPinnedSegments());
    std::erase_if(ids, [this](SegmentId id) { return !IsDead(id); });
    if (ids.empty()) continue;
    co_await local_.WaitForBackup();
    // This node may have become a holder meanwhile.
    std::erase_if(ids, [this](SegmentId id) { return !IsDead(id); });
    for (const SegmentId id : ids) {
      // An abandoned fragment may have been followed by a whole copy.
      if (const SegmentId whole_id = GetWholeSegmentId(id);
          FindAssignedSegment(whole_id) == nullptr) {
        cache_.EraseSegment(whole_id);
        reserve_guard_.ForgetSegment(whole_id);
      }
    }
    if (local_.GetSpareDiskBytes() < kPurgeSpareBytes) {
      co_await log_->PurgeSegments(std::move(ids));
    } else {
      for (const SegmentId id : ids) log_->RemoveSegment(id);
    }
  }
}

void SegmentHolder::UpdateMissingSegments() {
  const wire::NodeRecord* record = state_.FindNode(local_.id());
  const uint64_t change_index = record != nullptr ? record->holder_change_index() : 0;
  if (std::exchange(searched_holder_change_index_, change_index) != change_index) {
    searched_sequence_ = searched_copy_number_ = 0;
  }
  const uint64_t last_sequence = state_.cluster.last_sequence();
  const uint64_t last_copy_number = state_.cluster.last_copy_number();
  AddMissingSegments(std::exchange(searched_sequence_, last_sequence), last_sequence);
  AddMissingSegments(kCopySequenceBase + std::exchange(searched_copy_number_, last_copy_number),
                     kCopySequenceBase + last_copy_number);
  // Only damage takes a segment from the log while it is assigned.
  missing_ids_.insert_range(log_->ListDamagedSegments());
  std::erase_if(missing_ids_, [this](SegmentId id) {
    return log_->HasSegment(id) || FindAssignedSegment(id) == nullptr || BelongsToDroppedTable(id);
  });
}

wire::MissingSegments SegmentHolder::ListMissingSegments() {
  UpdateMissingSegments();
  wire::MissingSegments segments;
  segments.set_holder_change_index(searched_holder_change_index_);
  for (const SegmentId id : missing_ids_) {
    // A round can close before the replica that answers its queries has fetched them.
    const wire::BatchRecord& batch = *state_.FindBatch(state_.sequences_by_upload.at(id.upload_id));
    const bool is_needed =
        FindAssignedSegment(id)->holds_queries()
            ? !std::ranges::all_of(batch.subscriptions(), &wire::Subscription::is_complete)
            : IsPending(GetWholeSegmentId(id));
    if (!is_needed || cache_.IsPinned(id)) continue;
    if (segments.ids_size() == kMaxReportedSegmentCount) {
      segments.set_is_truncated(true);
      break;
    }
    wire::MissingSegments::Id& reported_id = *segments.add_ids();
    reported_id.set_upload_id(id.upload_id);
    reported_id.set_index(id.index);
  }
  return segments;
}

void SegmentHolder::AddMissingSegments(uint64_t after_sequence, uint64_t last_sequence) {
  for (auto entry = state_.batches.upper_bound(after_sequence);
       entry != state_.batches.end() && entry->first <= last_sequence; ++entry) {
    const wire::BatchRecord& batch = entry->second;
    CountWork(Work::kScannedSegments, batch.segments_size());
    for (int index = 0; index < batch.segments_size(); ++index) {
      const wire::SegmentRecord& segment = batch.segments(index);
      for (int holder_index = 0; holder_index < segment.holders_size(); ++holder_index) {
        if (segment.holders(holder_index) != local_.id()) continue;
        const SegmentId id = GetStoredId(segment, GetSegmentId(batch, index), holder_index);
        if (!log_->HasSegment(id)) missing_ids_.insert(id);
      }
    }
  }
}

Task<> SegmentHolder::CopyMissingSegments() {
  for (bool may_have_unreadable_files = log_->GetDamageCount() > 0;;) {
    co_await Sleep(rpc_.runtime(), kScanInterval);
    if (!local_.HasCheckpoint() || state_.IsDown(local_.id())) continue;
    UpdateMissingSegments();
    complete_index_ = missing_ids_.empty() ? state_.cluster.index() : 0;
    if (missing_ids_.empty() && may_have_unreadable_files && !state_.cluster.is_halted()) {
      co_await local_.WaitForBackup();
      log_->ReleaseUnreadableFiles();
      may_have_unreadable_files = false;
    }
    for (const SegmentId id : std::set(missing_ids_)) {
      // The reserve is for deletes.
      if (local_.GetSpareDiskBytes() == 0) break;
      if (!(co_await CopySegment(id)).ok()) continue;
      missing_ids_.erase(id);
      if (cache_.IsPinned(id)) cache_.EraseSegment(id);
    }
  }
}

Task<Status> SegmentHolder::CopySegment(SegmentId id) {
  const wire::SegmentRecord* segment = FindAssignedSegment(id);
  if (segment == nullptr) co_return Status::OK();
  const bool holds_queries = segment->holds_queries();
  const SegmentId whole_id = GetWholeSegmentId(id);
  const uint32_t data_count = segment->data_fragment_count();
  const auto& holders = segment->holders();
  const uint32_t fragment_index = std::ranges::find(holders, local_.id()) - holders.begin();
  BUFTREE_CO_ASSIGN(Bytes contents, co_await FetchSegment(rpc_, state_, whole_id, *segment,
                                                          /*is_for_round=*/false));
  if (id != whole_id) contents = EncodeFragment(contents, data_count, fragment_index);
  co_return co_await AppendSegment(id, holds_queries, std::move(contents));
}

Task<> SegmentHolder::ScrubSegments() {
  // A damaged segment is copied like any missing one.
  uint64_t damage_count = 0;
  for (SegmentId last_id;;) {
    co_await Sleep(rpc_.runtime(), kScanInterval);
    const std::vector<SegmentId> ids = log_->ListSegments();
    if (damage_count != log_->GetDamageCount()) {
      // One fault often strikes many segments, so all are verified without a pause.
      for (const SegmentId id : ids) std::ignore = co_await log_->VerifySegment(id);
      damage_count = log_->GetDamageCount();
    } else if (!ids.empty()) {
      const auto next = std::ranges::upper_bound(ids, last_id);
      last_id = next != ids.end() ? *next : ids.front();
      const int64_t byte_count =
          (co_await log_->VerifySegment(last_id)).ValueOr(MakeBytes(""))->size();
      co_await Sleep(rpc_.runtime(),
                     Duration(std::chrono::seconds(byte_count)) / kScrubBytesPerSecond);
    }
  }
}

}  // namespace buftree
