#include "coordinator/status/table_status.h"

#include <algorithm>
#include <map>
#include <ranges>
#include <set>

#include "control/table_ranges.h"

namespace buftree {
namespace {

using Json = nlohmann::ordered_json;
using BlockedQueryList = google::protobuf::RepeatedPtrField<wire::BlockedQueries>;

struct ResultFigures {
  void AddBatch(Duration batch_delay, Duration deadline) {
    ++unconfirmed_count;
    if (deadline > Duration::zero() && batch_delay > deadline) ++late_count;
    delay = std::max(delay, batch_delay);
  }

  void AddFields(Json& object) const {
    object["unconfirmed_batch_count"] = unconfirmed_count;
    object["late_batch_count"] = late_count;
    object["result_delay_microseconds"] = delay.count();
  }

  uint64_t unconfirmed_count = 0;
  uint64_t late_count = 0;
  Duration delay{};
};

struct TableFigures {
  uint64_t shard_count = 0;
  uint64_t stored_bytes = 0;
  // A shard has no query node, or that has not reported in this term.
  bool is_size_unknown = false;
  ResultFigures results;
};

BlockedQueryList ListBlockedQueries(const ControlState& state, const ProcessMonitor& monitor) {
  BlockedQueryList blocked;
  for (const NodeId node : std::views::keys(state.nodes)) {
    const wire::ProcessReport* report = monitor.FindReport(wire::ROLE_NODE, node);
    if (report != nullptr && state.IsUp(node)) blocked.MergeFrom(report->blocked_queries());
  }
  return blocked;
}

// Returns the round through which the nodes have answered all queries, and delivered the rows that
// wait for no client.
uint64_t GetDeliveredRound(const ControlState& state, const ProcessMonitor& monitor) {
  uint64_t round = state.cluster.answered_round();
  for (const NodeId node : std::views::keys(state.nodes)) {
    const wire::ProcessReport* report = monitor.FindReport(wire::ROLE_NODE, node);
    if (report == nullptr || !state.IsUp(node)) continue;
    // The counter is among the last.
    for (const wire::Counter& counter : report->counters() | std::views::reverse) {
      if (counter.name() != "oldest_undelivered_round") continue;
      if (counter.value() != 0) round = std::min(round, counter.value() - 1);
      break;
    }
  }
  return round;
}

// Returns how long a stream has waited for the nodes' rows of the batch. Rows that wait for a slow
// client are not late. Cluster time continues across a takeover.
Duration GetResultDelay(const ControlState& state, const wire::BatchRecord& batch,
                        uint64_t delivered_round, const BlockedQueryList& blocked) {
  uint64_t start_time = state.cluster.time();
  for (const wire::Subscription& subscription : batch.subscriptions()) {
    if (subscription.is_complete() || state.IsFenced(subscription.stream_id())) continue;
    if (NeedsPass(subscription) || subscription.last_round() > delivered_round ||
        HasBlockedQueries(blocked, batch, subscription.stream_id())) {
      start_time =
          std::min(start_time, std::max(subscription.creation_time(), batch.commit_time()));
    }
  }
  return Duration(state.cluster.time() - start_time);
}

void AddSizes(const ControlState& state, const ProcessMonitor& monitor,
              std::map<uint32_t, TableFigures>& tables) {
  std::set<NodeId> measured_nodes;
  for (const NodeId node : std::views::keys(state.nodes)) {
    const wire::ProcessReport* report = monitor.FindReport(wire::ROLE_NODE, node);
    if (report == nullptr || report->counters().empty() || state.IsDown(node)) continue;
    measured_nodes.insert(node);
    for (const wire::TableUsage& usage : report->table_usages()) {
      tables[usage.table_id()].stored_bytes += usage.queried_bytes();
    }
  }
  for (size_t index = 0; index < state.directory->size(); ++index) {
    const wire::Shard& shard = state.directory->GetShard(index);
    if (shard.replicas().empty()) continue;
    const KeyRange range = state.directory->GetRange(index);
    ForEachTable(range, [&](uint32_t table_id, const KeyRange&) {
      ++tables[table_id].shard_count;
      tables[table_id].is_size_unknown |=
          !shard.has_query_node() || !measured_nodes.contains(shard.query_node());
    });
  }
}

}  // namespace

void AddTableStatus(const ControlState& state, const ProcessMonitor& monitor, Json& document) {
  const Duration deadline = monitor.GetAdmissionLimits().result_deadline;
  std::map<uint32_t, TableFigures> tables;
  AddSizes(state, monitor, tables);
  const BlockedQueryList blocked = ListBlockedQueries(state, monitor);
  const uint64_t delivered_round = GetDeliveredRound(state, monitor);
  ResultFigures all_results;
  for (const uint64_t sequence : state.open_sequences) {
    const wire::BatchRecord& batch = state.batches.at(sequence);
    const Duration delay = GetResultDelay(state, batch, delivered_round, blocked);
    const Duration own_deadline(batch.urgency().result_deadline());
    const Duration batch_deadline = own_deadline > Duration::zero() ? own_deadline : deadline;
    all_results.AddBatch(delay, batch_deadline);
    tables[batch.table_id()].results.AddBatch(delay, batch_deadline);
  }
  document["operation_count"] = state.cluster.next_stamp() - 1;
  document["result_deadline_microseconds"] = deadline.count();
  all_results.AddFields(document);

  Json& descriptions = document["tables"] = Json::array();
  for (const auto& [name, table] : state.tables) {
    const TableFigures& figures = tables[table.id()];
    figures.results.AddFields(descriptions.emplace_back(
        Json{{"table", name},
             {"stored_bytes", figures.is_size_unknown ? Json() : Json(figures.stored_bytes)},
             {"shard_count", figures.shard_count},
             {"operation_count", table.operation_count()}}));
  }
}

}  // namespace buftree
