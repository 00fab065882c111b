#include "simulation/fault_injector.h"

#include <algorithm>
#include <chrono>
#include <format>
#include <tuple>
#include <utility>

#include <spdlog/spdlog.h>

namespace buftree {
namespace {

using std::chrono::milliseconds;
using std::chrono::seconds;
using Role = SimulatedCluster::Role;

constexpr uint32_t kMaxNodeCount = 12;
constexpr uint64_t kAmpleDiskBytes = 1024 * kGiB;

}  // namespace

bool IsFullyReplicated(const nlohmann::json& status) {
  return status["underreplicated_shard_count"] == 0 && status["backfilling_shard_count"] == 0 &&
         status["underreplicated_segment_count"] == 0;
}

FaultInjector::FaultInjector(SimulatedCluster& cluster)
    : cluster_(cluster), random_(cluster.random()) {
  // Each run uses a random subset, so that rare combinations are not crowded out.
  for (const Fault& fault : {
           Fault{"kill", &FaultInjector::KillProcess},
           Fault{"interrupted write", &FaultInjector::InterruptWrite},
           Fault{"pause", &FaultInjector::PauseProcess},
           Fault{"host power loss", &FaultInjector::CutHostPower},
           Fault{"total power loss", &FaultInjector::CutAllPower},
           Fault{"partition", &FaultInjector::PartitionNetwork},
           Fault{"lossy network", &FaultInjector::DegradeNetwork},
           Fault{"failing control store", &FaultInjector::DegradeStore},
           Fault{"failed sync", &FaultInjector::FailSync},
           Fault{"full disk", &FaultInjector::FillDisk},
           Fault{"nearly full disks", &FaultInjector::NearlyFillDisks},
           Fault{"hung disk", &FaultInjector::HangDisk},
           Fault{"new node", &FaultInjector::AddNode},
           Fault{"empty disks", &FaultInjector::WipeHost},
           Fault{"old disks", &FaultInjector::RollBackHost},
           Fault{"missing mount", &FaultInjector::OmitMount},
           Fault{"flipped bits", &FaultInjector::FlipBits},
           Fault{"read errors", &FaultInjector::FailReads},
           Fault{"unreadable disks", &FaultInjector::FailAllReads},
           Fault{"destroyed host", &FaultInjector::DestroyHost},
       }) {
    if (random_.GenerateBool(0.5)) enabled_faults_.push_back(fault);
  }
}

void FaultInjector::EnableDrains() {
  const size_t count = enabled_faults_.size() / 2 + 1;
  enabled_faults_.insert(enabled_faults_.end(), count, {"drain", &FaultInjector::DrainNode});
  enabled_faults_.insert(enabled_faults_.end(), count / 2,
                         {"gateway restarts", &FaultInjector::RestartGateways});
  enabled_faults_.push_back({"query handover", &FaultInjector::RestartNodeAfterHandover});
}

void FaultInjector::EnableQueryFaults() {
  const size_t count = enabled_faults_.size() / 3 + 1;
  for (const Fault& fault : {
           Fault{"two killed nodes", &FaultInjector::KillTwoNodes},
           Fault{"handover during a drain", &FaultInjector::HandOverDuringDrain},
           Fault{"cancelled drain during an outage", &FaultInjector::CancelDrainDuringOutage},
       }) {
    enabled_faults_.insert(enabled_faults_.end(), count, fault);
  }
}

void FaultInjector::EnableStarvation() {
  enabled_faults_.insert(enabled_faults_.end(), enabled_faults_.size() + 1,
                         {"starved host", &FaultInjector::StarveHost});
}

Task<> FaultInjector::Run(Duration duration) {
  const Time end_time = cluster_.simulator().GetTime() + duration;
  const Duration max_gap = random_.GenerateDuration(seconds(1), seconds(8));
  while (cluster_.simulator().GetTime() < end_time) {
    co_await Sleep(cluster_.runtime(), random_.GenerateDuration({}, max_gap));
    if (enabled_faults_.empty()) continue;
    cluster_.Spawn(RunFault(enabled_faults_[random_.GenerateBelow(enabled_faults_.size())]));
  }
  // A cancellation may need the operator, who acts only after Run.
  while (running_count_ > cancelling_count_) co_await Sleep(cluster_.runtime(), milliseconds(100));
  // A restored snapshot may have brought back a fault that had ended.
  for (Process* node : once_unreadable_nodes_) node->disk.ClearReadFaults();
}

Task<> FaultInjector::RunFault(const Fault& fault) {
  spdlog::info("fault begins: {}", fault.name);
  ++running_count_;
  ++fault_counts_[fault.name];
  co_await (this->*fault.inject)();
  --running_count_;
  spdlog::info("fault ends: {}", fault.name);
}

// The durations straddle the hedge, takeover, node and repair timeouts.
Task<> FaultInjector::Wait() {
  const Duration limit = random_.GenerateBool(0.5) ? seconds(1) : seconds(15);
  return Sleep(cluster_.runtime(), random_.GenerateDuration({}, limit));
}

FaultInjector::Process& FaultInjector::PickAnyProcess() {
  Process& process = *cluster_.processes()[random_.GenerateBelow(cluster_.processes().size())];
  spdlog::info("target: {}", process.address);
  return process;
}

std::vector<FaultInjector::Process*> FaultInjector::GetHostProcesses(
    uint32_t host, bool includes_all_roles) const {
  spdlog::info("target: host{}", host);
  std::vector<Process*> processes;
  for (const auto& process : cluster_.processes()) {
    if (process->host == host && (includes_all_roles || process->role == Role::kNode)) {
      processes.push_back(process.get());
    }
  }
  return processes;
}

void FaultInjector::Restart(const std::vector<Process*>& processes) {
  for (Process* process : processes) {
    if (process->host != faults_.destroyed_host) cluster_.StartProcess(*process);
  }
}

Task<std::optional<uint32_t>> FaultInjector::AcquireExpendableHost() {
  if (destructive_count_ == 0 && !has_silent_damage_ &&
      cluster_.simulator().GetTime() - last_destruction_time_ > seconds(5)) {
    const Time destruction_time = last_destruction_time_;
    // Reports lag, so the cluster must look repaired twice, further apart than they can lag.
    bool is_repaired = true;
    for (int check = 0; check < 2 && is_repaired; ++check) {
      co_await Sleep(cluster_.runtime(), seconds(4) * check);
      const auto status = co_await cluster_.GetStatus();
      is_repaired = status.ok() && IsFullyReplicated(*status) &&
                    (status->at("is_ready") == true || faults_.destroyed_host);
    }
    if (is_repaired && destructive_count_ == 0 && last_destruction_time_ == destruction_time) {
      expendable_hosts_.clear();
      faults_.damaged_hosts.clear();
    }
  }
  if (expendable_hosts_.size() + 1 < cluster_.shape().coordinator.replication_factor) {
    expendable_hosts_.push_back(random_.GenerateBelow(cluster_.shape().host_count));
  }
  if (expendable_hosts_.empty()) co_return std::nullopt;
  last_destruction_time_ = cluster_.simulator().GetTime();
  co_return expendable_hosts_[random_.GenerateBelow(expendable_hosts_.size())];
}

Task<std::optional<uint32_t>> FaultInjector::AcquireHostForDamage() {
  const std::optional<uint32_t> host = co_await AcquireExpendableHost();
  if (host) faults_.damaged_hosts.insert(*host);
  co_return host;
}

Task<> FaultInjector::KillProcess() {
  Process& process = PickAnyProcess();
  cluster_.KillProcess(process);
  co_await Wait();
  Restart({&process});
}

// Several in a row, so that some streams move more than once.
Task<> FaultInjector::RestartGateways() {
  for (uint64_t count = random_.GenerateBetween(1, 4); count > 0; --count) {
    Process& gateway = cluster_.PickProcess(Role::kGateway);
    co_await cluster_.StopGateway(gateway);
    co_await Sleep(cluster_.runtime(), random_.GenerateDuration({}, milliseconds(500)));
    Restart({&gateway});
  }
}

// The node stops whether or not its handover is complete.
Task<> FaultInjector::RestartNodeAfterHandover() {
  Process& node = cluster_.PickProcess(Role::kNode);
  std::ignore = co_await cluster_.HandOverQueries(std::vector(1, node.id));
  co_await Wait();
  cluster_.KillProcess(node);
  co_await Wait();
  Restart({&node});
}

Task<> FaultInjector::InterruptWrite() {
  Process& node = cluster_.PickProcess(Role::kNode);
  if (!node.IsRunning()) co_return;
  node.disk.InterruptAfter(random_.GenerateBelow(20), [&node] { node.runtime->Kill(); });
  co_await Wait();
  cluster_.KillProcess(node);
  node.disk.LosePower();
  Restart({&node});
}

Task<> FaultInjector::PauseProcess() {
  Process& process = PickAnyProcess();
  if (process.IsRunning()) process.runtime->Pause();
  co_await Wait();
  if (process.IsRunning()) process.runtime->Resume();
}

Task<> FaultInjector::StarveHost() {
  const auto nodes = GetHostProcesses(random_.GenerateBelow(cluster_.shape().host_count), false);
  const Duration max_pause = random_.GenerateDuration(milliseconds(50), seconds(2));
  const Time end_time = cluster_.simulator().GetTime() + random_.GenerateDuration({}, seconds(30));
  while (cluster_.simulator().GetTime() < end_time) {
    for (Process* node : nodes) {
      if (node->IsRunning()) node->runtime->Pause();
    }
    co_await Sleep(cluster_.runtime(), random_.GenerateDuration({}, max_pause));
    for (Process* node : nodes) {
      if (node->IsRunning()) node->runtime->Resume();
    }
    co_await Sleep(cluster_.runtime(), random_.GenerateDuration({}, max_pause / 2));
  }
}

Task<> FaultInjector::CutHostPower() {
  const auto processes = GetHostProcesses(random_.GenerateBelow(cluster_.shape().host_count), true);
  for (Process* process : processes) {
    cluster_.KillProcess(*process);
    process->disk.LosePower();
  }
  co_await Wait();
  Restart(processes);
}

Task<> FaultInjector::CutAllPower() {
  std::vector<Process*> processes;
  for (const auto& process : cluster_.processes()) {
    cluster_.KillProcess(*process);
    process->disk.LosePower();
    processes.push_back(process.get());
  }
  for (Process* process : processes) {
    co_await Sleep(cluster_.runtime(), random_.GenerateDuration({}, milliseconds(300)));
    Restart({process});
  }
}

Task<> FaultInjector::PartitionNetwork() {
  std::vector<std::string> left;
  std::vector<std::string> right;
  const double omission_probability = random_.GenerateBool(0.5) ? 0 : 0.5;
  for (const auto& process : cluster_.processes()) {
    if (random_.GenerateBool(omission_probability)) continue;
    (random_.GenerateBool(0.25) ? left : right).push_back(process->address);
  }
  const uint64_t direction = random_.GenerateBelow(3);
  if (direction != 0) cluster_.network().PartitionOneWay(left, right);
  if (direction != 1) cluster_.network().PartitionOneWay(right, left);
  co_await Wait();
  cluster_.network().Heal();
}

Task<> FaultInjector::DegradeNetwork() {
  cluster_.network().SetConditions({
      .max_delay = random_.GenerateDuration(milliseconds(1), milliseconds(40)),
      .loss_probability = 0.01 * static_cast<double>(random_.GenerateBelow(15)),
      .duplication_probability = 0.1,
      .reorder_probability = 0.1,
      .max_reorder_delay = random_.GenerateDuration(milliseconds(10), seconds(8)),
      .disconnect_hint_probability = 0.3,
  });
  co_await Wait();
  cluster_.network().SetConditions({});
}

Task<> FaultInjector::DegradeStore() {
  cluster_.store().SetFailureProbability(random_.GenerateBool(0.3) ? 1 : 0.05);
  co_await Wait();
  cluster_.store().SetFailureProbability(0);
}

Task<> FaultInjector::FailSync() {
  cluster_.PickProcess(Role::kNode).disk.FailNextSync();
  co_return;
}

Task<> FaultInjector::FillDisk() {
  SimulatedFileSystem& disk = cluster_.PickProcess(Role::kNode).disk;
  disk.SetCapacity(disk.GetUsedBytes() + random_.GenerateBelow(256 * kKiB));
  co_await Wait();
  disk.SetCapacity(kAmpleDiskBytes);
}

// The free space lies on either side of the tenth that a node reserves.
Task<> FaultInjector::NearlyFillDisks() {
  std::vector<SimulatedFileSystem*> disks;
  for (const auto& process : cluster_.processes()) {
    if (process->role != Role::kNode) continue;
    const uint64_t used_percent = random_.GenerateBetween(60, 95);
    process->disk.SetCapacity(process->disk.GetUsedBytes() * 100 / used_percent);
    disks.push_back(&process->disk);
  }
  co_await Wait();
  co_await Wait();
  for (SimulatedFileSystem* disk : disks) disk->SetCapacity(kAmpleDiskBytes);
}

Task<> FaultInjector::HangDisk() {
  Process& node = cluster_.PickProcess(Role::kNode);
  spdlog::info("target: {}", node.address);
  node.disk.SetHung(true);
  co_await Wait();
  co_await Wait();
  node.disk.SetHung(false);
}

Task<> FaultInjector::AddNode() {
  const ClusterShape& shape = cluster_.shape();
  if (shape.node_count < kMaxNodeCount &&
      shape.node_count % shape.host_count != faults_.destroyed_host) {
    cluster_.AddNode();
  }
  co_return;
}

Task<> FaultInjector::WipeHost() {
  const std::optional<uint32_t> host = co_await AcquireHostForDamage();
  if (!host) co_return;
  ++destructive_count_;
  const auto nodes = GetHostProcesses(*host, false);
  for (Process* node : nodes) {
    cluster_.KillProcess(*node);
    node->disk.Wipe();
  }
  co_await Wait();
  Restart(nodes);
  --destructive_count_;
  last_destruction_time_ = cluster_.simulator().GetTime();
}

Task<> FaultInjector::RollBackHost() { return RestoreHostAfter(&FaultInjector::KeepRunning); }

Task<> FaultInjector::KeepRunning(const std::vector<Process*>& /*nodes*/) { return Wait(); }

Task<> FaultInjector::OmitMount() { return RestoreHostAfter(&FaultInjector::RunOnEmptyDisks); }

// In half of the cases another host, which may have the only other copies, is down meanwhile.
Task<> FaultInjector::RunOnEmptyDisks(const std::vector<Process*>& nodes) {
  std::vector<Process*> other_nodes;
  if (random_.GenerateBool(0.5)) {
    other_nodes = GetHostProcesses(random_.GenerateBelow(cluster_.shape().host_count), false);
  }
  for (Process* node : other_nodes) cluster_.KillProcess(*node);
  for (Process* node : nodes) {
    cluster_.KillProcess(*node);
    node->disk.Wipe();
  }
  co_await Wait();
  Restart(nodes);
  co_await Wait();
  Restart(other_nodes);
}

Task<> FaultInjector::RestoreHostAfter(
    Task<> (FaultInjector::*interlude)(const std::vector<Process*>& nodes)) {
  const std::optional<uint32_t> host = co_await AcquireHostForDamage();
  if (!host) co_return;
  ++destructive_count_;
  const auto nodes = GetHostProcesses(*host, false);
  std::vector<SimulatedFileSystem::Snapshot> snapshots;
  snapshots.reserve(nodes.size());
  for (const Process* node : nodes) snapshots.push_back(node->disk.TakeSnapshot());
  co_await (this->*interlude)(nodes);
  for (size_t index = 0; index < nodes.size(); ++index) {
    cluster_.KillProcess(*nodes[index]);
    nodes[index]->disk.RestoreSnapshot(snapshots[index]);
  }
  Restart(nodes);
  --destructive_count_;
  last_destruction_time_ = cluster_.simulator().GetTime();
}

Task<> FaultInjector::FlipBits() {
  const std::optional<uint32_t> host = co_await AcquireHostForDamage();
  if (!host) co_return;
  has_silent_damage_ = true;
  for (Process* node : GetHostProcesses(*host, false)) {
    for (uint64_t count = random_.GenerateBetween(1, 5); count > 0; --count) {
      node->disk.FlipRandomBit();
    }
  }
}

// Bad sectors, which fail a few times or until they are written, or whole files for a while.
Task<> FaultInjector::FailReads() {
  const std::optional<uint32_t> host = co_await AcquireHostForDamage();
  if (!host) co_return;
  has_silent_damage_ = true;
  const auto nodes = GetHostProcesses(*host, false);
  if (random_.GenerateBool(0.7)) {
    for (Process* node : nodes) {
      for (uint64_t count = random_.GenerateBetween(1, 5); count > 0; --count) {
        node->disk.FailReadsOfRandomPage("", random_.GenerateBool(0.3)
                                                 ? random_.GenerateBetween(1, 3)
                                                 : ReadFault().failure_count);
      }
    }
    co_return;
  }
  for (Process* node : nodes) {
    for (const std::string& name : node->disk.ListFiles().ValueOr(std::vector<std::string>())) {
      if (random_.GenerateBool(0.5)) node->disk.FailReads(name);
    }
  }
  co_await Wait();
  for (Process* node : nodes) node->disk.ClearReadFaults();
  once_unreadable_nodes_.append_range(nodes);
}

Task<> FaultInjector::FailAllReads() {
  const std::optional<uint32_t> host = co_await AcquireHostForDamage();
  if (!host) co_return;
  has_silent_damage_ = true;
  const auto nodes = GetHostProcesses(*host, false);
  for (Process* node : nodes) node->disk.SetUnreadable(true);
  co_await Wait();
  co_await Wait();
  for (Process* node : nodes) node->disk.SetUnreadable(false);
}

Task<> FaultInjector::DestroyHost() {
  const ClusterShape& shape = cluster_.shape();
  if (shape.host_count <= shape.coordinator.replication_factor) co_return;
  const std::optional<uint32_t> host = co_await AcquireExpendableHost();
  if (!host || faults_.destroyed_host) co_return;
  faults_.destroyed_host = host;
  faults_.was_destroyed_without_spare = !has_had_spare_host_;
  faults_.damaged_hosts.insert(*host);
  for (Process* process : GetHostProcesses(*host, true)) {
    cluster_.KillProcess(*process);
    process->disk.Wipe();
  }
}

Task<> FaultInjector::LoseHosts(uint32_t emptied_host_count) {
  faults_.destroyed_host = 0;
  for (uint32_t host = 0; host <= emptied_host_count; ++host) {
    faults_.damaged_hosts.insert(host);
    for (Process* process : GetHostProcesses(host, true)) {
      cluster_.KillProcess(*process);
      process->disk.Wipe();
    }
  }
  return CutAllPower();
}

void FaultInjector::ReplaceDestroyedHost() {
  Restart(GetHostProcesses(std::exchange(faults_.destroyed_host, std::nullopt).value(), true));
}

Task<bool> FaultInjector::WaitUntilDrained(uint32_t node_id) {
  const auto is_drained = [node_id](const nlohmann::json& process) {
    return process["id"] == node_id && process.value("mode", "") == "drained";
  };
  const Time deadline = cluster_.simulator().GetTime() + random_.GenerateDuration({}, seconds(30));
  while (cluster_.simulator().GetTime() < deadline) {
    co_await Sleep(cluster_.runtime(), milliseconds(200));
    const auto status = co_await cluster_.GetStatus();
    if (status.ok() && std::ranges::any_of(status->at("processes"), is_drained)) co_return true;
  }
  co_return false;
}

Task<> FaultInjector::KillTwoNodes() {
  std::vector<Process*> nodes;
  while (nodes.size() < 2) {
    cluster_.KillProcess(*nodes.emplace_back(&cluster_.PickProcess(Role::kNode)));
    co_await Wait();
  }
  Restart(nodes);
}

Task<std::optional<uint32_t>> FaultInjector::StartDrain() {
  const uint32_t node_id = cluster_.PickProcess(Role::kNode).id;
  if (!draining_node_ids_.insert(node_id).second) co_return std::nullopt;
  spdlog::info("target: node {}", node_id);
  faults_.drained_nodes.insert(node_id);
  std::ignore = co_await cluster_.SetNodeMode(node_id, NodeMode::kDraining);
  co_return node_id;
}

Task<> FaultInjector::HandOverDuringDrain() {
  const std::optional<uint32_t> drained_id = co_await StartDrain();
  if (!drained_id) co_return;
  std::vector<uint32_t> node_ids;
  for (uint32_t id = 0; id < cluster_.shape().node_count; ++id) {
    if (id != drained_id && random_.GenerateBool(0.8)) node_ids.push_back(id);
  }
  std::ignore = co_await cluster_.HandOverQueries(std::move(node_ids));
  co_await WaitUntilDrained(*drained_id);
  std::ignore = co_await cluster_.HandOverQueries({});
  co_await CancelDrain(*drained_id);
}

// The drained node may be the last running holder of some queries.
Task<> FaultInjector::CancelDrainDuringOutage() {
  const std::optional<uint32_t> drained_id = co_await StartDrain();
  if (!drained_id) co_return;
  co_await WaitUntilDrained(*drained_id);
  static constexpr Fault kOutage{"two killed nodes", &FaultInjector::KillTwoNodes};
  cluster_.Spawn(RunFault(kOutage));
  co_await Wait();
  co_await CancelDrain(*drained_id);
}

// Erasing a drained node is no fault, so it needs no expendable host.
Task<> FaultInjector::DrainNode() {
  Process& node = cluster_.PickProcess(Role::kNode);
  if (!draining_node_ids_.insert(node.id).second) co_return;
  spdlog::info("target: {}", node.address);
  faults_.drained_nodes.insert(node.id);
  const Status status = co_await cluster_.SetNodeMode(node.id, NodeMode::kDraining);
  if (status.ok() && co_await WaitUntilDrained(node.id)) {
    ++fault_counts_["erased drained node"];
    cluster_.KillProcess(node);
    node.disk.Wipe();
    co_await Wait();
    std::ignore = co_await cluster_.SetNodeMode(node.id, NodeMode::kRemoved);
    co_await Wait();
    Restart({&node});
  }
  co_await CancelDrain(node.id);
}

Task<> FaultInjector::CancelDrain(uint32_t node_id) {
  ++cancelling_count_;
  while (true) {
    const Status result = co_await cluster_.SetNodeMode(node_id, NodeMode::kActive);
    // A removed node does not exist until its registration makes it active.
    if (result.ok() || result.message() == std::format("node {} does not exist", node_id)) break;
  }
  --cancelling_count_;
  draining_node_ids_.erase(node_id);
}

Task<> FaultInjector::CancelRemainingDrains() {
  while (!draining_node_ids_.empty()) co_await CancelDrain(*draining_node_ids_.begin());
}

}  // namespace buftree
