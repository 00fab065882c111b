#include "control/handover_transitions.h"

#include <algorithm>
#include <iterator>
#include <set>
#include <vector>

#include "control/transitions.h"

namespace buftree {
namespace {

// Every process receives the list with every entry.
constexpr int kMaxMovedStreams = 256;

uint64_t ComputeExpiryTime(const ControlState& state) {
  return state.cluster.time() + kHandoverLifetime.count();
}

void SetHandoverNodes(ControlState& state, const std::set<NodeId>& nodes) {
  std::vector<NodeId> changed_nodes;
  std::ranges::set_symmetric_difference(state.cluster.query_handover().nodes(), nodes,
                                        std::back_inserter(changed_nodes));
  if (nodes.empty() || !changed_nodes.empty()) state.cluster.clear_query_handover();
  if (!nodes.empty()) {
    wire::QueryHandover& handover = *state.cluster.mutable_query_handover();
    handover.mutable_nodes()->Assign(nodes.begin(), nodes.end());
    handover.set_expiry_time(ComputeExpiryTime(state));
  }
  for (const NodeId node : changed_nodes) {
    EditShards(state, state.directory->FindReplicaRanges(node), [](wire::Shard&) {});
  }
}

// Returns whether the gateway that issued the stream's id still counts it as active.
bool IsActiveAtIssuer(const ControlState& state, uint64_t stream_id) {
  const auto id = state.gateway_ids_by_incarnation.find(stream_id >> kRequestCounterBits);
  if (id == state.gateway_ids_by_incarnation.end()) return false;
  const wire::GatewayRecord& gateway = state.gateways.at(id->second);
  return gateway.is_up() && !HasReleased(gateway, stream_id);
}

}  // namespace

bool IsHandingOverQueries(const ControlState& state, NodeId node) {
  return std::ranges::binary_search(state.cluster.query_handover().nodes(), node);
}

bool HasHandedOverQueries(const ControlState& state, NodeId node) {
  return std::ranges::all_of(state.directory->FindReplicaShards(node), [&](size_t index) {
    const wire::Shard& shard = state.directory->GetShard(index);
    return HasReplicaRole(shard, {node}, ReplicaRole::kQueryNode) ||
           FindReplica(shard, node)->last_query_round() <=
               state.cluster.query_handover().delivered_round();
  });
}

Status HandOverQueries(ControlState& state, const wire::HandOverQueries& command) {
  for (const NodeId node : command.nodes()) {
    if (state.FindNode(node) == nullptr) return Status::Invalid("node ", node, " does not exist");
  }
  SetHandoverNodes(state, {command.nodes().begin(), command.nodes().end()});
  return Status::OK();
}

void EndQueryHandover(ControlState& state, NodeId node) {
  if (!IsHandingOverQueries(state, node)) return;
  auto& nodes = *state.cluster.mutable_query_handover()->mutable_nodes();
  nodes.erase(std::ranges::find(nodes, node));
}

Status DetachStream(ControlState& state, const wire::MovedStream& command) {
  const uint64_t stream_id = command.stream_id();
  const wire::MovedStream* previous = state.FindMovedStream(stream_id);
  if (state.IsFenced(stream_id) ||
      command.lease_id() != (previous != nullptr ? previous->lease_id() : stream_id)) {
    return MakeRefusal("result stream ", stream_id, " is not open on this gateway");
  }
  auto& streams = *state.cluster.mutable_moved_streams();
  if (previous == nullptr) {
    if (streams.size() == kMaxMovedStreams) {
      return MakeRefusal("at most ", kMaxMovedStreams, " result streams can change their gateway");
    }
    *streams.Add() = command;
    std::ranges::sort(streams, {}, &wire::MovedStream::stream_id);
  }
  std::ranges::find(streams, stream_id, &wire::MovedStream::stream_id)
      ->set_expiry_time(ComputeExpiryTime(state));
  return Status::OK();
}

Status AttachStream(ControlState& state, const wire::AttachStream& command) {
  auto& streams = *state.cluster.mutable_moved_streams();
  const auto stream =
      std::ranges::find(streams, command.previous_lease_id(), &wire::MovedStream::lease_id);
  if (stream == streams.end() || !stream->has_expiry_time() ||
      stream->table_id() != command.table_id() || stream->owner() != command.owner()) {
    return Status::Invalid("no detached result stream has lease ", command.previous_lease_id());
  }
  stream->clear_expiry_time();
  stream->set_lease_id(command.lease_id());
  // The view of the new gateway needs these batches.
  for (const uint64_t sequence : state.open_sequences) {
    if (state.FindSubscription(sequence, stream->stream_id()) != nullptr) {
      state.changes.rewritten_sequences.insert(sequence);
    }
  }
  return Status::OK();
}

void RecordHandoverProgress(ControlState& state, const wire::RecordProgress& progress) {
  wire::ClusterRecord& cluster = state.cluster;
  if (cluster.has_query_handover()) {
    wire::QueryHandover& handover = *cluster.mutable_query_handover();
    handover.set_delivered_round(
        std::max(handover.delivered_round(), progress.handover_delivered_round()));
    if (handover.expiry_time() < cluster.time()) SetHandoverNodes(state, {});
  }
  for (int index = cluster.moved_streams_size(); index-- > 0;) {
    wire::MovedStream& stream = *cluster.mutable_moved_streams(index);
    if (stream.has_expiry_time() && stream.expiry_time() < cluster.time()) {
      // No gateway has incarnation 0, so this fences the stream.
      stream.clear_expiry_time();
      stream.clear_lease_id();
    }
    // Without its record, the stream must stay fenced.
    if (state.IsFenced(stream.stream_id()) && !IsActiveAtIssuer(state, stream.stream_id())) {
      cluster.mutable_moved_streams()->DeleteSubrange(index, 1);
    }
  }
}

}  // namespace buftree
