#include "bench/workload.h"

#include <algorithm>
#include <utility>

namespace buftree::bench {
namespace {

constexpr uint32_t kMaxClientCount = 1000;
constexpr uint32_t kMovingMerchantCount = 16;
// Each hot merchant starts with 1/100 of the records.
constexpr uint64_t kHotRecordDivisor = 100;

uint32_t CountHotMerchants(HotMode mode) {
  if (mode == HotMode::kNone) return 0;
  return mode == HotMode::kMoving ? kMovingMerchantCount : 1;
}

}  // namespace

uint64_t BatchPlan::CountOperations(OperationKind kind) const {
  const uint64_t hot_count = CountHotRowsBefore(row_count);
  return base.stream->CountOperations(kind, {base.step, base.step + row_count - hot_count}) +
         (hot_count > 0 ? hot.stream->CountOperations(kind, {hot.step, hot.step + hot_count}) : 0);
}

Result<Workload> Workload::Create(const WorkloadOptions& options) {
  if (options.client_count == 0 || options.client_count > kMaxClientCount) {
    return Status::Invalid("client count ", options.client_count, " is not between 1 and ",
                           kMaxClientCount);
  }
  const uint32_t hot_merchant_count = CountHotMerchants(options.hot_mode);
  const uint64_t min_record_count =
      RecordStream::kMinLoadCount * (1 + hot_merchant_count) * options.client_count;
  if (options.record_count < min_record_count) {
    return Status::Invalid("record count ", options.record_count, " is below the minimum of ",
                           min_record_count, " for this client count and hot mode");
  }

  Workload workload(options);
  for (uint32_t client_index = 0; client_index < options.client_count; ++client_index) {
    const uint64_t record_count = (options.record_count + client_index) / options.client_count;
    const uint64_t hot_count =
        std::max(record_count / kHotRecordDivisor, RecordStream::kMinLoadCount);
    const uint64_t base_count = record_count - hot_count * hot_merchant_count;
    const uint64_t layout_seed = ComputeHash(ComputeHash(options.seed, 3), client_index);
    workload.AddStream(client_index, base_count, MakeZipfLayout(layout_seed, base_count));
    for (uint32_t hot_index = 0; hot_index < hot_merchant_count; ++hot_index) {
      const uint32_t merchant = ZipfSequence::kRankCount + 1 + hot_index;
      workload.AddStream(
          client_index, hot_count,
          options.hot_mode == HotMode::kAppend
              ? MakeAppendingLayout(merchant)
              : MakeFixedIntervalLayout(ComputeHash(layout_seed, merchant), merchant, hot_count));
    }
  }
  return workload;
}

void Workload::AddStream(uint32_t client_index, uint64_t load_count,
                         std::unique_ptr<KeyLayout> layout) {
  const RecordStreamOptions stream_options{.seed = options_.seed,
                                           .stream_id = static_cast<uint32_t>(streams_.size()),
                                           .merchant_id_offset = client_index,
                                           .load_count = load_count,
                                           .mix = options_.mix};
  streams_.push_back(std::make_unique<RecordStream>(stream_options, std::move(layout)));
  next_steps_.push_back({streams_.back().get(), 0});
}

std::vector<LoadPlan> Workload::PlanLoad(uint64_t max_row_count) const {
  std::vector<LoadPlan> plans;
  for (const auto& stream : streams_) {
    for (uint64_t begin = 0; begin < stream->load_count(); begin += max_row_count) {
      plans.push_back(
          {stream.get(), {begin, std::min(begin + max_row_count, stream->load_count())}});
    }
  }
  // The streams advance together, as they would have in a flood.
  std::ranges::stable_sort(plans, {}, [](const LoadPlan& plan) {
    return static_cast<double>(plan.indexes.begin) / plan.stream->load_count();
  });
  return plans;
}

BatchPlan Workload::PlanBatch(uint32_t client_index, uint64_t row_count, uint64_t hot_phase) {
  const uint32_t hot_merchant_count = CountHotMerchants(options_.hot_mode);
  const size_t base_id = client_index * (1 + hot_merchant_count);
  BatchPlan plan{.row_count = row_count, .base = next_steps_[base_id]};
  if (hot_merchant_count > 0) {
    StreamStep& next_hot_step = next_steps_[base_id + 1 + hot_phase % hot_merchant_count];
    plan.hot = next_hot_step;
    next_hot_step.step += plan.CountHotRowsBefore(row_count);
  }
  next_steps_[base_id].step += row_count - plan.CountHotRowsBefore(row_count);
  return plan;
}

uint64_t Workload::CountRecords() const {
  uint64_t record_count = 0;
  for (const auto& [stream, step] : next_steps_) record_count += stream->CountRecords(step);
  return record_count;
}

}  // namespace buftree::bench
