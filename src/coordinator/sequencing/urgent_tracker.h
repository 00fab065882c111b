#pragma once

#include <cstddef>
#include <cstdint>
#include <map>
#include <utility>
#include <vector>

#include "control/calls.pb.h"
#include "control/control_state.h"
#include "coordinator/health/process_monitor.h"

namespace buftree {

// Finds the subscriptions to urgent batches whose queries have been answered by the nodes that had
// them. It may forget any of them at any time, as a takeover does: the cluster's answered round
// then completes it. See journal/urgent-results.md.
class UrgentTracker {
 public:
  // Keeps the references.
  UrgentTracker(const ControlState& state, const ProcessMonitor& monitor)
      : state_(state), monitor_(monitor) {}

  // Called after the monitor has been given a report of `node`.
  void RecordAnswers(NodeId node);

  // Adds the subscriptions that are complete in the current state.
  void AddAnsweredSubscriptions(wire::RecordProgress& progress);

 private:
  // A sequence number and a stream id.
  using SubscriptionKey = std::pair<uint64_t, uint64_t>;

  struct TrackedSubscription {
    // All its items from this round on are tracked.
    uint64_t first_round = 0;
    // Those that some node has not answered.
    std::vector<uint64_t> item_ids;
  };
  using Subscriptions = std::map<SubscriptionKey, TrackedSubscription>;

  void TrackNewRounds();
  void TrackItem(const Round& round, uint32_t item_index);
  // Returns whether the node's progress covers its queries of `round` for the subscription.
  bool HasPassed(NodeId node, uint64_t round, const SubscriptionKey& key) const;
  // Returns whether all tracked items of the subscription are answered.
  bool RemoveAnsweredItems(const SubscriptionKey& key, TrackedSubscription& tracked);
  Subscriptions::iterator EraseSubscription(Subscriptions::iterator position);

  const ControlState& state_;
  const ProcessMonitor& monitor_;
  uint64_t term_ = 0;
  uint32_t recovery_count_ = 0;
  uint64_t tracked_round_ = 0;
  Subscriptions subscriptions_;
  // By item id: the nodes that have not answered it, in ascending order.
  std::map<uint64_t, std::vector<NodeId>> awaited_nodes_;
};

}  // namespace buftree
