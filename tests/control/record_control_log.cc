// Usage: record_control_log LOG_COUNT | zstd -19 >tests/control/fixtures/control-log-VERSION.zst
//
// Writes random control logs with the effects that this build's rules give them, for
// replay_test.cc. It also compiles against the sources of every release.
//
// The output is a series of length-delimited messages. A ControlEntry is followed by one Outcome
// per command, or by a ControlSnapshot if it is empty. An entry that names a cluster begins a log.

#include <algorithm>
#include <cstdint>
#include <iostream>
#include <iterator>
#include <numeric>
#include <random>
#include <string>
#include <vector>

#include <google/protobuf/util/delimited_message_util.h>

#include "base/check.h"
#include "block/entry.h"
#include "control/transitions.h"

namespace buftree {
namespace {

constexpr int kEntryCount = 600;
constexpr int kSnapshotInterval = 20;
constexpr uint32_t kNodeCount = 6;
constexpr uint32_t kHostCount = 4;
constexpr uint32_t kGatewayCount = 2;
constexpr uint64_t kSecond = 1'000'000;

void WriteMessage(const google::protobuf::MessageLite& message) {
  google::protobuf::util::SerializeDelimitedToOstream(message, &std::cout);
}

// Mostly draws commands that suit the state, and sometimes outdated ones.
class LogRecorder {
 public:
  explicit LogRecorder(uint64_t seed) : random_(seed) {}

  void RecordLog() {
    wire::ControlEntry entry;
    wire::StartTerm& term = *entry.add_commands()->mutable_start_term();
    term.set_term(1);
    term.set_cluster_id(1);
    term.set_replication_factor(2 + DrawBelow(2));
    RecordEntry(entry);
    for (int index = 1; index <= kEntryCount; ++index) {
      entry.Clear();
      for (uint64_t count = 1 + DrawBelow(4); count > 0; --count) {
        wire::Command& command = *entry.add_commands();
        DrawCommand(command);
#if __has_include("control/revision_fence.h")
        DrawVersion3Fields(command);
#endif
#if __has_include("control/holder_set.h")
        DrawVersion4Command(command);
#endif
#if __has_include("node/query_auditor.h")
        DrawVersion7Fields(command);
#endif
#if __has_include("node/loop_lag_meter.h")
        if (command.has_record_progress() && DrawOneIn(2)) {
          command.mutable_record_progress()->add_starved_nodes(DrawNode());
        }
#endif
#if __has_include("input/read_checksums.h")
        DrawVersion9Fields(command);
#endif
      }
      RecordEntry(entry);
      if (index % kSnapshotInterval != 0) continue;
      wire::ControlSnapshot snapshot;
      BUFTREE_CHECK(snapshot.ParseFromString(state_.SerializeSnapshot()));
      WriteMessage(wire::ControlEntry());
      WriteMessage(snapshot);
    }
  }

 private:
  void RecordEntry(wire::ControlEntry& entry) {
    entry.set_format_version(kControlFormatVersion);
    WriteMessage(entry);
    const auto outcomes = ApplyEntry(state_, entry.SerializeAsString()).ValueOrDie();
    for (const wire::Outcome& outcome : outcomes) WriteMessage(outcome);
  }

  uint64_t DrawBelow(uint64_t end) { return random_() % end; }
  uint64_t DrawBetween(uint64_t first, uint64_t last) {
    return first + DrawBelow(last - first + 1);
  }
  bool DrawOneIn(uint64_t count) { return DrawBelow(count) == 0; }

  // REQUIRES: `elements` is not empty.
  const auto& DrawElement(const auto& elements) {
    return *std::next(elements.begin(), static_cast<ptrdiff_t>(DrawBelow(elements.size())));
  }

  std::string DrawName() { return std::to_string(DrawBelow(4)); }
  NodeId DrawNode() { return DrawElement(state_.nodes).first; }
  uint64_t DrawIncarnation(NodeId node) {
    return state_.nodes.at(node).incarnation() - (DrawOneIn(20) ? 1 : 0);
  }

