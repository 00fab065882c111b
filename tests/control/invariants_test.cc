#include "control/invariants.h"

#include <functional>
#include <memory>
#include <string>
#include <vector>

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "control/transitions.h"

namespace buftree {
namespace {

using testing::HasSubstr;

// Nodes 0 to 3 are up, on hosts 0, 1, 2 and 0. The keys from "b" to "c" are on nodes 0 and 1.
class InvariantsTest : public testing::Test {
 protected:
  InvariantsTest() {
    state_.cluster.set_replication_factor(2);
    for (NodeId node = 0; node < 4; ++node) {
      state_.nodes[node].set_state(wire::NODE_STATE_UP);
      state_.nodes[node].mutable_process()->set_host("host" + std::to_string(node % 3));
    }
    state_.directory->EditShards(range_, [](wire::Shard& shard) {
      shard.add_replicas()->set_node(0);
      shard.add_replicas()->set_node(1);
      shard.set_query_node(0);
    });
  }

  std::string CheckAfterEdit(const std::function<void(wire::Shard&)>& edit) const {
    ControlState state = state_;
    state.directory = std::make_shared<Directory>(*state_.directory);
    state.directory->EditShards(range_, edit);
    return CheckShards(state).message();
  }

  Status ApplyEmptyEntry() {
    wire::ControlEntry entry;
    entry.set_format_version(kControlFormatVersion);
    return ApplyEntry(state_, entry.SerializeAsString()).status();
  }

  const KeyRange range_{"b", "c"};
  ControlState state_;
};

TEST_F(InvariantsTest, InvalidReplicaSetsAreNamed) {
  const auto check_second_node = [&](NodeId node) {
    return CheckAfterEdit([&](wire::Shard& shard) { shard.mutable_replicas(1)->set_node(node); });
  };
  EXPECT_EQ(check_second_node(2), "");
  EXPECT_THAT(check_second_node(0), HasSubstr("node 0 has two replicas"));
  EXPECT_THAT(check_second_node(3), HasSubstr("node 3 shares its host"));
  EXPECT_THAT(check_second_node(4), HasSubstr("node 4 does not exist"));
  EXPECT_THAT(CheckAfterEdit([](wire::Shard& shard) { shard.mutable_replicas()->RemoveLast(); }),
              HasSubstr("replication_factor is 2"));
  EXPECT_THAT(CheckAfterEdit([](wire::Shard& shard) {
                for (auto& replica : *shard.mutable_replicas()) replica.set_backfill_round(1);
              }),
              HasSubstr("no replica is complete"));
}

TEST_F(InvariantsTest, QueryNodeIsUpAndComplete) {
  EXPECT_THAT(CheckAfterEdit([](wire::Shard& shard) { shard.clear_query_node(); }),
              HasSubstr("no query node"));
  EXPECT_THAT(
      CheckAfterEdit([](wire::Shard& shard) { shard.mutable_replicas(0)->set_backfill_round(1); }),
      HasSubstr("query node 0"));
  state_.nodes[0].set_state(wire::NODE_STATE_DOWN);
  EXPECT_THAT(CheckShards(state_).message(), HasSubstr("query node 0"));
}

TEST_F(InvariantsTest, ShardsAreOrderedAndCoverAllKeys) {
  auto shards = std::ranges::to<std::vector>(state_.directory->shards());
  std::swap(shards[1], shards[2]);
  state_.directory = std::make_shared<Directory>(shards);
  EXPECT_THAT(CheckShards(state_).message(), HasSubstr("out of order"));
  state_.directory = std::make_shared<Directory>(std::vector{shards[1]});
  EXPECT_THAT(CheckShards(state_).message(), HasSubstr("no shard covers"));
}

TEST_F(InvariantsTest, HorizonNeverFallsOrPassesAReader) {
  state_.cluster.set_horizon(10);
  state_.cluster.set_planned_stamp(10);
  state_.history.front().set_end_stamp(10);
  EXPECT_TRUE(CheckHorizon(state_, 10).ok());
  EXPECT_THAT(CheckHorizon(state_, 11).message(), HasSubstr("fell from 11 to 10"));
  EXPECT_THAT(
      CheckAfterEdit([](wire::Shard& shard) { shard.mutable_replicas(1)->set_backfill_round(1); }),
      HasSubstr("below the horizon 10"));
  state_.exports[1].set_end_stamp(9);
  EXPECT_THAT(CheckHorizon(state_, 10).message(), HasSubstr("an export at stamp 9"));
  state_.batches[1].set_first_stamp(8);
  state_.batches[1].set_has_open_results(true);
  state_.UpdateBatchIndexes(1);
  EXPECT_THAT(CheckHorizon(state_, 10).message(), HasSubstr("open results at stamp 8"));
}

using InvariantsDeathTest = InvariantsTest;

TEST_F(InvariantsDeathTest, EntryChecksOnlyTheEditedShards) {
  ASSERT_TRUE(ApplyEmptyEntry().ok());
  state_.nodes[0].set_state(wire::NODE_STATE_DOWN);
  ASSERT_TRUE(ApplyEmptyEntry().ok());
  state_.directory->EditShards(range_, [](wire::Shard&) {});
  EXPECT_DEATH((void)ApplyEmptyEntry(), "entry 3 violates an invariant");
}

}  // namespace
}  // namespace buftree
