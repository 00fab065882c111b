#include "round/slice_store.h"

#include <algorithm>
#include <chrono>
#include <format>
#include <functional>

#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include "sim_runtime/simulator.h"

namespace buftree {
namespace {

using namespace std::chrono_literals;
using testing::ElementsAre;

constexpr NodeId kNodeCount = 6;
constexpr size_t kItemBytes = 60 * kKiB;

// A holder with room for two items. Each node has one key, and each round has one item.
class SliceStoreTest : public testing::Test {
 protected:
  SliceStoreTest() {
    for (NodeId node = 0; node < kNodeCount; ++node) {
      state_.nodes[node].set_state(wire::NODE_STATE_UP);
      state_.directory->EditShards({GetKey(node), GetKey(node + 1)}, [&](wire::Shard& shard) {
        shard.add_replicas()->set_node(node);
      });
      AppendEntry({GetKey(node), std::string(kItemBytes / kNodeCount, 'v'), 1}, packed_);
    }
    packed_.shrink_to_fit();
    for (uint64_t number = 1; number <= 10; ++number) {
      auto round = std::make_shared<Round>();
      round->plan.set_number(number);
      round->plan.add_items();
      round->directory = state_.directory;
      state_.rounds.push_back(std::move(round));
      state_.cluster.set_planned_round(number);
    }
    store_.queue().set_capacity_bytes(kItemBytes * 11 / 4);
  }
  ~SliceStoreTest() override { runtime_.Kill(); }

  static std::string GetKey(NodeId node) { return std::format("key{}", node); }

  Task<> RunLoad(std::shared_ptr<Load> load) {
    const Status status = co_await store_.queue().ReserveBytes(*load, kItemBytes);
    if (status.ok()) {
      loaded_rounds_.push_back(load->round);
      store_.FinishItem(*load, *state_.FindRound(load->round), 0,
                        std::make_shared<const SortedEntries>(packed_));
    }
    store_.FinishLoad(*load, status);
  }

  // Nodes [0, `end_node`) wait for the load, with the call id `round`.
  void StartLoad(uint64_t round, bool is_scheduled = true, NodeId end_node = 1) {
    const auto load = store_.CreateLoad(round, SliceCache::kAllNodes, is_scheduled);
    store_.AddItem(load, 0);
    const Caller caller = requests_.AddRequest(round, "peer", 1h).value_or(Caller());
    for (NodeId node = 0; node < end_node; ++node) {
      load->waiters[{node}] = {caller, std::make_shared<Notifier>(runtime_)};
    }
    scope_.Spawn(RunLoad(load));
  }

  // Nodes [0, `end_node`) read their slices of `round`.
  void ReadSlices(uint64_t round, NodeId end_node) {
    for (NodeId node = 0; node < end_node; ++node)
      store_.cache().RecordRead(round, 0, {node}, true);
    store_.queue().AdmitLoads();
    simulator_.RunFor(100ms);
  }

  bool HasSlice(uint64_t round, NodeId node) const {
    return store_.FindSource(round, 0, {node}).has_value();
  }