  uint32_t DrawTableId() {
    return state_.tables.empty() || DrawOneIn(30) ? 1 : DrawElement(state_.tables).second.id();
  }

  KeyRange DrawRange(uint32_t table_id) {
    KeyRange range = GetTableRange(table_id);
    const uint64_t first = DrawBelow(6);
    const uint64_t end = DrawBetween(first + 1, 6);
    if (end < 6) range.upper = range.lower + std::to_string(end);
    if (first > 0) range.lower += std::to_string(first);
    return range;
  }

  // Returns the index of a shard, which has replicas if any has.
  size_t DrawShard() {
    std::vector<size_t> indexes;
    for (size_t index = 0; index < state_.directory->size(); ++index) {
      if (!state_.directory->GetShard(index).replicas().empty()) indexes.push_back(index);
    }
    return indexes.empty() ? 0 : DrawElement(indexes);
  }

  void DrawReplicaSet(google::protobuf::RepeatedField<uint32_t>& nodes) {
    const NodeId first = DrawNode();
    for (uint32_t offset = 0; offset < state_.cluster.replication_factor(); ++offset) {
      nodes.Add((first + offset) % kNodeCount);
    }
  }

  void DrawCommand(wire::Command& command) {
    const uint64_t kind = DrawBelow(100);
    if (state_.nodes.size() < kNodeCount || kind < 4) {
      DrawRegistration(*command.mutable_register_node());
    } else if (state_.gateways.empty() || kind < 5) {
      DrawGatewayCommand(command);
    } else if (kind < 20) {
      wire::SetNodeState& change = *command.mutable_set_node_state();
      change.set_node(DrawNode());
      change.set_incarnation(DrawIncarnation(change.node()));
      change.set_state(wire::NODE_STATE_UP);
      if (DrawOneIn(8)) {
        change.set_state(DrawOneIn(4) ? wire::NODE_STATE_JOINING : wire::NODE_STATE_DOWN);
      }
    } else if (kind < 38) {
      DrawDirectoryCommand(command);
    } else if (kind < 40) {
      command.mutable_replace_holder()->set_node(DrawNode());
    } else if (kind < 50) {
      DrawProgress(*command.mutable_record_progress());
    } else if (kind < 62) {
      command.mutable_plan_round()->set_byte_limit(DrawBetween(1, 400));
#if __has_include("control/layout.h")
      command.mutable_plan_round()->set_repeated_byte_limit(DrawBelow(400));
#endif
    } else {
      DrawRequest(*command.mutable_client_request());
    }
  }

  void DrawRegistration(wire::RegisterNode& command) {
    auto node = static_cast<NodeId>(DrawBelow(kNodeCount));
    for (uint32_t step = 0; step < kNodeCount && !state_.IsDown(node); ++step) {
      node = (node + 1) % kNodeCount;
    }
    command.mutable_process()->set_id(node);
    command.mutable_process()->set_host(
        std::to_string(DrawOneIn(20) ? DrawBelow(kHostCount) : node % kHostCount));
    if (!state_.nodes.contains(node)) return;
    command.set_previous_incarnation(DrawIncarnation(node));
    if (DrawOneIn(4)) return;
    command.mutable_checkpoint()->set_incarnation(DrawIncarnation(node));
    command.mutable_checkpoint()->set_counter(DrawBelow(10));
    command.set_durable_round(DrawOneIn(10) ? 0 : state_.cluster.durable_round());
  }

  void DrawGatewayCommand(wire::Command& command) {
    const auto id = static_cast<uint32_t>(DrawBelow(kGatewayCount));
    const uint64_t incarnation =
        state_.gateways.contains(id) ? state_.gateways.at(id).incarnation() : 0;
    if (incarnation != 0 && DrawOneIn(4)) {
      command.mutable_expire_gateway()->set_gateway(id);
      command.mutable_expire_gateway()->set_incarnation(incarnation);
    } else {
      command.mutable_register_gateway()->mutable_process()->set_id(id);
      command.mutable_register_gateway()->set_previous_incarnation(incarnation);
    }
  }

