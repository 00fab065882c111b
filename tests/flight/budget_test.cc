#include "flight/budget.h"

#include <chrono>
#include <deque>

#include <gtest/gtest.h>

#include "sim_runtime/simulator.h"

namespace buftree {
namespace {

using std::chrono::seconds;

constexpr uint64_t kWriter = 2;
constexpr uint64_t kReader = 3;

class BudgetTest : public testing::Test {
 protected:
  // The result is held once the budget has granted it.
  Budget::Reservation& StartReserving(uint64_t owner, size_t amount) {
    const auto reserve = [](Task<Budget::Reservation> task, Budget::Reservation& result) -> Task<> {
      result = co_await task;
    };
    Budget::Reservation& reservation = reservations_.emplace_back();
    scope_.Spawn(reserve(budget_.Reserve(owner, amount), reservation));
    simulator_.RunFor(seconds(1));
    return reservation;
  }

  void ReleaseReservation(Budget::Reservation& reservation) {
    reservation = {};
    simulator_.RunFor(seconds(1));
  }

  Simulator simulator_{1};
  SimulatedRuntime runtime_{simulator_};
  TokenCounts token_counts_{.read_write_count = 1, .read_only_count = 1};
  // kWriter's guarantee is 6, and kReader's is 2.
  Budget budget_{runtime_, token_counts_, /*capacity=*/16, /*guaranteed_total=*/8};
  std::deque<Budget::Reservation> reservations_;
  TaskScope scope_{runtime_};
};

TEST_F(BudgetTest, OnlyOwnerHasExactlyTheCapacityInArrivalOrder) {
  token_counts_ = {};
  Budget::Reservation& first = StartReserving(0, 2);
  Budget::Reservation& large = StartReserving(0, 100);
  const Budget::Reservation& small = StartReserving(0, 1);
  EXPECT_FALSE(large.IsHeld() || small.IsHeld());
  EXPECT_TRUE(first.HasDelayedOthers(seconds(1)));
  ReleaseReservation(first);
  EXPECT_TRUE(large.IsHeld());
  EXPECT_FALSE(small.IsHeld());
  ReleaseReservation(large);
  EXPECT_TRUE(small.IsHeld());
  EXPECT_TRUE(budget_.TryReserve(0, 15));
  EXPECT_FALSE(budget_.TryReserve(0, 16));
}

TEST_F(BudgetTest, OwnerWithinItsGuaranteeNeitherWaitsForAnotherNorDelaysIt) {
  const Budget::Reservation& stalled = StartReserving(kReader, 16);
  for (int index = 0; index < 10; ++index) StartReserving(kReader, 16);
  Budget::Reservation& first = StartReserving(kWriter, 4);
  EXPECT_TRUE(first.IsHeld());
  EXPECT_TRUE(budget_.TryReserve(kWriter, 2));
  EXPECT_FALSE(budget_.TryReserve(kWriter, 3));
  EXPECT_TRUE(stalled.HasDelayedOthers(seconds(1)));
  EXPECT_FALSE(first.HasDelayedOthers(seconds(1)));

  const Budget::Reservation& second = StartReserving(kWriter, 4);
  EXPECT_FALSE(second.IsHeld());
  ReleaseReservation(first);
  EXPECT_TRUE(second.IsHeld());
}

TEST_F(BudgetTest, OnlyTheExcessOverItsGuaranteeCountsAgainstOtherOwners) {
  Budget::Reservation& reader = StartReserving(kReader, 5);
  EXPECT_TRUE(budget_.TryReserve(kWriter, 13));
  EXPECT_FALSE(budget_.TryReserve(kWriter, 14));
  const Budget::Reservation& writer = StartReserving(kWriter, 16);
  EXPECT_FALSE(writer.IsHeld());
  reader.Shrink(2);
  simulator_.RunFor(seconds(1));
  EXPECT_TRUE(writer.IsHeld());
}

TEST_F(BudgetTest, OwnersBeyondTheirGuaranteesAreServedRoundRobin) {
  Budget::Reservation& first = StartReserving(kReader, 16);
  Budget::Reservation& second = StartReserving(kReader, 16);
  const Budget::Reservation& third = StartReserving(kReader, 16);
  Budget::Reservation& writer = StartReserving(kWriter, 16);
  const Budget::Reservation& next_writer = StartReserving(kWriter, 16);
  ReleaseReservation(first);
  ASSERT_TRUE(second.IsHeld());
  ReleaseReservation(second);
  EXPECT_TRUE(writer.IsHeld());
  EXPECT_FALSE(third.IsHeld());
  ReleaseReservation(writer);
  EXPECT_TRUE(third.IsHeld());
  EXPECT_FALSE(next_writer.IsHeld());
}

}  // namespace
}  // namespace buftree
