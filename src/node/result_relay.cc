#include "node/result_relay.h"

#include <algorithm>
#include <chrono>
#include <utility>

#include "control/control_timeouts.h"
#include "round/relay_choice.h"

namespace buftree {
namespace {

using std::chrono::milliseconds;

constexpr CallTimeouts kGatewayTimeouts = {milliseconds(2000), milliseconds(2000),
                                           milliseconds(10000)};
// A relay answers only after its own call, which must not count against it.
constexpr CallTimeouts kRelayTimeouts = {milliseconds(1000), milliseconds(2000),
                                         milliseconds(12000)};
// Rows count as late after this many mean latencies of a call, and no earlier than this.
constexpr int kLateLatencyFactor = 4;
constexpr Duration kMinLateLatency = milliseconds(600);
// In a large cluster, a step of the sweep has only a few rows for each gateway.
constexpr Duration kCollectionTimePerNode = milliseconds(1);
constexpr Duration kMinCollectionTime = milliseconds(30);
constexpr Duration kMaxCollectionTime = milliseconds(1000);
// Meanwhile the rows fill their senders' outboxes, which bounds the rate of a sweep's results.
constexpr Duration kMaxForwardingTime = milliseconds(250);
// The last of this many attempts bypasses the relays.
constexpr size_t kRouteCount = 4;

}  // namespace

ResultRelay::ResultRelay(Rpc& rpc, LocalReplica& local)
    : rpc_(rpc),
      local_(local),
      state_(local.state()),
      relay_sender_(rpc, state_, kRelayTimeouts),
      gateway_sender_(rpc, state_, kGatewayTimeouts) {
  rpc.Serve<wire::DeliverResults>([this](Message<wire::DeliverResults> request) {
    return ServeDeliveries(rpc_.runtime(), std::move(request),
                           [this](StreamRows rows) { return ForwardRows(std::move(rows)); });
  });
  rpc.Serve<wire::ProbeNode>([this](const Message<wire::ProbeNode>& request) {
    return ServeProbe(request.body.gateway());
  });
}

Task<Reply<wire::ProbeNode>> ResultRelay::ServeProbe(uint32_t gateway_id) {
  std::vector<std::string> addresses;
  if (const auto gateway = state_.gateways.find(gateway_id); gateway != state_.gateways.end()) {
    addresses.push_back(gateway->second.process().address());
  }
  const auto reply =
      co_await rpc_.CallAny(std::move(addresses), wire::ProbeGateway(), kLinkProbeTimeouts);
  Message<wire::ProbeNode::Response> response;
  response.body.set_reaches_gateway(reply.ok());
  co_return response;
}

Duration ResultRelay::GetCollectionTime() const {
  if (state_.cluster.group_size() == 0) return kMinCollectionTime;
  return std::clamp<Duration>(kCollectionTimePerNode * std::ssize(state_.nodes), kMinCollectionTime,
                              kMaxCollectionTime);
}

Duration ResultRelay::EstimateDeliveryTime() const {
  if (state_.cluster.group_size() == 0) return {};
  // Rows wait for their stream's previous call, and then for their own.
  return 3 * GetCollectionTime() +
         std::max(kMinLateLatency, kLateLatencyFactor * gateway_sender_.mean_latency());
}

std::vector<std::string> ResultRelay::ChooseRelays(const wire::GatewayRecord& gateway,
                                                   size_t failure_count) const {
  if (failure_count % kRouteCount == kRouteCount - 1) return {};
  std::vector<NodeId> relays;
  if (state_.cluster.group_size() != 0) {
    relays = ListRelays(state_, local_.id(), state_.cluster.starved_nodes());
  }
  size_t base_index = relays.empty() ? 0 : FindRelayIndex(state_, relays, gateway.process().id());
  // Once the routes within a group have failed, they alternate with routes through any node.
  const bool uses_any_node = relays.size() <= 1 || failure_count / kRouteCount % 2 == 1;
  if (uses_any_node && rpc_.IsSuspected<wire::DeliverResults>(gateway.process().address())) {
    relays = state_.ChooseNodes({}, rpc_.runtime().GenerateRandom());
    base_index = gateway.process().id();
  }
  if (relays.empty()) return {};
  const size_t first_index = (base_index + failure_count % kRouteCount) % relays.size();
  if (relays[first_index] == local_.id()) return {};
  std::ranges::rotate(relays, relays.begin() + static_cast<ptrdiff_t>(first_index));
  std::erase(relays, local_.id());
  return state_.GetAddresses(ListRelayCandidates(state_, relays, 0));
}

Task<DeliveryOutcome> ResultRelay::DeliverRows(StreamRows rows, size_t failure_count,
                                               bool is_filling) {
  const wire::GatewayRecord& gateway = *state_.FindGateway(rows.stream_id);
  // Even the call of a filling outbox takes the rows of the streams that resume at the same time.
  const Duration max_wait = GetCollectionTime() / (is_filling ? 100 : 1);
  std::vector<std::string> relays = ChooseRelays(gateway, failure_count);
  if (relays.empty()) {
    return gateway_sender_.SendRows({gateway.process().address()}, std::move(rows), max_wait / 2);
  }
  return relay_sender_.SendRows(std::move(relays), std::move(rows), max_wait);
}

Task<DeliveryOutcome> ResultRelay::ForwardRows(StreamRows rows) {
  const wire::GatewayRecord* gateway = state_.FindGateway(rows.stream_id);
  if (gateway == nullptr) co_return wire::DeliverResults::OUTCOME_UNREACHABLE;
  const size_t capacity_bytes = local_.memory().forwarded_result_bytes;
  if (forwarded_bytes_ > capacity_bytes) co_return wire::DeliverResults::OUTCOME_FULL;
  if (forwarded_bytes_ > capacity_bytes / 2) gateway_sender_.FlushRows();
  const size_t byte_count = rows.CountBytes();
  forwarded_bytes_ += byte_count;
  const DeliveryOutcome outcome =
      co_await gateway_sender_.SendRows({gateway->process().address()}, std::move(rows),
                                        std::min(GetCollectionTime() / 2, kMaxForwardingTime));
  forwarded_bytes_ -= byte_count;
  co_return outcome;
}

}  // namespace buftree