  void DrawDirectoryCommand(wire::Command& command) {
    const size_t index = DrawShard();
    const wire::Shard& shard = state_.directory->GetShard(index);
    const uint64_t kind = DrawBelow(20);
    if (shard.replicas().empty() || kind < 4) {
      const uint32_t table_id = DrawTableId();
      KeyRange range = DrawOneIn(4) ? GetTableRange(table_id) : DrawRange(table_id);
      if (DrawOneIn(3)) range = state_.directory->GetRange(index);
      *command.mutable_set_replicas()->mutable_range() = ToWire(range);
      DrawReplicaSet(*command.mutable_set_replicas()->mutable_nodes());
      return;
    }
    const auto incomplete = std::ranges::find_if_not(shard.replicas(), IsComplete);
    const wire::Replica& replica = incomplete != shard.replicas().end() && kind < 15
                                       ? *incomplete
                                       : DrawElement(shard.replicas());
    const NodeId node = replica.node();
    if (kind < 15) {
      wire::CompleteBackfill& completion = *command.mutable_complete_backfill();
      completion.set_node(node);
      *completion.mutable_range() = ToWire(state_.directory->GetRange(index));
      completion.set_backfill_round(replica.backfill_round());
      completion.mutable_checkpoint()->set_incarnation(DrawIncarnation(node));
      completion.mutable_checkpoint()->set_counter(DrawBelow(3));
    } else if (kind < 16) {
      wire::ReportDamage& report = *command.mutable_report_damage();
      report.set_node(node);
      report.set_incarnation(DrawIncarnation(node));
      *report.add_ranges() = ToWire(DrawRange(DrawTableId()));
    } else {
      wire::RemoveRetiredReplicas& removal = *command.mutable_remove_retired_replicas();
      removal.set_node(node);
      removal.set_incarnation(DrawIncarnation(node));
      removal.set_delivered_round(state_.cluster.answered_round());
    }
#if __has_include("control/layout.h")
    if (!DrawOneIn(20)) return;
    wire::ChangeLayout& change = *command.mutable_change_layout();
    *change.mutable_striping()->mutable_range() = ToWire(DrawRange(DrawTableId()));
    change.mutable_striping()->set_stripe_count(DrawBelow(3));
    change.mutable_striping()->set_hashed_bits(40);
    for (uint32_t count = std::max(change.striping().stripe_count(), 1U); count > 0; --count) {
      DrawReplicaSet(*change.mutable_nodes());
    }
#endif
  }

