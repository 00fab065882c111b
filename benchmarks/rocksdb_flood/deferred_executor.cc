#include <algorithm>
#include <condition_variable>
#include <deque>
#include <format>
#include <limits>
#include <mutex>
#include <span>
#include <thread>

#include "bench/clock.h"
#include "rocksdb_flood/encoding.h"
#include "rocksdb_flood/executor.h"

namespace buftree::rocksdb_flood {
namespace {

constexpr size_t kPartitionCount = 64;
constexpr uint64_t kSamplesPerPartition = 1000;
// The rest of the bound is for the time that one partition takes.
constexpr double kSweepFractionOfBound = 0.92;

// The state of the store after a whole number of batches.
struct Version {
  std::shared_ptr<rocksdb::ManagedSnapshot> snapshot;
  uint64_t step = 0;
};

// Checks the result of `lookup` against the state before `position`, and notes whether a sequential
// run returns the same.
void CheckLookup(const Query& lookup, bool is_found, bench::StreamStep position, Outcome& outcome) {
  const bench::RecordStream& stream = *position.stream;
  const uint64_t index = bench::RecordStream::DecodeRecordId(stream.seed(), lookup.first).index;
  const auto find_version = [&](uint64_t step) -> std::optional<uint64_t> {
    if (!stream.IsPresent(index, step) || stream.MakeKey(index) != lookup.first) return {};
    return stream.GetVersion(index, step);
  };
  const std::optional<uint64_t> version = find_version(position.step);
  if (version && !is_found) {
    outcome.tally.AddMismatch(bench::Mismatch::kMissing, std::format("step {}", lookup.step));
  }
  ++outcome.lookup_count;
  outcome.inexact_lookup_count += version != find_version(lookup.step) ? 1 : 0;
}

// Joins sorted `queries` with one forward pass of `iterator`.
Status JoinQueries(std::span<const Query> queries, rocksdb::Iterator& iterator,
                   bench::StreamStep position, Outcome& outcome) {
  std::vector<Query> open_ranges;
  auto next = queries.begin();
  for (iterator.Seek(EncodedKey(next->first).GetSlice()); iterator.Valid(); iterator.Next()) {
    const bench::Record record = DecodeRecord(iterator.key(), iterator.value());
    for (; next != queries.end() && next->first <= record.key; ++next) {
      if (!next->IsLookup()) {
        open_ranges.push_back(*next);
        continue;
      }
      const bool is_found = next->first == record.key;
      if (is_found) CheckRow(*next, record, position, outcome.tally);
      CheckLookup(*next, is_found, position, outcome);
    }
    std::erase_if(open_ranges, [&](const Query& range) { return range.last < record.key; });
    for (const Query& range : open_ranges) CheckRow(range, record, position, outcome.tally);
  }
  ARROW_RETURN_NOT_OK(ConvertStatus(iterator.status()));
  for (; next != queries.end(); ++next) {
    if (next->IsLookup()) CheckLookup(*next, /*is_found=*/false, position, outcome);
  }
  return Status::OK();
}

class DeferredExecutor : public Executor {
 public:
  DeferredExecutor(Store& store, const Options& options)
      : store_(store), stream_(store.primary().GetStream()), options_(options) {
    std::vector<bench::Key> samples;
    constexpr uint64_t kSampleCount = kPartitionCount * kSamplesPerPartition;
    samples.reserve(kSampleCount);
    for (uint64_t index = 0; index < kSampleCount; ++index) {
      samples.push_back(stream_.MakeKey(index * options.record_count / kSampleCount));
    }
    std::ranges::sort(samples);
    for (size_t index = 1; index < kPartitionCount; ++index) {
      splitters_.push_back(samples[index * kSamplesPerPartition]);
    }
    while (threads_.size() < options.query_thread_count) {
      threads_.emplace_back([this](const std::stop_token& stop) { RunSweeper(stop); });
    }
  }

  Status ExecuteBatch(bench::Interval steps) override {
    if (steps.end > std::numeric_limits<uint32_t>::max()) {
      return Status::Invalid("a deferred run is limited to 2^32 operations");
    }
    const double start_time = bench::GetTime();
    ARROW_RETURN_NOT_OK(store_.WriteBatch(steps, MakeSortedUpdates(stream_, steps)));
    const std::scoped_lock lock(mutex_);
    for (uint64_t step = steps.begin; step < steps.end; ++step) {
      if (!IsQuery(stream_, step)) continue;
      const auto splitter = std::ranges::upper_bound(splitters_, MakeQuery(stream_, step).first);
      partitions_[splitter - splitters_.begin()].waiting_steps.push_back(step);
    }
    version_ = {std::make_shared<rocksdb::ManagedSnapshot>(&store_.database()), steps.end};
    open_batches_.push_back({steps.end, start_time});
    return status_;
  }

