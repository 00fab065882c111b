#include "cluster/cluster_health.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>
#include <nlohmann/json.hpp>

namespace buftree {
namespace {

nlohmann::json MakeHealthyStatus() {
  return nlohmann::json::parse(R"({
    "is_halted": false, "is_ready": true, "is_disk_space_low": false, "late_batch_count": 0,
    "available_host_count": 3, "replication_factor": 2, "tables": [],
    "processes": [{"role": "node", "id": 0, "host": "host0", "state": "up",
                   "counters": {"unverified_bytes": 0}}]
  })");
}

TEST(ClusterHealthTest, StalledNodeIsAProblem) {
  nlohmann::json status = MakeHealthyStatus();
  status["processes"][0]["stall"] = "none";
  EXPECT_EQ(AssessHealth(status).state, "healthy");
  status["processes"][0]["stall"] = "rounds";
  EXPECT_EQ(AssessHealth(status).state, "degraded");
  EXPECT_EQ(SummarizeProblems(status), "applies no rounds: node0");
  status["processes"][0]["stall"] = "checkpoints";
  EXPECT_EQ(SummarizeProblems(status), "cannot checkpoint on its full disk: node0");
}

TEST(ClusterHealthTest, ClosedPortIsAProblem) {
  nlohmann::json status = MakeHealthyStatus();
  status["processes"][0]["is_port_closed"] = true;
  EXPECT_EQ(AssessHealth(status).state, "degraded");
  EXPECT_EQ(SummarizeProblems(status), "answers no call to its port: node0");
}

TEST(ClusterHealthTest, NodeThatVerifiesADamagedDiskIsAProblem) {
  nlohmann::json status = MakeHealthyStatus();
  EXPECT_THAT(AssessHealth(status).problems, testing::IsEmpty());
  status["processes"][0]["counters"]["unverified_bytes"] = 1;
  EXPECT_THAT(AssessHealth(status).problems,
              testing::ElementsAre("verifying a damaged disk: node0"));
}

}  // namespace
}  // namespace buftree
