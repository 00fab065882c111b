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

void AddProcesses(nlohmann::json& status, const std::string& role,
                  const std::vector<std::string>& hosts, const nlohmann::json& counters) {
  for (size_t id = 0; id < hosts.size(); ++id) {
    status["processes"].push_back(
        {{"role", role}, {"id", id}, {"host", hosts[id]}, {"state", "up"}, {"counters", counters}});
  }
}

TEST(ClusterHealthTest, HostWithoutWhichNoCoordinatorCommitsIsAProblem) {
  const auto assess_health = [](const std::vector<std::string>& hosts, const char* counter) {
    nlohmann::json status = MakeHealthyStatus();
    AddProcesses(status, "coordinator", hosts, {{counter, 1}});
    return AssessHealth(status);
  };
  EXPECT_EQ(assess_health({"a", "b", "c"}, "is_etcd_voter").state, "healthy");
  const Health health = assess_health({"a", "a", "c"}, "is_etcd_voter");
  EXPECT_EQ(health.state, "no spare host");
  EXPECT_THAT(health.problems,
              testing::ElementsAre("no batch commits while host a is down, because it runs "
                                   "coordinator0, coordinator1"));
  // With an external etcd, one coordinator suffices.
  EXPECT_EQ(assess_health({"a", "a", "c"}, "can_read_etcd").state, "healthy");
  EXPECT_EQ(assess_health({"a", "a", "a"}, "can_read_etcd").state, "no spare host");
}

TEST(ClusterHealthTest, GatewaysOnOneHostAreAWarning) {
  nlohmann::json status = MakeHealthyStatus();
  AddProcesses(status, "gateway", {"a", "a"}, nlohmann::json::object());
  EXPECT_THAT(AssessHealth(status).warnings,
              testing::ElementsAre("all running gateways are on host a"));
  status["processes"].back()["host"] = "b";
  EXPECT_THAT(AssessHealth(status).warnings, testing::IsEmpty());
}

TEST(ClusterHealthTest, DifferenceOfReplicasNamesTheNodesThatAreDown) {
  nlohmann::json status = MakeHealthyStatus();
  status["processes"].push_back({{"role", "node"}, {"id", 1}, {"state", "down"}});
  EXPECT_THAT(AssessHealth(status).problems,
              testing::Each(testing::Not(testing::HasSubstr("one"))));
  status["processes"][0]["counters"]["differing_bytes"] = 1;
  EXPECT_THAT(AssessHealth(status).problems,
              testing::Contains(testing::EndsWith("one of: node0, or one that is down: node1")));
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
