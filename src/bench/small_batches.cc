#include "bench/small_batches.h"

#include <format>
#include <map>
#include <memory>
#include <mutex>
#include <optional>
#include <utility>

#include <arrow/array.h>

#include "bench/batch_builder.h"
#include "bench/permutation.h"
#include "bench/single_batch.h"
#include "client/result_stream.h"

namespace buftree::bench {
namespace {

constexpr size_t kLookupCount = 10;
constexpr double kIntervalSeconds = 1;

struct SmallBatch {
  double scheduled_time = 0;
  // The batch has committed at one of these steps, or at their end.
  Interval steps;
  std::vector<uint64_t> record_indexes;
  std::vector<std::optional<Record>> rows = std::vector<std::optional<Record>>(kLookupCount);
};

// Accepts any state that the record had from steps.begin to steps.end.
std::optional<Mismatch> CheckLookup(const RecordStream& stream, uint64_t index, Interval steps,
                                    const std::optional<Record>& row) {
  // The record was inserted before steps.begin, and a deleted record never returns.
  if (!row) {
    return stream.IsPresent(index, steps.end) ? std::optional(Mismatch::kMissing) : std::nullopt;
  }
  const std::optional<Mismatch> mismatch = CompareRecord(*row, index, {&stream, steps.begin});
  if (mismatch != Mismatch::kAltered) return mismatch;
  for (uint64_t step = steps.begin + 1; step <= steps.end && stream.IsPresent(index, step);
       ++step) {
    if (!CompareRecord(*row, index, {&stream, step})) return std::nullopt;
  }
  return mismatch;
}

class SmallBatchRunner {
 public:
  explicit SmallBatchRunner(std::function<StreamProgress()> get_progress)
      : get_progress_(std::move(get_progress)), stream_(*get_progress_().stream) {}

  Result<SmallBatchRun> Run(const Client& client, const std::string& table, TimeWindow window,
                            const std::stop_token& stop_token) {
    ARROW_ASSIGN_OR_RAISE(
        const auto results,
        ResultStream::Open(client, table,
                           {std::bind_front(&SmallBatchRunner::HandleRows, this),
                            std::bind_front(&SmallBatchRunner::HandleCompletion, this)}));
    results_ = results.get();
    ARROW_ASSIGN_OR_RAISE(const auto session,
                          Session::Open(client, {.forgets_acknowledged_batches = true}));
    const double start_time = GetTime();
    for (uint64_t number = 0;; ++number) {
      const double time = start_time + (static_cast<double>(number) * kIntervalSeconds);
      // The preparation may outlast a short window, which still gets one batch.
      if (number > 0 && (time >= window.end || !SleepUntil(time, stop_token))) break;
      SmallBatch batch = PlanBatch(number, time);
      std::vector<Key> keys;
      keys.reserve(kLookupCount);
      for (const uint64_t index : batch.record_indexes) keys.push_back(stream_.MakeKey(index));
      ARROW_RETURN_NOT_OK(session->SubmitBatch(
          table, MakeLookupSource(keys),
          std::bind_front(&SmallBatchRunner::HandleOutcome, this, std::move(batch))));
    }
    ARROW_RETURN_NOT_OK(session->Finish());
    ARROW_RETURN_NOT_OK(results->WaitForResults());
    const std::scoped_lock lock(mutex_);
    return run_;
  }

 private:
  SmallBatch PlanBatch(uint64_t number, double time) const {
    SmallBatch batch{.scheduled_time = time, .steps = get_progress_().steps};
    const uint64_t end_index =
        stream_.load_count() +
        stream_.CountOperations(OperationKind::kInsert, {0, batch.steps.begin});
    const uint64_t seed = ComputeHash(ComputeHash(stream_.seed(), batch.steps.begin), number);
    for (uint64_t draw = 0; batch.record_indexes.size() < kLookupCount; ++draw) {
      const uint64_t index = ComputeHash(seed, draw) % end_index;
      if (stream_.IsPresent(index, batch.steps.begin)) batch.record_indexes.push_back(index);
    }
    return batch;
  }

