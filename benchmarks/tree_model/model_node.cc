#include "tree_model/model_node.h"

#include <algorithm>
#include <chrono>
#include <string>

#include "tree/tree_limits.h"

namespace buftree::tree_model {
namespace {

// The index has as many entries as at full size, so it keeps its budget.
tree::TreeLimits ScaleLimits(tree::TreeLimits limits, const ModelOptions& options) {
  for (size_t* bytes :
       {&limits.update_bytes, &limits.query_bytes, &limits.pass_read_bytes, &limits.scan_read_bytes,
        &limits.result_bytes, &limits.active_range_bytes, &limits.staging_bytes,
        &limits.query_staging_bytes, &limits.leaf_block_bytes, &limits.run_block_bytes,
        &limits.extent_bytes, &limits.seek_bytes, &limits.min_working_bytes}) {
    *bytes /= options.byte_scale;
  }
  limits.index_bytes_per_update_byte = options.byte_scale;
  limits.min_record_count /= options.GetOperationScale();
  // As at full size, the sample must be a small part of the queries of a pass.
  limits.sampled_queries_per_extent = 64;
  return limits;
}

}  // namespace

ModelNode::ModelNode(FiberRuntime& runtime, const ModelOptions& options, uint32_t index,
                     Notifier& changed)
    : runtime_(runtime),
      changed_(changed),
      merges_past_horizon_(!options.respects_horizon),
      has_abandoned_result_(options.has_abandoned_result),
      ignores_gaps_(options.ignores_gaps),
      disk_(runtime, options),
      workload_(options, index == 0 ? options.imbalance : 1, runtime.GenerateRandom()) {
  TreeOptions tree_options{.memory_bytes = options.tree_memory_bytes,
                           .disk_bytes_per_second = options.disk.bytes_per_second,
                           .disk_requests_per_second = options.disk.requests_per_second,
                           .result_deadline = options.GetResultDeadline()};
  const tree::TreeLimits limits = ScaleLimits(tree::TreeLimits(tree_options), options);
  tree_options.memory_bytes /= options.byte_scale;
  tree_options.disk_bytes_per_second /= options.byte_scale;
  tree_ = tree::OpenTree(runtime, disk_, tree_options, limits, [this] {
            while (tree_->TakeResults()) continue;
            while (const auto results = tree_->TakeUrgentResults()) {
              if (results->answered_id) answered_urgent_ids_.insert(*results->answered_id);
            }
            changed_.NotifyAll();
          }).ValueOrDie();
}

uint64_t ModelNode::GetAnsweredCount() const {
  return std::min(applied_count_, tree_->GetOldestUnansweredRound().value_or(UINT64_MAX) - 1);
}

Task<> ModelNode::AddUpdates(const std::string& packed, Stamp end_stamp) {
  co_await changed_.WaitUntil([this] { return tree_->CanAddUpdates(); });
  tree_->AddUpdates(packed);
  tree_->SetCheckpointState(std::to_string(end_stamp));
}

Task<> ModelNode::LoadRecords() {
  while (!workload_.IsLoaded()) {
    const ModelBatch batch = workload_.MakeLoadBatch(flood_stamp_);
    flood_stamp_ += ModelWorkload::kStampsPerBatch;
    co_await AddUpdates(batch.updates, flood_stamp_);
    AdvanceHorizon(0);
  }
}

Task<> ModelNode::ApplyNextBatch(Time commit_time) {
  const Stamp first_stamp = flood_stamp_ + (applied_count_ * ModelWorkload::kStampsPerBatch);
  const ModelBatch batch = workload_.MakeBatch(first_stamp);
  co_await AddUpdates(batch.updates, first_stamp + ModelWorkload::kStampsPerBatch);
  co_await changed_.WaitUntil([this] { return tree_->CanAddQueries(); });
  tree_->AddQueries(++applied_count_, 1, batch.queries, runtime_.GetTime() - commit_time);
  changed_.NotifyAll();
}

Task<> ModelNode::AnswerLookups(size_t count, SeededRandom& random) {
  const std::string packed = workload_.MakeLookups(
      count, flood_stamp_ + (applied_count_ * ModelWorkload::kStampsPerBatch), random);
  const UrgentRequest request{.id = ++last_urgent_id_, .round = applied_count_ + 1};
  if (!tree_->AddUrgentQueries(request, packed)) {
    co_await changed_.WaitUntil([this] { return tree_->CanAddQueries(); });
    tree_->AddQueries(applied_count_ + 1, 0, packed);
  }
  co_await changed_.WaitUntil([&] {
    return answered_urgent_ids_.erase(request.id) == 1 || GetAnsweredCount() >= request.round;
  });
}

void ModelNode::AdvanceHorizon(uint64_t answered_count) {
  const std::string& state = tree_->GetDurableState();
  const Stamp durable_stamp = state.empty() ? 0 : std::stoull(state);
  const Stamp horizon =
      std::min(durable_stamp, flood_stamp_ + (answered_count * ModelWorkload::kStampsPerBatch));
  const bool is_pinned = has_abandoned_result_ && horizon > flood_stamp_;
  tree_->AdvanceHorizon(is_pinned ? flood_stamp_ : horizon);
  if (merges_past_horizon_) tree_->SetCompleteStamp(durable_stamp, {});
  if (is_pinned && !ignores_gaps_) tree_->ReleaseStamps({{{}, {flood_stamp_ + 1, horizon}}});
}

}  // namespace buftree::tree_model
