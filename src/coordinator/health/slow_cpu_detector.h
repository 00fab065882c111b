#pragma once

#include <cstdint>
#include <map>
#include <vector>

#include "control/calls.pb.h"
#include "control/directory.h"

namespace buftree {

// Finds the nodes that trail the rounds because their CPUs are slower than the median. See
// journal/levelling.md.
class SlowCpuDetector {
 public:
  // `reports` are the latest ones of the nodes that are not down. Call about twice per second.
  // A node lags if it has not applied `due_round`, which is 0 while the cluster keeps up.
  void Update(const std::vector<const wire::ProcessReport*>& reports, uint64_t due_round);

  // Returns the node's applied bytes per CPU second as a fraction of the median if that limits the
  // cluster, and else 1.
  double GetCapacity(NodeId node) const;

 private:
  struct Node {
    uint64_t incarnation = 0;
    wire::NodeUsage last_usage;
    // Sums over the intervals in which it applied rounds. They decay by the same factor.
    double interval_count = 0;
    double lagging_count = 0;
    double applied_bytes = 0;
    double cpu_microseconds = 0;
    // The part of the averaged span that the sums cover.
    double covered_fraction = 0;
    double capacity = 1;

    void AddReport(const wire::ProcessReport& report, uint64_t due_round);
    bool IsMeasured() const;
    double GetSpeed() const { return applied_bytes / cpu_microseconds; }
  };

  std::map<NodeId, Node> nodes_;
};

}  // namespace buftree
