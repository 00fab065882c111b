#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "simulation/fence_fault_model.h"
#include "simulation/simulated_cluster.h"

namespace buftree {

// Returns whether every range and every live segment has all its copies, and no data is moving.
bool IsFullyReplicated(const nlohmann::json& status);

// Injects random faults. Those that destroy no data overlap freely. Those that do are confined to
// replication_factor - 1 hosts until the cluster has repaired itself.
class FaultInjector {
 public:
  explicit FaultInjector(SimulatedCluster& cluster);

  // Adds drains to the faults. Some are cancelled, and after the others the node's disk is erased.
  void EnableDrains();
  // Adds the faults that take waiting queries from their nodes, as often as all others together.
  void EnableQueryFaults();
  // Adds hosts whose nodes run in short intervals only, as often as all other faults together.
  void EnableStarvation();

  // Injects faults for `duration`, and returns once all have ended. A destroyed host stays away,
  // and the cancellations of drains go on until they succeed.
  Task<> Run(Duration duration);
  Task<> CancelRemainingDrains();

  // A new cluster has none yet; see InjectedFaults::was_destroyed_without_spare.
  void RecordSpareHost() { has_had_spare_host_ = true; }

  // Cuts all power, destroys host 0, and empties the disks of the next `emptied_host_count` hosts.
  Task<> LoseHosts(uint32_t emptied_host_count);
  // Starts the processes of the destroyed host again, on their empty disks.
  void ReplaceDestroyedHost();

  bool has_silent_damage() const { return has_silent_damage_; }
  const InjectedFaults& faults() const { return faults_; }
  // By name.
  const std::map<std::string, uint64_t>& fault_counts() const { return fault_counts_; }

 private:
  using Process = SimulatedCluster::Process;

  struct Fault {
    const char* name;
    Task<> (FaultInjector::*inject)();
  };

  Task<> Wait();
  Process& PickAnyProcess();
  std::vector<Process*> GetHostProcesses(uint32_t host, bool includes_all_roles) const;
  void Restart(const std::vector<Process*>& processes);
  // Returns a host whose data may be destroyed now.
  Task<std::optional<uint32_t>> AcquireExpendableHost();
  // Also counts it as damaged.
  Task<std::optional<uint32_t>> AcquireHostForDamage();
  // Returns the disks of an expendable host to their present contents after `interlude`.
  Task<> RestoreHostAfter(Task<> (FaultInjector::*interlude)(const std::vector<Process*>& nodes));
  Task<> KeepRunning(const std::vector<Process*>& nodes);
  Task<> RunOnEmptyDisks(const std::vector<Process*>& nodes);
  Task<> RunFault(const Fault& fault);

  Task<> KillProcess();
  Task<> InterruptWrite();
  Task<> PauseProcess();
  Task<> StarveHost();
  Task<> CutHostPower();
  Task<> CutAllPower();
  Task<> PartitionNetwork();
  Task<> DegradeNetwork();
  Task<> DegradeStore();
  Task<> FailSync();
  Task<> FillDisk();
  Task<> NearlyFillDisks();
  Task<> HangDisk();
  Task<> AddNode();
  Task<> WipeHost();
  Task<> RollBackHost();
  Task<> OmitMount();
  Task<> FlipBits();
  Task<> FailReads();
  Task<> FailAllReads();
  Task<> DestroyHost();
  Task<> RestartGateways();
  Task<> RestartNodeAfterHandover();
  Task<> KillTwoNodes();
  Task<> HandOverDuringDrain();
  Task<> CancelDrainDuringOutage();
  // Returns nothing if the chosen node is already draining. Otherwise the caller cancels the drain.
  Task<std::optional<uint32_t>> StartDrain();
  Task<> DrainNode();
  Task<> CancelDrain(uint32_t node_id);
  Task<bool> WaitUntilDrained(uint32_t node_id);

  SimulatedCluster& cluster_;
  SeededRandom& random_;
  std::vector<Fault> enabled_faults_;
  std::map<std::string, uint64_t> fault_counts_;
  size_t running_count_ = 0;
  // The faults that have ended, except for the cancellation of their drain.
  size_t cancelling_count_ = 0;
  // The hosts that may lack data. Silent damage is never known to be repaired.
  std::vector<uint32_t> expendable_hosts_;
  bool has_silent_damage_ = false;
  bool has_had_spare_host_ = false;
  std::set<uint32_t> draining_node_ids_;
  std::vector<Process*> once_unreadable_nodes_;
  size_t destructive_count_ = 0;
  Time last_destruction_time_{};
  InjectedFaults faults_;
};

}  // namespace buftree
