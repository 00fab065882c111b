#include "coordinator/admission/repair_pacer.h"

#include <chrono>

#include <gtest/gtest.h>

namespace buftree {
namespace {

class RepairPacerTest : public testing::Test {
 protected:
  RepairPacerTest() {
    cluster_.set_replication_factor(2);
    cluster_.set_insert_limit_bytes(10'000);
    std::ignore = Copy(0);
  }

  std::optional<RepairLimits> Copy(uint64_t byte_count,
                                   Duration duration = std::chrono::seconds(1)) {
    progress_.backfilled_bytes += byte_count;
    return pacer_.ComputeLimits(cluster_, {{0, progress_}}, now_ += duration);
  }

  wire::ClusterRecord cluster_;
  RepairProgress progress_{.unrepaired_bytes = 4000};
  RepairPacer pacer_;
  Time now_{};
};

TEST_F(RepairPacerTest, AdmitsHalfOfTheFreeSpaceAndThenInProportionToTheCopies) {
  const RepairLimits limits = Copy(1).value_or(RepairLimits());
  EXPECT_EQ(limits.max_bytes, 8000);
  EXPECT_EQ(limits.paced_bytes, 4000);
  cluster_.set_committed_bytes(4000);
  EXPECT_EQ(Copy(0).value_or(RepairLimits()).paced_bytes, 4000);
  EXPECT_EQ(Copy(1000).value_or(RepairLimits()).paced_bytes, 5000);
}

TEST_F(RepairPacerTest, SetsNoLimitUnlessARepairProgresses) {
  EXPECT_FALSE(Copy(0));
  EXPECT_TRUE(Copy(1));
  EXPECT_FALSE(Copy(0, std::chrono::minutes(1)));
  progress_.unrepaired_bytes = 0;
  EXPECT_FALSE(Copy(1));
}

TEST_F(RepairPacerTest, InsertsStillWaitForSpaceRightAfterTheLastCopy) {
  EXPECT_TRUE(Copy(1));
  progress_.unrepaired_bytes = 0;
  EXPECT_EQ(Copy(1).value_or(RepairLimits()).paced_bytes, UINT64_MAX);
  EXPECT_FALSE(Copy(1, std::chrono::minutes(1)));
}

}  // namespace
}  // namespace buftree
