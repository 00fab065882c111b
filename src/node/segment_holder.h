#pragma once

#include <cstddef>
#include <cstdint>
#include <memory>
#include <set>

#include "base/task.h"
#include "control/calls.pb.h"
#include "log/segment_log.h"
#include "net/rpc.h"
#include "node/fence_writer.h"
#include "node/local_replica.h"
#include "node/reserve_guard.h"
#include "node/segment_cache.h"

namespace buftree {

// Stores segments for gateways, and keeps the log equal to what the control state assigns to this
// node: it deletes the segments that are dead and copies those that are missing. A segment that
// is pinned in the cache, because the disk had no space, is readable but counts as missing.
class SegmentHolder {
 public:
  SegmentHolder(Rpc& rpc, LocalReplica& local, FenceWriter& fence, std::unique_ptr<SegmentLog> log);

  // Reads a segment for a round. Decodes it from fragments if this node has no whole copy.
  Task<Result<Bytes>> ReadSegment(SegmentId id);

  // Returns the latest control log entry that an earlier process knew when it stored a segment.
  wire::LogPosition GetRecoveredPosition() const;

  // REQUIRES: the node has registered.
  wire::MissingSegments ListMissingSegments();

  const SegmentLog& log() const { return *log_; }
  SegmentLog& log() { return *log_; }
  size_t missing_count() const { return missing_ids_.size(); }
  // The control log index as of which no segment was missing; 0 while any is.
  uint64_t complete_index() const { return complete_index_; }

 private:
  Task<Reply<wire::StoreSegment>> ServeStore(Message<wire::StoreSegment> request);
  Task<Reply<wire::CopySegment>> ServeCopy(wire::CopySegment request);

  Task<Status> StoreSegment(const wire::StoreSegment& request, Bytes contents);
  Task<Status> AppendSegment(SegmentId id, bool holds_queries, Bytes contents);

  // Returns the segment if it is committed and live.
  const wire::SegmentRecord* FindLiveSegment(SegmentId id) const;
  // The same, if the segment or fragment `stored_id` is assigned to this node.
  const wire::SegmentRecord* FindAssignedSegment(SegmentId stored_id) const;
  // Returns whether a round that has not closed, or a future one, is known to need the segment.
  bool IsPending(SegmentId id) const;
  bool BelongsToDroppedTable(SegmentId id) const;
  bool IsDead(SegmentId id) const;
  Task<> RemoveDeadSegments();
  // Brings `missing_ids_` up to date. Searches each batch once, unless the holders have changed.
  void UpdateMissingSegments();
  // Searches the batches whose keys are in (`after_sequence`, `last_sequence`].
  void AddMissingSegments(uint64_t after_sequence, uint64_t last_sequence);
  Task<> CopyMissingSegments();
  Task<Status> CopySegment(SegmentId id);
  Task<> ScrubSegments();

  Rpc& rpc_;
  LocalReplica& local_;
  FenceWriter& fence_;
  const ControlState& state_;
  const std::unique_ptr<SegmentLog> log_;
  SegmentCache cache_;
  ReserveGuard reserve_guard_{local_};
  std::set<SegmentId> missing_ids_;
  // How far the batches have been searched, and the node's holder_change_index at that time.
  uint64_t searched_sequence_ = 0;
  uint64_t searched_copy_number_ = 0;
  uint64_t searched_holder_change_index_ = 0;
  uint64_t complete_index_ = 0;
  TaskScope scope_;
};

}  // namespace buftree
