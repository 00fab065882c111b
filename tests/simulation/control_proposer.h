#pragma once

#include <memory>
#include <string>
#include <tuple>
#include <utility>
#include <vector>

#include "control/control_client.h"
#include "control/control_replica.h"
#include "simulation/simulated_cluster.h"

namespace buftree {

// Follows the control log and proposes commands, so that a test can choose placements and layouts.
class ControlProposer {
 public:
  explicit ControlProposer(SimulatedCluster& cluster)
      : cluster_(cluster),
        runtime_(cluster.simulator()),
        transport_(cluster.network().CreateTransport(runtime_, "proposer:1", nullptr)),
        rpc_(runtime_, *transport_),
        replica_(rpc_),
        client_(rpc_, replica_, ListCoordinators()),
        scope_(runtime_) {
    scope_.Spawn(FollowLog());
    cluster.simulator().RunUntil([this] { return state().cluster.index() != 0; },
                                 std::chrono::seconds(10));
  }
  ~ControlProposer() { runtime_.Kill(); }

  const ControlState& state() const { return replica_.state(); }

  Status Propose(wire::Command command) {
    return cluster_.simulator().RunTask(scope_, client_.Propose(std::move(command))).status();
  }

  // Proposes `commands` concurrently, so that few entries carry them.
  void ProposeAll(const std::vector<wire::Command>& commands) {
    const auto propose = [](ControlClient& client, wire::Command command) -> Task<> {
      std::ignore = co_await client.Propose(std::move(command));
    };
    std::vector<Task<>> tasks;
    tasks.reserve(commands.size());
    for (const wire::Command& command : commands) tasks.push_back(propose(client_, command));
    cluster_.simulator().RunTask(scope_, AwaitAll(runtime_, std::move(tasks)));
  }

  // `nodes` has the replicas of each stripe, or of the unstriped range if `stripe_count` is 0.
  Status ChangeLayout(const KeyRange& range, uint32_t stripe_count,
                      const std::vector<NodeId>& nodes) {
    constexpr uint32_t kHashedBits = 88;
    wire::Command command;
    wire::ChangeLayout& change = *command.mutable_change_layout();
    *change.mutable_striping()->mutable_range() = ToWire(range);
    change.mutable_striping()->set_stripe_count(stripe_count);
    change.mutable_striping()->set_hashed_bits(stripe_count == 0 ? 0 : kHashedBits);
    change.mutable_nodes()->Assign(nodes.begin(), nodes.end());
    const uint32_t previous_id = state().cluster.last_layout_id();
    ARROW_RETURN_NOT_OK(Propose(std::move(command)));
    return state().cluster.last_layout_id() > previous_id ? Status::OK()
                                                          : Status::Invalid("it had no effect");
  }

 private:
  std::vector<std::string> ListCoordinators() const {
    std::vector<std::string> addresses;
    for (const auto& process : cluster_.processes()) {
      if (process->role == SimulatedCluster::Role::kCoordinator) {
        addresses.push_back(process->address);
      }
    }
    return addresses;
  }

  Task<> FollowLog() {
    while (true) co_await client_.FollowLog({});
  }

  SimulatedCluster& cluster_;
  SimulatedRuntime runtime_;
  std::unique_ptr<Transport> transport_;
  Rpc rpc_;
  ControlReplica replica_;
  ControlClient client_;
  TaskScope scope_;
};

}  // namespace buftree
