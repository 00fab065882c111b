#include "node/table_purger.h"

#include <algorithm>
#include <chrono>
#include <utility>

#include "control/horizon.h"
#include "control/layout.h"

namespace buftree {
namespace {

constexpr Duration kCheckInterval = std::chrono::milliseconds(200);
constexpr const char* kHorizonStep = "the end of earlier reads and copies";

}  // namespace

TablePurger::TablePurger(Rpc& rpc, LocalReplica& local, const RoundApplier& applier,
                         SegmentLog& log, const ResultSpool& spool)
    : runtime_(rpc.runtime()),
      local_(local),
      state_(local.state()),
      applier_(applier),
      log_(log),
      spool_(spool),
      scope_(runtime_) {
  rpc.Serve<wire::PurgeNode>(
      [this](Message<wire::PurgeNode> request) { return ServePurge(request.body.purge()); });
}

TablePurger::Step TablePurger::DescribeStep(PurgeStep step) {
  switch (step) {
    case PurgeStep::kHorizon:
      return {kHorizonStep};
    case PurgeStep::kMerges:
      return {"its merges"};
    case PurgeStep::kPages:
      return {"the release of replaced pages"};
    case PurgeStep::kDamagedKeys:
      return {"the repair of damaged blocks", true};
    case PurgeStep::kFrozenSnapshot:
      return {"the end of a pin that shares replaced pages; see `buftree list-pins`", true};
    case PurgeStep::kSetAsideVersions:
      return {"the replacement of a quarantined copy", true};
  }
  std::unreachable();
}

Task<Reply<wire::PurgeNode>> TablePurger::ServePurge(wire::Purge request) {
  Purge& purge = purges_by_table_[request.table_id()];
  Message<wire::PurgeNode::Response> response;
  if (request.end_stamp() <= purge.completed_stamp) co_return response;
  const bool is_running = purge.requested_stamp > purge.completed_stamp;
  purge.requested_stamp = std::max(purge.requested_stamp, request.end_stamp());
  if (!is_running) {
    purge.step = {kHorizonStep};
    scope_.Spawn(RunPurges(request.table_id(), purge));
  }
  Step step = purge.tree_step ? DescribeStep(*purge.tree_step) : purge.step;
  if (!local_.GetDifferingRanges()
           .Intersect(RangeSet(GetTableRange(request.table_id())))
           .IsEmpty()) {
    step = {"the choice between replicas that differ; see `buftree status`", true};
  }
  response.body.set_step(step.description);
  response.body.set_is_blocked(step.is_blocked);
  co_return response;
}

Task<> TablePurger::WaitUntil(std::function<bool()> is_done) {
  while (!is_done()) co_await Sleep(runtime_, kCheckInterval);
}

Task<> TablePurger::WaitForHorizon(uint32_t table_id, Stamp end_stamp) {
  co_await WaitUntil(
      [&] { return local_.HasCheckpoint() && local_.applied().end_stamp() >= end_stamp; });
  local_.tree().RequestCheckpoint();
  // The records of an earlier layout get no later deletes.
  const auto keeps_earlier_layout = [&](const wire::LayoutChange& change) {
    return change.first_stamp() < end_stamp &&
           GetTableId(change.striping().range().lower()) == table_id;
  };
  co_await WaitUntil([&] {
    // Until a segment is durable in every tree, a log may get another copy of it.
    const Stamp durable_stamp = state_.rounds.empty() ? state_.cluster.planned_stamp()
                                                      : state_.rounds.front()->plan.start_stamp();
    return std::min(durable_stamp, GetTableHorizon(state_, table_id)) >= end_stamp &&
           std::ranges::none_of(state_.layout_changes, keeps_earlier_layout);
  });
  // This round drops them.
  const uint64_t round =
      state_.cluster.planned_round() + (state_.cluster.has_directory_change() ? 1 : 0);
  co_await WaitUntil([&] { return applier_.started_round() >= round; });
}

Task<> TablePurger::RunPurges(uint32_t table_id, Purge& purge) {
  RangeSet ranges(GetTableRange(table_id));
  ranges.Add(GetStripeArea(table_id, 0, UINT32_MAX));
  while (purge.completed_stamp < purge.requested_stamp) {
    const Stamp end_stamp = purge.requested_stamp;
    purge.step = {kHorizonStep};
    co_await WaitForHorizon(table_id, end_stamp);
    co_await local_.tree().PurgeVersions(ranges, end_stamp, purge.tree_step.emplace());
    purge.tree_step.reset();
    purge.step = {"the deletion of its log files, which open uploads delay"};
    co_await log_.WaitForDeletionOfUpdates();
    purge.step = {"clients to read its spooled results"};
    co_await WaitUntil([this] { return spool_.byte_count() == 0; });
    purge.step = {"the replacement of its damaged tree", true};
    co_await WaitUntil([this] { return !local_.has_damaged_tree(); });
    purge.completed_stamp = end_stamp;
  }
}

}  // namespace buftree
