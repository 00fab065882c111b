#include "gateway/node_prober.h"

#include <algorithm>
#include <chrono>
#include <ranges>
#include <utility>

#include "control/calls.pb.h"
#include "control/control_timeouts.h"

namespace buftree {
namespace {

constexpr Duration kProbeInterval = std::chrono::milliseconds(250);
// Longer than the coordinator takes to notice that a node has stopped reporting.
constexpr Duration kMinFailureDuration = std::chrono::seconds(7);
// A pause of this gateway fails one probe, however long it lasts.
constexpr int kMinFailureCount = 3;
// Every gateway probes a suspected node, over four new connections. With many gateways, that would
// stall a node that was only slow, so the suspicion must first last one more report for each this
// many of them. A node that has stalled once is listed for about three reports of 1,000 nodes.
constexpr size_t kGatewaysPerSuspicion = 50;
constexpr size_t kMaxSuspicionCount = 6;

}  // namespace

NodeProber::NodeProber(Rpc& rpc, const ControlState& state, uint32_t gateway_id)
    : rpc_(rpc), state_(state), gateway_id_(gateway_id), scope_(rpc.runtime()) {
  rpc.Serve<wire::ProbeGateway>([](Message<wire::ProbeGateway>) -> Task<Reply<wire::ProbeGateway>> {
    co_return Message<wire::ProbeGateway::Response>();
  });
}

void NodeProber::StartProbing(NodeId node, Time start_time) {
  if (links_.try_emplace(node, Link{{start_time}, {start_time}}).second) {
    scope_.Spawn(ProbeNode(node));
  }
}

void NodeProber::RecordSuspectedNodes(std::span<const NodeId> nodes) {
  const size_t required_count =
      std::min(1 + state_.gateways.size() / kGatewaysPerSuspicion, kMaxSuspicionCount);
  std::map<NodeId, size_t> previous_counts = std::exchange(suspicion_counts_, {});
  for (const NodeId node : nodes) {
    const size_t count = suspicion_counts_[node] = previous_counts[node] + 1;
    if (count == required_count) StartProbing(node, rpc_.runtime().GetTime());
  }
}

std::vector<NodeId> NodeProber::ListProbedNodes() const {
  std::vector<NodeId> nodes;
  for (const auto& [node, link] : links_) {
    if (link.failures.count > 0) nodes.push_back(node);
  }
  return nodes;
}

void NodeProber::ForgetFailures(NodeId node) {
  const Time now = rpc_.runtime().GetTime();
  if (const auto link = links_.find(node); link != links_.end()) link->second = {{now}, {now}};
}

bool NodeProber::IsPersistent(const FailureRun& run) const {
  return run.count >= kMinFailureCount &&
         rpc_.runtime().GetTime() - run.start_time >= kMinFailureDuration;
}

bool NodeProber::IsUnreachable(NodeId node) const {
  const auto link = links_.find(node);
  return link != links_.end() && IsPersistent(link->second.timeouts);
}

size_t NodeProber::CountDisconnectedNodes() const {
  return std::ranges::count_if(std::views::values(links_),
                               [&](const Link& link) { return IsPersistent(link.failures); });
}

bool NodeProber::AreAllProbesFailingSince(Time time) const {
  return std::max(time, last_success_time_) + kMinFailureDuration <= rpc_.runtime().GetTime() &&
         CountDisconnectedNodes() > 0;
}

Task<> NodeProber::ProbeNode(NodeId node) {
  Link& link = links_.at(node);
  wire::ProbeNode request;
  request.set_gateway(gateway_id_);
  while (!state_.IsDown(node)) {
    const auto response =
        co_await rpc_.CallAny(state_.GetAddresses({&node, 1}), request, kLinkProbeTimeouts);
    const Time now = rpc_.runtime().GetTime();
    if (response.ok() && response->body.reaches_gateway()) {
      last_success_time_ = now;
      break;
    }
    ++link.failures.count;
    if (response.ok()) {
      link.timeouts = {now};
    } else {
      ++link.timeouts.count;
    }
    co_await Sleep(rpc_.runtime(), kProbeInterval);
  }
  links_.erase(node);
}

}  // namespace buftree
