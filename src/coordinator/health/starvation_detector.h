#pragma once

#include <cstdint>
#include <map>
#include <vector>

#include "base/runtime.h"
#include "control/calls.pb.h"
#include "control/control_state.h"

namespace buftree {

// Finds the nodes whose event loops wait for a core much longer than the median node's. Time is an
// input. See journal/starved-nodes.md.
class StarvationDetector {
 public:
  explicit StarvationDetector(const ControlState& state) : state_(state) {}

  // Continues with the starved nodes of the control state.
  void StartTerm(Time now);
  // `reports` are the latest ones of the nodes that are not down. Call about twice per second.
  // A full round has `round_bytes`.
  void Update(const std::vector<const wire::ProcessReport*>& reports, uint64_t round_bytes,
              Time now);

  // In ascending order.
  const std::vector<NodeId>& starved_nodes() const { return starved_nodes_; }
  // Returns whether `node` has trailed the others for seconds, although it was starved.
  bool IsOverloaded(NodeId node) const;
  // Returns less than 1 once it has done so for a minute.
  double GetCapacity(NodeId node) const;

 private:
  struct Node {
    uint64_t incarnation = 0;
    // As of the last report with new samples.
    uint64_t sample_count = 0;
    uint64_t lag_microseconds = 0;
    Time sample_time{};
    // The mean lag of those new samples.
    Duration lag{};
    // Averages over the last seconds: of `lag`, and of whether it was excessive.
    double mean_lag_seconds = 0;
    double excessive_fraction = 0;
    // For how long it has trailed the median node since it became starved.
    Duration trailing_duration{};
    Time starvation_end_time{};

    // Returns the time for which the new samples count, or 0 if there are none.
    Duration AddReport(const wire::ProcessReport& report, Time now);
    void UpdateState(Duration elapsed, bool is_lag_excessive, bool is_trailing, Time now);
  };

  Duration GetTrailingDuration(NodeId node) const;
  void SelectNodes(Time now);

  const ControlState& state_;
  std::map<NodeId, Node> nodes_;
  std::vector<NodeId> starved_nodes_;
};

}  // namespace buftree
