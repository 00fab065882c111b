#pragma once

#include <cstddef>
#include <cstdint>
#include <map>
#include <optional>
#include <set>
#include <string>
#include <utility>
#include <vector>

#include "base/task.h"
#include "gateway/cluster_link.h"
#include "gateway/gateway.h"
#include "gateway/sample_reservoir.h"
#include "gateway/segment_writer.h"
#include "gateway/upload_window.h"
#include "gateway/urgency.h"

namespace buftree {

// The commit path: persists a batch's segments first, and has the batch numbered afterwards. See
// Gateway for the contracts.
class Uploader {
 public:
  Uploader(Rpc& rpc, ClusterLink& link)
      : link_(link), writer_(rpc, link), window_(rpc.runtime(), link.state(), link.changed()) {}

  Task<> WaitForTurn(BatchId batch_id) { return window_.WaitForTurn(std::move(batch_id)); }
  Task<Result<UploadInfo>> BeginUpload(std::vector<TableInfo> tables, BatchId batch_id);
  Task<Status> StoreSegment(uint64_t upload_id, Segment segment);
  Task<Result<uint64_t>> CommitBatch(uint64_t upload_id, BatchId batch_id, BatchSummary summary);
  Task<Status> AbortUpload(uint64_t upload_id, BatchId batch_id);

  // Stores the segment of a layout change's copy, if it has records, and commits the copy.
  Task<Status> CommitCopy(wire::CommitCopy copy, std::optional<Segment> segment);
  // Returns the packed size of a segment that suits the nodes' memory.
  size_t GetSegmentBytes() const;

 private:
  struct Upload {
    BatchId batch_id;
    wire::CommitBatch commit;
    // The earliest incarnation in which each holder synced a segment.
    std::map<NodeId, uint64_t> holder_incarnations;
    SampleReservoir update_samples;
    SampleReservoir query_samples;
    UrgencyClassifier urgency;
    uint64_t compressed_update_bytes = 0;
    // Of the segments of updates and of queries.
    uint64_t stored_bytes = 0;
    bool has_dense_samples = false;
    bool is_copy = false;
    // Whether a segment was not stored, because `batch_id` was saved.
    bool is_repetition = false;

    // Returns the commit with its holders.
    wire::CommitBatch TakeCommit();
  };

  void EndUpload(uint64_t upload_id);

  ClusterLink& link_;
  SegmentWriter writer_;
  UploadWindow window_;
  std::map<uint64_t, Upload> uploads_;
  // The uploads that keep the most key samples, until their commits end.
  std::set<uint64_t> sampling_ids_;
};

}  // namespace buftree
