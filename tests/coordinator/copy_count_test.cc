// The rules that count copies by host, and keep draining nodes empty.

#include <vector>

#include <gmock/gmock.h>
#include <nlohmann/json.hpp>

#include "coordinator/balancing/move_planner.h"
#include "coordinator/placement_fixture.h"
#include "coordinator/status/status_document.h"

namespace buftree {
namespace {

using testing::ElementsAre;

// The nodes n and n + 3 share a host.
class CopyCountTest : public PlacementFixture {
 protected:
  CopyCountTest() {
    AddNodes(6);
    table_id_ = AddTable();
    ApplyCommand(MakeSetReplicas(GetTableRange(table_id_), {0, 1}));
    state_.tables.begin()->second.set_committed_bytes(1);
    for (const auto& [node, record] : state_.nodes) {
      wire::ProcessReport report;
      report.set_id(node);
      report.set_incarnation(record.incarnation());
      monitor_.RecordReport(report, {});
    }
  }

  const wire::Shard& GetShard() const {
    return state_.directory->GetShard(state_.directory->FindShard(GetTableRange(table_id_).lower));
  }

  void EditShard(const std::function<void(wire::Shard&)>& edit) {
    EditShards(state_, RangeSet(GetTableRange(table_id_)), edit);
  }

  nlohmann::json BuildStatus() const {
    return nlohmann::json::parse(
        BuildStatusDocument(state_, monitor_, {}, TrafficMonitor(state_, options_), {}, options_,
                            /*foreign_node_count=*/0, /*is_backup_overdue=*/false, {}));
  }

  template <typename Command>
  void AddSegment(Command& command, const std::vector<NodeId>& holders) const {
    command.add_segments()->mutable_holders()->Assign(holders.begin(), holders.end());
    for (const NodeId node : holders) {
      wire::CommitBatch::Holder& holder = *command.add_holders();
      holder.set_node(node);
      holder.set_incarnation(state_.nodes.at(node).incarnation());
    }
  }

  Status CommitSegment(const std::vector<NodeId>& holders) {
    wire::CommitBatch commit;
    commit.set_table_id(table_id_);
    AddSegment(commit, holders);
    return GetStatus(CommitBatch(state_, state_.cluster.last_sequence() + 1, commit));
  }

  void StripeTable(const std::vector<NodeId>& nodes) {
    wire::ChangeLayout command;
    *command.mutable_striping()->mutable_range() = ToWire(GetTableRange(table_id_));
    command.mutable_striping()->set_stripe_count(nodes.size() / 2);
    command.mutable_striping()->set_hashed_bits(8);
    command.mutable_nodes()->Assign(nodes.begin(), nodes.end());
    ChangeLayout(state_, command);
  }

  uint32_t table_id_ = 0;
};

TEST_F(CopyCountTest, CommitNeedsLastingHoldersOnDifferentHosts) {
  state_.nodes.at(2).set_state(wire::NODE_STATE_DOWN);
  state_.nodes.at(4).set_mode(wire::NODE_MODE_DRAINING);
  for (const NodeId other : {2, 3, 4}) EXPECT_TRUE(IsRefusal(CommitSegment({0, other}))) << other;
  EXPECT_EQ(CommitSegment({0, 1}), Status::OK());

  state_.entry_version = 2;
  for (const NodeId other : {2, 3, 4}) EXPECT_EQ(CommitSegment({0, other}), Status::OK());
}

TEST_F(CopyCountTest, CopyOfAStripingNeedsLastingHolders) {
  StripeTable({0, 1, 2, 3});
  state_.nodes.at(4).set_mode(wire::NODE_MODE_DRAINING);
  const auto commit_copy = [&](const std::vector<NodeId>& holders) {
    wire::CommitCopy copy;
    copy.set_layout_id(1);
    *copy.mutable_range() = ToWire(GetTableRange(table_id_));
    AddSegment(copy, holders);
    return CommitCopy(state_, 1, copy);
  };
  EXPECT_TRUE(IsRefusal(commit_copy({0, 4})));
  EXPECT_EQ(commit_copy({0, 1}), Status::OK());
}

TEST_F(CopyCountTest, MoveOrStripingThatWasPlannedBeforeADrainGivesTheNodeNoReplica) {
  state_.nodes.at(2).set_mode(wire::NODE_MODE_DRAINING);
  ApplyCommand(MakeSetReplicas(GetTableRange(table_id_), {0, 2}));
  StripeTable({0, 1, 2, 3});
  EXPECT_FALSE(state_.directory->HasReplicas(2));
}

TEST_F(CopyCountTest, TwoHoldersOnOneHostAreOneCopyAndGetAnother) {
  state_.entry_version = 2;
  ASSERT_EQ(CommitSegment({0, 3}), Status::OK());
  ReplaceHolder(state_, 0);
  EXPECT_THAT(state_.batches.at(1).segments(0).holders(), ElementsAre(0, 3));
  EXPECT_EQ(BuildStatus()["underreplicated_segment_count"], 1);

  state_.entry_version = 3;
  ReplaceHolder(state_, 0);
  EXPECT_THAT(state_.batches.at(1).segments(0).holders(), ElementsAre(0, 3, 1));
}

TEST_F(CopyCountTest, RetiringReplicaAndItsSuccessorOnOneHostAreOneCopy) {
  ApplyCommand(MakeSetReplicas(GetTableRange(table_id_), {3, 1}));
  EditShard([](wire::Shard& shard) { MarkComplete(*FindReplica(shard, 3)); });
  EXPECT_EQ(BuildStatus()["underreplicated_shard_count"], 0);

  EditShard([&](wire::Shard& shard) { StartBackfill(state_, *FindReplica(shard, 1)); });
  EXPECT_EQ(state_.CountMissingCopies(GetShard()), 1);
  EXPECT_EQ(BuildStatus()["underreplicated_shard_count"], 1);
}

TEST_F(CopyCountTest, DamagedReplicaIsNoCopyAndReplacesNoRetiringOne) {
  ApplyCommand(MakeSetReplicas(GetTableRange(table_id_), {3, 1}));
  EditShard([](wire::Shard& shard) { MarkComplete(*FindReplica(shard, 3)); });
  EXPECT_TRUE(CanRemoveReplica(state_, GetShard(), 0, 0));

  EditShard([](wire::Shard& shard) { FindReplica(shard, 1)->set_is_damaged(true); });
  EXPECT_EQ(state_.CountMissingCopies(GetShard()), 1);
  EXPECT_FALSE(CanRemoveReplica(state_, GetShard(), 0, 0));
}

TEST_F(CopyCountTest, DamageMarkCoversExactlyTheReportedKeys) {
  const std::string prefix = GetTableRange(table_id_).lower;
  const KeyRange range = {prefix + "a", prefix + "b"};
  wire::ReportDamage damage;
  damage.set_incarnation(state_.nodes.at(0).incarnation());
  *damage.add_kept_ranges() = ToWire(range);
  ReportDamage(state_, damage);
  EXPECT_EQ(FindDamagedRanges(*state_.directory, 0), RangeSet(range));
  EXPECT_EQ(BuildStatus()["damaged_shard_count"], 1);
}

}  // namespace
}  // namespace buftree
