#include "simulation/fence_fault_model.h"

#include <chrono>
#include <optional>

#include <gtest/gtest.h>

namespace buftree {
namespace {

using std::chrono::seconds;

constexpr Duration kRepairDelay = seconds(10);

// Has one node on each host, and all begin as members.
class FenceFaultModelTest : public testing::Test {
 protected:
  void StartModel(uint32_t replication_factor, uint32_t host_count) {
    ClusterShape shape{.host_count = host_count};
    shape.coordinator.replication_factor = replication_factor;
    shape.coordinator.repair_delay = kRepairDelay;
    model_.emplace(shape);
    state_.nodes.clear();
    for (NodeId node = 0; node < host_count; ++node) {
      state_.nodes[node].set_state(wire::NODE_STATE_UP);
      state_.nodes[node].set_mode(wire::NODE_MODE_ACTIVE);
      state_.nodes[node].set_holder_state(wire::HOLDER_STATE_MEMBER);
    }
    model_->RecordEntry(state_, {}, Time());
  }

  void RemoveMember(NodeId node, Time time, const InjectedFaults& faults = {}) {
    state_.nodes[node].set_state(wire::NODE_STATE_DOWN);
    state_.nodes[node].set_holder_state(wire::HOLDER_STATE_OUTSIDE);
    model_->RecordEntry(state_, faults, time);
  }

  bool IsExceededWithoutHost0() const {
    return model_->IsExceeded({.damaged_hosts = {0}, .destroyed_host = 0});
  }

  ControlState state_;
  std::optional<FenceFaultModel> model_;
};

TEST_F(FenceFaultModelTest, TwoCopiesTolerateOneFaultyHostUnlessOneOfTwoIsDestroyed) {
  StartModel(2, 3);
  EXPECT_FALSE(IsExceededWithoutHost0());
  StartModel(2, 2);
  EXPECT_FALSE(model_->IsExceeded({}));
  EXPECT_FALSE(model_->IsExceeded({.damaged_hosts = {0}}));
  EXPECT_TRUE(IsExceededWithoutHost0());
}

TEST_F(FenceFaultModelTest, ThreeCopiesTolerateTwoFaultyHostsOnlyAmongFourOrMore) {
  for (const uint32_t host_count : {3, 4, 5}) {
    StartModel(3, host_count);
    EXPECT_FALSE(IsExceededWithoutHost0());
    EXPECT_EQ(model_->IsExceeded({.damaged_hosts = {0, 1}}), host_count == 3);
    EXPECT_EQ(model_->IsExceeded({.damaged_hosts = {0, 1}, .destroyed_host = 0}), host_count == 3);
  }
}

TEST_F(FenceFaultModelTest, SpareHostIsExpectedUntilTheRepairDelay) {
  StartModel(2, 4);
  RemoveMember(3, seconds(1));
  RemoveMember(2, seconds(1));
  EXPECT_FALSE(IsExceededWithoutHost0());
  RemoveMember(2, seconds(1) + kRepairDelay);
  EXPECT_TRUE(IsExceededWithoutHost0());
}

TEST_F(FenceFaultModelTest, OnlyARequestedDrainRemovesAMember) {
  StartModel(2, 3);
  state_.nodes[2].set_mode(wire::NODE_MODE_DRAINING);
  RemoveMember(2, seconds(1));
  EXPECT_FALSE(IsExceededWithoutHost0());
  RemoveMember(2, seconds(1), {.drained_nodes = {2}});
  EXPECT_TRUE(IsExceededWithoutHost0());
}

}  // namespace
}  // namespace buftree
