#include "flight/segment_pipeline.h"

#include <algorithm>
#include <chrono>
#include <optional>
#include <string>
#include <utility>

#include <arrow/record_batch.h>

#include "flight/caller_scope.h"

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

}  // namespace

SegmentPipeline::SegmentPipeline(ServerContext& context, UploadInfo upload,
                                 std::shared_ptr<const TableSchema> table, Caller caller)
    : context_(context),
      upload_(std::move(upload)),
      caller_(std::move(caller)),
      owner_(GetOwnerId(caller_)),
      segment_bytes_(std::clamp<size_t>(upload_.segment_bytes, 1, kMaxSegmentBytes)),
      encoder_(upload_.table.id, std::move(table), /*step_bytes=*/segment_bytes_ / 4),
      store_finished_(context.runtime) {}

Task<> SegmentPipeline::AcquireEncoder() {
  if (HasEncoder()) co_return;
  encoder_permit_ = co_await context_.encoders.Reserve(owner_, 1);
  encoder_start_time_ = context_.runtime.GetTime();
  paused_memory_ = {};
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

Task<> SegmentPipeline::CutSegments(size_t min_bytes) {
  for (std::string* packed : {&buffered_.updates, &buffered_.queries}) {
    if (packed->size() < min_bytes) continue;
    Segment segment = co_await context_.RunOnWorker(owner_, [&] {
      touches_unreachable_ranges_ |= TouchesRanges(*packed, upload_.unreachable_ranges);
      return BuildSegment(*packed, upload_.sample_count,
                          InterleavedQueries{buffered_.queries, first_buffered_query_index_});
    });
    packed->clear();
    if (segment.holds_queries) first_buffered_query_index_ = segment.end_op_index;
    has_cut_segment_ = true;
    Budget::Reservation memory = co_await context_.stores.Reserve(owner_, segment.contents->size());
    ++running_store_count_;
    context_.Spawn(StoreSegment(std::move(segment), std::move(memory)));
  }
}

Task<> SegmentPipeline::StoreSegment(Segment segment, Budget::Reservation memory) {
  const Status status =
      co_await context_.CallGateway(&Gateway::StoreSegment, upload_.id, std::move(segment));
  memory.Shrink(0);
  store_status_ &= status;
  --running_store_count_;
  store_finished_.NotifyAll();
}

bool SegmentPipeline::ShouldYieldEncoder() const {
  return HasEncoder() && context_.encoders.HasWaiters() &&
         (has_cut_segment_ || context_.runtime.GetTime() - encoder_start_time_ > kEncoderTimeSlice);
}

Task<> SegmentPipeline::YieldEncoder() {
  const size_t size = buffered_.updates.size() + buffered_.queries.size();
  std::optional<Budget::Reservation> memory;
  if (size <= kUnreservedPausedBytes) {
    memory.emplace();
  } else if (!has_cut_segment_ && size <= context_.paused_rows.capacity() / kPausedShareDivisor) {
    memory = context_.paused_rows.TryReserve(owner_, size - kUnreservedPausedBytes);
  }
  if (!memory) co_return co_await ReleaseEncoder();
  buffered_.updates.shrink_to_fit();
  buffered_.queries.shrink_to_fit();
  paused_memory_ = std::move(*memory);
  pause_start_time_ = context_.runtime.GetTime();
  encoder_permit_ = {};
}

Task<> SegmentPipeline::ReleaseIdleRows() {
  const Budget& budget = context_.paused_rows;
  if (!paused_memory_.IsHeld() ||
      budget.GetAvailableAmount() >= budget.capacity() / kPausedShareDivisor ||
      context_.runtime.GetTime() - pause_start_time_ < kPausedRowsTimeout) {
    co_return;
  }
  co_await AcquireEncoder();
  co_await ReleaseEncoder();
}

Task<> SegmentPipeline::ReleaseEncoder() {
  co_await CutSegments(1);
  std::ignore = std::exchange(buffered_, {});
  paused_memory_ = {};
  encoder_permit_ = {};
}

Task<Status> SegmentPipeline::WaitForStores() {
  buffered_.updates.clear();
  buffered_.queries.clear();
  co_await ReleaseEncoder();
  co_await store_finished_.WaitUntil([this] { return running_store_count_ == 0; });
  co_return store_status_;
}

BatchSummary SegmentPipeline::GetSummary() const {
  return {.operation_count = encoder_.GetOperationCount(),
          .digest = encoder_.ComputeDigest(),
          .has_queries = encoder_.HasQueries(),
          .touches_unreachable_ranges = touches_unreachable_ranges_};
}

}  // namespace buftree
