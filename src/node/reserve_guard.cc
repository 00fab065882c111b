#include "node/reserve_guard.h"

#include "base/bytes.h"
#include "base/error_reason.h"
#include "control/disk_reserve.h"
#include "control/transitions.h"

namespace buftree {
namespace {

// The limit on unconfirmed results bounds the query segments up to this size.
constexpr size_t kSmallSegmentBytes = 16 * kKiB;

}  // namespace

Status ReserveGuard::AdmitSegment(const wire::StoreSegment& request, size_t byte_count) {
  const SegmentId id{request.upload_id(), request.index()};
  const auto refuse = [&] {
    return AttachReason(ErrorReason::kDiskReserveUsed,
                        MakeRefusal("node ", local_.id(), " ", kReserveUsedMessage));
  };
  if (request.holds_queries()) {
    if (byte_count <= kSmallSegmentBytes) return Status::OK();
    if (!FitsInReserve(local_.MeasureReserve(/*counts_tombstones=*/false), byte_count,
                       queries_.total_bytes + byte_count)) {
      return refuse();
    }
    queries_.Add(id, byte_count);
    return Status::OK();
  }
  if (request.has_inserts()) {
    if (local_.IsDiskSpaceLow()) return MakeRefusal("node ", local_.id(), " is low on disk space");
  } else if (!request.is_copy() && !HasSpaceForDeletes(byte_count)) {
    ForgetFlushedSegments();
    if (!HasSpaceForDeletes(byte_count)) {
      local_.tree().RequestCheckpoint();
      return refuse();
    }
  }
  updates_.Add(id, byte_count);
  return Status::OK();
}

void ReserveGuard::ForgetSegment(SegmentId id) {
  updates_.Erase(id);
  queries_.Erase(id);
}

void ReserveGuard::SegmentSizes::Add(SegmentId id, size_t byte_count) {
  // A whole copy may follow a fragment.
  Erase(id);
  sizes.emplace(id, byte_count);
  total_bytes += byte_count;
}

void ReserveGuard::SegmentSizes::Erase(SegmentId id) {
  if (const auto entry = sizes.extract(id)) total_bytes -= entry.mapped();
}

// A delete takes space in the log, and then as a tombstone.
bool ReserveGuard::HasSpaceForDeletes(size_t byte_count) const {
  const uint64_t needed_bytes = updates_.total_bytes + 2 * byte_count;
  // Tombstones matter only on a nearly full disk.
  return FitsInReserve(local_.MeasureReserve(/*counts_tombstones=*/false), needed_bytes,
                       UINT64_MAX) ||
         FitsInReserve(local_.MeasureReserve(/*counts_tombstones=*/true), needed_bytes,
                       updates_.total_bytes);
}

void ReserveGuard::ForgetFlushedSegments() {
  const ControlState& state = local_.state();
  const auto is_flushed = [&](SegmentId id) {
    const auto sequence = state.sequences_by_upload.find(id.upload_id);
    if (sequence == state.sequences_by_upload.end()) return state.IsFenced(id.upload_id);
    const auto& segments = state.FindBatch(sequence->second)->segments();
    if (id.index >= static_cast<uint32_t>(segments.size())) return true;
    const uint64_t round = segments[static_cast<int>(id.index)].round();
    return round != 0 && round <= local_.GetDurableRound();
  };
  for (auto next = updates_.sizes.begin(); next != updates_.sizes.end();) {
    if (const SegmentId id = next++->first; is_flushed(id)) updates_.Erase(id);
  }
}

}  // namespace buftree
