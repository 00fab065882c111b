#include "bench/result_collector.h"

#include <format>
#include <vector>

#include <arrow/array.h>
#include <arrow/record_batch.h>

namespace buftree::bench {

Result<std::unique_ptr<ResultCollector>> ResultCollector::Open(const Client& client,
                                                               const std::string& table,
                                                               BatchLog& log) {
  auto collector = std::make_unique<ResultCollector>(log);
  ResultHandlers handlers{
      .handle_rows = [self = collector.get()](const auto& rows) { return self->HandleRows(*rows); },
      .handle_completion =
          [self = collector.get()](uint64_t sequence, const Status& outcome) {
            return self->HandleCompletion(sequence, outcome);
          }};
  ARROW_ASSIGN_OR_RAISE(collector->stream_, ResultStream::Open(client, table, std::move(handlers)));
  return collector;
}

Status ResultCollector::CollectResult(uint64_t sequence, size_t batch_index,
                                      const BatchPlan& plan) {
  {
    const std::scoped_lock lock(mutex_);
    new_batches_.try_emplace(sequence, batch_index, BatchChecker(plan));
  }
  return stream_->Subscribe(sequence);
}

void ResultCollector::AdoptNewBatches() {
  const std::scoped_lock lock(mutex_);
  batches_.merge(new_batches_);
}

void ResultCollector::MergeTally(const CheckTally& tally) {
  const std::scoped_lock lock(mutex_);
  tally_.Merge(tally);
}

Status ResultCollector::HandleRows(const arrow::RecordBatch& rows) {
  AdoptNewBatches();
  ARROW_ASSIGN_OR_RAISE(const std::vector<Record> records, ConvertColumnsToRecords(rows));
  const arrow::UInt64Array sequences(rows.column_data(kResultSequenceColumn));
  const arrow::UInt64Array op_indexes(rows.column_data(kResultOpIndexColumn));
  CheckTally tally;
  for (int64_t row = 0; row < rows.num_rows(); ++row) {
    const auto entry = batches_.find(sequences.Value(row));
    if (entry == batches_.end()) {
      tally.AddMismatch(Mismatch::kExtra,
                        std::format("sequence {} was not requested", sequences.Value(row)));
    } else {
      entry->second.checker.CheckRow(op_indexes.Value(row), records[row], tally);
    }
  }
  MergeTally(tally);
  return Status::OK();
}

Status ResultCollector::HandleCompletion(uint64_t sequence, const Status& outcome) {
  if (!outcome.ok()) {
    const std::scoped_lock lock(mutex_);
    error_ &= Status::IOError("no result for sequence ", sequence, ": ", outcome.message());
    return error_;
  }
  AdoptNewBatches();
  Batch& batch = batches_.at(sequence);
  CheckTally tally;
  batch.checker.CheckCompleteness(tally);
  MergeTally(tally);
  log_.MarkCompleted(batch.batch_index);
  stream_->Confirm(sequence);
  return Status::OK();
}

Status ResultCollector::GetError() const {
  const std::scoped_lock lock(mutex_);
  return error_;
}

CheckTally ResultCollector::GetTally() const {
  const std::scoped_lock lock(mutex_);
  return tally_;
}

}  // namespace buftree::bench
