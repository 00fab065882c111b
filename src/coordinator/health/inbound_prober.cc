#include "coordinator/health/inbound_prober.h"

#include <chrono>
#include <cstdint>
#include <ranges>
#include <utility>

#include <spdlog/spdlog.h>

#include "control/scan_count.pb.h"

namespace buftree {
namespace {

constexpr Duration kProbeInterval = std::chrono::milliseconds(250);
constexpr CallTimeouts kProbeTimeouts = {std::chrono::seconds(2), std::chrono::seconds(2)};
constexpr Duration kWarningInterval = std::chrono::seconds(30);

}  // namespace

Task<> InboundProber::Run() {
  for (Time warning_time = Time::min();; co_await Sleep(rpc_.runtime(), kProbeInterval)) {
    co_await replica_.changed().WaitUntil([this] { return !ListUnprobedNodes().empty(); });
    const Time now = rpc_.runtime().GetTime();
    const bool logs_failure = now >= warning_time;
    if (logs_failure) warning_time = now + kWarningInterval;
    std::vector<Task<>> probes;
    for (const NodeId node : ListUnprobedNodes()) probes.push_back(ProbeNode(node, logs_failure));
    co_await AwaitAll(rpc_.runtime(), std::move(probes));
  }
}

std::vector<NodeId> InboundProber::ListUnprobedNodes() const {
  if (!sequencer_.is_active()) return {};
  return std::views::keys(replica_.state().nodes) |
         std::views::filter([this](NodeId node) { return monitor_.NeedsInboundProbe(node); }) |
         std::ranges::to<std::vector>();
}

Task<> InboundProber::ProbeNode(NodeId node, bool logs_failure) {
  const wire::NodeRecord record = replica_.state().nodes.at(node);
  // Every version serves this call, without any I/O.
  const wire::CountScans request;
  const auto response =
      co_await rpc_.CallAny(replica_.state().GetAddresses({&node, 1}), request, kProbeTimeouts);
  if (response.ok()) {
    monitor_.RecordInboundProbe(node, record.incarnation());
  } else if (logs_failure) {
    spdlog::warn("node {} stays joining until it answers calls to {}: {}", node,
                 record.process().address(), response.status().message());
  }
}

}  // namespace buftree