  Result<Outcome> Finish() override {
    for (std::jthread& thread : threads_) thread.request_stop();
    threads_.clear();
    ARROW_RETURN_NOT_OK(status_);
    return outcome_;
  }

 private:
  struct Partition {
    // A query waits as its 4-byte step. A real system would hold its key, or write it to disk.
    std::deque<uint32_t> waiting_steps;
    // All queries before this step are answered.
    uint64_t answered_step = 0;
    bool is_being_swept = false;
  };

  struct OpenBatch {
    uint64_t end_step;
    double start_time;
  };

  // Takes partitions in circular order, each at its time. Compactions yield while the sweep is
  // late.
  void RunSweeper(const std::stop_token& stop) {
    const double slot_seconds =
        kSweepFractionOfBound * options_.result_delay_bound_seconds / kPartitionCount;
    std::unique_lock lock(mutex_);
    while (status_.ok()) {
      Partition& partition = partitions_[next_slot_ % kPartitionCount];
      const double wait_seconds = start_time_ + next_slot_++ * slot_seconds - bench::GetTime();
      store_.PrioritizeQueries(wait_seconds < 0);
      stop_condition_.wait_for(lock, stop, bench::Seconds(wait_seconds), [] { return false; });
      if (stop.stop_requested()) break;
      if (partition.is_being_swept) continue;

      partition.is_being_swept = true;
      const std::deque<uint32_t> steps = std::exchange(partition.waiting_steps, {});
      const Version version = version_;
      lock.unlock();
      Outcome outcome;
      const Status status = AnswerQueries(steps, version, outcome);
      lock.lock();
      partition.is_being_swept = false;
      partition.answered_step = version.step;
      status_ &= status;
      AddOutcome(outcome);
    }
    store_.PrioritizeQueries(false);
  }

  Status AnswerQueries(const std::deque<uint32_t>& steps, const Version& version,
                       Outcome& outcome) const {
    if (steps.empty()) return Status::OK();
    std::vector<Query> queries;
    queries.reserve(steps.size());
    for (const uint32_t step : steps) queries.push_back(MakeQuery(stream_, step));
    std::ranges::sort(queries);
    const bench::Key last = std::ranges::max(queries, {}, &Query::last).last;
    const EncodedKey end({last.merchant_id, last.timestamp + 1, 0});
    const rocksdb::Slice upper_bound = end.GetSlice();

    rocksdb::ReadOptions read_options;
    read_options.snapshot = version.snapshot->snapshot();
    read_options.iterate_upper_bound = &upper_bound;
    read_options.readahead_size = options_.sweep_readahead_bytes;
    read_options.fill_cache = false;
    const std::unique_ptr<rocksdb::Iterator> iterator(store_.database().NewIterator(read_options));
    return JoinQueries(queries, *iterator, {&stream_, version.step}, outcome);
  }

  // REQUIRES: `mutex_` is held.
  void AddOutcome(const Outcome& outcome) {
    outcome_.tally.Merge(outcome.tally);
    outcome_.lookup_count += outcome.lookup_count;
    outcome_.inexact_lookup_count += outcome.inexact_lookup_count;
    const uint64_t answered_step =
        std::ranges::min_element(partitions_, {}, &Partition::answered_step)->answered_step;
    while (!open_batches_.empty() && open_batches_.front().end_step <= answered_step) {
      outcome_.completed_batches.push_back({open_batches_.front().start_time, bench::GetTime()});
      open_batches_.pop_front();
    }
  }

  Store& store_;
  const bench::RecordStream& stream_;
  const Options& options_;
  const double start_time_ = bench::GetTime();
  std::vector<bench::Key> splitters_;

  // Guards the members below it, except `threads_`.
  std::mutex mutex_;
  std::condition_variable_any stop_condition_;
  std::array<Partition, kPartitionCount> partitions_;
  uint64_t next_slot_ = 0;
  Version version_;
  std::deque<OpenBatch> open_batches_;
  Outcome outcome_;
  Status status_;

  std::vector<std::jthread> threads_;
};

}  // namespace

std::unique_ptr<Executor> MakeDeferredExecutor(Store& store, const Options& options) {
  return std::make_unique<DeferredExecutor>(store, options);
}

}  // namespace buftree::rocksdb_flood
