#include <gtest/gtest.h>

#include "control/control_state.h"
#include "control/transitions.h"

namespace buftree {
namespace {

TEST(SnapshotTest, RangesOfFormatVersion1MoveToThePool) {
  const KeyRange pending{"a", "b"};
  const KeyRange routed{"c", "d"};
  wire::ControlSnapshot snapshot;
  ASSERT_TRUE(snapshot.ParseFromString(ControlState().SerializeSnapshot()));
  snapshot.set_format_version(1);
  snapshot.mutable_cluster()->set_planned_round(1);
  wire::BatchRecord& batch = *snapshot.add_batches();
  batch.set_sequence(1);
  batch.set_has_open_results(true);
  *batch.add_subscriptions()->add_pending_ranges() = ToWire(pending);
  *batch.mutable_subscriptions(0)->add_pass_ranges() = ToWire(routed);
  *snapshot.add_rounds()->mutable_plan()->add_items()->add_ranges() = ToWire(routed);

  const ControlState migrated = *ControlState::ParseSnapshot(snapshot.SerializeAsString());
  const ControlState state = *ControlState::ParseSnapshot(migrated.SerializeSnapshot());
  const wire::Subscription& subscription = *state.FindSubscription(1, 0);
  EXPECT_EQ(state.range_pool.GetSet(subscription.pending_set()), RangeSet(pending));
  EXPECT_EQ(state.range_pool.GetSet(subscription.pass_set()), RangeSet(routed));
  EXPECT_TRUE(state.unrouted_sequences.contains(1));
  const Round& round = *state.FindRound(1);
  EXPECT_EQ(round.range_pool.GetSet(round.plan.items(0).range_set()), RangeSet(routed));
}

TEST(SnapshotTest, LaterFormatVersionIsRefused) {
  wire::ControlSnapshot snapshot;
  snapshot.set_format_version(kControlFormatVersion + 1);
  EXPECT_TRUE(
      ControlState::ParseSnapshot(snapshot.SerializeAsString()).status().IsNotImplemented());
}

TEST(SnapshotTest, RepeatedSubscriptionChangesALoadedStateAsAReplayedOne) {
  ControlState replayed;
  ASSERT_TRUE(RegisterGateway(replayed, {}).ok());
  const uint64_t first_stream_id = uint64_t{1} << kRequestCounterBits;
  wire::BatchRecord& batch = replayed.batches[1];
  batch.set_sequence(1);
  batch.set_has_open_results(true);
  wire::Subscription& complete = *batch.add_subscriptions();
  complete.set_stream_id(first_stream_id);
  complete.set_is_complete(true);
  wire::Subscription& repeated = *batch.add_subscriptions();
  repeated.set_stream_id(first_stream_id + 1);
  replayed.usage.AddBatch(batch);
  for (const uint64_t last_round : {5, 9}) {
    repeated.set_last_round(last_round);
    replayed.UpdateBatchIndexes(1);
  }
  ControlState loaded = *ControlState::ParseSnapshot(replayed.SerializeSnapshot());

  for (const uint64_t answered_round : {5, 9}) {
    wire::RecordProgress progress;
    progress.set_answered_round(answered_round);
    for (ControlState* state : {&replayed, &loaded}) CompleteSubscriptions(*state, progress);
    EXPECT_EQ(replayed.cluster.subscription_revision(), loaded.cluster.subscription_revision());
    EXPECT_EQ(replayed.FindSubscription(1, first_stream_id + 1)->is_complete(),
              answered_round == 9);
  }
}

}  // namespace
}  // namespace buftree