  Simulator simulator_{1};
  SimulatedRuntime runtime_{simulator_};
  ControlState state_;
  std::string packed_;
  HeldRequests requests_{runtime_};
  SliceStore store_{runtime_, state_};
  std::vector<uint64_t> loaded_rounds_;
  TaskScope scope_{runtime_};
};

TEST_F(SliceStoreTest, LoadsWaitForSlowReadersAndStartOldestRoundFirst) {
  for (const uint64_t round : {1, 2, 5, 4, 3}) StartLoad(round);
  simulator_.RunFor(1s);
  EXPECT_THAT(loaded_rounds_, ElementsAre(1, 2));
  ReadSlices(1, kNodeCount);
  EXPECT_THAT(loaded_rounds_, ElementsAre(1, 2, 3));
  EXPECT_FALSE(HasSlice(1, 0));
  EXPECT_TRUE(HasSlice(2, 0));
}

// They have had their slices from the other holder.
TEST_F(SliceStoreTest, LoadDoesNotWaitForReadersThatHaveAppliedTheRound) {
  for (const uint64_t round : {1, 2, 3}) StartLoad(round);
  simulator_.RunFor(100ms);
  ASSERT_THAT(loaded_rounds_, ElementsAre(1, 2));
  state_.cluster.set_applied_query_round(1);
  simulator_.RunFor(100ms);
  EXPECT_THAT(loaded_rounds_, ElementsAre(1, 2, 3));
}

// They have had the cached item from the other holder, and the round is still open.
TEST_F(SliceStoreTest, LoadDoesNotWaitForReadersThatWaitForOtherItems) {
  for (const uint64_t round : {1, 2, 3}) StartLoad(round);
  const auto request = std::make_shared<SliceCache::WaitingRequest>(1, std::vector{0U, 1U});
  for (NodeId node = 0; node < kNodeCount; ++node) {
    store_.cache().AddWaitingRequest({node}, request);
  }
  simulator_.RunFor(100ms);
  EXPECT_THAT(loaded_rounds_, ElementsAre(1, 2));
  request->item_indexes = {1};
  simulator_.RunFor(100ms);
  EXPECT_THAT(loaded_rounds_, ElementsAre(1, 2, 3));
  EXPECT_TRUE(HasSlice(2, 0));
}

// An open bug; see journal/bugs/repeated-queries-stall-rounds.md. The other nodes have had their
// slices from the other holder.
TEST_F(SliceStoreTest, LoadDoesNotWaitForAReaderThatCallsNoMore) {
  for (const uint64_t round : {1, 2, 3}) StartLoad(round);
  ReadSlices(1, 1);
  simulator_.RunFor(1s);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(loaded_rounds_.size(), 3), "loaded_rounds_");
}

// The item of round 1 has queries for the nodes 0 and 1.
class QuerySliceTest : public SliceStoreTest {
 protected:
  // Returns whether a load that needs the memory of the queries starts before any timeout.
  bool AdmitsLoadAfter(const std::function<void()>& change_state) {
    LoadQueries();
    for (const uint64_t round : {2, 3}) StartLoad(round);
    simulator_.RunFor(100ms);
    EXPECT_THAT(loaded_rounds_, ElementsAre(1, 2));
    change_state();
    simulator_.RunFor(100ms);
    return std::ranges::contains(loaded_rounds_, 3);
  }

