#pragma once

#include <cstdint>
#include <functional>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "simulation/history.h"
#include "simulation/simulated_cluster.h"

namespace buftree {

// Adds columns to the table of SimulatedClient::kTableName, purges it, and keeps an incremental
// backup of it. Every call retries through faults until it has succeeded.
class TableAdministrator {
 public:
  TableAdministrator(SimulatedCluster& cluster, History& history)
      : cluster_(cluster), history_(history) {}

  Task<> AddColumn();

  // Creates a snapshot, updates the backup with the changes since the previous one, and drops that.
  // Adds the backup to the history as an export.
  Task<> UpdateBackup();
  // The next backup is a full one.
  Task<> DropSnapshot();

  // Returns once the table is purged, something blocks that for a minute, or `is_cancelled` is
  // true.
  Task<> PurgeTable(std::function<bool()> is_cancelled);

  uint64_t purge_count() const { return purge_count_; }
  uint64_t column_count() const { return column_sequences_.size(); }
  uint64_t change_count() const { return change_count_; }

 private:
  template <typename T>
  Task<Result<T>> CallGateway(std::function<Task<Result<T>>(Gateway&)> call);
  // Also ends with Invalid, which is a violation.
  template <typename T>
  Task<Result<T>> CallUntilAnswered(std::function<Task<Result<T>>(Gateway&)> call);

  Task<Result<ExportChunk>> ReadChunk(uint64_t export_id, KeyRange range);
  Task<Status> ReadChanges(const ExportInfo& pin);
  void ApplyChanges(const ExportChunk& chunk);

  SimulatedCluster& cluster_;
  History& history_;
  std::vector<uint64_t> column_sequences_;
  uint64_t snapshot_count_ = 0;
  // The snapshot that `backup_` equals.
  std::optional<std::string> snapshot_name_;
  std::map<std::string, std::string> backup_;
  uint64_t change_count_ = 0;
  uint64_t purge_count_ = 0;
};

}  // namespace buftree
