#include "control/state_size.h"

#include <algorithm>
#include <map>
#include <ranges>
#include <set>
#include <utility>

#include "control/view.h"

namespace buftree {
namespace {

// A view's subscriptions are in no index.
constexpr uint64_t kViewSubscriptionBytes = 160;

}  // namespace

StateSize EstimateStateSize(const ControlState& state) {
  uint64_t round_bytes = 0;
  const Directory* directory = nullptr;
  for (const auto& round : state.rounds) {
    round_bytes += kRoundBytes + (kRoundItemBytes * round->plan.items_size());
    if (std::exchange(directory, round->directory.get()) != round->directory.get()) {
      round_bytes += round->directory->EstimateAddedBytes();
    }
  }
  uint64_t common_bytes = round_bytes;
  for (const wire::StreamPushdown& record : std::views::values(state.pushdowns)) {
    common_bytes += EstimatePushdownBytes(record.pushdown());
  }
  StateSize size{common_bytes, common_bytes};
  // By node id, and by gateway incarnation.
  std::map<NodeId, uint64_t> node_bytes;
  std::map<uint64_t, uint64_t> gateway_bytes;
  uint64_t max_own_bytes = 0;
  for (const wire::BatchRecord& batch : std::views::values(state.batches)) {
    uint64_t pushdown_bytes = 0;
    for (const wire::Subscription& subscription : batch.subscriptions()) {
      pushdown_bytes += subscription.pushdown().size();
    }
    size.total_bytes += EstimateBatchBytes(batch, batch.subscriptions_size()) + pushdown_bytes;
    const uint64_t bytes = kBatchBytes + (kSegmentBytes * batch.segments_size()) + pushdown_bytes +
                           (kViewSubscriptionBytes * batch.subscriptions_size());
    if (IsInRounds(state, batch)) {
      size.view_bytes += bytes;
      continue;
    }
    std::set<NodeId> holders;
    for (const wire::SegmentRecord& segment : batch.segments())
      holders.insert_range(segment.holders());
    for (const NodeId node : holders)
      max_own_bytes = std::max(max_own_bytes, node_bytes[node] += bytes);
    for (const wire::Subscription& subscription : batch.subscriptions()) {
      max_own_bytes = std::max(
          max_own_bytes, gateway_bytes[subscription.stream_id() >> kRequestCounterBits] += bytes);
    }
  }
  size.view_bytes = std::min(size.view_bytes + max_own_bytes, size.total_bytes);
  return size;
}

}  // namespace buftree
