#pragma once

#include <cstdint>
#include <optional>
#include <vector>

#include "base/task.h"
#include "coordinator/balancing/balancer.h"
#include "coordinator/balancing/traffic_monitor.h"
#include "coordinator/balancing/traffic_planner.h"
#include "coordinator/coordinator_options.h"
#include "coordinator/sequencing/sequencer.h"

namespace buftree {

// Acts on the traffic monitor's findings. It stripes or scatters a hot range before the batches
// that reveal it are committed, moves shards off mildly overloaded nodes, and unstripes what has
// cooled. docs/internals/hot-ranges.md has the rules.
class TrafficBalancer {
 public:
  TrafficBalancer(Runtime& runtime, const ControlState& state, const ProcessMonitor& processes,
                  Sequencer& sequencer, Balancer& balancer, const CoordinatorOptions& options)
      : runtime_(runtime),
        state_(state),
        processes_(processes),
        sequencer_(sequencer),
        traffic_(sequencer.traffic()),
        balancer_(balancer),
        options_(options),
        scope_(runtime) {
    scope_.Spawn(HandleOverloads());
    scope_.Spawn(UnstripeRanges());
  }

 private:
  Task<> HandleOverloads();
  Task<> UnstripeRanges();
  Task<> SpreadRange(HotRange hot_range, TrafficMonitor::Overload overload);
  bool CanChangeLayout() const;
  bool IsSevere(const HotRange& hot_range) const;
  bool IsWorthSpreading(const HotRange& hot_range) const;
  // Returns whether one batch alone makes the range worth spreading.
  bool IsBurst(const HotRange& hot_range) const;
  bool PrefersStriping(const HotRange& hot_range) const;
  // Considers stripings whose change has not settled only if `is_horizon_stalled`.
  std::optional<wire::Striping> ChooseColdStriping(bool is_horizon_stalled) const;
  // Returns the start of `stored_range` that has about `byte_count` bytes on a replica, or all of
  // it if it has no more.
  Task<std::optional<KeyRange>> LimitRange(KeyRange stored_range, uint64_t byte_count);
  ReplicaChooser MakeChooser() const;

  Runtime& runtime_;
  const ControlState& state_;
  const ProcessMonitor& processes_;
  Sequencer& sequencer_;
  TrafficMonitor& traffic_;
  Balancer& balancer_;
  const CoordinatorOptions& options_;
  // The traffic monitor's position up to which a hot range follows the one that was spread last.
  double succession_end_position_ = 0;
  TaskScope scope_;
};

}  // namespace buftree
