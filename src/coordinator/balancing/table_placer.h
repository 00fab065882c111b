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

  // Returns whether all batches of the table must wait for further samples, or for commands that
  // have not been applied yet.
  bool DelaysCommits(uint32_t table_id) const;
  // A large batch also waits for the removal of replaced replicas that it would overload.
  bool DelaysCommit(const wire::CommitBatch& commit) const;

  // Appends the next commands, which change about kShardsPerEntry shards at most.
  // REQUIRES: the previous entry has been applied.
  void AddCommands(wire::ControlEntry& entry, Time now);

  // Forgets everything, because another coordinator may have been active.
  void Reset();

  static constexpr size_t kShardsPerEntry = 256;

 private:
  struct SampleSet {
    // In order of arrival.
    std::vector<KeySample> elements;
    size_t memory_bytes = 0;
    double total_weight = 0;
    double total_squared_weight = 0;
    bool has_reached_memory_limit = false;

    // Thins the samples when they exceed `max_bytes`.
    void AddSample(KeySample sample, size_t max_bytes);
    void AddToTotals(const KeySample& sample);
    // Returns the number of samples of equal weight that would have the same variance.
    double CountEffectiveSamples() const {
      return total_weight > 0 ? total_weight * total_weight / total_squared_weight : 0;
    }
  };

  struct Table {
    // Committed or proposed.
    uint64_t byte_count = 0;
    // The batches that are counted, and wait for a placement.
    std::set<uint64_t> request_ids;
    // What the latest placement was chosen from.
    uint64_t placed_bytes = 0;
    double placed_sample_count = 0;
    bool has_final_placement = false;
    // Of the updates.
    SampleSet samples;
    uint64_t use_number = 0;
  };

  // The batches that wait for a placement from the samples of them all.
  struct Collection {
    Time start_time{};
    Time last_batch_time{};
    size_t batch_count = 0;
  };

  struct Placement {
    uint32_t table_id = 0;
    bool delays_commits = false;
    // Those that are in no entry yet.
    std::deque<wire::Command> commands;
  };

  void AddTableShare(const wire::Propose& request, uint32_t table_id, uint64_t batch_bytes,
                     Time now);
  bool NeedsFinalPlacement(const Table& table) const;
  bool NeedsProvisionalPlacement(const Table& table) const;
  void PlaceTable(const wire::TableRecord& record, Table& table, bool delays_commits);
  // Ends the collections that have enough samples or have waited long enough.
  void FinishDueCollections(Time now);
  void FinishCollection(uint32_t table_id, Time now);
  uint64_t GetMinPlacedBytes() const;
  double GetSufficientSampleCount() const;
  size_t GetMaxSampleBytes() const;
  // Forgets the least recently used tables while all samples exceed GetMaxSampleBytes.
  void LimitMemory(Time now);

  const ControlState& state_;
  const ProcessMonitor& monitor_;
  const CoordinatorOptions& options_;
  std::map<uint32_t, Table> tables_;
  uint64_t use_count_ = 0;
  std::map<uint32_t, Collection> collections_;
  std::deque<Placement> placements_;
  // By table: until when large batches wait for the removal of its retiring replicas.
  std::map<uint32_t, Time> removal_deadlines_;
};

}  // namespace buftree
