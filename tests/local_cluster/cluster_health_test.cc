#include "cluster/cluster_health.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>
#include <nlohmann/json.hpp>

namespace buftree {
namespace {

TEST(ClusterHealthTest, NodeThatVerifiesADamagedDiskIsAProblem) {
  nlohmann::json status = nlohmann::json::parse(R"({
    "is_halted": false, "is_ready": true, "is_disk_space_low": false, "late_batch_count": 0,
    "available_host_count": 3, "replication_factor": 2, "tables": [],
    "processes": [{"role": "node", "id": 0, "host": "host0", "state": "up",
                   "counters": {"unverified_bytes": 0}}]
  })");
  EXPECT_THAT(AssessHealth(status).problems, testing::IsEmpty());
  status["processes"][0]["counters"]["unverified_bytes"] = 1;
  EXPECT_THAT(AssessHealth(status).problems,
              testing::ElementsAre("verifying a damaged disk: node0"));
}

}  // namespace
}  // namespace buftree
