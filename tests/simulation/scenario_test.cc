#include "simulation/scenario.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>
#include <spdlog/spdlog.h>

namespace buftree {
namespace {

// Sanitizer builds are several times slower per seed.
#if defined(__SANITIZE_ADDRESS__) || defined(__SANITIZE_THREAD__)
constexpr uint64_t kSeedCount = 6;
#else
constexpr uint64_t kSeedCount = 120;
#endif

class ScenarioTest : public testing::TestWithParam<uint64_t> {
 protected:
  ScenarioTest() { spdlog::set_level(spdlog::level::critical); }
};

TEST_P(ScenarioTest, KeepsEveryPromise) {
  ScenarioReport report = RunScenario(GetParam());
  EXPECT_THAT(report.violations, testing::IsEmpty());
  EXPECT_GT(report.counts["batches"], 0);
  EXPECT_GT(report.counts["exports"], 0);
}

INSTANTIATE_TEST_SUITE_P(Seeds, ScenarioTest, testing::Range<uint64_t>(0, kSeedCount));
// Damage blocks resumed queries, which have rows beyond it. See journal/isolation.md.
INSTANTIATE_TEST_SUITE_P(RegressionSeeds, ScenarioTest, testing::Values(71001568));

// See journal/bugs/unfenced-term-in-random-faults.md. Like most seeds, these run without sanitizers
// only.
#if !defined(__SANITIZE_ADDRESS__) && !defined(__SANITIZE_THREAD__)
INSTANTIATE_TEST_SUITE_P(UnfencedTermSeeds, ScenarioTest, testing::Values(7996, 110015));

TEST(UnfencedTermTest, Seed7792NeedsNoOperator) {
  spdlog::set_level(spdlog::level::critical);
  ScenarioReport report = RunScenario(7792);
  EXPECT_THAT(report.violations, testing::IsEmpty());
  EXPECT_GT(report.counts["batches"], 0);
  EXPECT_GT(report.counts["exports"], 0);
  EXPECT_EQ(report.counts["operator: replaced host"], 0);
  EXPECT_EQ(report.counts["operator: recovered control log"], 0);
}

void ExpectOperatorActions(const HostLoss& loss, uint64_t replacement_count,
                           uint64_t recovery_count) {
  spdlog::set_level(spdlog::level::critical);
  ScenarioReport report = RunHostLossScenario(/*seed=*/3, loss);
  EXPECT_THAT(report.violations, testing::IsEmpty());
  EXPECT_GT(report.counts["batches"], 0);
  EXPECT_GT(report.counts["exports"], 0);
  EXPECT_EQ(report.counts["operator: replaced host"], replacement_count);
  EXPECT_EQ(report.counts["operator: recovered control log"], recovery_count);
  EXPECT_EQ(report.counts["results that were open at a recovery"] > 0, recovery_count > 0);
}

TEST(UnfencedTermTest, ServiceResumesWithoutTheOperator) {
  ExpectOperatorActions({.replication_factor = 2, .host_count = 3}, /*replacement_count=*/0,
                        /*recovery_count=*/0);
}

TEST(UnfencedTermTest, ServiceResumesOnceOneOfTwoAdmittedHostsIsReplaced) {
  ExpectOperatorActions({.replication_factor = 2, .host_count = 2}, /*replacement_count=*/1,
                        /*recovery_count=*/0);
}

TEST(UnfencedTermTest, RecoveryKeepsEveryBatchAfterTwoOfThreeHostsAreDamaged) {
  ExpectOperatorActions({.replication_factor = 3, .host_count = 3, .emptied_host_count = 1},
                        /*replacement_count=*/0, /*recovery_count=*/1);
}
#endif

class DrainScenarioTest : public ScenarioTest {};

TEST_P(DrainScenarioTest, KeepsEveryPromiseWithDrainsDuringUploads) {
  ScenarioReport report = RunScenario(GetParam(), /*has_drains=*/true);
  EXPECT_THAT(report.violations, testing::IsEmpty());
  EXPECT_GT(report.counts["batches"], 0);
}

INSTANTIATE_TEST_SUITE_P(Seeds, DrainScenarioTest, testing::Range<uint64_t>(0, kSeedCount / 3));

class ReaderScenarioTest : public ScenarioTest {};

TEST_P(ReaderScenarioTest, KeepsEveryPromiseWhileQueriesLoseTheirNodes) {
  ScenarioReport report = RunScenario(GetParam(), /*has_drains=*/false, /*has_readers=*/true);
  EXPECT_THAT(report.violations, testing::IsEmpty());
  EXPECT_GT(report.counts["results"], 0);
}

INSTANTIATE_TEST_SUITE_P(Seeds, ReaderScenarioTest, testing::Range<uint64_t>(0, kSeedCount / 6));

class StarvationScenarioTest : public ScenarioTest {};

TEST_P(StarvationScenarioTest, KeepsEveryPromiseWhileNodesLoseTheirSharedWork) {
  ScenarioReport report = RunScenario(GetParam(), /*has_drains=*/false, /*has_readers=*/false,
                                      /*has_starvation=*/true);
  EXPECT_THAT(report.violations, testing::IsEmpty());
  EXPECT_GT(report.counts["batches"], 0);
}

INSTANTIATE_TEST_SUITE_P(Seeds, StarvationScenarioTest,
                         testing::Range<uint64_t>(0, kSeedCount / 6));

TEST(ScenarioReplayTest, SeedDeterminesEveryEvent) {
  spdlog::set_level(spdlog::level::critical);
  const uint64_t trace_hash = RunScenario(7).trace_hash;
  EXPECT_EQ(RunScenario(7).trace_hash, trace_hash);
  EXPECT_NE(RunScenario(8).trace_hash, trace_hash);
}

}  // namespace
}  // namespace buftree
