#pragma once

#include <algorithm>
#include <cstdint>
#include <map>
#include <memory>
#include <vector>

#include "base/status.h"
#include "bench/record_stream.h"

namespace buftree::bench {

// Where 30% of each batch goes, if anywhere.
enum class HotMode {
  kNone,
  // To one merchant's newest timestamps.
  kAppend,
  // To a fixed interval of one merchant's timestamps.
  kFixed,
  // To such an interval of a merchant that changes over time.
  kMoving,
  // To a fixed interval, as lookups and ranges only.
  kReads,
  // To a single key.
  kKey,
};

// The part of the clients that one of several benchmark processes drives.
struct ProcessShare {
  uint32_t index = 0;
  uint32_t count = 1;

  [[nodiscard]] bool HasClient(uint32_t client_index) const {
    return client_index % count == index;
  }
};

struct WorkloadOptions {
  uint64_t seed = 0;
  Mix mix = Mix::kSteady;
  HotMode hot_mode = HotMode::kNone;
  // The records in the table after the load.
  uint64_t record_count = 0;
  // Batches of different clients commit in an unknown order, so each client has its own keys.
  uint32_t client_count = 1;
  // The table holds the records of every hot mode, so that runs with different modes can share it.
  bool supports_all_hot_modes = false;
  // All clients use the same merchant ids, in alternating windows of time.
  bool shares_merchants = false;
};

// One operation of a stream.
struct StreamStep {
  const RecordStream* stream = nullptr;
  uint64_t step = 0;
};

// A batch of the flood: consecutive steps of a base stream, interleaved with those of a hot one.
struct BatchPlan {
  uint64_t row_count = 0;
  StreamStep base;
  // Its stream is null if there is no hot range.
  StreamStep hot;
  uint64_t hot_row_count = 0;

  [[nodiscard]] uint64_t CountHotRowsBefore(uint64_t row) const {
    return std::min(row * 3 / 10, hot_row_count);
  }

  [[nodiscard]] StreamStep LocateRow(uint64_t row) const {
    const uint64_t hot_count = CountHotRowsBefore(row);
    if (CountHotRowsBefore(row + 1) > hot_count) return {hot.stream, hot.step + hot_count};
    return {base.stream, base.step + row - hot_count};
  }

  [[nodiscard]] uint64_t CountOperations(OperationKind kind) const;
};

// The first versions of some records of one stream.
struct LoadPart {
  const RecordStream* stream;
  Interval indexes;
};

// A batch of the load.
using LoadPlan = std::vector<LoadPart>;

uint64_t CountRows(const LoadPlan& plan);

using StepsByStream = std::map<uint32_t, uint64_t>;

// The streams of one table, and how far each has been planned. Not thread-safe; the streams and
// plans that it returns are, and stay valid as long as it exists.
class Workload {
 public:
  // Returns Status::Invalid if there are too few records or too many clients.
  static Result<Workload> Create(const WorkloadOptions& options);

  [[nodiscard]] const WorkloadOptions& options() const { return options_; }

  // Returns batches that together load the records of the clients of `share`, in any order. As
  // in a flood, each has its share of every stream of one client, rounded up or down.
  [[nodiscard]] std::vector<LoadPlan> PlanLoad(uint64_t batch_size, ProcessShare share = {}) const;

  // Returns the next batch of `client_index`, whose batches must commit in the order of these
  // calls. A moving hot range changes its merchant with `hot_phase`.
  BatchPlan PlanBatch(uint32_t client_index, uint64_t row_count, uint64_t hot_phase);

  // Returns, by stream id, the first step that is not planned yet.
  [[nodiscard]] const std::vector<StreamStep>& GetNextSteps() const { return next_steps_; }

  // Returns the same steps for the streams of the clients of `share`, without those that are 0.
  [[nodiscard]] StepsByStream SaveSteps(ProcessShare share = {}) const;
  // Continues the streams in `steps` from there. REQUIRES: a workload with equal streams saved
  // them.
  void RestoreSteps(const StepsByStream& steps);

  // Returns the number of records after all planned batches.
  [[nodiscard]] uint64_t CountRecords() const;

 private:
  explicit Workload(const WorkloadOptions& options) : options_(options) {}

  void AddStream(uint32_t client_index, HotMode mode, uint64_t load_count);

  WorkloadOptions options_;
  // The modes of each client's streams. The first is kNone, the base stream.
  std::vector<HotMode> stream_modes_;
  // Client by client.
  std::vector<std::unique_ptr<RecordStream>> streams_;
  std::vector<StreamStep> next_steps_;
};

}  // namespace buftree::bench
