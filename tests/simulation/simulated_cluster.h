#pragma once

#include <chrono>
#include <cstdint>
#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include <nlohmann/json.hpp>

#include "control/backup.pb.h"
#include "coordinator/coordinator.h"
#include "gateway/gateway.h"
#include "net/rpc.h"
#include "node/node.h"
#include "sim_runtime/simulated_file_system.h"
#include "sim_runtime/simulated_network.h"
#include "sim_runtime/simulator.h"
#include "simulation/cost_model.h"
#include "simulation/simulated_control_store.h"

namespace buftree {

struct ClusterShape {
  uint32_t node_count = 4;
  uint32_t host_count = 4;
  // This many nodes with consecutive ids share a host. `deploy` numbers a machine's nodes so.
  uint32_t consecutive_node_count = 1;
  uint32_t gateway_count = 2;
  uint32_t coordinator_count = 3;
  size_t node_memory_bytes = kMiB;
  size_t gateway_memory_bytes = kMiB;
  // See SimulatedRuntimeOptions.
  double slow_work_probability = 0;
  // Except `process`, which the cluster sets.
  CoordinatorOptions coordinator;
  TreeOptions tree;
  // Without it, processes take no CPU time.
  std::optional<CostModelOptions> cost_model;
};

// Gives a call without a value the type that CallGateway takes.
inline Task<Result<bool>> AdaptStatus(Task<Status> task) {
  BUFTREE_CO_RETURN_NOT_OK(co_await task);
  co_return true;
}

// The production coordinators, gateways and nodes on a simulated runtime, network and disks.
class SimulatedCluster {
 public:
  enum class Role : uint8_t { kCoordinator, kGateway, kNode };

  struct Process {
    Role role = Role::kNode;
    uint32_t id = 0;
    uint32_t host = 0;
    // See ProcessInfo.
    uint64_t machine_id = 1;
    std::string address;
    SimulatedFileSystem disk;
    // Counts starts, so that a caller can tell a restarted process from the one that it called.
    uint64_t start_count = 0;
    // See NodeOptions.
    bool salvages_set_aside_copies = false;
    // Overrides that of the ClusterShape.
    std::optional<size_t> node_memory_bytes;

    // Null while the process is not running.
    std::unique_ptr<SimulatedRuntime> runtime;
    std::unique_ptr<Transport> transport;
    std::unique_ptr<Coordinator> coordinator;
    std::unique_ptr<Gateway> gateway;
    std::unique_ptr<Node> node;
    std::unique_ptr<TaskScope> client_calls;

    bool IsRunning() const { return runtime != nullptr && runtime->IsAlive(); }
  };

  // Starts every process, and the creation of the cluster.
  SimulatedCluster(uint64_t seed, ClusterShape shape);
  ~SimulatedCluster();

  Simulator& simulator() { return simulator_; }
  SeededRandom& random() { return simulator_.GetRandom(); }
  SimulatedNetwork& network() { return network_; }
  SimulatedControlStore& store() { return store_; }
  // Null unless the shape has one.
  CostModel* cost_model() { return cost_model_.get(); }
  // For clients and fault schedules, which no fault affects.
  Runtime& runtime() { return harness_->runtime; }
  const ClusterShape& shape() const { return shape_; }
  const std::vector<std::unique_ptr<Process>>& processes() const { return processes_; }
  Process& GetProcess(Role role, uint32_t id);
  Process& PickProcess(Role role);

  // Does nothing if the process is running. One that exits is started again, as a service manager
  // would do.
  void StartProcess(Process& process);
  void KillProcess(Process& process);
  Process& AddNode();
  // Does not start it. GetProcess returns the first process with an id.
  Process& AddProcess(Role role, uint32_t id);

  void Spawn(Task<> task) { harness_->scope.Spawn(std::move(task)); }
  template <typename T>
  T RunTask(Task<T> task) {
    return simulator_.RunTask(harness_->scope, std::move(task));
  }
  // Destroys the spawned tasks, and replaces runtime(). Must not be called by one of them.
  void CancelTasks();

  // Runs `call` inside a gateway process, as a client's request would. Returns an unknown outcome
  // if the gateway dies or `timeout` passes; in the second case the call goes on.
  template <typename T>
  Task<Result<T>> CallGateway(Process& process, std::function<Task<Result<T>>(Gateway&)> call,
                              Duration timeout);

  Task<Result<nlohmann::json>> GetStatus();
  Task<Status> SetNodeMode(uint32_t node, NodeMode mode);
  Task<Status> HandOverQueries(std::vector<uint32_t> nodes);
  // What a gateway does on SIGTERM.
  Task<> StopGateway(Process& process);
  // What `cluster init` and `cluster recover` do.
  Task<Status> CreateCluster(bool are_nodes_stopped = false);
  Task<Result<wire::RecoverControlLog::Response>> RecoverControlLog(bool allows_missing_hosts);

 private:
  struct Harness {
    Harness(Simulator& simulator, SimulatedNetwork& network);
    ~Harness() { runtime.Kill(); }

    SimulatedRuntime runtime;
    std::unique_ptr<Transport> transport;
    Rpc rpc;
    TaskScope scope;
  };

  template <typename T>
  static Task<> RunCall(Gateway& gateway, std::function<Task<Result<T>>(Gateway&)> call,
                        std::shared_ptr<std::optional<Result<T>>> result) {
    result->emplace(co_await call(gateway));
  }

  SimulatedCpu GetCpu(const Process& process);

  ClusterShape shape_;
  Simulator simulator_;
  SimulatedNetwork network_;
  SimulatedControlStore store_;
  std::unique_ptr<CostModel> cost_model_;
  std::vector<std::string> coordinator_addresses_;
  std::vector<std::unique_ptr<Process>> processes_;
  std::optional<Harness> harness_;
};

template <typename T>
Task<Result<T>> SimulatedCluster::CallGateway(Process& process,
                                              std::function<Task<Result<T>>(Gateway&)> call,
                                              Duration timeout) {
  const auto result = std::make_shared<std::optional<Result<T>>>();
  const uint64_t start_count = process.start_count;
  if (process.IsRunning()) {
    process.runtime->Post([&process, call = std::move(call), result] {
      process.client_calls->Spawn(RunCall<T>(*process.gateway, call, result));
    });
  }
  const Time deadline = simulator_.GetTime() + timeout;
  do {
    co_await Sleep(runtime(), std::chrono::milliseconds(10));
  } while (!*result && process.IsRunning() && process.start_count == start_count &&
           simulator_.GetTime() < deadline);
  co_return result->value_or(MakeUnknownOutcome("the connection to the gateway broke"));
}

}  // namespace buftree
