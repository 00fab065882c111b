#pragma once

#include <compare>
#include <cstddef>
#include <cstdint>
#include <memory>
#include <vector>

#include "base/bytes.h"
#include "base/runtime.h"
#include "base/status.h"
#include "base/task.h"
#include "io/file_system.h"

namespace buftree {

// Unique in a cluster. One id always names the same contents.
struct SegmentId {
  uint64_t upload_id = 0;
  uint32_t index = 0;

  auto operator<=>(const SegmentId&) const = default;
};

// The cluster and the latest entry of its control log that a node knew when it stored a segment.
struct SegmentOrigin {
  uint64_t cluster_id = 0;
  uint64_t recovery_count = 0;
  uint64_t index = 0;
  uint64_t term = 0;

  auto operator<=>(const SegmentOrigin&) const = default;
};

// A node's share of the root buffer: durable segments, group-committed into preallocated files.
// Updates and queries go to separate files, because they are retained for different times. Used on
// the event loop only.
class SegmentLog {
 public:
  // Recovers the log from the files whose names start with "log-". Blocks. A torn tail, a corrupt
  // record or an unreadable page loses only the segments in it. Contents that were synced before
  // the last group of their file are verified when they are read, not here.
  static Result<std::unique_ptr<SegmentLog>> Open(Runtime& runtime, FileSystem& file_system);

  virtual ~SegmentLog() = default;

  // Becomes durable with the segments that are appended from now on. The cluster id never changes.
  virtual void SetOrigin(const SegmentOrigin& origin) = 0;
  // Returns the latest origin of each recovered file that has one. Only its cluster id is set if
  // the rest is unreadable.
  virtual const std::vector<SegmentOrigin>& GetRecoveredOrigins() const = 0;

  // Returns once the segment is durable, also if it is already stored or being stored. Returns
  // Invalid if `id` has other contents, and a disk-full error if space runs out; any other write
  // error ends the process.
  virtual Task<Status> AppendSegment(SegmentId id, bool holds_queries, Bytes contents) = 0;

  // Reads and verifies a durable segment. Returns KeyError if it is absent, and a corruption error
  // if the read or the verification fails. The segment is then *damaged*: it no longer counts as
  // stored, but the error may pass and this may be the last copy, so it stays on the disk, and can
  // be read, until it is appended again or removed.
  virtual Task<Result<Bytes>> ReadSegment(SegmentId id, IoPriority priority) = 0;
  // The same at background priority, and never from a cache.
  virtual Task<Result<Bytes>> VerifySegment(SegmentId id) = 0;

  // A file is deleted once all its segments are removed. Until then, recovery may bring a removed
  // segment back. Has no effect on a segment that is not durable yet.
  virtual void RemoveSegment(SegmentId id) = 0;
  // Removes the segments before it first suspends. Then frees their pages in the files that other
  // segments keep, except for segments that follow one of those in its group.
  virtual Task<> PurgeSegments(std::vector<SegmentId> ids) = 0;

  // Returns once all the files that hold updates now are deleted. They take no further segments.
  virtual Task<> WaitForDeletionOfUpdates() = 0;

  // Lets the files that recovery could not read in full be deleted like the others.
  // REQUIRES: the log has every segment that is needed.
  virtual void ReleaseUnreadableFiles() = 0;

  virtual std::vector<SegmentId> ListDamagedSegments() const = 0;
  // Counts the segments found damaged and the files found unreadable since the log was opened.
  virtual uint64_t GetDamageCount() const = 0;

  // These cover the durable segments that are not damaged. The list is in ascending order.
  virtual bool HasSegment(SegmentId id) const = 0;
  virtual std::vector<SegmentId> ListSegments() const = 0;

  // Returns the bytes of segments that are not durable yet.
  virtual size_t GetQueuedBytes() const = 0;
  // Returns the sizes of the files, including the pages that PurgeSegments has freed.
  virtual uint64_t GetDiskBytes() const = 0;
};

}  // namespace buftree