  void LoadQueries() {
    state_.batches[1].add_subscriptions()->set_stream_id(1);
    for (NodeId node = 0; node < kNodeCount; ++node) {
      state_.directory->EditShards({GetKey(node), GetKey(node + 1)},
                                   [node](wire::Shard& shard) { shard.set_query_node(node); });
    }
    const auto round = std::make_shared<Round>(*state_.rounds.front());
    round->plan.mutable_items(0)->set_sequence(1);
    round->plan.mutable_items(0)->set_stream_id(1);
    round->plan.mutable_items(0)->set_range_set(
        round->range_pool.AddSet(RangeSet({GetKey(0), GetKey(2)})));
    state_.rounds.front() = round;
    StartLoad(1);
    simulator_.RunFor(100ms);
  }
};

// A node skips the queries from before its registration.
TEST_F(QuerySliceTest, QueriesDoNotWaitForANodeThatHasRestarted) {
  state_.nodes[1].set_registered_round(1);
  LoadQueries();
  ReadSlices(1, 1);
  EXPECT_FALSE(HasSlice(1, 1));
}

TEST_F(QuerySliceTest, QueriesOfSomeKeysWaitOnlyForTheirNodes) {
  LoadQueries();
  ReadSlices(1, 1);
  EXPECT_TRUE(HasSlice(1, 1));
  ReadSlices(1, 2);
  EXPECT_FALSE(HasSlice(1, kNodeCount - 1));
}

TEST_F(QuerySliceTest, LoadWaitsForReadersThatWillAsk) {
  EXPECT_FALSE(AdmitsLoadAfter([&] { state_.nodes[0].set_registered_round(1); }));
}

TEST_F(QuerySliceTest, LoadDoesNotWaitForNodesThatRegisterLater) {
  EXPECT_TRUE(AdmitsLoadAfter([&] {
    for (const NodeId node : {0, 1}) state_.nodes[node].set_registered_round(1);
  }));
}

// The other members of the group are up, but have none of the keys.
TEST_F(QuerySliceTest, LoadDoesNotWaitForAGroupWhoseReadersAreGone) {
  state_.cluster.set_group_size(3);
  EXPECT_TRUE(AdmitsLoadAfter([&] {
    state_.nodes[0].set_registered_round(1);
    state_.nodes[1].set_state(wire::NODE_STATE_DOWN);
  }));
}

TEST_F(QuerySliceTest, LoadDoesNotWaitForCancelledQueries) {
  EXPECT_TRUE(AdmitsLoadAfter([&] { state_.batches[1].clear_subscriptions(); }));
}

// A node that has no slice of round 1 asks for the later rounds first.
TEST_F(SliceStoreTest, LoadDoesNotWaitForItemsOfLaterRounds) {
  for (const uint64_t round : {2, 3, 4, 1}) {
    StartLoad(round);
    simulator_.RunFor(100ms);
  }
  EXPECT_THAT(loaded_rounds_, ElementsAre(2, 3, 1));
}

TEST_F(SliceStoreTest, LoadWithoutAWaiterDoesNotStart) {
  for (const uint64_t round : {1, 2, 3, 4}) StartLoad(round);
  requests_.CancelRequest(3);
  ReadSlices(1, kNodeCount);
  EXPECT_THAT(loaded_rounds_, ElementsAre(1, 2, 4));
  EXPECT_FALSE(HasSlice(3, 0));
}

TEST_F(SliceStoreTest, LaggingReaderCostsOnlyItsOwnSlices) {
  for (uint64_t round = 1; round <= 8; ++round) {
    StartLoad(round);
    ReadSlices(round, kNodeCount - 1);
  }
  EXPECT_EQ(loaded_rounds_.size(), 8);
  for (uint64_t round = 1; round <= 8; ++round) EXPECT_TRUE(HasSlice(round, kNodeCount - 1));
  std::string slice;
  store_.cache()
      .FindEntries({1, 0, {kNodeCount - 1}})
      ->AppendSlice(RangeSet(KeyRange{}), {}, kMiB, slice);
  EXPECT_EQ(slice, packed_.substr(packed_.size() / kNodeCount * (kNodeCount - 1)));

  store_.cache().RecordRequest({kNodeCount - 1}, 9);
  EXPECT_EQ(store_.cache().byte_count(), 0);
}

TEST_F(SliceStoreTest, ReadersThatHaveStoppedDelayLoadsOnce) {
  state_.cluster.set_closed_round(10);
  for (const uint64_t round : {1, 2, 3, 4, 5}) StartLoad(round);
  simulator_.RunFor(900ms);
  EXPECT_THAT(loaded_rounds_, ElementsAre(1, 2));
  simulator_.RunFor(300ms);
  EXPECT_THAT(loaded_rounds_, ElementsAre(1, 2, 3, 4, 5));
}

TEST_F(SliceStoreTest, StoppedReaderWithOtherReplicasDelaysAnOpenRoundBriefly) {
  state_.cluster.set_replication_factor(2);
  state_.nodes[kNodeCount - 1].mutable_process()->set_host("stopped");
  store_.queue().set_capacity_bytes(kItemBytes * 9 / 8);
  // The reader's latest interval between rounds was idle time.
  state_.cluster.set_planned_round(1);
  store_.cache().RecordRequest({kNodeCount - 1}, 1);
  simulator_.RunFor(10s);
  state_.cluster.set_planned_round(10);
  store_.cache().RecordRequest({kNodeCount - 1}, 2);

  for (const uint64_t round : {2, 3}) StartLoad(round);
  ReadSlices(2, kNodeCount - 1);
  EXPECT_THAT(loaded_rounds_, ElementsAre(2));
  simulator_.RunFor(1100ms);
  EXPECT_THAT(loaded_rounds_, ElementsAre(2, 3));
}

TEST_F(SliceStoreTest, OneLoadForALaggingReaderMayExceedTheCapacity) {
  for (const uint64_t round : {5, 6}) StartLoad(round);
  for (const uint64_t round : {1, 2}) StartLoad(round, false, kNodeCount);
  simulator_.RunFor(100ms);
  EXPECT_THAT(loaded_rounds_, ElementsAre(5, 6, 1));
  ReadSlices(1, kNodeCount);
  EXPECT_THAT(loaded_rounds_, ElementsAre(5, 6, 1, 2));
  EXPECT_TRUE(HasSlice(5, 1));
}

// As after a hedge that the first holder has overtaken.
TEST_F(SliceStoreTest, WaiterThatNeverReadsKeepsOnlyItsSlice) {
  for (const uint64_t round : {5, 6}) StartLoad(round);
  for (const uint64_t round : {1, 2, 3, 4}) StartLoad(round, false);
  simulator_.RunFor(900ms);
  EXPECT_THAT(loaded_rounds_, ElementsAre(5, 6, 1, 2));
  EXPECT_TRUE(HasSlice(1, 0));
  EXPECT_FALSE(HasSlice(1, 1));
  EXPECT_TRUE(HasSlice(5, 1));
}

TEST_F(SliceStoreTest, LoadsForALaggingReaderDelayNoScheduledLoad) {
  for (const uint64_t round : {1, 2, 3, 4}) StartLoad(round, false, kNodeCount);
  StartLoad(9);
  simulator_.RunFor(100ms);
  EXPECT_THAT(loaded_rounds_, ElementsAre(1, 2, 9));
}

TEST_F(SliceStoreTest, RoundThatMostReadersHavePassedIsNotCurrent) {
  for (NodeId node = 0; node < kNodeCount - 1; ++node) store_.cache().RecordRequest({node}, 5);
  EXPECT_FALSE(store_.IsCurrent(*state_.FindRound(4), SliceCache::kAllNodes));
  EXPECT_TRUE(store_.IsCurrent(*state_.FindRound(5), SliceCache::kAllNodes));
}

TEST_F(SliceStoreTest, ItemIsCutOnceAThirdOfTheGroupsHasReadIt) {
  state_.cluster.set_group_size(2);
  for (uint64_t round = 1; round <= 3; ++round) {
    StartLoad(round);
    simulator_.RunFor(200ms);
    store_.cache().RecordRead(round, 0, {0, 2}, true);
  }
  EXPECT_THAT(loaded_rounds_, ElementsAre(1, 2, 3));
  EXPECT_TRUE(store_.FindSource(1, 0, {kNodeCount - 2, 2}).has_value());
}

// The second of two routing groups has only joining nodes.
class JoiningGroupTest : public SliceStoreTest {
 protected:
  static constexpr Destination kUpGroup = {0, kNodeCount / 2};

  JoiningGroupTest() {
    state_.cluster.set_group_size(kUpGroup.node_count);
    for (NodeId node = kUpGroup.node_count; node < kNodeCount; ++node) {
      state_.nodes[node].set_state(wire::NODE_STATE_JOINING);
    }
  }
};

TEST_F(JoiningGroupTest, DelaysNoLoad) {
  for (uint64_t round = 1; round <= 5; ++round) {
    StartLoad(round);
    simulator_.RunFor(100ms);
    store_.cache().RecordRead(round, 0, kUpGroup, true);
  }
  EXPECT_THAT(loaded_rounds_, ElementsAre(1, 2, 3, 4, 5));
}

TEST_F(JoiningGroupTest, MakesNoOldRoundCurrent) {
  store_.cache().RecordRequest(kUpGroup, 5);
  EXPECT_FALSE(store_.IsCurrent(*state_.FindRound(4), SliceCache::kAllNodes));
  EXPECT_TRUE(store_.IsCurrent(*state_.FindRound(5), SliceCache::kAllNodes));
}

}  // namespace
}  // namespace buftree
