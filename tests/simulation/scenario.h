#pragma once

#include <cstdint>
#include <map>
#include <string>
#include <vector>

#include "simulation/simulated_client.h"
#include "simulation/simulated_cluster.h"

namespace buftree {

// Generates batches over few enough keys that operations collide, with a drifting hot spot.
class WorkloadGenerator {
 public:
  WorkloadGenerator(SeededRandom& random, uint64_t key_count, bool deletes_ranges = false,
                    bool updates_columns = false)
      : random_(random),
        key_count_(key_count),
        deletes_ranges_(deletes_ranges),
        updates_columns_(updates_columns) {}

  SimulatedClient::Batch GenerateBatch(uint64_t operation_count);

  // Keys order as their indexes do.
  static std::string MakeKey(uint64_t index);

 private:
  uint64_t GenerateKeyIndex();
  Operation GenerateRangeDeletion();

  SeededRandom& random_;
  const uint64_t key_count_;
  const bool deletes_ranges_;
  const bool updates_columns_;
  uint64_t operation_number_ = 0;
};

struct ScenarioReport {
  std::vector<std::string> violations;
  uint64_t trace_hash = 0;
  // Of faults by name, and of the operations, results and exports that were checked.
  std::map<std::string, uint64_t> counts;
};

// Runs a cluster of a random shape under load and random faults, lets it recover, and checks the
// history. The outcome depends on the arguments alone. `has_drains` adds drains and slow uploads.
// `has_readers` adds large query batches with several readers, first loads under aggregates, and
// FaultInjector::EnableQueryFaults. `has_starvation` adds starved hosts, and the routing level.
// Odd seeds also delete ranges and expire keys, and those below 3 modulo 7 update some columns.
// Seeds that are 2 or 3 modulo 4 also have atomic batches, added columns and named snapshots.
// Those that are 0 or 2 modulo 3 also read with filters, aggregates and descending ranges.
// Those that are 4 modulo 5 also purge.
ScenarioReport RunScenario(uint64_t seed, bool has_drains = false, bool has_readers = false,
                           bool has_starvation = false);

// A power loss of all hosts, after which host 0 stays away.
struct HostLoss {
  uint32_t replication_factor = 2;
  uint32_t host_count = 3;
  // This many further hosts return with empty disks.
  uint32_t emptied_host_count = 0;
};

// Like RunScenario, with `loss` in place of the random faults.
ScenarioReport RunHostLossScenario(uint64_t seed, const HostLoss& loss);

}  // namespace buftree
