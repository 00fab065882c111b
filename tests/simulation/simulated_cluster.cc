#include "simulation/simulated_cluster.h"

#include <algorithm>
#include <array>
#include <utility>

#include <spdlog/spdlog.h>

#include "coordinator/sequencing/log_recovery.h"

namespace buftree {

SimulatedCluster::Harness::Harness(Simulator& simulator, SimulatedNetwork& network)
    : runtime(simulator),
      transport(network.CreateTransport(runtime, "operator:1")),
      rpc(runtime, *transport),
      scope(runtime) {}

SimulatedCluster::SimulatedCluster(uint64_t seed, ClusterShape shape)
    : shape_(std::move(shape)),
      simulator_(seed),
      network_(simulator_),
      store_(simulator_),
      harness_(std::in_place, simulator_, network_) {
  if (shape_.cost_model) {
    cost_model_ = std::make_unique<CostModel>(simulator_, *shape_.cost_model, shape_.host_count);
  }
  for (uint32_t id = 0; id < shape_.coordinator_count; ++id) {
    coordinator_addresses_.push_back(AddProcess(Role::kCoordinator, id).address);
  }
  for (uint32_t id = 0; id < shape_.gateway_count; ++id) AddProcess(Role::kGateway, id);
  for (uint32_t id = 0; id < shape_.node_count; ++id) AddProcess(Role::kNode, id);
  for (const auto& process : processes_) StartProcess(*process);
  Spawn([](SimulatedCluster& cluster) -> Task<> {
    const Status status = co_await cluster.CreateCluster(/*are_nodes_stopped=*/true);
    if (!status.ok()) spdlog::error("cannot create the cluster: {}", status.message());
  }(*this));
}

SimulatedCluster::~SimulatedCluster() {
  harness_->runtime.Kill();
  for (const auto& process : processes_) KillProcess(*process);
}

void SimulatedCluster::CancelTasks() { harness_.emplace(simulator_, network_); }

SimulatedCluster::Process& SimulatedCluster::AddProcess(Role role, uint32_t id) {
  static constexpr std::array kRoleNames = {"coordinator", "gateway", "node"};
  return *processes_.emplace_back(new Process{
      .role = role,
      .id = id,
      .host = id / (role == Role::kNode ? shape_.consecutive_node_count : 1) % shape_.host_count,
      .address = kRoleNames.at(std::to_underlying(role)) + std::to_string(id) + ":1",
      .disk = SimulatedFileSystem(random().Generate()),
  });
}

SimulatedCluster::Process& SimulatedCluster::AddNode() {
  Process& process = AddProcess(Role::kNode, shape_.node_count++);
  StartProcess(process);
  return process;
}

SimulatedCluster::Process& SimulatedCluster::GetProcess(Role role, uint32_t id) {
  return **std::ranges::find_if(
      processes_, [&](const auto& process) { return process->role == role && process->id == id; });
}

SimulatedCluster::Process& SimulatedCluster::PickProcess(Role role) {
  const std::array counts = {shape_.coordinator_count, shape_.gateway_count, shape_.node_count};
  return GetProcess(role, random().GenerateBelow(counts.at(std::to_underlying(role))));
}

SimulatedCpu SimulatedCluster::GetCpu(const Process& process) {
  if (cost_model_ == nullptr) return {};
  return cost_model_->GetCpu(process.address, process.role == Role::kCoordinator
                                                  ? std::nullopt
                                                  : std::optional(process.host));
}

void SimulatedCluster::StartProcess(Process& process) {
  if (process.IsRunning()) return;
  KillProcess(process);
  ++process.start_count;
  const auto on_crash = [this, &process](const Status& reason) {
    spdlog::info("{} crashed: {}", process.address, reason.message());
    StartProcess(process);
  };
  process.runtime = std::make_unique<SimulatedRuntime>(
      simulator_, SimulatedRuntimeOptions{.slow_work_probability = shape_.slow_work_probability,
                                          .on_crash = on_crash,
                                          .disk = &process.disk,
                                          .cpu = GetCpu(process)});
  Runtime& runtime = *process.runtime;
  process.transport =
      network_.CreateTransport(*process.runtime, process.address,
                               process.role == Role::kCoordinator ? RespondToProbe : nullptr);
  if (cost_model_ != nullptr) {
    process.transport = cost_model_->MeterTransport(process.address, std::move(process.transport));
  }
  ProcessOptions options{.id = process.id,
                         .host = "host" + std::to_string(process.host),
                         .machine_id = process.machine_id,
                         .coordinator_addresses = coordinator_addresses_};
  switch (process.role) {
    case Role::kCoordinator: {
      CoordinatorOptions coordinator_options = shape_.coordinator;
      coordinator_options.process = options;
      process.coordinator =
          Coordinator::Start(runtime, *process.transport, store_, coordinator_options);
      break;
    }
    case Role::kGateway:
      options.memory_bytes = shape_.gateway_memory_bytes;
      process.gateway = Gateway::Start(runtime, *process.transport, {options, process.address});
      process.client_calls = std::make_unique<TaskScope>(runtime);
      break;
    case Role::kNode: {
      options.memory_bytes = process.node_memory_bytes.value_or(shape_.node_memory_bytes);
      if (cost_model_ != nullptr) {
        options.measure_usage = [this, &process] {
          return ResourceUsage{.cpu_microseconds =
                                   cost_model_->GetCpuMicroseconds(process.address)};
        };
      }
      Runtime& node_runtime = cost_model_ == nullptr
                                  ? runtime
                                  : cost_model_->CapDisk(process.address, runtime, process.disk);
      auto node = Node::Start(node_runtime, *process.transport, process.disk,
                              {.process = options,
                               .tree = shape_.tree,
                               .salvages_set_aside_copies = process.salvages_set_aside_copies});
      if (node.ok()) {
        process.node = *std::move(node);
        break;
      }
      spdlog::info("{} failed to start: {}", process.address, node.status().ToString());
      KillProcess(process);
      simulator_.Schedule(std::chrono::seconds(1), [this, &process] { StartProcess(process); });
    }
  }
}

void SimulatedCluster::KillProcess(Process& process) {
  if (process.runtime == nullptr) return;
  process.runtime->Kill();
  process.client_calls.reset();
  process.node.reset();
  process.gateway.reset();
  process.coordinator.reset();
  process.transport.reset();
  process.runtime.reset();
  process.disk.CrashProcess();
}

Task<Result<nlohmann::json>> SimulatedCluster::GetStatus() {
  BUFTREE_CO_ASSIGN(const std::string document,
                    co_await CallGateway<std::string>(
                        PickProcess(Role::kGateway), &Gateway::GetStatus, std::chrono::seconds(2)));
  co_return nlohmann::json::parse(document);
}

Task<Status> SimulatedCluster::SetNodeMode(uint32_t node, NodeMode mode) {
  // As the clients do, so that a call that has timed out cannot undo a later one.
  BUFTREE_CO_ASSIGN(const uint64_t revision, co_await CallGateway<uint64_t>(
                                                 PickProcess(Role::kGateway), &Gateway::GetRevision,
                                                 std::chrono::seconds(12)));
  const auto set_mode = [node, mode, revision](Gateway& gateway) {
    return AdaptStatus(gateway.SetNodeMode(node, mode, revision));
  };
  co_return (
      co_await CallGateway<bool>(PickProcess(Role::kGateway), set_mode, std::chrono::seconds(12)))
      .status();
}

Task<Status> SimulatedCluster::HandOverQueries(std::vector<uint32_t> nodes) {
  const auto call = [nodes](Gateway& gateway) {
    return AdaptStatus(gateway.HandOverQueries(nodes));
  };
  co_return (
      co_await CallGateway<bool>(PickProcess(Role::kGateway), call, std::chrono::seconds(12)))
      .status();
}

Task<> SimulatedCluster::StopGateway(Process& process) {
  const auto hand_over_streams = [](Gateway& gateway) -> Task<Result<bool>> {
    co_await gateway.HandOverStreams();
    co_return true;
  };
  std::ignore = co_await CallGateway<bool>(process, hand_over_streams, std::chrono::seconds(10));
  KillProcess(process);
}

Task<Status> SimulatedCluster::CreateCluster(bool are_nodes_stopped) {
  co_return (co_await RequestClusterCreation(harness_->rpc, coordinator_addresses_,
                                             are_nodes_stopped, std::chrono::hours(1),
                                             [](const Status&) {}))
      .status();
}

Task<Result<wire::RecoverControlLog::Response>> SimulatedCluster::RecoverControlLog(
    bool allows_missing_hosts) {
  co_return co_await RequestRecovery(harness_->rpc, coordinator_addresses_, allows_missing_hosts,
                                     std::chrono::seconds(60), [](const Status&) {});
}

}  // namespace buftree
