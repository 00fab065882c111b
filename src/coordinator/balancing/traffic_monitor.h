#pragma once

#include <cstdint>
#include <deque>
#include <map>
#include <set>
#include <vector>

#include "base/runtime.h"
#include "control/calls.pb.h"
#include "control/control_state.h"
#include "coordinator/balancing/key_samples.h"
#include "coordinator/balancing/node_loads.h"
#include "coordinator/balancing/shard_counts.h"
#include "coordinator/coordinator_options.h"

namespace buftree {

// A node's busiest shard is hot at this fraction of the node's fair share, and others at all of it.
constexpr double kHotLoad = 0.5;
constexpr size_t kMinHotSamples = 16;
// A few batches for one range pass in seconds, but a striping lasts a whole cooling period and is
// copied twice. So a range must have given a node this fraction of cooling_bytes_per_node.
constexpr double kHotRangeDivisor = 40;

// Returns the lasting replicas of `shard` that `sample` loads.
std::vector<NodeId> GetLoadedNodes(const wire::Shard& shard, const KeySample& sample);

// Estimates each node's traffic from the key samples of batches, before they are committed. It does
// no I/O, and time is an input.
//
// A node's excess is the cumulative sum of its traffic above its fair share, which never falls
// below 0. A large overload reaches the threshold within one batch, a small one after many, and
// sampling noise never does. A hot shard also has a count of its own, because a move gives its
// traffic to a node without that excess.
class TrafficMonitor {
 public:
  struct Overload {
    NodeId node = 0;
    double excess = 0;
    // The position at which the excess began to grow.
    double onset_position = 0;
    // Whether its traffic since then is far above the fair share.
    bool is_severe = false;
  };

  TrafficMonitor(const ControlState& state, const CoordinatorOptions& options)
      : state_(state), options_(options) {}

  // Ignores a batch that it has seen recently, also in another attempt of its session.
  void AddBatch(const wire::Propose& request, Time now);
  void SetCapacities(const NodeLoads& loads);

  // The latest samples. A sample's position is the traffic of all nodes before it.
  const std::deque<KeySample>& samples() const { return samples_; }
  double position() const { return position_; }
  // Returns the fraction of all traffic that `node` should get.
  double GetFairShare(NodeId node) const;
  // Returns the node's recent traffic over its fair share.
  double GetLevel(NodeId node) const;

  const ShardCounts& shard_counts() const { return shard_counts_; }
  // Ends the counts of a range that has been spread.
  void ResetShardCounts(const KeyRange& stored_range) { shard_counts_.RemoveRange(stored_range); }

  bool has_severe_overload() const { return has_severe_overload_; }
  std::set<NodeId> FindNodesWithHotRanges(Time now) const;
  // Returns the overloads that have reached their thresholds, and doubles those.
  std::vector<Overload> TakeOverloads(bool includes_non_severe);
  // Records that a move changes the node's level by `change`, and forgets its excess.
  void AdjustLevel(NodeId node, double change);

  // Returns the ids of the stripings that had little traffic in the last cooling period.
  const std::set<uint32_t>& cold_striping_ids() const { return cold_striping_ids_; }
  // Returns the traffic of a striping in the current cooling period.
  double GetStripingWeight(uint32_t id) const;

 private:
  struct Node {
    double capacity = 1;
    double excess = 0;
    double threshold_factor = 1;
    double onset_position = 0;
    // Exponentially decayed, as of `position`.
    double recent_weight = 0;
    double position = 0;
    Time time{};
  };

  // One batch's samples in one shard.
  struct ShardSamples {
    double weight = 0;
    size_t count = 0;
  };

  // Returns the excess that drains in `duration`, while the traffic of all nodes is `total_weight`.
  double GetDrain(double tolerated_share, double total_weight, Duration duration) const;
  void AddWeight(NodeId id, double weight, double end_position, Time now);
  // Follows the batch that began at `start_position`.
  void CountShard(size_t index, ShardSamples samples, double start_position, Time now);
  double GetMinExcess() const;
  bool IsOverloaded(const Node& node) const;
  // Returns whether the node's traffic since its excess began is above `level` times its share.
  bool ExceedsLevel(NodeId id, double level) const;
  bool IsSevere(NodeId id) const;
  double GetDecayLength() const;
  void EndCoolingPeriod();

  const ControlState& state_;
  const CoordinatorOptions& options_;
  double total_capacity_ = 1;
  double position_ = 0;
  uint32_t batch_count_ = 0;
  std::map<NodeId, Node> nodes_;
  std::deque<KeySample> samples_;
  size_t sample_bytes_ = 0;
  std::set<uint64_t> seen_ids_;
  std::deque<uint64_t> seen_order_;
  ShardCounts shard_counts_;
  // Those that the shards' counts have found.
  std::vector<Overload> shard_overloads_;
  bool has_severe_overload_ = false;

  double period_position_ = 0;
  // The stripings up to this id have existed for the whole period.
  uint32_t period_layout_id_ = 0;
  std::map<uint32_t, double> striping_weights_;
  std::set<uint32_t> cold_striping_ids_;
};

}  // namespace buftree
