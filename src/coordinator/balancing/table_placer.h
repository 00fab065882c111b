#pragma once

#include <cstddef>
#include <cstdint>
#include <deque>
#include <map>
#include <set>
#include <vector>

#include "base/runtime.h"
#include "control/calls.pb.h"
#include "control/commands.pb.h"
#include "control/control_state.h"
#include "coordinator/balancing/key_samples.h"
#include "coordinator/coordinator_options.h"
#include "coordinator/health/process_monitor.h"

namespace buftree {

// Decides when a small table gets new splitters, and feeds each placement to the control log in
// parts. It does no I/O, and time is an input. docs/internals/architecture.md has the rules.
class TablePlacer {
 public:
  TablePlacer(const ControlState& state, const ProcessMonitor& monitor,
              const CoordinatorOptions& options)
      : state_(state), monitor_(monitor), options_(options) {}

  // Takes the samples of a batch that is proposed, also repeatedly.
  void AddBatch(const wire::Propose& request, Time now);

  // Returns whether the table's batches must wait for further samples, or for commands that are in
  // no entry yet.
  bool DelaysCommits(uint32_t table_id) const;

  // Appends the next commands, which change about kShardsPerEntry shards at most.
  void AddCommands(wire::ControlEntry& entry, Time now);

  // Forgets everything, because another coordinator may have been active.
  void Reset();

  static constexpr size_t kShardsPerEntry = 256;

 private:
  struct Table {
    // What the latest placement was chosen from.
    uint64_t placed_bytes = 0;
    double placed_sample_count = 0;
    // Of the updates since the latest batch that outgrew the table, in order of arrival.
    std::vector<KeySample> samples;
    size_t sample_bytes = 0;
    double total_weight = 0;
    double max_weight = 0;
    uint64_t use_number = 0;

    void AddSample(KeySample sample);
    void ClearSamples();
    // Returns the number of samples of equal weight that `samples` amounts to.
    double CountEffectiveSamples() const { return max_weight > 0 ? total_weight / max_weight : 0; }
  };

  // The batches that wait for a placement from the samples of them all.
  struct Collection {
    Time start_time{};
    Time last_batch_time{};
    std::set<uint64_t> request_ids;
    uint64_t byte_count = 0;
  };

  struct Placement {
    uint32_t table_id = 0;
    bool delays_commits = false;
    std::deque<wire::Command> commands;
  };

  void PlaceTable(const wire::TableRecord& record, Table& table, uint64_t byte_count,
                  bool delays_commits);
  // Ends the collections that have enough samples or have waited long enough.
  void FinishDueCollections(Time now);
  void FinishCollection(uint32_t table_id);
  size_t GetMaxSampleBytes() const;
  bool IsWellPlaced(const Table& table) const;
  void LimitMemory(Table& current_table);

  const ControlState& state_;
  const ProcessMonitor& monitor_;
  const CoordinatorOptions& options_;
  std::map<uint32_t, Table> tables_;
  uint64_t use_count_ = 0;
  std::map<uint32_t, Collection> collections_;
  std::deque<Placement> placements_;
};

}  // namespace buftree
