#pragma once

#include <array>
#include <cstdint>
#include <map>
#include <vector>

#include "control/control_state.h"
#include "coordinator/balancing/node_loads.h"

namespace buftree {

// The bytes that a node holds in the long run lie within these bounds.
struct ByteBounds {
  double lower = 0;
  double upper = 0;
};

struct NodeLevel {
  ByteBounds stored;
  ByteBounds queried;
  // False if the node measured its bytes before its shards last changed.
  bool is_current = false;
  // Whether it trails the foremost node by more than `round_window` rounds.
  bool is_lagging = false;
  // Whether moves keep returning it to its present shards and queries, although the data and the
  // nodes are the same. Its bytes then cannot be measured as finely as they are being levelled.
  bool is_oscillating = false;
};

// Has an element for every node that is lasting and has reported.
using NodeLevels = std::map<NodeId, NodeLevel>;

// Estimates how many bytes each node stores and sweeps, from reports that are not comparable as
// they stand: they are of different rounds, and include obsolete versions, whose number rises and
// falls with each node's merges. The counters of applied bytes have no such noise, so a difference
// that they confirm counts at once. See journal/levelling.md. It does no I/O.
class LevelEstimator {
 public:
  // Call a few times per second.
  NodeLevels EstimateLevels(const ControlState& state, const NodeLoads& loads,
                            uint32_t round_window);

 private:
  // A node's bytes over the mean of all nodes.
  struct Ratio {
    double latest = 0;
    double average = 0;
  };

  // The bytes that a node has applied, and the planned bytes of the rounds that it has applied.
  struct Progress {
    double applied_bytes = 0;
    double planned_bytes = 0;
  };

  struct History {
    // Adds the increase since the last call to `recent_progress`, after that was multiplied by
    // `retained_fraction`.
    void AddProgress(Progress progress, double retained_fraction);

    Progress last_progress;
    // Since the node's shards last changed, exponentially decayed.
    Progress recent_progress;
    uint64_t replica_role_hash = 0;
    // Its latest values, since the data or the nodes last changed.
    std::vector<uint64_t> recent_role_hashes;
    // The control log index at which `replica_role_hash` was first seen.
    uint64_t change_index = 0;
    bool was_changing = true;
    // The updates that the averages span, as a multiple of the stored bytes.
    double turnover = 0;
    // Of the stored and of the queried bytes.
    std::array<Ratio, 2> ratios;
  };

  // Narrows `levels` to what each node's share of the applied bytes confirms.
  void NarrowByTraffic(double mean_bytes, double round_bytes, NodeLevels& levels) const;

  std::map<NodeId, History> histories_;
  uint64_t planned_bytes_ = 0;
  // Since `recent_role_hashes` were cleared.
  double recent_turnover_ = 0;
};

}  // namespace buftree
