#pragma once

#include <chrono>
#include <cstdint>
#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "control/control_state.h"
#include "simulation/scale_clients.h"
#include "simulation/scale_export.h"
#include "simulation/scale_report.h"
#include "simulation/simulated_cluster.h"

namespace buftree {

// Sizes, counts and rates are those of the modelled cluster.
struct ScaleRunOptions {
  uint64_t seed = 1;
  uint32_t node_count = 64;
  // By default the square root of `node_count`. 0 omits the routing level.
  std::optional<uint32_t> group_size;
  uint32_t nodes_per_host = 4;
  // Whether the nodes of a host have consecutive ids, and so mostly share a routing group.
  bool has_consecutive_ids = false;
  uint32_t nodes_per_gateway = 4;
  uint32_t nodes_per_client = 4;
  size_t node_memory_bytes = 256 * kMiB;
  Duration result_deadline = std::chrono::seconds(10);
  CostModelOptions cost_model;

  bool shares_merchants = false;
  TableStart table_start = TableStart::kTogether;
  // For TableStart::kKeyOrder.
  uint64_t sorted_records_per_node = 200'000;
  uint64_t load_batch_size = 100'000;
  uint64_t flood_batch_size = 50'000;
  double flood_operations_per_node_second = 5000;
  double hot_fraction = 0;
  uint64_t burst_records_per_node = 50'000;
  BurstTarget burst_target = BurstTarget::kEmptyTable;
};

// A simulated cluster under the cost model. Each Run method runs one phase and returns its counts.
class ScaleRun {
 public:
  enum class PauseTarget : uint8_t { kNode, kAggregator, kCoordinator };

  // Starts the cluster and places the flood's table, without CPU costs.
  explicit ScaleRun(const ScaleRunOptions& options);
  ~ScaleRun();

  SimulatedCluster& cluster() { return *cluster_; }
  // As of the end of the last phase.
  const ControlState& state() const { return state_; }

  // These go on through the following phases.
  void StartLoad() { clients_.StartLoad(options_.load_batch_size); }
  void StartFlood();
  // Starts no further batch of the load, and runs until all are in closed rounds or `timeout`
  // passes.
  ScaleReport RunLoadDrain(Duration timeout);

  ScaleReport RunFor(Duration duration);
  // Uploads one batch through a gateway that pays no costs. The phase lasts from its commit until
  // a closed round includes all of it, or until `timeout`.
  ScaleReport RunBurst(Duration timeout);
  // Pauses one process for `pause`, and runs until `recovery` after that.
  ScaleReport RunPause(PauseTarget target, Duration pause, Duration recovery);
  // Kills the nodes of one host, runs for `outage`, restarts them, and runs for `recovery`.
  ScaleReport RunHostRestart(Duration outage, Duration recovery);
  // Ends the load and the flood, waits for twice the result deadline, and exports the flood's table
  // with `thread_count` endpoints at a time per client.
  ScaleExportReport RunExport(size_t thread_count, Duration timeout);

 private:
  // What the control log has shown since the start of the phase.
  struct LogCounts {
    uint64_t entry_count = 0;
    uint64_t takeover_count = 0;
    uint64_t false_down_count = 0;
    uint64_t starvation_change_count = 0;
    uint64_t move_count = 0;
    uint64_t layout_change_count = 0;
    uint64_t max_batch_operation_count = 0;
    uint64_t new_segment_count = 0;
    uint64_t closed_round_count = 0;
    Duration longest_round_gap{0};
  };

  void FillFloodTable();
  void ApplyLogEntry(const std::string& entry);
  void StartPhase();
  // Returns whether `is_done()` held before `timeout`.
  bool RunUntil(const std::function<bool()>& is_done, Duration timeout);
  ScaleReport FinishPhase(bool is_finished = true);
  bool HasClosedRoundsUpTo(uint64_t committed_bytes) const;
  void AddUsage(ScaleReport& report);
  Time GetTime() const { return cluster_->simulator().GetTime(); }

  const ScaleRunOptions options_;
  std::unique_ptr<SimulatedCluster> cluster_;
  ScaleClients clients_;
  ControlState state_;
  std::set<NodeId> killed_nodes_;
  Time phase_start_time_{0};
  Time last_close_time_{0};
  std::vector<Duration> start_busy_times_;
  LogCounts log_counts_;
};

}  // namespace buftree
