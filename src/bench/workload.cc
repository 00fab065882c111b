#include "bench/workload.h"

#include <algorithm>
#include <span>
#include <utility>

namespace buftree::bench {
namespace {

constexpr uint32_t kMaxClientCount = 1000;
constexpr uint32_t kMovingMerchantCount = 16;
// Each hot merchant starts with 1/100 of the records.
constexpr uint64_t kHotRecordDivisor = 100;

std::vector<HotMode> ListStreamModes(const WorkloadOptions& options) {
  std::vector<HotMode> modes = {HotMode::kNone};
  for (const HotMode mode :
       {HotMode::kAppend, HotMode::kFixed, HotMode::kMoving, HotMode::kReads, HotMode::kKey}) {
    if (mode != options.hot_mode && !options.supports_all_hot_modes) continue;
    modes.insert(modes.end(), mode == HotMode::kMoving ? kMovingMerchantCount : 1, mode);
  }
  return modes;
}

uint64_t CountHotRecords(const WorkloadOptions& options, HotMode mode, uint64_t record_count) {
  if (mode == HotMode::kNone || mode == HotMode::kKey) return 0;
  // No query reads the records of the other modes, so they must be a small part of the table.
  if (mode == HotMode::kMoving && options.supports_all_hot_modes)
    record_count /= kMovingMerchantCount;
  return std::max(record_count / kHotRecordDivisor, RecordStream::kMinLoadCount);
}

}  // namespace

uint64_t BatchPlan::CountOperations(OperationKind kind) const {
  return base.stream->CountOperations(kind, {base.step, base.step + row_count - hot_row_count}) +
         (hot_row_count > 0
              ? hot.stream->CountOperations(kind, {hot.step, hot.step + hot_row_count})
              : 0);
}

uint64_t CountRows(const LoadPlan& plan) {
  uint64_t row_count = 0;
  for (const LoadPart& part : plan) row_count += part.indexes.size();
  return row_count;
}

Result<Workload> Workload::Create(const WorkloadOptions& options) {
  if (options.client_count == 0 || options.client_count > kMaxClientCount) {
    return Status::Invalid("client count ", options.client_count, " is not between 1 and ",
                           kMaxClientCount);
  }
  Workload workload(options);
  workload.stream_modes_ = ListStreamModes(options);
  const uint64_t min_record_count =
      RecordStream::kMinLoadCount * workload.stream_modes_.size() * options.client_count;
  if (options.record_count < min_record_count) {
    return Status::Invalid("record count ", options.record_count, " is below the minimum of ",
                           min_record_count, " for this client count and hot mode");
  }

  for (uint32_t client_index = 0; client_index < options.client_count; ++client_index) {
    const uint64_t record_count = (options.record_count + client_index) / options.client_count;
    uint64_t base_count = record_count;
    for (const HotMode mode : workload.stream_modes_) {
      base_count -= CountHotRecords(options, mode, record_count);
    }
    for (const HotMode mode : workload.stream_modes_) {
      workload.AddStream(
          client_index, mode,
          mode == HotMode::kNone ? base_count : CountHotRecords(options, mode, record_count));
    }
  }
  return workload;
}

void Workload::AddStream(uint32_t client_index, HotMode mode, uint64_t load_count) {
  RecordStreamOptions options{.seed = options_.seed,
                              .stream_id = static_cast<uint32_t>(streams_.size()),
                              .merchant_id_offset = client_index,
                              .load_count = load_count,
                              .mix = options_.mix,
                              .is_read_only = mode == HotMode::kReads};
  if (options_.shares_merchants) {
    options.merchant_id_offset = 0;
    options.window_stride = options_.client_count;
    options.first_window = client_index;
  }
  const uint64_t layout_seed = ComputeHash(ComputeHash(options_.seed, 3), client_index);
  const uint32_t merchant = ZipfSequence::kRankCount + options.stream_id % stream_modes_.size();
  switch (mode) {
    case HotMode::kNone:
      streams_.push_back(MakeMixedStream(options, MakeZipfLayout(layout_seed, load_count)));
      break;
    case HotMode::kAppend:
      streams_.push_back(MakeMixedStream(options, MakeAppendingLayout(merchant)));
      break;
    case HotMode::kKey:
      streams_.push_back(MakeSingleKeyStream(options));
      break;
    default:
      streams_.push_back(MakeMixedStream(
          options,
          MakeFixedIntervalLayout(ComputeHash(layout_seed, merchant), merchant, load_count)));
  }
  next_steps_.push_back({streams_.back().get(), 0});
}

std::vector<LoadPlan> Workload::PlanLoad(uint64_t batch_size, ProcessShare share) const {
  const uint64_t batch_count =
      (options_.record_count - 1) / (batch_size * options_.client_count) + 1;
  std::vector<LoadPlan> plans;
  for (uint64_t batch_index = 0; batch_index < batch_count; ++batch_index) {
    for (uint32_t client_index = 0; client_index < options_.client_count; ++client_index) {
      if (!share.HasClient(client_index)) continue;
      LoadPlan& plan = plans.emplace_back();
      for (const auto& stream :
           std::span(streams_).subspan(client_index * stream_modes_.size(), stream_modes_.size())) {
        plan.push_back({stream.get(),
                        {stream->load_count() * batch_index / batch_count,
                         stream->load_count() * (batch_index + 1) / batch_count}});
      }
    }
  }
  return plans;
}

BatchPlan Workload::PlanBatch(uint32_t client_index, uint64_t row_count, uint64_t hot_phase) {
  const size_t base_id = client_index * stream_modes_.size();
  BatchPlan plan{.row_count = row_count, .base = next_steps_[base_id]};
  if (options_.hot_mode != HotMode::kNone) {
    const auto modes = std::ranges::equal_range(stream_modes_, options_.hot_mode);
    StreamStep& next_hot_step =
        next_steps_[base_id + (modes.begin() - stream_modes_.begin()) + hot_phase % modes.size()];
    const uint64_t alignment = next_hot_step.stream->GetStepAlignment();
    plan.hot = next_hot_step;
    plan.hot_row_count = row_count * 3 / 10 / alignment * alignment;
    next_hot_step.step += plan.hot_row_count;
  }
  next_steps_[base_id].step += row_count - plan.hot_row_count;
  return plan;
}

StepsByStream Workload::SaveSteps(ProcessShare share) const {
  StepsByStream steps;
  for (const auto& [stream, step] : next_steps_) {
    if (step > 0 && share.HasClient(stream->stream_id() / stream_modes_.size())) {
      steps[stream->stream_id()] = step;
    }
  }
  return steps;
}

void Workload::RestoreSteps(const StepsByStream& steps) {
  for (const auto& [stream_id, step] : steps) next_steps_.at(stream_id).step = step;
}

uint64_t Workload::CountRecords() const {
  uint64_t record_count = 0;
  for (const auto& [stream, step] : next_steps_) record_count += stream->CountRecords(step);
  return record_count;
}

}  // namespace buftree::bench