  // The session and the stream keep their first errors.
  void HandleOutcome(SmallBatch batch, const Result<Acknowledgement>& outcome) {
    if (!outcome.ok()) return;
    batch.steps.end = get_progress_().steps.end;
    {
      const std::scoped_lock lock(mutex_);
      batches_.emplace(outcome->sequence, std::move(batch));
    }
    std::ignore = results_->Subscribe(outcome->sequence);
  }

  Status HandleRows(const std::shared_ptr<arrow::RecordBatch>& rows) {
    ARROW_ASSIGN_OR_RAISE(const std::vector<Record> records, ConvertColumnsToRecords(*rows));
    const arrow::UInt64Array sequences(rows->column_data(kResultSequenceColumn));
    const arrow::UInt64Array op_indexes(rows->column_data(kResultOpIndexColumn));
    const std::scoped_lock lock(mutex_);
    for (int64_t row = 0; row < rows->num_rows(); ++row) {
      const auto batch = batches_.find(sequences.Value(row));
      const uint64_t op_index = op_indexes.Value(row);
      if (batch == batches_.end() || op_index >= kLookupCount ||
          batch->second.rows[op_index].value_or(records[row]) != records[row]) {
        run_.tally.AddMismatch(Mismatch::kExtra, DescribeLookup(sequences.Value(row), op_index));
      } else {
        batch->second.rows[op_index] = records[row];
      }
    }
    return Status::OK();
  }

  Status HandleCompletion(uint64_t sequence, const Status& outcome) {
    ARROW_RETURN_NOT_OK(outcome);
    results_->Confirm(sequence);
    const std::scoped_lock lock(mutex_);
    const SmallBatch& batch = batches_.at(sequence);
    run_.delay_seconds.push_back(GetTime() - batch.scheduled_time);
    for (size_t op_index = 0; op_index < kLookupCount; ++op_index) {
      const std::optional<Record>& row = batch.rows[op_index];
      run_.tally.lookup_row_count += row ? 1 : 0;
      if (const auto mismatch =
              CheckLookup(stream_, batch.record_indexes[op_index], batch.steps, row)) {
        run_.tally.AddMismatch(*mismatch, DescribeLookup(sequence, op_index));
      }
    }
    return Status::OK();
  }

  static std::string DescribeLookup(uint64_t sequence, uint64_t op_index) {
    return std::format("op_index {} of the small batch with sequence {}", op_index, sequence);
  }

  const std::function<StreamProgress()> get_progress_;
  const RecordStream& stream_;
  ResultStream* results_ = nullptr;
  std::mutex mutex_;
  // By sequence number.
  std::map<uint64_t, SmallBatch> batches_;
  SmallBatchRun run_;
};

}  // namespace

Result<SmallBatchRun> RunSmallBatches(const Client& client, const SmallBatchOptions& options,
                                      const std::function<StreamProgress()>& get_flood_progress,
                                      TimeWindow window, const std::stop_token& stop_token) {
  if (options.mode == SmallBatchMode::kFlood) {
    return SmallBatchRunner(get_flood_progress).Run(client, options.table, window, stop_token);
  }
  constexpr uint64_t kRecordCount = RecordStream::kMinLoadCount;
  const uint64_t seed = get_flood_progress().stream->seed();
  const auto stream = MakeMixedStream({.seed = seed,
                                       .stream_id = 0,
                                       .merchant_id_offset = 0,
                                       .load_count = kRecordCount,
                                       .mix = Mix::kSteady},
                                      MakeZipfLayout(seed, kRecordCount));
  ARROW_RETURN_NOT_OK(
      CommitBatch(client, options.table, MakeLoadSource({{stream.get(), {0, kRecordCount}}})));
  return SmallBatchRunner([&] { return StreamProgress{stream.get(), {0, 0}}; })
      .Run(client, options.table, window, stop_token);
}

}  // namespace buftree::bench
