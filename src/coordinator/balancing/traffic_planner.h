#pragma once

#include <cstddef>
#include <cstdint>
#include <map>
#include <memory>
#include <optional>
#include <string>
#include <utility>
#include <vector>

#include "control/control_state.h"
#include "coordinator/balancing/key_samples.h"
#include "coordinator/balancing/move_planner.h"
#include "coordinator/balancing/node_loads.h"
#include "coordinator/balancing/traffic_monitor.h"

namespace buftree {

// Table keys that are stored alike and take much of one node's capacity.
struct HotRange {
  KeyRange range;
  // Since the overload began, in key order.
  std::vector<KeySample> samples;
  // The fraction of all traffic.
  double load_share = 0;
  // What its shard has given the overloaded node or its earlier replicas, in packed bytes.
  double node_weight = 0;
  // Its shard's traffic since the overload began, over the node's fair share.
  double node_load = 0;
  // The number of batches with samples in it, and the most that one of them has given it.
  size_t batch_count = 0;
  double max_batch_weight = 0;
  // From that batch's first sample in the range to its last.
  KeyRange max_batch_span;
  // Whether the newer samples lie beyond the older ones, so that a cut would spread nothing.
  bool is_moving = false;
  // Whether it moves at one end of its table, as a load in key order does.
  bool is_open_ended = false;
  // Set if the range is striped already.
  std::optional<wire::Striping> striping;
  // The stored keys of the range on the overloaded node.
  KeyRange stored_range;
};

// Explains overloads from the monitor's samples. Valid until the control state or the monitor's
// samples change.
class TrafficPlanner {
 public:
  TrafficPlanner(const ControlState& state, TrafficMonitor& monitor);

  // Returns a range for each shard that gives the overloaded node much of its share.
  std::vector<HotRange> FindHotRanges(const TrafficMonitor::Overload& overload) const;

  // Returns a move of the node's traffic above its fair share to a node with less, and has the
  // monitor anticipate it.
  std::optional<Move> PlanTrafficMove(NodeId node, const NodeLoads& loads);

 private:
  struct RoutedSample {
    const KeySample* sample = nullptr;
    std::string stored_key;
    size_t shard_index = 0;
    const wire::Striping* striping = nullptr;
  };
  using Samples = std::vector<const RoutedSample*>;

  // Returns the hot range around `member`, from the samples at `onset` and later positions.
  std::optional<HotRange> DescribeHotRange(const RoutedSample& member, double onset,
                                           double fair_share) const;

  // Returns the part of a shard, from its lower bound on, with up to `weight` of `samples`.
  std::pair<KeyRange, double> CutShard(Samples samples, double weight) const;

  const ControlState& state_;
  TrafficMonitor& monitor_;
  const std::shared_ptr<const Layout> layout_;
  std::vector<RoutedSample> samples_;
  std::map<NodeId, Samples> samples_by_node_;
};

// Returns commands that cut `hot_range` at its samples, and spread the pieces over the nodes.
// REQUIRES: it is not striped.
std::vector<wire::Command> PlanScattering(const HotRange& hot_range, ReplicaChooser& chooser);

}  // namespace buftree
