#pragma once

#include <chrono>
#include <cstdint>
#include <memory>
#include <string>
#include <utility>

#include <gtest/gtest.h>

#include "node/local_replica.h"
#include "sim_runtime/simulated_file_system.h"
#include "sim_runtime/simulated_network.h"
#include "tree/tree_harness.h"

namespace buftree {

// A registered node 0 with a complete replica of all keys, under a control state that never
// changes.
class ReplicaFixture : public testing::Test {
 protected:
  static constexpr char kAddress[] = "node0:1";

  explicit ReplicaFixture(SimulatedRuntimeOptions options = {})
      : runtime_(simulator_, std::move(options)) {}

  void SetUp() override {
    ControlState state;
    state.cluster.set_index(1);
    state.cluster.set_replication_factor(1);
    state.cluster.mutable_backup()->mutable_position()->set_index(UINT64_MAX);
    wire::NodeRecord& record = state.nodes[0];
    record.set_state(wire::NODE_STATE_UP);
    record.set_incarnation(1);
    state.directory->EditShards({}, [](wire::Shard& shard) { shard.add_replicas()->set_node(0); });
    PrepareState(state);
    ASSERT_EQ(control_.LoadSnapshot(state.SerializeSnapshot()), Status::OK());
    NodeOptions options;
    options.process.memory_bytes = 16 * kMiB;
    local_ = LocalReplica::Open(runtime_, disk_, control_, options).ValueOrDie();
    local_->AcceptRegistration(record);
  }
  void TearDown() override { runtime_.Kill(); }
  virtual void PrepareState(ControlState& /*state*/) {}

  void AddRecords(uint64_t first_number, uint64_t end_number, Stamp stamp) {
    for (uint64_t number = first_number; number < end_number; ++number) {
      ASSERT_TRUE(simulator_.RunUntil([this] { return local_->tree().CanAddUpdates(); }));
      std::string packed;
      const std::string value = simulator_.GetRandom().GenerateString(100);
      AppendEntry({MakeKey(number), value, stamp, EntryKind::kInsert}, packed);
      local_->tree().AddUpdates(packed);
    }
  }

  void FinishRound(uint64_t number, Stamp end_stamp) {
    wire::RoundPlan plan;
    plan.set_number(number);
    plan.set_end_stamp(end_stamp);
    local_->FinishRound(plan);
  }

  Simulator simulator_{1};
  SimulatedNetwork network_{simulator_};
  SimulatedFileSystem disk_;
  SimulatedRuntime runtime_;
  std::unique_ptr<Transport> transport_ = network_.CreateTransport(runtime_, kAddress);
  Rpc rpc_{runtime_, *transport_};
  ControlReplica control_{rpc_};
  std::unique_ptr<LocalReplica> local_;
  TaskScope scope_{runtime_};
};

}  // namespace buftree