  void DrawProgress(wire::RecordProgress& progress) {
    const wire::ClusterRecord& cluster = state_.cluster;
    progress.set_elapsed_time(kSecond * (DrawOneIn(100) ? 8 * 86'400 : DrawBelow(60)));
    progress.set_closed_round(DrawBetween(cluster.closed_round(), cluster.planned_round()));
    progress.set_answered_round(DrawBetween(cluster.answered_round(), progress.closed_round()));
    progress.set_durable_round(DrawBetween(cluster.durable_round(), progress.closed_round()));
    progress.set_insert_limit_bytes(cluster.committed_bytes() +
                                    (DrawOneIn(10) ? 100 : uint64_t{1} << 40));
    progress.set_result_retention(400 * kSecond);
    progress.set_history_retention(100 * kSecond);
    if (stream_id_ == 0 || !DrawOneIn(4)) return;
    wire::StreamFloor& floor = *progress.add_stream_floors();
    floor.set_stream_id(stream_id_);
    floor.set_round(DrawBelow(progress.answered_round() + 1));
  }

  uint64_t DrawRequestId() {
    return (DrawElement(state_.gateways).second.incarnation() << kRequestCounterBits) +
           ++request_count_;
  }

  void DrawRequest(wire::ClientRequest& request) {
    request.set_id(DrawRequestId());
    const uint64_t kind = DrawBelow(100);
    if (kind < 7) {
      request.mutable_create_table()->set_name(DrawName());
      request.mutable_create_table()->set_schema(DrawOneIn(10) ? "other" : "schema");
    } else if (kind < 9) {
      request.set_drop_table(DrawName());
    } else if (kind < 13) {
      request.set_open_session(DrawName());
    } else if (kind < 14) {
      request.set_close_session(DrawName());
    } else if (kind < 16) {
      DrawBatchId(*request.mutable_abort_batch());
    } else if (kind < 19) {
      request.mutable_begin_export()->set_table_name(DrawName());
      if (DrawOneIn(2)) {
        request.mutable_begin_export()->set_sequence(DrawBelow(state_.cluster.last_sequence() + 2));
      }
    } else if (kind < 22 && !state_.exports.empty()) {
      const uint64_t id = DrawElement(state_.exports).first;
      DrawOneIn(3) ? request.set_renew_export(id) : request.set_end_export(id);
#if __has_include("control/layout.h")
    } else if (kind < 26) {
      request.mutable_set_node_mode()->set_node(DrawNode());
      request.mutable_set_node_mode()->set_mode(
          static_cast<wire::NodeMode>(DrawOneIn(2) ? DrawBelow(3) : 0));
    } else if (kind < 40 && !state_.layout_changes.empty()) {
      const wire::LayoutChange& change = DrawElement(state_.layout_changes);
      wire::CommitCopy& copy = *request.mutable_commit_copy();
      copy.set_layout_id(change.striping().id());
      *copy.mutable_range() = change.uncopied_ranges().empty()
                                  ? change.striping().range()
                                  : DrawElement(change.uncopied_ranges());
      DrawSegments(copy, /*holds_queries=*/false, DrawBelow(3));
#endif
    } else if (kind < 65 && !state_.open_sequences.empty()) {
      const uint64_t sequence = DrawElement(state_.open_sequences);
      if (DrawOneIn(3)) return request.mutable_confirm_results()->add_sequences(sequence);
      if (stream_id_ == 0 || DrawOneIn(5)) stream_id_ = DrawRequestId();
      request.mutable_subscribe()->set_stream_id(stream_id_);
      request.mutable_subscribe()->set_table_id(state_.batches.at(sequence).table_id());
      request.mutable_subscribe()->add_sequences(sequence);
    } else {
      DrawCommit(*request.mutable_commit_batch());
    }
  }

  void DrawBatchId(wire::BatchId& id) {
    if (state_.sessions.empty() || DrawOneIn(2)) return;
    const wire::SessionRecord& session = DrawElement(state_.sessions).second;
    id.set_session(session.name());
    id.set_attempt(session.attempt() - (DrawOneIn(10) ? 1 : 0));
    id.set_counter(DrawOneIn(4) ? DrawBelow(session.next_counter() + 2) : session.next_counter());
    id.set_forget_below(DrawOneIn(4) ? DrawBelow(id.counter() + 1) : 0);
  }

  void DrawSegments(auto& commit, bool holds_queries, uint64_t segment_count) {
    for (uint64_t index = 0; index < segment_count; ++index) {
      wire::SegmentRecord& segment = *commit.add_segments();
      segment.set_holds_queries(holds_queries);
      segment.set_packed_bytes(DrawBetween(1, 200));
      segment.set_end_op_index(index + 1);
      DrawReplicaSet(*segment.mutable_holders());
      wire::CommitBatch::Holder& holder = *commit.add_holders();
      holder.set_node(segment.holders(0));
      holder.set_incarnation(DrawIncarnation(holder.node()));
    }
  }

  void DrawCommit(wire::CommitBatch& commit) {
    DrawBatchId(*commit.mutable_id());
    commit.set_table_id(DrawTableId());
    commit.set_operation_count(DrawBetween(3, 10));
    commit.set_digest(DrawOneIn(10) ? 1 : 0);
    commit.set_has_inserts(DrawOneIn(2));
    commit.set_has_queries(DrawOneIn(2));
    DrawSegments(commit, /*holds_queries=*/false, DrawBelow(3));
    if (commit.has_queries()) DrawSegments(commit, /*holds_queries=*/true, DrawBelow(3));
    if (DrawOneIn(4)) *commit.add_avoided_ranges() = ToWire(DrawRange(commit.table_id()));
  }

#if __has_include("control/revision_fence.h")
  // Also replaces some commands by those that version 3 has added.
  void DrawVersion3Fields(wire::Command& command) {
    if (command.has_register_node() &&
        state_.nodes.contains(command.register_node().process().id())) {
      const wire::NodeRecord& node = state_.nodes.at(command.register_node().process().id());
      const bool is_former = !node.former_directories().empty() && DrawOneIn(3);
      command.mutable_register_node()->set_directory_id(
          is_former ? DrawElement(node.former_directories()).id() : node.directory_id());
      if (DrawOneIn(2)) command.mutable_register_node()->mutable_process()->set_version("0.3.0");
      command.mutable_register_node()->set_forbids_reset(DrawOneIn(10));
    } else if (command.has_record_progress()) {
      command.mutable_record_progress()->set_state_limit_bytes(uint64_t{8} << 20);
    } else if (command.has_report_damage() && DrawOneIn(2)) {
      wire::ReportDamage& report = *command.mutable_report_damage();
      report.mutable_ranges()->Swap(DrawOneIn(3) ? report.mutable_readable_ranges()
                                                 : report.mutable_kept_ranges());
    } else if (command.has_complete_backfill() && DrawOneIn(20)) {
      command.mutable_complete_backfill()->set_is_salvaged(true);
    } else if (command.has_complete_backfill() && DrawOneIn(8)) {
      const wire::CompleteBackfill completion = command.complete_backfill();
      wire::SetBackfillSuspension& suspension = *command.mutable_set_backfill_suspension();
      suspension.set_node(completion.node());
      suspension.set_incarnation(completion.checkpoint().incarnation());
      *suspension.add_ranges() = completion.range();
      suspension.set_is_suspended(DrawOneIn(3));
    } else if (command.has_replace_holder() && DrawOneIn(3)) {
      command.mutable_report_lost_queries()->set_node(DrawNode());
    } else if (command.has_client_request()) {
      DrawVersion3Fields(*command.mutable_client_request());
    }
  }

  void DrawVersion3Fields(wire::ClientRequest& request) {
    if (DrawOneIn(2)) {
      request.set_revision(state_.cluster.index() -
                           DrawBelow(std::min<uint64_t>(state_.cluster.index(), 30)));
    }
    if (DrawOneIn(50)) {
      request.mutable_release_pins()->set_table_name(DrawName());
    } else if (!state_.open_sequences.empty() && DrawOneIn(30)) {
      request.mutable_exclude_ranges()->add_sequences(DrawElement(state_.open_sequences));
      *request.mutable_exclude_ranges()->add_ranges() = ToWire(DrawRange(DrawTableId()));
    } else if (request.commit_batch().has_queries() && DrawOneIn(2)) {
      wire::CommitBatch& commit = *request.mutable_commit_batch();
      *commit.mutable_urgency()->add_queried_ranges() = ToWire(DrawRange(commit.table_id()));
    }
  }
#endif

#if __has_include("control/holder_set.h")
  // Replaces some commands, such that the term is fenced and the nodes are members most of the
  // time.
  void DrawVersion4Command(wire::Command& command) {
    if (state_.nodes.size() < kNodeCount) return;
    const NodeId node = DrawNode();
    const bool is_member = state_.nodes.at(node).holder_state() == wire::HOLDER_STATE_MEMBER;
    if (state_.cluster.awaits_fence() && DrawOneIn(10)) {
      command.mutable_complete_fence();
    } else if (DrawOneIn(300)) {
      command.mutable_start_term()->set_term(state_.GetPosition().term() + 1);
    } else if (!is_member || DrawOneIn(200)) {
      wire::SetHolderState& change = *command.mutable_set_holder_state();
      change.set_node(node);
      if (is_member) {
        change.set_state(static_cast<wire::HolderState>(DrawBelow(wire::HolderState_ARRAYSIZE)));
      }
    }
  }
#endif

#if __has_include("node/query_auditor.h")
  void DrawVersion7Fields(wire::Command& command) {
    const uint64_t planned_round = state_.cluster.planned_round();
    if (command.has_report_lost_queries() && DrawOneIn(2)) {
      wire::ReportLostQueries& report = *command.mutable_report_lost_queries();
      *report.add_ranges() = ToWire(DrawRange(DrawTableId()));
      report.set_first_round(DrawBetween(state_.cluster.answered_round(), planned_round));
      report.set_last_round(DrawBetween(report.first_round(), planned_round));
    } else if (command.complete_backfill().is_salvaged()) {
      wire::CompleteBackfill& completion = *command.mutable_complete_backfill();
      wire::RangeStamps::Step& step = *completion.mutable_min_read_stamps()->add_steps();
      *step.mutable_range() = completion.range();
      step.set_stamp(DrawBelow(state_.cluster.next_stamp()));
    } else if (command.has_replace_holder() && DrawOneIn(3)) {
      command.mutable_record_disk_shares()->add_nodes(DrawNode());
      command.mutable_record_disk_shares()->add_byte_counts(DrawBelow(1000));
    } else if (command.has_client_request()) {
      DrawVersion7Fields(*command.mutable_client_request());
    }
  }

  void DrawVersion7Fields(wire::ClientRequest& request) {
    if (DrawOneIn(30)) {
      wire::HandOverQueries& handover = *request.mutable_hand_over_queries();
      for (uint64_t count = DrawBelow(4); count > 0; --count) handover.add_nodes(DrawNode());
    } else if (request.has_subscribe() && request.subscribe().stream_id() % 2 == 0) {
      request.mutable_subscribe()->set_pushdown("pushdown");
    } else if (request.has_begin_export()) {
      request.mutable_begin_export()->set_is_evictable(DrawOneIn(2));
    } else if (request.commit_batch().has_queries()) {
      request.mutable_commit_batch()->set_query_count(DrawBetween(1, 3));
    }
  }
#endif

#if __has_include("input/read_checksums.h")
  void DrawVersion9Fields(wire::Command& command) {
    if (command.has_record_progress()) {
      command.mutable_record_progress()->set_applied_query_round(
          DrawBelow(state_.cluster.planned_round() + 1));
    } else if (command.complete_backfill().is_salvaged() && DrawOneIn(2)) {
      command.mutable_complete_backfill()->mutable_min_read_stamps()->mutable_steps(0)->set_stamp(
          UINT64_MAX);
    } else if (command.has_register_node()) {
      command.mutable_register_node()->mutable_process()->set_keyed_machine_id(DrawBelow(3));
    } else if (command.client_request().has_subscribe() && DrawOneIn(3)) {
      wire::Subscribe& subscribe = *command.mutable_client_request()->mutable_subscribe();
      subscribe.mutable_operations()->set_end(DrawBetween(1, 3));
    }
  }
#endif

  std::mt19937_64 random_;
  ControlState state_;
  uint64_t request_count_ = 0;
  uint64_t stream_id_ = 0;
};

}  // namespace
}  // namespace buftree

int main(int argument_count, char** arguments) {
  BUFTREE_CHECK(argument_count == 2);
  for (uint64_t seed = 0; seed < std::stoull(arguments[1]); ++seed) {
    buftree::LogRecorder(seed).RecordLog();
  }
  return std::cout.flush() ? 0 : 1;
}
