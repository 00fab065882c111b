#pragma once

#include <chrono>
#include <optional>
#include <vector>

#include "block/entry.h"
#include "coordinator/balancing/move_planner.h"
#include "simulation/cluster_fixture.h"
#include "simulation/control_proposer.h"

namespace buftree {

// A loaded table on the nodes 0 and 1, whose keys move only when the test says so.
class PlacedTableFixture : public ClusterFixture {
 protected:
  void LoadTable(uint32_t node_count, ClusterShape shape = MakeShape()) {
    shape.node_count = shape.host_count = node_count;
    shape.coordinator.hot_range_policy = HotRangePolicy::kNone;
    shape.coordinator.min_move_bytes = kGiB;
    StartCluster(shape);
    proposer_.emplace(*cluster_);
    ASSERT_TRUE(Submit(MakeInserts(0, kKeyCount)));
    MoveRange(GetTableRange(1), {0, 1});
  }

  static KeyRange MakeRange(uint64_t first_index, uint64_t end_index) {
    const std::string prefix = GetTableRange(1).lower;
    return {prefix + WorkloadGenerator::MakeKey(first_index),
            prefix + WorkloadGenerator::MakeKey(end_index)};
  }

  void MoveRange(const KeyRange& range, const std::vector<NodeId>& nodes) {
    ASSERT_EQ(proposer_->Propose(MakeSetReplicas(range, nodes)), Status::OK());
    WaitForRepair();
    RunFor(std::chrono::seconds(5));
  }

  void ChangeLayoutAndSettle(const KeyRange& range, uint32_t stripe_count,
                             const std::vector<NodeId>& nodes) {
    ASSERT_EQ(proposer_->ChangeLayout(range, stripe_count, nodes), Status::OK());
    ASSERT_TRUE(cluster_->simulator().RunUntil(
        [this] { return proposer_->state().layout_changes.empty(); }, kTimeout));
    RunFor(std::chrono::seconds(5));
  }

  // Begins an export that is never read.
  void PinTable() {
    const auto begin_export = [](Gateway& gateway) {
      return gateway.BeginExport(SimulatedClient::kTableName, std::nullopt, {}, /*owner=*/0);
    };
    const auto info = cluster_->RunTask(cluster_->CallGateway<ExportInfo>(
        cluster_->PickProcess(Role::kGateway), begin_export, kTimeout));
    ASSERT_EQ(info.status(), Status::OK());
  }

  std::optional<ControlProposer> proposer_;
};

}  // namespace buftree
