#include "gateway/scan_router.h"

#include <algorithm>
#include <chrono>
#include <limits>
#include <utility>
#include <vector>

#include "base/bytes.h"
#include "control/scan_count.pb.h"

namespace buftree {
namespace {

// Each check adds a random time of up to as much again, so that scans do not all move at once.
constexpr Duration kCheckInterval = std::chrono::milliseconds(300);
constexpr Duration kCallTimeout = std::chrono::seconds(2);
constexpr size_t kRouteCacheBytes = 256 * kKiB;
constexpr uint32_t kUnknownScanCount = std::numeric_limits<uint32_t>::max();

}  // namespace

Task<std::optional<NodeId>> ScanRouter::ChooseReplica(KeyRange range) {
  std::shared_ptr<Route> route = routes_.Find(range.upper);
  if (route == nullptr) {
    routes_.Insert(range.upper, route = std::make_shared<Route>(), 2 * range.upper.size());
    routes_.EvictDownTo(kRouteCacheBytes);
  }
  Runtime& runtime = rpc_.runtime();
  const std::vector<NodeId> nodes =
      GetCompleteNodes(state_.directory->GetShard(state_.directory->FindShard(range.lower)));
  if (nodes.size() < 2 || runtime.GetTime() < route->next_check_time) co_return route->node;

  std::vector<uint32_t> counts(nodes.size(), kUnknownScanCount);
  std::vector<Task<>> calls;
  calls.reserve(nodes.size());
  for (size_t index = 0; index < nodes.size(); ++index) {
    calls.push_back(CountScans(nodes[index], counts[index]));
  }
  co_await AwaitAll(runtime, std::move(calls));
  // A scan that moves wastes its read-ahead, so it does that only for a disk without any scan.
  const size_t idle = std::ranges::find(counts, 0) - counts.begin();
  const size_t current = std::ranges::find(nodes, route->node) - nodes.begin();
  if (current == nodes.size()) {
    route->node = nodes[std::ranges::min_element(counts) - counts.begin()];
  } else if (idle < nodes.size() && counts[current] > 1) {
    route->node = nodes[idle];
  }
  route->next_check_time = runtime.GetTime() + kCheckInterval +
                           Duration(runtime.GenerateRandom() % kCheckInterval.count());
  co_return route->node;
}

Task<> ScanRouter::CountScans(NodeId node, uint32_t& scan_count) {
  const std::vector<std::string> addresses = state_.GetAddresses({&node, 1});
  if (addresses.empty() || rpc_.IsSuspected<wire::CountScans>(addresses.front())) co_return;
  const auto response = co_await rpc_.Call(addresses.front(), wire::CountScans(), kCallTimeout);
  if (response.ok()) scan_count = response->body.scan_count();
}

}  // namespace buftree
