#pragma once

#include <cstdint>
#include <functional>
#include <stop_token>
#include <string>
#include <vector>

#include "base/status.h"
#include "bench/check_tally.h"
#include "bench/clock.h"
#include "bench/record_stream.h"
#include "client/client.h"

namespace buftree::bench {

// Which table the small batches read: the flood's, or one of 1,000 records.
enum class SmallBatchMode { kNone, kFlood, kOther };

struct SmallBatchOptions {
  SmallBatchMode mode = SmallBatchMode::kNone;
  std::string table;
};

// How far a stream's operations have come while other threads submit them.
struct StreamProgress {
  const RecordStream* stream = nullptr;
  // The steps before `steps.begin` are saved, and none from `steps.end` on has been submitted.
  Interval steps;
};

struct SmallBatchRun {
  // From each batch's scheduled time to its complete result.
  std::vector<double> delay_seconds;
  CheckTally tally;
};

// Submits one batch of 10 uniform lookups per second of `window`, and checks the results. With
// kFlood they read the stream of `get_flood_progress`.
Result<SmallBatchRun> RunSmallBatches(const Client& client, const SmallBatchOptions& options,
                                      const std::function<StreamProgress()>& get_flood_progress,
                                      TimeWindow window, const std::stop_token& stop_token);

}  // namespace buftree::bench
