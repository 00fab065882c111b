#pragma once

#include <cstdint>
#include <memory>
#include <string>

#include <gtest/gtest.h>

#include "block/entry.h"
#include "control/transitions.h"
#include "coordinator/balancing/node_loads.h"
#include "coordinator/health/process_monitor.h"

namespace buftree {

// The control state of a cluster whose nodes are all up, two on each host.
class PlacementFixture : public testing::Test {
 protected:
  void AddNodes(uint32_t node_count, uint32_t group_size = 0) {
    state_.cluster.set_replication_factor(2);
    state_.cluster.set_group_size(group_size);
    state_.cluster.set_index(1);
    for (NodeId node = 0; node < node_count; ++node) {
      wire::NodeRecord& record = state_.nodes[node];
      record.set_incarnation(node + 1);
      record.set_state(wire::NODE_STATE_UP);
      record.mutable_process()->set_host("host" + std::to_string(node % (node_count / 2)));
      record.mutable_process()->set_memory_bytes(256 * kMiB);
    }
  }

  uint32_t AddTable() {
    wire::TableRecord table;
    table.set_name("table" + std::to_string(state_.tables.size()));
    EXPECT_EQ(CreateTable(state_, table), Status::OK());
    return state_.cluster.last_table_id();
  }

  void ApplyCommand(const wire::Command& command) {
    if (command.has_change_layout()) {
      ChangeLayout(state_, command.change_layout());
    } else {
      SetReplicas(state_, command.set_replicas());
    }
  }

  ControlState state_;
  CoordinatorOptions options_;
  ProcessMonitor monitor_{state_, options_};
};

}  // namespace buftree
