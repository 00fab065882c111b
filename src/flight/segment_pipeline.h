#pragma once

#include <cstddef>
#include <cstdint>
#include <memory>

#include <arrow/type_fwd.h>

#include "base/status.h"
#include "base/task.h"
#include "flight/budget.h"
#include "flight/server_context.h"
#include "gateway/gateway.h"
#include "record/batch_encoder.h"
#include "security/token_list.h"

namespace buftree {

// Turns the rows of one upload into stored segments. Encoding overlaps with storing, and with the
// building of segments while encoders are free. One of ServerContext::encoders covers the buffered
// rows, or ServerContext::paused_rows after a yield. WaitForStores must return before the pipeline
// is destroyed.
class SegmentPipeline {
 public:
  SegmentPipeline(ServerContext& context, UploadInfo upload,
                  std::shared_ptr<const TableSchema> table, Caller caller,
                  std::vector<std::string> update_columns = {});

  bool HasEncoder() const { return encoder_permit_.IsHeld(); }
  Task<> AcquireEncoder();

  // Also reports a failure of an earlier store. Denies an update of a read-only caller.
  // REQUIRES: HasEncoder(), and BatchEncoder::EncodeRows accepts `rows`.
  Task<Status> AddRows(const arrow::RecordBatch& rows);

  // Starts to store the buffered rows. Later rows belong to `table_id`. REQUIRES: HasEncoder().
  Task<> SwitchTable(uint32_t table_id, std::shared_ptr<const TableSchema> table);

  // Whether other uploads wait for the encoder, which has produced a whole segment or has been
  // held for long.
  bool ShouldYieldEncoder() const;

  // Releases the encoder. Keeps the buffered rows if they are few, because a batch has a limited
  // number of segments. REQUIRES: HasEncoder().
  Task<> YieldEncoder();

  // Call it between messages. Once the batch has many small segments, waits until the rows of a
  // larger one can be kept at yields. Further rows stay at the client meanwhile.
  Task<> ReserveRowMemory();

  // Starts to store the rows that were kept at a yield, if that was long ago and other uploads may
  // need their memory.
  Task<> ReleaseIdleRows();

  // Starts to store the buffered rows, and releases the encoder.
  Task<> ReleaseEncoder();

  // Drops the buffered rows, releases the encoder, and returns the first error of any store.
  Task<Status> WaitForStores();

  BatchSummary GetSummary() const;
  bool HasRangeDeletions() const { return encoder_.GetRangeDeletionCount() > 0; }

 private:
  struct SegmentInput {
    size_t index = 0;
    uint32_t table_id = 0;
    std::string packed;
    uint64_t first_query_index = 0;
    // With a permit of its own, the segment is built while later rows are encoded, and so needs a
    // copy of the buffered queries.
    std::optional<Budget::Reservation> encoder_permit;
    std::string copied_queries;
  };

  // Encodes rows from `begin_row` until a segment is full, and returns the next row.
  Result<int64_t> EncodeRows(const arrow::RecordBatch& rows, int64_t begin_row);
  bool IsRowMemoryOverdue() const;
  Task<> CutSegments(size_t min_bytes);
  Task<> BuildAndStoreSegment(SegmentInput input);

  ServerContext& context_;
  const UploadInfo upload_;
  const Caller caller_;
  const uint64_t owner_;
  const size_t segment_bytes_;
  uint32_t table_id_ = upload_.table.id;
  BatchEncoder encoder_;
  Budget::Reservation encoder_permit_;
  Time encoder_start_time_;
  Budget::Reservation paused_memory_;
  Time pause_start_time_;
  // If not 0, `paused_memory_` covers this many bytes of rows until the next segment is cut.
  size_t reserved_row_bytes_ = 0;
  PackedOperations buffered_;
  // No query from this op_index on is in a segment yet.
  uint64_t first_buffered_query_index_ = 0;
  bool has_cut_segment_ = false;  // Since AcquireEncoder.
  bool touches_unreachable_ranges_ = false;
  // Segments that were cut, whose store has started, and whose store has ended.
  size_t cut_count_ = 0;
  size_t built_count_ = 0;
  size_t stored_count_ = 0;
  uint64_t cut_bytes_ = 0;
  Status store_status_;
  Notifier progress_;
};

}  // namespace buftree
