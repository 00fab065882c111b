#include "flight/segment_pipeline.h"

#include <algorithm>
#include <chrono>
#include <optional>
#include <string>
#include <utility>

#include <arrow/record_batch.h>

#include "flight/caller_scope.h"
#include "round/stored_entries.h"

namespace buftree {
namespace {

constexpr size_t kMaxSegmentBytes = 4 * kMiB;
static_assert(kMaxSegmentBytes + BatchEncoder::kMaxStepBytes <= kMaxSegmentPackedBytes);

// Growing a large string by doubling would copy it and leave the heap fragmented.
constexpr size_t kMinPreallocatedBytes = 64 * kKiB;

// An upload without an encoder may always keep this many bytes of rows.
constexpr size_t kUnreservedPausedBytes = 32 * kKiB;
// It takes at most this fraction of ServerContext::paused_rows.
constexpr size_t kPausedShareDivisor = 8;
constexpr Duration kEncoderTimeSlice = std::chrono::seconds(1);
// Pauses of this length use up a batch's segments only after more than a day.
constexpr Duration kPausedRowsTimeout = std::chrono::seconds(5);
// The size that an upload reserves for its rows doubles with each this many segments, up to this
// fraction of ServerContext::paused_rows. See journal/bugs/slow-uploads-reach-segment-limit.md.
constexpr size_t kSegmentsPerDoubling = 1024;
constexpr size_t kReservedShareDivisor = 4;

}  // namespace

SegmentPipeline::SegmentPipeline(ServerContext& context, UploadInfo upload,
                                 std::shared_ptr<const TableSchema> table, Caller caller,
                                 std::vector<std::string> update_columns)
    : context_(context),
      upload_(std::move(upload)),
      caller_(std::move(caller)),
      owner_(GetOwnerId(caller_)),
      segment_bytes_(std::clamp<size_t>(upload_.segment_bytes, 1, kMaxSegmentBytes)),
      encoder_(upload_.table.id, std::move(table), /*step_bytes=*/segment_bytes_ / 4,
               std::move(update_columns)),
      progress_(context.runtime) {}

Task<> SegmentPipeline::AcquireEncoder() {
  if (HasEncoder()) co_return;
  encoder_permit_ = co_await context_.encoders.Reserve(owner_, 1);
  encoder_start_time_ = context_.runtime.GetTime();
  if (reserved_row_bytes_ == 0) paused_memory_ = {};
  has_cut_segment_ = false;
}

Result<int64_t> SegmentPipeline::EncodeRows(const arrow::RecordBatch& rows, int64_t begin_row) {
  while (begin_row < rows.num_rows() &&
         std::max(buffered_.updates.size(), buffered_.queries.size()) < segment_bytes_) {
    for (std::string* packed : {&buffered_.updates, &buffered_.queries}) {
      if (packed->size() >= kMinPreallocatedBytes) {
        packed->reserve(segment_bytes_ + BatchEncoder::kMaxStepBytes);
      }
    }
    ARROW_ASSIGN_OR_RAISE(begin_row, encoder_.EncodeRows(rows, begin_row, buffered_));
    if (caller_.is_read_only && !buffered_.updates.empty()) {
      return MakePermissionDenied(caller_,
                                  "insert or delete; its batches hold only lookups and ranges");
    }
  }
  return begin_row;
}

Task<Status> SegmentPipeline::AddRows(const arrow::RecordBatch& rows) {
  for (int64_t row = 0; row < rows.num_rows() && store_status_.ok();) {
    BUFTREE_CO_ASSIGN(row,
                      co_await context_.RunOnWorker(owner_, [&] { return EncodeRows(rows, row); }));
    if (encoder_.GetOperationCount() > kMaxBatchOperations) {
      co_return Status::Invalid("the batch has more than ", kMaxBatchOperations,
                                " operations; submit it as several batches");
    }
    co_await CutSegments(segment_bytes_);
  }
  co_return store_status_;
}

Task<> SegmentPipeline::SwitchTable(uint32_t table_id, std::shared_ptr<const TableSchema> table) {
  co_await CutSegments(1);
  table_id_ = table_id;
  encoder_.SwitchTable(table_id, std::move(table));
}

Task<> SegmentPipeline::CutSegments(size_t min_bytes) {
  for (std::string* packed : {&buffered_.updates, &buffered_.queries}) {
    if (packed->size() < min_bytes) continue;
    cut_bytes_ += packed->size();
    reserved_row_bytes_ = 0;
    paused_memory_ = {};
    SegmentInput input{.index = cut_count_++,
                       .table_id = table_id_,
                       .packed = std::exchange(*packed, {}),
                       .first_query_index = first_buffered_query_index_};
    // One encoder stays free, so that a new upload does not wait behind this one's segments.
    if (context_.encoders.GetAvailableAmount() > 1) {
      input.encoder_permit = context_.encoders.TryReserve(owner_, 1);
    }
    const bool is_overlapped = input.encoder_permit.has_value();
    if (is_overlapped) input.copied_queries = buffered_.queries;
    if (packed == &buffered_.queries) first_buffered_query_index_ = encoder_.GetOperationCount();
    has_cut_segment_ = true;
    context_.Spawn(BuildAndStoreSegment(std::move(input)));
    if (!is_overlapped) co_await progress_.WaitUntil([this] { return built_count_ == cut_count_; });
  }
}

Task<> SegmentPipeline::BuildAndStoreSegment(SegmentInput input) {
  bool touches_unreachable_ranges = false;
  Segment segment = co_await context_.RunOnWorker(owner_, [&] {
    const std::string packed = std::move(input.packed);
    const std::string copied_queries = std::move(input.copied_queries);
    const std::string& queries = input.encoder_permit ? copied_queries : buffered_.queries;
    touches_unreachable_ranges = TouchesKeys(packed, upload_.unreachable_ranges, *upload_.layout);
    return BuildSegment(packed, upload_.sample_count,
                        InterleavedQueries{queries, input.first_query_index});
  });
  segment.table_id = input.table_id;
  touches_unreachable_ranges_ |= touches_unreachable_ranges;
  // The gateway lists a batch's segments in the order in which their stores start.
  co_await progress_.WaitUntil([&] { return built_count_ == input.index; });
  Budget::Reservation memory = co_await context_.stores.Reserve(owner_, segment.contents->size());
  input.encoder_permit.reset();
  ++built_count_;
  progress_.NotifyAll();
  const Status status =
      co_await context_.CallGateway(&Gateway::StoreSegment, upload_.id, std::move(segment));
  memory.Shrink(0);
  store_status_ &= status;
  ++stored_count_;
  progress_.NotifyAll();
}

bool SegmentPipeline::ShouldYieldEncoder() const {
  return HasEncoder() && context_.encoders.HasWaiters() &&
         (has_cut_segment_ || context_.runtime.GetTime() - encoder_start_time_ > kEncoderTimeSlice);
}

Task<> SegmentPipeline::YieldEncoder() {
  const size_t size = buffered_.updates.size() + buffered_.queries.size();
  if (reserved_row_bytes_ != 0) {
    if (size > reserved_row_bytes_ || IsRowMemoryOverdue()) co_return co_await ReleaseEncoder();
  } else {
    std::optional<Budget::Reservation> memory;
    if (size <= kUnreservedPausedBytes) {
      memory.emplace();
    } else if (!has_cut_segment_ && size <= context_.paused_rows.capacity() / kPausedShareDivisor) {
      memory = context_.paused_rows.TryReserve(owner_, size - kUnreservedPausedBytes);
    }
    if (!memory) co_return co_await ReleaseEncoder();
    paused_memory_ = std::move(*memory);
    pause_start_time_ = context_.runtime.GetTime();
  }
  buffered_.updates.shrink_to_fit();
  buffered_.queries.shrink_to_fit();
  encoder_permit_ = {};
}

Task<> SegmentPipeline::ReserveRowMemory() {
  if (HasEncoder() || paused_memory_.IsHeld() || cut_count_ < kSegmentsPerDoubling) co_return;
  const size_t doubling_count = std::min(cut_count_, kMaxBatchSegments) / kSegmentsPerDoubling;
  const size_t row_bytes = std::min({kUnreservedPausedBytes << doubling_count, segment_bytes_,
                                     context_.paused_rows.capacity() / kReservedShareDivisor});
  // A fast upload fills a segment in one turn.
  if (row_bytes <= kUnreservedPausedBytes ||
      cut_bytes_ / cut_count_ >= std::min(row_bytes, segment_bytes_ / 2)) {
    co_return;
  }
  paused_memory_ =
      co_await context_.paused_rows.Reserve(owner_, row_bytes - kUnreservedPausedBytes);
  reserved_row_bytes_ = row_bytes;
  pause_start_time_ = context_.runtime.GetTime();
}

bool SegmentPipeline::IsRowMemoryOverdue() const {
  const Budget& budget = context_.paused_rows;
  return paused_memory_.IsHeld() &&
         (budget.HasWaiters() ||
          budget.GetAvailableAmount() < budget.capacity() / kPausedShareDivisor) &&
         context_.runtime.GetTime() - pause_start_time_ >= kPausedRowsTimeout;
}

Task<> SegmentPipeline::ReleaseIdleRows() {
  if (!IsRowMemoryOverdue()) co_return;
  co_await AcquireEncoder();
  co_await ReleaseEncoder();
}

Task<> SegmentPipeline::ReleaseEncoder() {
  co_await CutSegments(1);
  std::ignore = std::exchange(buffered_, {});
  reserved_row_bytes_ = 0;
  paused_memory_ = {};
  encoder_permit_ = {};
}

Task<Status> SegmentPipeline::WaitForStores() {
  buffered_.updates.clear();
  buffered_.queries.clear();
  co_await ReleaseEncoder();
  co_await progress_.WaitUntil([this] { return stored_count_ == cut_count_; });
  co_return store_status_;
}

BatchSummary SegmentPipeline::GetSummary() const {
  return {.operation_count = encoder_.GetOperationCount(),
          .digest = encoder_.ComputeDigest(),
          .has_queries = encoder_.HasQueries(),
          .query_count = encoder_.GetQueryCount(),
          .touches_unreachable_ranges = touches_unreachable_ranges_};
}

}  // namespace buftree
