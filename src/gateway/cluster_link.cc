#include "gateway/cluster_link.h"

#include <algorithm>
#include <ranges>
#include <tuple>
#include <utility>

#include <spdlog/spdlog.h>

#include "base/error_reason.h"
#include "control/batch_tables.h"
#include "control/process_report.h"
#include "control/proposal_samples.h"
#include "control/purge.pb.h"
#include "control/recovery_transitions.h"

namespace buftree {
namespace {

constexpr Duration kFenceInterval = std::chrono::milliseconds(500);
// A cluster of this size has too many gateways for the coordinator to send each of them the log.
constexpr size_t kMinRoutedNodeCount = 256;
// A request waits this long for a slow coordinator. Another gateway would be no faster, and the
// client would upload its batches again. The limit is for a link that loses only large frames.
constexpr Duration kBusyTimeout = std::chrono::minutes(2);
constexpr int kThinnedSampleCount = 256;

// Only the updates of a small table need dense samples.
void DropUnneededSamples(const ControlState& state, wire::Propose& proposal) {
  if (!proposal.has_dense_samples()) return;
  ThinSamples(proposal, /*selects_queries=*/true, kThinnedSampleCount);
  const wire::CommitBatch& commit = proposal.command().client_request().commit_batch();
  for (const uint32_t table_id : std::views::keys(GetTableShares(commit))) {
    const wire::TableRecord* table = state.FindTable(table_id);
    if (table != nullptr && state.IsSmall(*table)) return;
  }
  ThinSamples(proposal, /*selects_queries=*/false, kThinnedSampleCount);
  proposal.set_has_dense_samples(false);
}

}  // namespace

ClusterLink::ClusterLink(Rpc& rpc, GatewayOptions options)
    : rpc_(rpc),
      options_(std::move(options)),
      nonce_(rpc.runtime().GenerateRandom()),
      replica_(rpc, wire::ROLE_GATEWAY, options_.process.id),
      client_(rpc, replica_, options_.process.coordinator_addresses),
      prober_(rpc, replica_.state(), options_.process.id),
      scope_(rpc.runtime()) {
  scope_.Spawn(FollowLog());
  scope_.Spawn(Register());
  scope_.Spawn(SendReports());
  scope_.Spawn(FenceReleasedIds());
}

template <typename Attempt>
std::invoke_result_t<Attempt> ClusterLink::Retry(Attempt attempt, Duration busy_timeout) {
  const Time start_time = rpc_.runtime().GetTime();
  Time deadline = start_time + kUnavailableTimeout;
  Status error;
  do {
    const Time attempt_time = rpc_.runtime().GetTime();
    const uint64_t report_count = answered_report_count_;
    auto result = co_await attempt();
    if (result.ok()) co_return result;
    error = arrow::ToStatus(result);
    // Only a coordinator that answers probes holds a call until kControlStallTimeout.
    const bool was_held = rpc_.runtime().GetTime() - attempt_time >= kControlStallTimeout;
    co_await Sleep(rpc_.runtime(), client_.GetRetryDelay());
    const Time now = rpc_.runtime().GetTime();
    if ((was_held || answered_report_count_ != report_count) && now - start_time < busy_timeout) {
      deadline = now + kUnavailableTimeout;
    }
  } while (rpc_.runtime().GetTime() < deadline);
  co_return AttachReason(ErrorReason::kGatewayCutOff,
                         MakeRefusal("the gateway cannot use the control log: ", error.message()));
}

Task<Status> ClusterLink::Refresh() {
  return Retry([this] { return client_.Refresh(); });
}

bool ClusterLink::HasRecentState() const {
  return rpc_.runtime().GetTime() < recent_state_deadline_;
}

Task<Result<wire::Outcome>> ClusterLink::Propose(wire::Propose proposal) {
  const Time start_time = rpc_.runtime().GetTime();
  auto outcome = co_await client_.Propose(std::move(proposal));
  // The coordinator may defer or refuse a command without an append, which proves nothing.
  if (outcome.ok() && !outcome->is_deferred() && outcome->error_code() == 0) {
    recent_state_deadline_ = std::max(recent_state_deadline_, start_time + kMaxStateAge);
  }
  co_return outcome;
}

template <typename Request>
Task<Result<std::string>> ClusterLink::FetchDocument(Request request) {
  BUFTREE_CO_ASSIGN(const auto response, co_await Retry([&] { return client_.Call(request); }));
  if (response.payloads.size() != 1) co_return MakeCorruption("the coordinator sent no document");
  co_return response.payloads.front()->ToString();
}

Task<Result<std::string>> ClusterLink::GetStatus() { return FetchDocument<wire::GetStatus>(); }
Task<Result<std::string>> ClusterLink::ListPins() { return FetchDocument<wire::ListPins>(); }

Task<Result<std::string>> ClusterLink::PollPurge(uint32_t table_id, uint64_t end_stamp) {
  wire::PurgeCluster request;
  request.mutable_purge()->set_table_id(table_id);
  request.mutable_purge()->set_end_stamp(end_stamp);
  return FetchDocument(std::move(request));
}

Task<Result<ControlState>> ClusterLink::FetchOpenBatches(std::vector<uint64_t> sequences) {
  wire::GetOpenBatches request;
  request.mutable_sequences()->Assign(sequences.begin(), sequences.end());
  request.set_min_index(state().cluster.index());
  BUFTREE_CO_ASSIGN(const auto response, co_await Retry([&] { return client_.Call(request); }));
  ControlState open;
  open.cluster.set_last_sequence(response.body.last_sequence());
  for (const wire::BatchRecord& batch : response.body.batches()) {
    open.batches.emplace(batch.sequence(), batch);
    open.open_sequences.insert(batch.sequence());
  }
  co_return open;
}

bool ClusterLink::IsRegistered() const {
  return incarnation_ != 0 && state().FindGateway(next_id_) != nullptr;
}

Task<Result<uint64_t>> ClusterLink::AllocateId() {
  if (!co_await changed().WaitUntil([this] { return IsRegistered(); }, kUnavailableTimeout)) {
    if (state().cluster.is_halted()) {
      co_return MakeRefusal(MakeHaltedError(state().cluster.awaits_creation()).message());
    }
    co_return AttachReason(ErrorReason::kGatewayCutOff,
                           MakeRefusal("the gateway has not joined the cluster"));
  }
  active_ids_.insert(next_id_);
  co_return next_id_++;
}

void ClusterLink::ReleaseId(uint64_t id) { has_released_ids_ |= active_ids_.erase(id) == 1; }

Task<Result<wire::Outcome>> ClusterLink::Execute(wire::Propose proposal,
                                                 std::function<bool()> is_cancelled) {
  while (true) {
    const auto outcome = co_await Retry(
        [&] {
          DropUnneededSamples(state(), proposal);
          return Propose(proposal);
        },
        kBusyTimeout);
    if (!outcome.ok()) {
      co_return AttachReason(GetReason(outcome.status()),
                             MakeUnknownOutcome(outcome.status().message()));
    }
    BUFTREE_CO_RETURN_NOT_OK(buftree::GetStatus(*outcome));
    if (!outcome->is_deferred()) co_return outcome;
    // An earlier proposal that timed out may still be applied.
    if (is_cancelled()) co_return MakeUnknownOutcome("the client has cancelled the request");
  }
}

Task<Result<wire::Outcome>> ClusterLink::Execute(wire::ClientRequest request) {
  BUFTREE_CO_ASSIGN(const uint64_t id, co_await AllocateId());
  request.set_id(id);
  wire::Propose proposal;
  *proposal.mutable_command()->mutable_client_request() = std::move(request);
  auto outcome = co_await Execute(std::move(proposal), [] { return false; });
  ReleaseId(id);
  co_return outcome;
}

Task<> ClusterLink::FollowLog() {
  while (true) {
    std::vector<std::string> peers;
    if (state().nodes.size() >= kMinRoutedNodeCount) {
      const size_t node =
          options_.process.id * state().nodes.size() / std::max<size_t>(state().gateways.size(), 1);
      peers = state().GetAddresses(GetAggregators(state(), node));
    }
    co_await client_.FollowLog(std::move(peers));
  }
}

Task<> ClusterLink::Register() {
  std::string last_error;
  while (true) {
    co_await changed().WaitUntil([this] {
      return state().cluster.index() != 0 && !state().cluster.is_halted() && !IsRegistered();
    });
    const auto entry = state().gateways.find(options_.process.id);
    const wire::GatewayRecord record =
        entry != state().gateways.end() ? entry->second : wire::GatewayRecord();
    if (record.nonce() == nonce_ && record.incarnation() != incarnation_) {
      incarnation_ = record.incarnation();
      next_id_ = incarnation_ << kRequestCounterBits;
      active_ids_.clear();
      changed().NotifyAll();
      continue;
    }
    if (incarnation_ != 0 && record.nonce() != nonce_) {
      rpc_.runtime().Crash(
          Status::IOError("another process has registered as gateway ", options_.process.id));
      co_return;
    }
    wire::Command command;
    wire::RegisterGateway* registration = command.mutable_register_gateway();
    *registration->mutable_process() = DescribeProcess(options_.process, rpc_.transport());
    registration->mutable_process()->set_flight_address(options_.flight_address);
    registration->set_previous_incarnation(record.incarnation());
    registration->set_nonce(nonce_);
    const auto outcome = co_await client_.Propose(std::move(command));
    if (!outcome.ok() || outcome->error_code() == 0) continue;
    if (std::exchange(last_error, outcome->error_message()) != outcome->error_message()) {
      spdlog::error("registration failed: {}", last_error);
    }
    co_await Sleep(rpc_.runtime(), kFenceInterval);
  }
}

Task<> ClusterLink::SendReports() {
  co_await changed().WaitUntil([this] { return incarnation_ != 0; });
  for (uint64_t report_number = 1;; ++report_number) {
    wire::SendReports request;
    wire::ProcessReport& report = *request.add_reports();
    report.set_role(wire::ROLE_GATEWAY);
    report.set_id(options_.process.id);
    report.set_incarnation(incarnation_);
    report.set_report_number(report_number);
    *report.mutable_position() = state().GetPosition();
    AddProcessCounters(report, options_.process, rpc_.transport());
    AddCounter(report, "known_batch_count", state().batches.size());
    AddCounter(report, "disconnected_node_count", prober_.CountDisconnectedNodes());
    const std::vector<NodeId> probed_nodes = prober_.ListProbedNodes();
    request.mutable_probed_nodes()->Assign(probed_nodes.begin(), probed_nodes.end());
    const auto response = co_await client_.Call(std::move(request));
    for (const NodeId node : probed_nodes) {
      if (!response.ok() || !std::ranges::contains(response->body.reporting_nodes(), node)) {
        prober_.ForgetFailures(node);
      }
    }
    if (response.ok()) {
      ++answered_report_count_;
      prober_.RecordSuspectedNodes(response->body.reporting_nodes());
    }
    co_await Sleep(rpc_.runtime(), GetCounterInterval(state()));
  }
}

Task<> ClusterLink::FenceReleasedIds() {
  while (true) {
    co_await Sleep(rpc_.runtime(), ScaleInterval(state(), kFenceInterval));
    if (!std::exchange(has_released_ids_, false)) continue;
    wire::Command command;
    wire::ReleaseRequests* release = command.mutable_release_requests();
    release->set_next_request_id(next_id_);
    release->mutable_active_request_ids()->Assign(active_ids_.begin(), active_ids_.end());
    const auto outcome = co_await client_.Propose(std::move(command));
    has_released_ids_ |= !outcome.ok() || outcome->is_deferred();
  }
}

}  // namespace buftree
