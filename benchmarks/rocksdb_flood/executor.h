#pragma once

#include <cstdint>
#include <memory>
#include <vector>

#include "base/status.h"
#include "bench/check_tally.h"
#include "rocksdb_flood/options.h"
#include "rocksdb_flood/store.h"

namespace buftree::rocksdb_flood {

// On the clock of bench::GetTime().
struct BatchTimes {
  double start_time;
  double completion_time;
};

struct Outcome {
  // The batches that have all their results.
  std::vector<BatchTimes> completed_batches;
  bench::CheckTally tally;
  uint64_t lookup_count = 0;
  // Lookups whose result is not the one of a sequential run.
  uint64_t inexact_lookup_count = 0;
};

// Applies batches to a store, and answers and checks their queries. Not thread-safe.
class Executor {
 public:
  virtual ~Executor() = default;

  // Returns once the batch is durable. REQUIRES: `steps` follows the previous batch.
  virtual Status ExecuteBatch(bench::Interval steps) = 0;

  // Abandons the queries that are still waiting. REQUIRES: this is the last call.
  virtual Result<Outcome> Finish() = 0;
};

// Answers a batch's queries while the batch is written, from a snapshot before it and from its own
// updates. Results are exact, and each is compared with that of a sequential run.
std::unique_ptr<Executor> MakePerBatchExecutor(Store& store, const Options& options);

// Collects queries by key range, and answers them in a circular sweep that takes just under the
// result delay bound. A query sees the newest batch at the time of its sweep, so results are not
// exact; every row, and the absence of a looked-up key, is compared with that state.
std::unique_ptr<Executor> MakeDeferredExecutor(Store& store, const Options& options);

// Adds a mismatch unless `record` is a row of `query` in the state before `position`.
void CheckRow(const Query& query, const bench::Record& record, bench::StreamStep position,
              bench::CheckTally& tally);

}  // namespace buftree::rocksdb_flood
