#pragma once

#include <cstdint>
#include <functional>
#include <memory>
#include <set>

#include "base/task.h"
#include "tree/buffer_tree.h"
#include "tree_model/model_disk.h"
#include "tree_model/model_options.h"
#include "tree_model/model_workload.h"

namespace buftree::tree_model {

// A production tree with its disk and its operations. Batches are numbered from 1, and each is a
// round.
class ModelNode {
 public:
  // Notifies `changed`, whose reference it keeps, whenever a getter's result may have changed.
  ModelNode(FiberRuntime& runtime, const ModelOptions& options, uint32_t index, Notifier& changed);

  BufferTree& tree() { return *tree_; }
  ModelDisk& disk() { return disk_; }
  const ModelWorkload& workload() const { return workload_; }
  uint64_t applied_count() const { return applied_count_; }
  uint64_t GetAnsweredCount() const;

  // Inserts the table's records, which takes no batch numbers.
  Task<> LoadRecords();
  // `commit_time` is when the batch was acknowledged.
  Task<> ApplyNextBatch(Time commit_time);
  // Returns once the tree has answered `count` urgent lookups.
  Task<> AnswerLookups(size_t count, SeededRandom& random);
  // `answered_count` is the lowest of all nodes.
  void AdvanceHorizon(uint64_t answered_count);

 private:
  Task<> AddUpdates(const std::string& packed, Stamp end_stamp);

  FiberRuntime& runtime_;
  Notifier& changed_;
  const bool merges_past_horizon_;
  const bool has_abandoned_result_;
  const bool ignores_gaps_;
  ModelDisk disk_;
  ModelWorkload workload_;
  std::unique_ptr<BufferTree> tree_;
  // The first stamp after the load.
  Stamp flood_stamp_ = 1;
  uint64_t applied_count_ = 0;
  uint64_t last_urgent_id_ = 0;
  std::set<uint64_t> answered_urgent_ids_;
};

}  // namespace buftree::tree_model
