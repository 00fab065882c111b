#include "coordinator/sequencing/log_recovery.h"

#include <algorithm>
#include <chrono>
#include <limits>
#include <ranges>
#include <set>
#include <string_view>
#include <tuple>

#include <fmt/ranges.h>
#include <spdlog/spdlog.h>
#include <xxhash.h>

#include "control/control_timeouts.h"
#include "control/holder_set.h"
#include "control/recovery_transitions.h"
#include "control/transitions.h"

namespace buftree {
namespace {

using std::chrono::seconds;

// Every node that runs sends an offer within this time, unless its cluster is large.
constexpr Duration kOfferTimeout = seconds(3);
// Exceeds the interval between the offers of a node in the largest cluster.
constexpr Duration kOfferLifetime = seconds(15);
constexpr Duration kFetchTimeout = seconds(5);
constexpr Duration kRecoverCallTimeout = seconds(20);
constexpr Duration kRecoverRetryDelay = std::chrono::milliseconds(250);
// Every start of a new local cluster waits for the creation.
constexpr Duration kCreateRetryDelay = std::chrono::milliseconds(50);
constexpr size_t kRestoredPartBytes = 256 * kKiB;
constexpr size_t kMaxListedNodeCount = 8;
constexpr std::string_view kOverrideAdvice =
    ", or accept a greater loss with --allow-missing-hosts";

Result<ControlState> ParseBackup(std::string_view serialized) {
  wire::ControlBackup backup;
  if (!backup.ParseFromString(serialized)) return MakeCorruption("malformed control backup");
  ARROW_ASSIGN_OR_RAISE(ControlState state, ControlState::ParseSnapshot(backup.snapshot()));
  for (const std::string& entry : backup.entries()) ARROW_RETURN_NOT_OK(ApplyEntry(state, entry));
  return state;
}

// Returns whether the node's tree depends on no entry beyond `backup`.
bool IsCovered(const ControlState& backup, const wire::OfferBackup& offer) {
  return backup.ContainsPosition(offer.checkpoint_position());
}

// Returns whether the node may have acknowledged a later backup, which it can no longer read.
bool HasLostLaterBackup(const ControlState& backup, const wire::OfferBackup& offer) {
  return offer.has_damaged_position() && !backup.ContainsPosition(offer.damaged_position()) &&
         !PrecedesRecovery(backup, offer.damaged_position());
}

std::vector<NodeId> FindMissingNodes(const ControlState& backup,
                                     const std::map<NodeId, wire::OfferBackup>& offers) {
  std::vector<NodeId> nodes;
  std::vector<NodeId> nodes_without_end_marker;
  for (const auto& [node, record] : backup.nodes) {
    const auto offer = offers.find(node);
    if (record.mode() != wire::NODE_MODE_REMOVED &&
        (offer == offers.end() || !IsCovered(backup, offer->second) ||
         HasLostLaterBackup(backup, offer->second))) {
      nodes.push_back(node);
    } else if (record.mode() != wire::NODE_MODE_REMOVED && offer->second.has_damaged_position() &&
               offer->second.damaged_position().index() == 0) {
      nodes_without_end_marker.push_back(node);
    }
  }
  // A power loss may tear every holder's marker, and then no node is left to wait for.
  if (!nodes.empty()) nodes.append_range(nodes_without_end_marker);
  std::ranges::sort(nodes);
  return nodes;
}

// Returns a refusal unless `backup` includes every entry on which any node's disk may depend.
Status CheckBackupIsNewest(const ControlState& backup,
                           const std::map<NodeId, wire::OfferBackup>& offers) {
  for (const auto& [node, offer] : offers) {
    if (IsCovered(backup, offer) || PrecedesRecovery(backup, offer.checkpoint_position())) continue;
    return MakeRefusal("the tree of node ", node,
                       " is newer than every control backup that was found; start all nodes",
                       kOverrideAdvice);
  }
  const std::vector<NodeId> missing_nodes = FindMissingNodes(backup, offers);
  std::set<std::string_view> missing_hosts;
  for (const NodeId node : missing_nodes) {
    missing_hosts.insert(backup.nodes.at(node).process().host());
  }
  if (missing_hosts.size() < backup.cluster.replication_factor()) return Status::OK();
  return MakeRefusal(
      fmt::format("{} nodes on {} hosts are down or empty (ids {}{}), or have a damaged control "
                  "backup, and may have stored a newer one; start them{}",
                  missing_nodes.size(), missing_hosts.size(),
                  fmt::join(missing_nodes | std::views::take(kMaxListedNodeCount), ", "),
                  missing_nodes.size() > kMaxListedNodeCount ? ", ..." : "", kOverrideAdvice));
}

// Calls each coordinator in turn until one succeeds or finds `request` invalid.
template <typename Request>
Task<Result<typename Request::Response>> CallActiveCoordinator(
    Rpc& rpc, std::vector<std::string> addresses, Request request, Duration timeout,
    Duration retry_delay, std::function<void(const Status&)> on_wait) {
  Runtime& runtime = rpc.runtime();
  const Time deadline = runtime.GetTime() + timeout;
  request.set_request_id(runtime.GenerateRandom() | 1);
  while (true) {
    Status reason;
    for (const std::string& address : addresses) {
      auto response = co_await rpc.Call(address, request, kRecoverCallTimeout);
      if (response.ok()) co_return std::move(response->body);
      if (response.status().IsInvalid()) co_return response.status();
      // A refusal comes from the active coordinator.
      if (!IsRefusal(reason)) reason = response.status();
    }
    if (runtime.GetTime() >= deadline) co_return MakeRefusal(reason.message());
    on_wait(reason);
    co_await Sleep(runtime, retry_delay);
  }
}

}  // namespace

LogRecovery::LogRecovery(Rpc& rpc, const ControlState& state, Sequencer& sequencer,
                         const CoordinatorOptions& options)
    : rpc_(rpc), state_(state), sequencer_(sequencer), options_(options) {
  rpc.AllowOtherClusters<wire::FetchBackup>();
}

bool LogRecovery::ProvesLoss(const wire::OfferBackup& offer,
                             const wire::LogPosition& position) const {
  if (state_.ContainsPosition(position) || PrecedesRecovery(state_, position)) return false;
  // On an empty etcd the coordinators create another cluster. A cluster with tables is never halted
  // by a node that was given the wrong coordinators.
  return offer.cluster_id() == state_.cluster.cluster_id() || state_.cluster.last_table_id() == 0;
}

Task<Reply<wire::OfferBackup>> LogRecovery::ServeOffer(wire::OfferBackup offer) {
  for (const wire::LogPosition& position :
       {offer.backup_position(), offer.checkpoint_position(), offer.fence_position()}) {
    if (state_.cluster.is_halted() || !ProvesLoss(offer, position)) continue;
    wire::Command command;
    *command.mutable_seen_position() = position;
    BUFTREE_CO_RETURN_NOT_OK((co_await sequencer_.Propose(std::move(command))).status());
  }
  if (state_.cluster.is_halted()) {
    const Time now = rpc_.runtime().GetTime();
    if (offers_.empty()) {
      first_offer_time_ = now;
      spdlog::error("{}", MakeHaltedError(state_.cluster.awaits_creation()).message());
    }
    offers_[{offer.cluster_id(), offer.process().id()}] = {offer, now};
  } else if (const uint64_t id = offer.cluster_id();
             id != state_.cluster.cluster_id() &&
             id != state_.cluster.recovery().halted_cluster_id()) {
    foreign_offer_times_[offer.process().id()] = rpc_.runtime().GetTime();
  }
  co_return Message<wire::OfferBackup::Response>();
}

Task<Reply<wire::CreateCluster>> LogRecovery::ServeCreate(wire::CreateCluster request) {
  if (state_.cluster.awaits_creation() && !request.are_nodes_stopped() && SelectOffers().empty()) {
    const uint64_t term = state_.GetPosition().term();
    co_await Sleep(rpc_.runtime(), kOfferTimeout);
    // A standby receives no offers.
    if (state_.GetPosition().term() != term) co_return MakeRefusal("the coordinator has changed");
  }
  if (const Offers offers = SelectOffers(); state_.cluster.awaits_creation() && !offers.empty()) {
    co_return Status::Invalid("node ", offers.begin()->first,
                              " has the data of a cluster whose control log etcd lacks, so nothing "
                              "was changed; ",
                              kRecoveryAdvice);
  }
  wire::Command command;
  command.mutable_complete_creation()->set_request_id(request.request_id());
  BUFTREE_CO_ASSIGN(const wire::Outcome outcome, co_await sequencer_.Propose(std::move(command)));
  if (outcome.is_deferred()) co_return MakeRefusal("the log is busy");
  BUFTREE_CO_RETURN_NOT_OK(GetStatus(outcome));
  Message<wire::CreateCluster::Response> response;
  response.body.set_cluster_id(state_.cluster.cluster_id());
  co_return response;
}

size_t LogRecovery::CountForeignNodes() const {
  return std::ranges::count_if(std::views::values(foreign_offer_times_), [this](Time time) {
    return rpc_.runtime().GetTime() - time <= ScaleInterval(state_, kOfferTimeout);
  });
}

Task<Status> LogRecovery::CheckLogIsLost() {
  if (state_.cluster.is_halted()) co_return Status::OK();
  const auto is_running = [this](NodeId node) { return !state_.IsDown(node); };
  if (state_.cluster.last_table_id() == 0 &&
      std::ranges::none_of(std::views::keys(state_.nodes), is_running)) {
    co_return MakeRefusal("no node has contacted the coordinators; start the nodes");
  }
  if (state_.cluster.awaits_fence()) co_return MakeRefusal(kUnfencedTermMessage);
  if (CountForeignNodes() > 0) co_return MakeRefusal(kForeignNodesMessage);
  std::set<std::string_view> down_hosts;
  for (const auto& [node, record] : state_.nodes) {
    if (state_.IsDown(node) && state_.directory->HasReplicas(node)) {
      down_hosts.insert(record.process().host());
    }
  }
  if (down_hosts.size() >= state_.cluster.replication_factor()) {
    co_return MakeRefusal("nodes on ", down_hosts.size(),
                          " hosts are down and may have seen later entries; start them");
  }
  // Only an append proves that the store has this log.
  BUFTREE_CO_ASSIGN(const wire::Outcome outcome, co_await sequencer_.Propose(wire::Command()));
  if (outcome.is_deferred() || outcome.error_code() != 0) co_return MakeRefusal("the log is busy");
  const wire::RecoveryRecord& recovery = state_.cluster.recovery();
  co_return Status::Invalid(
      "the control log is intact, so nothing was changed",
      recovery.count() == 0 ? ""
                            : fmt::format("; its last recovery kept the batches up to sequence {}",
                                          recovery.complete_sequence()));
}

LogRecovery::Offers LogRecovery::SelectOffers() {
  std::erase_if(offers_, [this](const auto& entry) {
    return rpc_.runtime().GetTime() - entry.second.time > kOfferLifetime;
  });
  std::map<uint64_t, Offers> offers_by_cluster;
  for (const auto& [key, received] : offers_) {
    // Nodes with empty disks may have joined the cluster that was created on an empty etcd.
    if (key.first == state_.cluster.cluster_id() && state_.cluster.last_table_id() == 0 &&
        state_.ContainsPosition(received.offer.checkpoint_position()) &&
        state_.ContainsPosition(received.offer.backup_position())) {
      continue;
    }
    offers_by_cluster[key.first][key.second] = received.offer;
  }
  if (offers_by_cluster.empty()) return {};
  return std::ranges::max(std::views::values(offers_by_cluster), {},
                          [](const Offers& offers) { return offers.size(); });
}

Task<Result<ControlState>> LogRecovery::FetchBackup(wire::OfferBackup offer) {
  wire::FetchBackup request;
  *request.mutable_position() = offer.backup_position();
  std::string serialized;
  do {
    BUFTREE_CO_ASSIGN(const auto response,
                      co_await rpc_.Call(offer.process().address(), request, kFetchTimeout));
    for (const Bytes& payload : response.payloads) serialized += ViewBytes(payload);
    request.set_offset(response.body.next_offset());
  } while (request.offset() != 0);
  BUFTREE_CO_ASSIGN(ControlState state, ParseBackup(serialized));
  if (state.cluster.cluster_id() != offer.cluster_id() ||
      !state.ContainsPosition(offer.backup_position())) {
    co_return MakeCorruption("it lacks entry ", offer.backup_position().index());
  }
  co_return state;
}

Task<Status> LogRecovery::RestoreSnapshot(std::string snapshot) {
  for (size_t offset = 0; offset < snapshot.size();) {
    wire::Command command;
    wire::RestoreState& restore = *command.mutable_restore_state();
    restore.set_offset(offset);
    restore.set_part(snapshot.substr(offset, kRestoredPartBytes));
    if (offset + kRestoredPartBytes >= snapshot.size()) {
      restore.set_checksum(XXH3_64bits(snapshot.data(), snapshot.size()));
    }
    BUFTREE_CO_ASSIGN(const wire::Outcome outcome, co_await sequencer_.Propose(std::move(command)));
    BUFTREE_CO_RETURN_NOT_OK(GetStatus(outcome));
    if (!outcome.is_deferred()) offset += kRestoredPartBytes;
  }
  co_return Status::OK();
}

Task<Result<ControlState>> LogRecovery::FetchNewestBackup(bool allows_missing_hosts) {
  BUFTREE_CO_RETURN_NOT_OK(co_await CheckLogIsLost());
  const Offers offers = SelectOffers();
  const auto newest = std::ranges::max_element(offers, {}, [](const auto& entry) {
    const wire::LogPosition& position = entry.second.backup_position();
    return std::tuple(position.recovery_count(), position.index());
  });
  if (newest == offers.end() || !newest->second.has_backup_position()) {
    co_return MakeRefusal("no node has offered a control backup; start all nodes");
  }
  Result<ControlState> backup = co_await FetchBackup(newest->second);
  if (!backup.ok()) {
    co_return MakeRefusal("cannot read the control backup of node ", newest->first, ": ",
                          backup.status().message());
  }
  missing_nodes_ = FindMissingNodes(*backup, offers);
  if (!missing_nodes_.empty() && rpc_.runtime().GetTime() - first_offer_time_ < kOfferTimeout) {
    co_return MakeRefusal("waiting for ", missing_nodes_.size(), " nodes");
  }
  if (!allows_missing_hosts) BUFTREE_CO_RETURN_NOT_OK(CheckBackupIsNewest(*backup, offers));
  // Nodes may have fenced a recovered log that was lost before its first backup.
  wire::RecoveryRecord& recovery = *backup->cluster.mutable_recovery();
  for (const wire::OfferBackup& offer : std::views::values(offers)) {
    recovery.set_count(std::max(recovery.count(), offer.fence_position().recovery_count()));
  }
  spdlog::info("using the control backup of node {}", newest->first);
  co_return backup;
}

Task<Result<ControlState>> LogRecovery::AbandonUnfencedLog() {
  missing_nodes_ = sequencer_.ListUnfencedNodes();
  // Stands for an entry that the missing nodes may have seen.
  wire::Command command;
  *command.mutable_seen_position() = state_.GetPosition();
  command.mutable_seen_position()->set_index(std::numeric_limits<uint64_t>::max());
  BUFTREE_CO_RETURN_NOT_OK((co_await sequencer_.Propose(std::move(command))).status());
  if (!state_.cluster.is_halted()) co_return MakeRefusal("the log is busy");
  BUFTREE_CO_ASSIGN(ControlState state, ControlState::ParseSnapshot(state_.SerializeSnapshot()));
  state.cluster.set_is_halted(false);
  co_return state;
}

Task<Status> LogRecovery::RecoverState(wire::RecoverControlLog request) {
  if (!state_.cluster.is_halted()) co_await Sleep(rpc_.runtime(), kOfferTimeout);
  const bool allows_missing_hosts = request.allows_missing_hosts();
  const bool is_unfenced = state_.cluster.awaits_fence() && !state_.cluster.is_halted();
  Task<Result<ControlState>> source = is_unfenced && allows_missing_hosts
                                          ? AbandonUnfencedLog()
                                          : FetchNewestBackup(allows_missing_hosts);
  BUFTREE_CO_ASSIGN(ControlState state, co_await source);
  const uint64_t round_bytes = options_.round_bytes_per_node * state.nodes.size();
  BUFTREE_CO_RETURN_NOT_OK(PrepareRecovery(state, request.request_id(), round_bytes));
  if (allows_missing_hosts) {
    // The nodes that register with the recovered log form a new holder set.
    for (wire::NodeRecord& record : std::views::values(state.nodes)) {
      record.set_holder_state(wire::HOLDER_STATE_OUTSIDE);
    }
  }
  BUFTREE_CO_RETURN_NOT_OK(co_await RestoreSnapshot(state.SerializeSnapshot()));
  spdlog::warn("recovered the control log, with the batches up to sequence {}",
               state_.cluster.recovery().complete_sequence());
  offers_.clear();
  co_return Status::OK();
}

Task<Reply<wire::RecoverControlLog>> LogRecovery::ServeRecover(wire::RecoverControlLog request) {
  if (state_.cluster.recovery().request_id() != request.request_id()) {
    if (std::exchange(is_recovering_, true)) co_return MakeRefusal("a recovery is in progress");
    const Status status = co_await RecoverState(std::move(request));
    is_recovering_ = false;
    if (!status.ok()) co_return status;
  }
  Message<wire::RecoverControlLog::Response> response;
  *response.body.mutable_recovery() = state_.cluster.recovery();
  response.body.set_table_count(state_.tables.size());
  response.body.mutable_missing_nodes()->Assign(missing_nodes_.begin(), missing_nodes_.end());
  co_return response;
}

Task<Result<wire::RecoverControlLog::Response>> RequestRecovery(
    Rpc& rpc, std::vector<std::string> coordinator_addresses, bool allows_missing_hosts,
    Duration timeout, std::function<void(const Status&)> on_wait) {
  wire::RecoverControlLog request;
  request.set_allows_missing_hosts(allows_missing_hosts);
  return CallActiveCoordinator(rpc, std::move(coordinator_addresses), std::move(request), timeout,
                               kRecoverRetryDelay, std::move(on_wait));
}

Task<Result<wire::CreateCluster::Response>> RequestClusterCreation(
    Rpc& rpc, std::vector<std::string> coordinator_addresses, bool are_nodes_stopped,
    Duration timeout, std::function<void(const Status&)> on_wait) {
  wire::CreateCluster request;
  request.set_are_nodes_stopped(are_nodes_stopped);
  return CallActiveCoordinator(rpc, std::move(coordinator_addresses), std::move(request), timeout,
                               kCreateRetryDelay, std::move(on_wait));
}

}  // namespace buftree
