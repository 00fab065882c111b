#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <map>

#include "base/runtime.h"
#include "control/control_state.h"

namespace buftree {

// Measures the time from the planning of each round to its closing. A standby runs it too, so that
// the rounds which a takeover delays are measured in full. The active coordinator also measures the
// time until each of kAppliedPercents of the nodes have applied the round.
class RoundTimer {
 public:
  // The number of rounds by the smallest bound that their time does not exceed. Consecutive bounds
  // differ by about 25%.
  using Histogram = std::map<Duration, uint64_t>;

  static constexpr std::array<size_t, 3> kAppliedPercents = {50, 90, 100};

  // Call after each change of the control state.
  void Update(const ControlState& state, Time now);
  // Call for each report of a node that is up.
  void RecordAppliedRound(NodeId node, uint64_t applied_round, Time now);

  // Of the rounds that were closed in the current term.
  const Histogram& histogram() const { return histogram_; }
  // By kAppliedPercents, which are of the nodes that were up when the round was planned. Of the
  // rounds that were planned in the current term.
  const auto& applied_histograms() const { return applied_histograms_; }
  // The number of those rounds that each node was the last to apply.
  const std::map<NodeId, uint64_t>& last_node_counts() const { return last_node_counts_; }

 private:
  struct RoundProgress {
    Time plan_time;
    size_t node_count = 0;
    size_t applied_count = 0;
  };

  uint64_t term_ = 0;
  uint64_t planned_round_ = 0;
  // Of the rounds that are not closed.
  std::map<uint64_t, Time> plan_times_;
  Histogram histogram_;

  // Of the rounds that are not durable, and that some node has not applied.
  std::map<uint64_t, RoundProgress> progress_by_round_;
  // The highest round that each node has reported.
  std::map<NodeId, uint64_t> applied_rounds_;
  std::array<Histogram, kAppliedPercents.size()> applied_histograms_;
  std::map<NodeId, uint64_t> last_node_counts_;
};

}  // namespace buftree
