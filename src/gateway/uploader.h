#pragma once

#include <cstddef>
#include <cstdint>
#include <map>
#include <set>
#include <string>
#include <vector>

#include "base/task.h"
#include "gateway/cluster_link.h"
#include "gateway/gateway.h"
#include "gateway/segment_writer.h"

namespace buftree {

// The commit path: persists a batch's segments first, and has the batch numbered afterwards. See
// Gateway for the contracts.
class Uploader {
 public:
  Uploader(Rpc& rpc, ClusterLink& link) : link_(link), writer_(rpc, link) {}

  Task<Result<UploadInfo>> BeginUpload(TableInfo table);
  Task<Status> StoreSegment(uint64_t upload_id, Segment segment);
  Task<Result<uint64_t>> CommitBatch(uint64_t upload_id, BatchId batch_id, BatchSummary summary);
  Task<Status> AbortUpload(uint64_t upload_id, BatchId batch_id);

 private:
  struct Upload {
    wire::CommitBatch commit;
    // The earliest incarnation in which each holder synced a segment.
    std::map<NodeId, uint64_t> holder_incarnations;
    std::vector<std::string> key_samples;
    // Of the samples offered, every `sample_stride`th is kept.
    size_t sample_stride = 1;
    size_t offered_sample_count = 0;
    size_t sample_bytes = 0;

    void AddSamples(std::vector<std::string> samples);
  };

  void EndUpload(uint64_t upload_id);

  ClusterLink& link_;
  SegmentWriter writer_;
  std::map<uint64_t, Upload> uploads_;
  // The uploads that take key samples, until their commits end.
  std::set<uint64_t> sampling_ids_;
};

}  // namespace buftree
