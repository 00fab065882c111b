#include <algorithm>
#include <array>
#include <atomic>
#include <format>
#include <future>
#include <ranges>
#include <span>

#include "bench/clock.h"
#include "rocksdb_flood/encoding.h"
#include "rocksdb_flood/executor.h"

namespace buftree::rocksdb_flood {
namespace {

// RocksDB's MultiGet works on this many keys at a time. Ranges are answered between such groups, so
// that they find their blocks in the cache.
constexpr size_t kGroupSize = 32;

// Answers and checks some queries of one batch.
class BatchReader {
 public:
  // `snapshot` is the state before the batch, and `updates` are the batch's.
  BatchReader(const Store& store, const rocksdb::Snapshot* snapshot,
              std::span<const Update> updates)
      : store_(store), stream_(store.primary().GetStream()), updates_(updates) {
    read_options_.snapshot = snapshot;
  }

  // REQUIRES: `queries` are sorted.
  Status AnswerQueries(std::span<const Query> queries) {
    std::vector<Query> lookups;
    for (const auto& group : queries | std::views::chunk(kGroupSize)) {
      lookups.clear();
      std::ranges::copy_if(group, std::back_inserter(lookups), &Query::IsLookup);
      ARROW_RETURN_NOT_OK(AnswerLookups(lookups));
      for (const Query& query : group) {
        if (!query.IsLookup()) ARROW_RETURN_NOT_OK(AnswerRange(query));
      }
    }
    return Status::OK();
  }

  [[nodiscard]] const bench::CheckTally& tally() const { return tally_; }

 private:
  Status AnswerLookups(std::span<const Query> lookups) {
    std::array<EncodedKey, kGroupSize> keys;
    std::array<rocksdb::Slice, kGroupSize> slices;
    std::array<rocksdb::PinnableSlice, kGroupSize> values;
    std::array<rocksdb::Status, kGroupSize> statuses;
    for (size_t index = 0; index < lookups.size(); ++index) {
      keys[index] = EncodedKey(lookups[index].first);
      slices[index] = keys[index].GetSlice();
    }
    store_.database().MultiGet(read_options_, store_.primary().column_family.get(), lookups.size(),
                               slices.data(), values.data(), statuses.data(),
                               /*sorted_input=*/true);
    for (size_t index = 0; index < lookups.size(); ++index) {
      rows_.clear();
      if (!statuses[index].IsNotFound()) {
        ARROW_RETURN_NOT_OK(ConvertStatus(statuses[index]));
        rows_.push_back(DecodeRecord(slices[index], values[index]));
      }
      CompleteQuery(lookups[index]);
    }
    return Status::OK();
  }

  Status AnswerRange(const Query& range) {
    const EncodedKey end({range.last.merchant_id, range.last.timestamp + 1, 0});
    const rocksdb::Slice upper_bound = end.GetSlice();
    rocksdb::ReadOptions read_options = read_options_;
    read_options.iterate_upper_bound = &upper_bound;
    const std::unique_ptr<rocksdb::Iterator> iterator(store_.database().NewIterator(read_options));
    rows_.clear();
    for (iterator->Seek(EncodedKey(range.first).GetSlice()); iterator->Valid(); iterator->Next()) {
      rows_.push_back(DecodeRecord(iterator->key(), iterator->value()));
    }
    ARROW_RETURN_NOT_OK(ConvertStatus(iterator->status()));
    CompleteQuery(range);
    return Status::OK();
  }

  // Applies to `rows_` the batch's updates that precede `query`, and checks the result.
  void CompleteQuery(const Query& query) {
    for (auto update = std::ranges::lower_bound(updates_, query.first, {}, &Update::key);
         update != updates_.end() && update->key <= query.last; ++update) {
      if (update->step > query.step) continue;
      auto row = std::ranges::lower_bound(rows_, update->key, {}, &bench::Record::key);
      if (row != rows_.end() && row->key == update->key) row = rows_.erase(row);
      if (!IsDelete(stream_, update->step)) {
        rows_.insert(row, stream_.MakeWrittenRecord(update->step));
      }
    }
    for (const bench::Record& row : rows_) CheckRow(query, row, {&stream_, query.step}, tally_);
    const uint64_t expected_row_count = stream_.CountResultRows(query.step);
    if (rows_.size() < expected_row_count) {
      tally_.AddMismatch(bench::Mismatch::kMissing, std::format("step {}", query.step),
                         expected_row_count - rows_.size());
    }
  }

  const Store& store_;
  const bench::RecordStream& stream_;
  std::span<const Update> updates_;
  rocksdb::ReadOptions read_options_;
  // The current query's rows in key order.
  std::vector<bench::Record> rows_;
  bench::CheckTally tally_;
};

class PerBatchExecutor : public Executor {
 public:
  PerBatchExecutor(Store& store, const Options& options) : store_(store), options_(options) {}

  Status ExecuteBatch(bench::Interval steps) override {
    const double start_time = bench::GetTime();
    const bench::RecordStream& stream = store_.primary().GetStream();
    const std::vector<Update> updates = MakeSortedUpdates(stream, steps);
    std::vector<Query> queries;
    for (uint64_t step = steps.begin; step < steps.end; ++step) {
      if (IsQuery(stream, step)) queries.push_back(MakeQuery(stream, step));
    }
    std::ranges::sort(queries);

    rocksdb::ManagedSnapshot snapshot(&store_.database());
    // Threads take slices one by one, because the cost per query depends on the key range.
    constexpr size_t kSliceSize = 8 * kGroupSize;
    const auto slices = queries | std::views::chunk(kSliceSize);
    std::atomic<size_t> next_slice = 0;
    const auto answer_slices = [&]() -> Result<bench::CheckTally> {
      BatchReader reader(store_, snapshot.snapshot(), updates);
      for (size_t index = next_slice++; index < slices.size(); index = next_slice++) {
        ARROW_RETURN_NOT_OK(reader.AnswerQueries(slices[index]));
      }
      return reader.tally();
    };
    std::vector<std::future<Result<bench::CheckTally>>> readers;
    while (readers.size() < options_.query_thread_count) {
      readers.push_back(std::async(std::launch::async, answer_slices));
    }
    ARROW_RETURN_NOT_OK(store_.WriteBatch(steps, updates));
    for (auto& reader : readers) {
      ARROW_ASSIGN_OR_RAISE(const bench::CheckTally tally, reader.get());
      outcome_.tally.Merge(tally);
    }
    outcome_.lookup_count += stream.CountOperations(bench::OperationKind::kLookup, steps);
    outcome_.completed_batches.push_back({start_time, bench::GetTime()});
    return Status::OK();
  }

  Result<Outcome> Finish() override { return outcome_; }

 private:
  Store& store_;
  const Options& options_;
  Outcome outcome_;
};

}  // namespace

std::unique_ptr<Executor> MakePerBatchExecutor(Store& store, const Options& options) {
  return std::make_unique<PerBatchExecutor>(store, options);
}

}  // namespace buftree::rocksdb_flood
