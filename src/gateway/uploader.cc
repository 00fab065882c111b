#include "gateway/uploader.h"

#include <algorithm>
#include <ranges>
#include <utility>

#include "base/data_scale.h"
#include "control/transitions.h"

namespace buftree {
namespace {

// Dense samples give a small table its splitters. The others show the coordinator the traffic.
constexpr size_t kDenseSamplesPerSegment = 8192;
constexpr size_t kSamplesPerSegment = 32;
constexpr size_t kMaxSampleBytes = 512 * kKiB;
// A commit that waits holds several copies of its samples, so further uploads keep few.
constexpr size_t kMaxSamplingUploadCount = 3;
constexpr size_t kReducedSampleBytes = 64 * kKiB;
// All gateways may send first batches at once, and the coordinator combines their samples. Beyond
// its part of this total, an upload keeps samples only in proportion to its size.
constexpr size_t kClusterSampleBytes = 16 * kMiB;
constexpr size_t kBatchBytesPerSampleByte = 128;
constexpr size_t kMaxSampleBytesPerNode = 4 * kKiB;

size_t GetDenseSampleBytes(const ControlState& state, uint64_t batch_bytes) {
  const size_t gateway_bytes = kClusterSampleBytes / std::max<size_t>(state.gateways.size(), 1);
  return std::clamp(
      batch_bytes / std::max<size_t>(ScaleDataBytes(kBatchBytesPerSampleByte), 1),
      std::clamp(gateway_bytes, kReducedSampleBytes, kMaxSampleBytes),
      std::clamp(kMaxSampleBytesPerNode * state.nodes.size(), kMaxSampleBytes, kMaxFrameBytes / 4));
}

// Several decoded segments must fit in a holder's cache, or each transfer decodes its segment
// again. A small node has less than its proportional share of memory for that.
size_t ComputeSegmentBytes(size_t node_memory_bytes) {
  return ScaleDataBytes(node_memory_bytes) / (node_memory_bytes < 256 * kMiB ? 128 : 64);
}

// A gateway knows only the recently used sessions, so false proves nothing.
bool IsBatchSaved(const ControlState& state, const BatchId& id) {
  const auto session = state.sessions.find(id.session);
  // With an earlier attempt, the record may be that of a closed session of the same name.
  return session != state.sessions.end() && session->second.attempt() >= id.attempt &&
         session->second.next_counter() > id.counter;
}

wire::BatchId ToWire(const BatchId& id) {
  wire::BatchId result;
  result.set_session(id.session);
  result.set_attempt(id.attempt);
  result.set_counter(id.counter);
  result.set_forget_below(id.forget_below);
  return result;
}

}  // namespace

wire::CommitBatch Uploader::Upload::TakeCommit() {
  for (const auto& [node, incarnation] : holder_incarnations) {
    auto* holder = commit.add_holders();
    holder->set_node(node);
    holder->set_incarnation(incarnation);
  }
  return std::move(commit);
}

size_t Uploader::GetSegmentBytes() const {
  size_t segment_bytes = kMaxSegmentPackedBytes;
  for (const auto& [id, node] : link_.state().nodes) {
    if (node.mode() == wire::NODE_MODE_REMOVED) continue;
    segment_bytes = std::min(segment_bytes, ComputeSegmentBytes(node.process().memory_bytes()));
  }
  return segment_bytes;
}

Task<Result<UploadInfo>> Uploader::BeginUpload(std::vector<TableInfo> tables, BatchId batch_id) {
  UploadInfo info;
  BUFTREE_CO_ASSIGN(info.id, co_await link_.AllocateId());
  const ControlState& state = link_.state();
  info.segment_bytes = GetSegmentBytes();
  info.sample_count = kSamplesPerSegment;
  info.layout = state.GetLayout();
  for (const TableInfo& table : tables) {
    for (const KeyRange& range : state.GetUnreachableKeys(table.id)) {
      info.unreachable_ranges.Add(range);
    }
    const wire::TableRecord* record = state.FindTable(table.id);
    if (record != nullptr && state.IsSmall(*record)) {
      uploads_[info.id].has_dense_samples = true;
      info.sample_count = kDenseSamplesPerSegment;
    }
  }
  info.table = std::move(tables.front());
  info.further_tables.assign_range(tables | std::views::drop(1) | std::views::as_rvalue);
  uploads_[info.id].batch_id = std::move(batch_id);
  wire::CommitBatch& commit = uploads_[info.id].commit;
  commit.set_table_id(info.table.id);
  *commit.mutable_avoided_ranges() = ToWire(info.unreachable_ranges);
  co_return info;
}

Task<Status> Uploader::StoreSegment(uint64_t upload_id, Segment segment) {
  Upload& upload = uploads_.at(upload_id);
  upload.is_repetition |= IsBatchSaved(link_.state(), upload.batch_id);
  if (upload.is_repetition) co_return Status::OK();
  const int index = upload.commit.segments_size();
  if (static_cast<size_t>(index) == kMaxBatchSegments) {
    co_return Status::Invalid("the batch is larger than the limit of ", kMaxBatchSegments,
                              " segments; submit it as several batches");
  }
  if (segment.has_inserts && !link_.state().HasDiskSpace(segment.packed_bytes) &&
      !link_.state().cluster.paces_inserts()) {
    co_return MakeRefusal(kLowDiskSpaceMessage);
  }
  // An upload without updates, such as every one of a read-only token, takes no sampling slot.
  if (upload.has_dense_samples && !segment.holds_queries &&
      sampling_ids_.size() < kMaxSamplingUploadCount &&
      CountUpdateBytes(upload.commit.segments()) == 0) {
    sampling_ids_.insert(upload_id);
  }
  wire::SegmentRecord& record = *upload.commit.add_segments();
  record.set_holds_queries(segment.holds_queries);
  record.set_packed_bytes(segment.packed_bytes);
  record.set_end_op_index(segment.end_op_index);
  if (segment.table_id != upload.commit.table_id()) record.set_table_id(segment.table_id);
  if (segment.has_inserts) upload.commit.set_has_inserts(true);
  upload.commit.set_range_deletion_count(upload.commit.range_deletion_count() +
                                         segment.range_deletion_count);
  if (segment.holds_queries) {
    upload.urgency.AddSegment(segment);
  } else {
    upload.compressed_update_bytes += segment.contents->size();
  }
  size_t max_sample_bytes = upload.has_dense_samples ? kReducedSampleBytes : kMaxSampleBytes;
  if (!segment.holds_queries && sampling_ids_.contains(upload_id)) {
    max_sample_bytes =
        GetDenseSampleBytes(link_.state(), CountUpdateBytes(upload.commit.segments()));
  }
  (segment.holds_queries ? upload.query_samples : upload.update_samples)
      .AddSamples(std::move(segment.key_samples), segment.packed_bytes, max_sample_bytes);

  wire::StoreSegment request;
  request.set_upload_id(upload_id);
  request.set_index(index);
  request.set_holds_queries(segment.holds_queries);
  request.set_has_inserts(segment.has_inserts);
  request.set_is_copy(upload.is_copy);
  const int64_t byte_count = segment.contents->size();
  upload.stored_bytes += byte_count;
  BUFTREE_CO_ASSIGN(const auto stored,
                    co_await writer_.WriteSegment(request, std::move(segment.contents)));
  if (stored.data_fragment_count != 0) {
    record.set_fragment_count(stored.holders.size());
    record.set_data_fragment_count(stored.data_fragment_count);
    record.set_coded_bytes(byte_count);
  }
  for (const auto& holder : stored.holders) {
    record.add_holders(holder.node());
    uint64_t& incarnation =
        upload.holder_incarnations.try_emplace(holder.node(), holder.incarnation()).first->second;
    incarnation = std::min(incarnation, holder.incarnation());
  }
  co_return Status::OK();
}

Task<Result<uint64_t>> Uploader::CommitBatch(uint64_t upload_id, BatchId batch_id,
                                             BatchSummary summary) {
  Upload upload = std::move(uploads_.extract(upload_id).mapped());
  // The session answers a saved counter from the digest alone. Without a table id, the commit is
  // refused in any other case, so that a batch with missing segments can never be appended.
  if (upload.is_repetition) upload = {};
  wire::Propose proposal;
  for (std::string& key : upload.update_samples.TakeSamples())
    proposal.add_key_samples(std::move(key));
  for (std::string& key : upload.query_samples.TakeSamples())
    proposal.add_query_samples(std::move(key));
  proposal.set_compressed_update_bytes(upload.compressed_update_bytes);
  proposal.set_has_dense_samples(upload.has_dense_samples);
  wire::ClientRequest& request = *proposal.mutable_command()->mutable_client_request();
  request.set_id(upload_id);
  wire::CommitBatch& commit = *request.mutable_commit_batch() = upload.TakeCommit();
  *commit.mutable_id() = ToWire(batch_id);
  commit.set_operation_count(summary.operation_count);
  commit.set_digest(summary.digest);
  commit.set_has_queries(summary.has_queries);
  commit.set_query_count(summary.query_count);
  commit.set_owner(summary.owner);
  upload.urgency.ClassifyBatch(link_.state(), summary.result_deadline, commit);
  if (summary.touches_unreachable_ranges) commit.clear_avoided_ranges();
  window_.BeginCommit(batch_id, upload.stored_bytes);
  const auto outcome = co_await link_.Execute(std::move(proposal), std::move(summary.is_cancelled));
  window_.EndCommit(batch_id, upload.stored_bytes);
  EndUpload(upload_id);
  co_return outcome.Map([](const wire::Outcome& value) { return value.sequence(); });
}

Task<Status> Uploader::CommitCopy(wire::CommitCopy copy, std::optional<Segment> segment) {
  BUFTREE_CO_ASSIGN(const uint64_t upload_id, co_await link_.AllocateId());
  uploads_[upload_id].is_copy = true;
  Status status;
  if (segment) {
    // Results wait for the copy, so it may use the disks' reserve.
    segment->has_inserts = false;
    status = co_await StoreSegment(upload_id, *std::move(segment));
  }
  if (status.ok()) {
    const wire::CommitBatch commit = uploads_.at(upload_id).TakeCommit();
    *copy.mutable_segments() = commit.segments();
    *copy.mutable_holders() = commit.holders();
    wire::Propose proposal;
    wire::ClientRequest& request = *proposal.mutable_command()->mutable_client_request();
    request.set_id(upload_id);
    *request.mutable_commit_copy() = std::move(copy);
    status = (co_await link_.Execute(std::move(proposal), [] { return false; })).status();
  }
  EndUpload(upload_id);
  co_return status;
}

void Uploader::EndUpload(uint64_t upload_id) {
  uploads_.erase(upload_id);
  sampling_ids_.erase(upload_id);
  link_.ReleaseId(upload_id);
}

Task<Status> Uploader::AbortUpload(uint64_t upload_id, BatchId batch_id) {
  EndUpload(upload_id);
  if (batch_id.session.empty()) co_return Status::OK();
  wire::ClientRequest request;
  *request.mutable_abort_batch() = ToWire(batch_id);
  co_return (co_await link_.Execute(std::move(request))).status();
}

}  // namespace buftree
