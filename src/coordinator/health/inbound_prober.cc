#include "coordinator/health/inbound_prober.h"

#include <chrono>
#include <cstdint>
#include <string>
#include <vector>

#include <spdlog/spdlog.h>

#include "control/control_timeouts.h"
#include "control/scan_count.pb.h"

namespace buftree {
namespace {

constexpr Duration kProbeInterval = std::chrono::milliseconds(250);
// Every node has its turn within this many intervals.
constexpr size_t kMaxIntervalsPerCycle = 28;
constexpr CallTimeouts kProbeTimeouts = {.hedge = std::chrono::seconds(2),
                                         .call = std::chrono::seconds(2),
                                         .stall = kControlStallTimeout};
constexpr Duration kWarningInterval = std::chrono::seconds(30);

}  // namespace

Task<> InboundProber::Run() {
  scope_.Spawn(ProbeNodesInTurn());
  while (true) {
    co_await replica_.changed().Wait();
    if (!sequencer_.is_active()) continue;
    for (const auto& [node, record] : replica_.state().nodes) {
      if (monitor_.NeedsInboundProbe(node)) StartProbing(record);
    }
  }
}

Task<> InboundProber::ProbeNodesInTurn() {
  for (NodeId last_node = 0;;) {
    co_await Sleep(rpc_.runtime(), kProbeInterval);
    const auto& nodes = replica_.state().nodes;
    if (!sequencer_.is_active()) continue;
    for (size_t count = 0; count * kMaxIntervalsPerCycle < nodes.size(); ++count) {
      auto next = nodes.upper_bound(last_node);
      if (next == nodes.end()) next = nodes.begin();
      last_node = next->first;
      StartProbing(next->second);
    }
  }
}

void InboundProber::StartProbing(const wire::NodeRecord& record) {
  if (!pending_incarnations_.insert(record.incarnation()).second) return;
  scope_.Spawn(ProbeUntilAnswered(record.process().id(), record.incarnation()));
}

Task<> InboundProber::ProbeUntilAnswered(NodeId node, uint64_t incarnation) {
  const ControlState& state = replica_.state();
  Time warning_time = Time::min();
  while (sequencer_.is_active() && !state.IsDown(node) &&
         state.nodes.at(node).incarnation() == incarnation) {
    const std::vector<std::string> addresses = state.GetAddresses({&node, 1});
    // A node serves this call without any I/O.
    const wire::CountScans request;
    const auto response = co_await rpc_.CallAny(addresses, request, kProbeTimeouts);
    const Time now = rpc_.runtime().GetTime();
    monitor_.RecordInboundProbe(node, incarnation, response.ok(), now);
    if (response.ok()) break;
    if (monitor_.HasClosedPort(node) && now >= warning_time) {
      warning_time = now + kWarningInterval;
      spdlog::warn("node {} reports, but answers no call to {}: {}", node, addresses.front(),
                   response.status().message());
    }
    co_await Sleep(rpc_.runtime(), kProbeInterval);
  }
  pending_incarnations_.erase(incarnation);
}

}  // namespace buftree
