#pragma once

#include <cstdint>
#include <optional>

#include "base/runtime.h"

namespace buftree {

// Measures how many bytes of updates the whole cluster has lately committed per update that this
// node has received. Time is an input.
class UpdateShareMeter {
 public:
  struct Sample {
    // The planned bytes of the node's applied round.
    uint64_t cluster_bytes = 0;
    // The updates that the node has added to its tree.
    uint64_t update_count = 0;
    Time time{};
  };

  void AddSample(const Sample& sample);

  // Returns the cluster's bytes per second, at least 1, that give this node `update_rate` updates
  // per second. Returns 0 if the node's share is unknown.
  uint64_t ComputeClusterRate(double update_rate) const;

 private:
  std::optional<Sample> last_sample_;
  // Sums with exponentially decaying weights.
  double cluster_bytes_ = 0;
  double update_count_ = 0;
};

}  // namespace buftree
