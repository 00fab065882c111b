#pragma once

#include <map>
#include <string>
#include <string_view>
#include <vector>

#include "control/calls.pb.h"
#include "control/directory.h"

namespace buftree {

// Finds the nodes whose disks are much slower than the median. See journal/stalls.md.
class SlowDiskDetector {
 public:
  // `reports` are the latest ones of the nodes that are not down.
  void Update(const std::vector<const wire::ProcessReport*>& reports);

  // Returns the speed of the node's disk as a fraction of the median if it is slow, and else 1.
  double GetCapacity(NodeId node) const;

  // A standby loads the active coordinator's capacities, because the measurement that proved a disk
  // slow decays once its node has shed its load. Malformed input is ignored.
  std::string SerializeCapacities() const;
  void LoadCapacities(std::string_view serialized);

 private:
  // Of the slow nodes.
  std::map<NodeId, double> capacities_;
};

}  // namespace buftree
