#pragma once

#include <chrono>
#include <cstddef>
#include <cstdint>
#include <functional>

#include "base/bytes.h"
#include "base/runtime.h"
#include "base/status.h"
#include "control/process.h"

namespace buftree {

// How a key range that overloads its nodes is spread. Only kMixed suits every workload; the others
// are references for measurements. See journal/hot-ranges.md.
enum class HotRangePolicy : uint8_t {
  kMixed,    // Stripes a range that moves or is very hot, and scatters any other.
  kStripe,   // Hashes keys to stripes, in effect at once. Exports must merge the stripes.
  kScatter,  // Cuts the range at sampled keys, and moves the pieces. Cannot follow appends.
  kNone,     // Levels only stored bytes.
};

inline bool AllowsStriping(HotRangePolicy policy) {
  return policy == HotRangePolicy::kMixed || policy == HotRangePolicy::kStripe;
}

struct CoordinatorOptions {
  ProcessOptions process;

  // Fixed when the cluster is created.

  uint32_t replication_factor = 2;
  // Nodes per routing group: node n is in group n / group_size. 0 omits the routing level.
  uint32_t group_size = 0;
  // A segment is stored as up to this many data fragments and replication_factor - 1 parity
  // fragments. 3 saves a third of the log's bytes; use it if disk bandwidth limits the rate. The
  // default, whole copies, remains because faults near the peak rate have cost more with parity in
  // most runs. See journal/log-parity.md.
  uint32_t max_data_fragment_count = 1;
  // Smaller fragments would save too few bytes for their disk requests, and a node's recovery
  // would read them instead of skipping them; see ReadWindow::kSeekEquivalentBytes.
  uint32_t min_fragment_bytes = 192 * kKiB;

  // Taken from the active coordinator.

  // Closing round r admits round r + round_window.
  uint32_t round_window = 4;
  // Awaits every live node instead of one replica per range; with round_window = 1 this is strict
  // BSP. It bounds each node's lag to the window, but one stalled node then stalls every round, so
  // it is off except as a reference for measurements. See journal/rounds.md.
  bool awaits_all_nodes = false;
  // A round holds at most this many packed bytes per live node, or one segment. With the
  // routing level it holds half as many.
  size_t round_bytes_per_node = 4 * kMiB;
  // A standby takes over when the active coordinator has been silent for this long.
  Duration takeover_timeout = std::chrono::milliseconds(300);
  // A silent node loses its queries to the other replica after this long; see FailureDetector.
  Duration node_timeout = std::chrono::seconds(3);
  // The shards and segments of a node that is down are copied elsewhere after this long.
  Duration repair_delay = std::chrono::seconds(30);
  // Unconfirmed results can be fetched for this long after the commit.
  Duration result_retention = std::chrono::hours(1);
  // A superseded sequence number can be exported for this long, or for 30 s under heavy updates.
  Duration history_retention = std::chrono::minutes(10);
  // Commits wait while the batches and rounds in the control state take more memory than this. 0 is
  // a fifth of the smallest coordinator's memory, and of the smallest process's for a view.
  uint64_t control_state_limit_bytes = 0;
  // Stored bytes are not balanced between nodes that differ by less than this.
  uint64_t min_move_bytes = 2 * kMiB;
  HotRangePolicy hot_range_policy = HotRangePolicy::kMixed;
  // A range is unstriped when it has had little part in this much traffic per node.
  uint64_t cooling_bytes_per_node = 4 * kGiB;
  // Blocks, and returns an error while another coordinator runs an incompatible release.
  std::function<Status()> check_peer_versions = [] { return Status::OK(); };
  // Blocks briefly, and returns how many times longer work takes here than on a core of its own.
  std::function<double()> measure_cpu_slowdown = [] { return 1.0; };
  // Returns false if the process is known to have run throughout the last `duration`.
  std::function<bool(Duration duration)> was_suspended_within = [](Duration) { return true; };
};

}  // namespace buftree
