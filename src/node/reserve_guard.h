#pragma once

#include <cstddef>
#include <cstdint>
#include <map>

#include "base/status.h"
#include "control/calls.pb.h"
#include "log/segment_log.h"
#include "node/local_replica.h"

namespace buftree {

// Decides which segments may use the disk reserve. Inserts may not. Deletes and queries may, as far
// as FitsInReserve permits. DiskAdmission does the same for the replicas of the deleted keys.
class ReserveGuard {
 public:
  explicit ReserveGuard(LocalReplica& local) : local_(local) {}

  // Returns a refusal unless the disk has space for the segment, which is then taken to be stored.
  Status AdmitSegment(const wire::StoreSegment& request, size_t byte_count);
  void ForgetSegment(SegmentId id);

 private:
  struct SegmentSizes {
    void Add(SegmentId id, size_t byte_count);
    void Erase(SegmentId id);

    std::map<SegmentId, size_t> sizes;
    uint64_t total_bytes = 0;
  };

  bool HasSpaceForDeletes(size_t byte_count) const;
  void ForgetFlushedSegments();

  LocalReplica& local_;
  // Those that may not be in the tree on disk yet. The tree needs about as much for this node's
  // share of all update segments.
  SegmentSizes updates_;
  SegmentSizes queries_;
};

}  // namespace buftree
