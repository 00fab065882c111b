#pragma once

#include <array>
#include <cstdint>
#include <map>
#include <optional>
#include <string>
#include <utility>

#include <nlohmann/json_fwd.hpp>

#include "base/status.h"
#include "io/file_system.h"

namespace buftree::bench {

// The cumulative counters of the `status` action.
struct Usage {
  double cpu_microseconds = 0;
  double sent_bytes = 0;
  double read_bytes = 0;
  double written_bytes = 0;
  double read_count = 0;
  double write_count = 0;
  double read_busy_microseconds = 0;
  double write_busy_microseconds = 0;
  // Indexed by IoPurpose.
  std::array<double, kIoPurposeNames.size()> read_bytes_by_purpose{};
  std::array<double, kIoPurposeNames.size()> written_bytes_by_purpose{};

  // Adds `factor` times `other`.
  void Add(const Usage& other, double factor = 1);
};

constexpr uint32_t kMaxDetailedNodeCount = 16;

// The whole cluster at one time.
struct ClusterSample {
  double time = 0;
  bool is_ready = false;
  uint64_t planned_sequence = 0;
  uint64_t planned_round = 0;
  uint64_t closed_round = 0;
  double backlog_bytes = 0;
  double backlog_limit_bytes = 0;
  double backfilling_shard_count = 0;
  double underreplicated_shard_count = 0;
  std::string commit_wait_reason;
  std::optional<uint32_t> slowest_node;
  // A JSON array of each node's counters; empty above kMaxDetailedNodeCount nodes.
  std::string node_counters;
  // Maxima over the nodes.
  double tree_height = 0;
  double merge_debt_percent = 0;
  double sweep_cycle_seconds = 0;
  // Sums over the nodes.
  double buffered_bytes = 0;
  double tree_disk_bytes = 0;
  double log_disk_bytes = 0;
  double waiting_query_count = 0;
  // The sum over all processes since the first sample.
  Usage usage;
};

struct ProcessTotals {
  // Since the first sample, across restarts.
  Usage usage;
  double peak_memory_bytes = 0;
  double tree_disk_bytes = 0;
  double stored_bytes = 0;
  double connection_count = 0;
};

// The role and the id.
using ProcessKey = std::pair<std::string, uint32_t>;
// Numbers of rounds, by an upper bound of their time in microseconds.
using RoundHistogram = std::map<uint64_t, uint64_t>;

struct ClusterSnapshot {
  ClusterSample sample;
  uint32_t node_count = 0;
  uint32_t replication_factor = 0;
  uint32_t restart_count = 0;
  uint64_t term = 0;
  uint64_t control_log_index = 0;
  // Across terms.
  RoundHistogram round_counts;
  std::map<ProcessKey, ProcessTotals> processes;
};

// Turns successive `status` documents into totals that survive restarts of processes.
class StatusAccumulator {
 public:
  Status AddStatus(const nlohmann::json& status, double time);

  const ClusterSnapshot& snapshot() const { return snapshot_; }

 private:
  struct LastReport {
    int64_t pid;
    Usage usage;
  };

  void AddProcess(const nlohmann::json& process);
  void AddRoundTimes(const nlohmann::json& status);

  ClusterSnapshot snapshot_;
  bool has_sample_ = false;
  std::map<ProcessKey, LastReport> last_reports_;
  RoundHistogram term_round_counts_;
};

}  // namespace buftree::bench
