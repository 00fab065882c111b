#pragma once

#include <cstdint>
#include <deque>
#include <memory>
#include <vector>

#include "coordinator/admission/commit_pacer.h"
#include "tree_model/model_node.h"

namespace buftree::tree_model {

// What happened in a time interval. Figures are unscaled, and means of the nodes.
struct PhaseReport {
  // Operations per second that were offered, acknowledged, and answered by all nodes.
  double offered_rate = 0;
  double acknowledged_rate = 0;
  double completed_rate = 0;
  // Batches that were left out because the client had too many unacknowledged ones.
  uint64_t dropped_count = 0;
  // In seconds. Acknowledgements count from the scheduled time, and results from the
  // acknowledgement.
  double acknowledgement_p99 = 0;
  double result_delay_p99 = 0;
  // With ModelOptions::has_small_batches: the seconds from the commit to one node's answer, in
  // ascending order.
  std::vector<double> small_batch_delays;
  // Per second, with the log's.
  double read_bytes = 0;
  double written_bytes = 0;
  double read_count = 0;
  double write_count = 0;
  double log_read_bytes = 0;
  // The mean of the trees' bytes on disk, over those of their compacted records.
  double space_ratio = 0;
  // At the end: compressed bytes per record, and the highest tree.
  double leaf_bytes_per_record = 0;
  double buffered_bytes_per_record = 0;
  double cached_bytes = 0;
  uint64_t height = 0;
};

// A cluster under the flood, in virtual time. The trees and the pacer are the production code. The
// client, the log, the segment cache, the backlog limit and the horizon are modelled.
class FloodModel {
 public:
  // Loads the table.
  explicit FloodModel(const ModelOptions& options);
  FloodModel(const FloodModel&) = delete;
  FloodModel& operator=(const FloodModel&) = delete;
  ~FloodModel() { runtime_.Stop(); }

  // Offers `rate` operations per second and node. REQUIRES: rate > 0; `duration` is at least 1 s.
  PhaseReport RunPhase(double rate, Duration duration);

 private:
  struct Batch {
    Time scheduled_time;
    Time commit_time{};
    bool is_logged = false;
    // Whether the holders have its segments in memory, and whether they are reading them.
    bool is_cached = false;
    bool is_loading = false;
  };

  // Reads or writes `bytes` on every node.
  Task<> TransferSegments(DiskChannel& (ModelDisk::*get_channel)(), double bytes);
  Task<> SubmitBatches();
  Task<> LogBatch(uint64_t index);
  Task<> CommitBatches();
  Task<> ApplyBatches(ModelNode& node);
  Task<> AdvanceHorizon();
  Task<> SubmitSmallBatches();
  Task<> AnswerSmallBatch(ModelNode& node, size_t lookup_count);
  void UpdatePacer();
  uint64_t GetAppliedCount() const;
  IoCounters SumCounters();

  const ModelOptions options_;
  // One copy of a batch in the log, and its packed entries.
  double segment_bytes_ = 0;
  double packed_bytes_ = 0;
  Simulator simulator_;
  FiberRuntime runtime_;
  Notifier changed_;
  std::vector<std::unique_ptr<ModelNode>> nodes_;
  std::deque<Batch> batches_;
  double rate_ = 0;
  uint64_t committed_count_ = 0;
  uint64_t answered_count_ = 0;
  CommitPacer pacer_;
  // By node, before the flood.
  std::vector<uint64_t> loaded_update_counts_;
  // Since the phase began.
  uint64_t dropped_count_ = 0;
  uint64_t loaded_count_ = 0;
  std::vector<Duration> acknowledgement_delays_;
  std::vector<Duration> result_delays_;
  std::vector<double> small_batch_delays_;
  SeededRandom small_batch_random_{~options_.seed};
  TaskScope scope_;
};

}  // namespace buftree::tree_model
