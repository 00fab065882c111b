#pragma once

#include <cstdint>
#include <optional>
#include <stop_token>
#include <string>

#include "base/status.h"
#include "bench/check_tally.h"
#include "bench/cluster_sample.h"
#include "bench/status_monitor.h"
#include "bench/workload.h"
#include "client/client.h"

namespace buftree::bench {

// Where the burst's records go: to a table of their own, to one further merchant of the flood's
// table, or between all its records.
enum class BurstMode { kNone, kEmpty, kRange, kSpread };

struct BurstOptions {
  BurstMode mode = BurstMode::kNone;
  uint64_t record_count = 50'000'000;
  std::string table;
  // The longest wait for the space to return.
  double reclaim_timeout_seconds = 0;
};

// One batch of the burst. The times run from the start of its upload.
struct BurstBatch {
  double acknowledged_seconds = 0;
  // Until a status showed that a closed round includes it.
  double applied_seconds = 0;
  // Until queries that were submitted after its acknowledgement had their results.
  double checked_seconds = 0;
  // At that time.
  ClusterSnapshot snapshot;
};

struct BurstRun {
  ClusterSnapshot before;
  BurstBatch inserts;
  std::optional<BurstBatch> deletes;
  // From the start of the deletes until the trees had lost 75% of their growth, if they did.
  std::optional<double> reclaimed_seconds;
  // When the trees were smallest.
  ClusterSnapshot after;
  CheckTally tally;
};

// Inserts the records in one batch, deletes them in one batch, checks lookups and ranges after
// each, and waits for the space to return. The records are disjoint from those of `workload`.
// `stop_token` ends that wait, and skips the deletes of a burst that has its own table.
Result<BurstRun> RunBurst(const Client& client, const BurstOptions& options,
                          const WorkloadOptions& workload, const StatusMonitor& monitor,
                          const std::stop_token& stop_token);

}  // namespace buftree::bench
