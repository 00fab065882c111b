#include "tree_model/flood_model.h"

#include <algorithm>
#include <chrono>
#include <cmath>
#include <ranges>
#include <utility>

namespace buftree::tree_model {
namespace {

using Seconds = std::chrono::duration<double>;

// These follow `buftree bench flood`, src/coordinator/admission/admission.cc and
// src/node/memory_plan.h.
constexpr uint64_t kMaxPendingBatchCount = 32;
constexpr double kBacklogBytes = 8 * 4 * kMiB;
constexpr Duration kPollInterval = std::chrono::milliseconds(20);
constexpr double kSegmentCacheFraction = 8.0 / 55;
constexpr double kPackedPutBytes = 148;
constexpr double kPackedKeyBytes = 44;
constexpr Duration kDrainDuration = std::chrono::seconds(20);
// The time for reports, results and their confirmation.
constexpr Duration kHorizonInterval = std::chrono::milliseconds(500);

double TakeP99(std::vector<Duration>& delays) {
  std::vector<Duration> sorted = std::exchange(delays, {});
  std::ranges::sort(sorted);
  return sorted.empty() ? 0 : Seconds(sorted[sorted.size() * 99 / 100]).count();
}

}  // namespace

FloodModel::FloodModel(const ModelOptions& options)
    : options_(options),
      simulator_(options.seed),
      runtime_(simulator_),
      changed_(runtime_),
      scope_(runtime_) {
  const MixShares shares(options.mix);
  const double puts = shares.inserts + shares.overwrites;
  segment_bytes_ = kBatchOperationCount *
                   ((puts * options.log_put_bytes) + (shares.deletes * options.log_delete_bytes) +
                    ((shares.lookups + shares.ranges) * options.log_query_bytes));
  packed_bytes_ = kBatchOperationCount * std::lerp(kPackedKeyBytes, kPackedPutBytes, puts);

  std::vector<Task<>> loads;
  std::vector<ModelDisk*> disks;
  for (uint32_t index = 0; index < options.node_count; ++index) {
    nodes_.push_back(std::make_unique<ModelNode>(runtime_, options, index, changed_));
    loads.push_back(nodes_.back()->LoadRecords());
    disks.push_back(&nodes_.back()->disk());
  }
  if (options.extent_data_fragment_count != 0) {
    for (ModelDisk* disk : disks) disk->StripeExtents(disks);
  }
  simulator_.RunTask(scope_, AwaitAll(runtime_, std::move(loads)), std::chrono::hours(24));
  for (const auto& node : nodes_) {
    loaded_update_counts_.push_back(node->tree().GetStatistics().pacing.update_count);
  }
  scope_.Spawn(AdvanceHorizon());
  simulator_.RunFor(kDrainDuration);
  scope_.Spawn(CommitBatches());
  if (options.has_small_batches) scope_.Spawn(SubmitSmallBatches());
  for (const auto& node : nodes_) scope_.Spawn(ApplyBatches(*node));
}

Task<> FloodModel::TransferSegments(DiskChannel& (ModelDisk::*get_channel)(), double bytes) {
  const auto request_count = static_cast<size_t>(std::ceil(bytes / kMaxIoRequestBytes));
  size_t remaining_count = request_count * nodes_.size();
  for (const auto& node : nodes_) {
    for (size_t index = 0; index < request_count; ++index) {
      (node->disk().*get_channel)().StartRequest(static_cast<size_t>(bytes / request_count),
                                                 IoPriority::kLog, [&] {
                                                   if (--remaining_count == 0) changed_.NotifyAll();
                                                 });
    }
  }
  co_await changed_.WaitUntil([&] { return remaining_count == 0; });
}

Task<> FloodModel::SubmitBatches() {
  while (true) {
    if (batches_.size() - committed_count_ < kMaxPendingBatchCount) {
      batches_.emplace_back(runtime_.GetTime());
      scope_.Spawn(LogBatch(batches_.size() - 1));
    } else {
      ++dropped_count_;
    }
    co_await Sleep(runtime_, std::chrono::round<Duration>(Seconds(kBatchOperationCount / rate_)));
  }
}

// The first of a segment's holders caches it, unless the cache is full of pending segments.
Task<> FloodModel::LogBatch(uint64_t index) {
  Batch& batch = batches_[index];
  const double cache_bytes = kSegmentCacheFraction * options_.tree_memory_bytes;
  // As in src/gateway/upload_window.cc, where uploads in progress add to the waiting batches.
  const auto window_size = std::max<uint64_t>(cache_bytes / 2 / segment_bytes_, 2);
  co_await changed_.WaitUntil([&] { return index < committed_count_ + window_size; });
  co_await TransferSegments(&ModelDisk::writes, options_.GetLogRedundancy() * segment_bytes_);
  const auto cached_count =
      std::ranges::count_if(batches_ | std::views::drop(GetAppliedCount()), &Batch::is_cached);
  batch.is_cached = static_cast<double>(cached_count + 1) * segment_bytes_ <= cache_bytes;
  batch.is_logged = true;
  changed_.NotifyAll();
}

Task<> FloodModel::CommitBatches() {
  while (true) {
    co_await changed_.WaitUntil([this] {
      return committed_count_ < batches_.size() && batches_[committed_count_].is_logged &&
             (committed_count_ - GetAppliedCount()) * packed_bytes_ <= kBacklogBytes;
    });
    for (UpdatePacer(); !pacer_.HasCredit(); UpdatePacer()) co_await Sleep(runtime_, kPollInterval);
    pacer_.ConsumeCredit(1);
    Batch& batch = batches_[committed_count_++];
    batch.commit_time = runtime_.GetTime();
    acknowledgement_delays_.push_back(batch.commit_time - batch.scheduled_time);
    changed_.NotifyAll();
  }
}

Task<> FloodModel::ApplyBatches(ModelNode& node) {
  while (true) {
    co_await changed_.WaitUntil([&] { return node.applied_count() < committed_count_; });
    Batch& batch = batches_[node.applied_count()];
    if (!batch.is_cached && !std::exchange(batch.is_loading, true)) {
      ++loaded_count_;
      co_await TransferSegments(&ModelDisk::reads, segment_bytes_);
      batch.is_cached = true;
      changed_.NotifyAll();
    }
    co_await changed_.WaitUntil([&] { return batch.is_cached; });
    co_await node.ApplyNextBatch(batch.commit_time);
  }
}

Task<> FloodModel::AdvanceHorizon() {
  while (true) {
    uint64_t answered_count = committed_count_;
    for (const auto& node : nodes_) {
      answered_count = std::min(answered_count, node->GetAnsweredCount());
    }
    co_await Sleep(runtime_, kHorizonInterval);
    for (; answered_count_ < answered_count; ++answered_count_) {
      result_delays_.push_back(runtime_.GetTime() - batches_[answered_count_].commit_time);
    }
    for (const auto& node : nodes_) node->AdvanceHorizon(answered_count_);
  }
}

Task<> FloodModel::SubmitSmallBatches() {
  constexpr int kLookupCount = 10;
  constexpr uint64_t kClusterNodeCount = 8;
  while (true) {
    co_await Sleep(runtime_, std::chrono::seconds(1));
    for (const auto& node : nodes_) {
      size_t count = 0;
      for (int index = 0; index < kLookupCount; ++index) {
        count += small_batch_random_.GenerateBelow(kClusterNodeCount) == 0 ? 1 : 0;
      }
      if (count > 0) scope_.Spawn(AnswerSmallBatch(*node, count));
    }
  }
}

Task<> FloodModel::AnswerSmallBatch(ModelNode& node, size_t lookup_count) {
  const Time start_time = runtime_.GetTime();
  const uint64_t earlier_count = committed_count_;
  co_await changed_.WaitUntil([&] { return node.applied_count() >= earlier_count; });
  co_await node.AnswerLookups(lookup_count, small_batch_random_);
  small_batch_delays_.push_back(Seconds(runtime_.GetTime() - start_time).count());
}

// All batches are alike, so the pacer's unit is one batch.
void FloodModel::UpdatePacer() {
  std::vector<SustainableRate> rates;
  for (uint32_t index = 0; index < nodes_.size(); ++index) {
    ModelNode& node = *nodes_[index];
    const PacingStatistics pacing = node.tree().GetStatistics().pacing;
    if (!pacing.sweep_limit) continue;
    const uint64_t update_count = pacing.update_count - loaded_update_counts_[index];
    rates.push_back({index, *pacing.sweep_limit * node.applied_count() / update_count});
  }
  pacer_.Update(rates, nodes_.size(), options_.GetResultDeadline(), runtime_.GetTime());
}

uint64_t FloodModel::GetAppliedCount() const {
  return std::ranges::min(nodes_ |
                          std::views::transform([](auto& node) { return node->applied_count(); }));
}

IoCounters FloodModel::SumCounters() {
  IoCounters sum;
  for (const auto& node : nodes_) {
    const IoCounters counters = node->disk().GetCounters();
    sum.read_bytes += counters.read_bytes;
    sum.written_bytes += counters.written_bytes;
    sum.read_count += counters.read_count;
    sum.write_count += counters.write_count;
  }
  return sum;
}

PhaseReport FloodModel::RunPhase(double rate, Duration duration) {
  if (std::exchange(rate_, rate) == 0) scope_.Spawn(SubmitBatches());
  const IoCounters start_counters = SumCounters();
  PhaseReport report{.offered_rate = rate};
  const int64_t second_count = duration / std::chrono::seconds(1);
  for (int64_t second = 0; second < second_count; ++second) {
    simulator_.RunFor(std::chrono::seconds(1));
    TreeStatistics sum;
    double record_count = 0;
    for (const auto& node : nodes_) {
      const TreeStatistics statistics = node->tree().GetStatistics();
      sum.disk_bytes += statistics.disk_bytes;
      sum.leaf_bytes += statistics.leaf_bytes;
      sum.buffered_bytes += statistics.buffered_bytes;
      report.cached_bytes += static_cast<double>(statistics.cached_bytes * options_.byte_scale) /
                             options_.node_count / second_count;
      report.height = std::max(report.height, statistics.height);
      record_count += node->workload().CountRecords();
    }
    const double factor = options_.byte_scale / record_count;
    const double copy_count = options_.GetTreesPerRange() * options_.GetExtentRedundancy();
    report.space_ratio +=
        sum.disk_bytes * factor * (copy_count / 2) / options_.leaf_record_bytes / second_count;
    report.leaf_bytes_per_record = sum.leaf_bytes * factor;
    report.buffered_bytes_per_record = sum.buffered_bytes * factor;
  }
  const auto seconds = static_cast<double>(second_count);
  report.acknowledged_rate = acknowledgement_delays_.size() * kBatchOperationCount / seconds;
  report.completed_rate = result_delays_.size() * kBatchOperationCount / seconds;
  report.dropped_count = std::exchange(dropped_count_, 0);
  report.acknowledgement_p99 = TakeP99(acknowledgement_delays_);
  report.result_delay_p99 = TakeP99(result_delays_);
  report.small_batch_delays = std::exchange(small_batch_delays_, {});
  std::ranges::sort(report.small_batch_delays);
  // A batch that still waits has at least its present delay.
  if (answered_count_ < committed_count_) {
    const Seconds delay = runtime_.GetTime() - batches_[answered_count_].commit_time;
    if (report.completed_rate == 0 || delay > options_.delay_bound) {
      report.result_delay_p99 = std::max(report.result_delay_p99, delay.count());
    }
  }
  const IoCounters counters = SumCounters();
  const double node_seconds = seconds * static_cast<double>(nodes_.size());
  report.read_bytes = (counters.read_bytes - start_counters.read_bytes) / node_seconds;
  report.written_bytes = (counters.written_bytes - start_counters.written_bytes) / node_seconds;
  report.read_count = (counters.read_count - start_counters.read_count) / node_seconds;
  report.write_count = (counters.write_count - start_counters.write_count) / node_seconds;
  report.log_read_bytes = std::exchange(loaded_count_, 0) * segment_bytes_ / seconds;
  return report;
}

}  // namespace buftree::tree_model
