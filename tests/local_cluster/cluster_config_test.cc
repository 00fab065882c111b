#include "cluster/cluster_config.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "os/files.h"
#include "os/temporary_directory.h"

namespace buftree {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::Pair;

std::vector<uint32_t> GetNodeHosts(const ClusterConfig& config) {
  std::vector<uint32_t> host_indexes;
  host_indexes.reserve(config.nodes.size());
  for (const ProcessConfig& node : config.nodes) host_indexes.push_back(node.host_index);
  return host_indexes;
}

void ExpectInvalid(const std::optional<ClusterConfig>& stored, const LocalClusterOptions& options,
                   const std::string& expected_text) {
  const Status status = ApplyClusterOptions(stored, options).status();
  EXPECT_TRUE(status.IsInvalid()) << expected_text;
  EXPECT_THAT(status.message(), HasSubstr(expected_text));
}

TEST(ClusterConfigTest, DefaultsFollowTheNodeCount) {
  const ClusterConfig small = *ApplyClusterOptions(std::nullopt, {.node_count = 6});
  EXPECT_THAT(GetNodeHosts(small), ElementsAre(0, 1, 2, 3, 0, 1));
  EXPECT_EQ(small.coordinators.size(), 3);
  EXPECT_EQ(small.gateways.size(), 2);
  EXPECT_EQ(small.group_size, 0);

  const ClusterConfig large = *ApplyClusterOptions(std::nullopt, {.node_count = 65});
  EXPECT_EQ(large.gateways.size(), 17);
  EXPECT_EQ(large.group_size, 7);
  EXPECT_EQ(ApplyClusterOptions(std::nullopt, {.node_count = 100})->group_size, 10);
}

TEST(ClusterConfigTest, KeepsStoredValuesAndAddsNodes) {
  const TemporaryDirectory directory;
  ClusterConfig created = *ApplyClusterOptions(
      std::nullopt, {.node_count = 2,
                     .memory_bytes = 64 * kMiB,
                     .disk_requests_per_second = 200,
                     .coordinator_arguments = {"--node-timeout=1s", "--repair-delay=5s"}});
  ASSERT_TRUE(AssignPorts(created).ok());
  ASSERT_TRUE(WriteClusterConfig(directory.path(), created).ok());

  const ClusterConfig grown = *ApplyClusterOptions(
      *ReadClusterConfig(directory.path()),
      {.node_count = 4, .host_count = 3, .coordinator_arguments = {"--node-timeout=2s"}});
  EXPECT_THAT(GetNodeHosts(grown), ElementsAre(0, 1, 2, 0));
  EXPECT_EQ(grown.nodes[1].port, created.nodes[1].port);
  EXPECT_EQ(grown.memory_bytes, 64 * kMiB);
  EXPECT_THAT(grown.node_options, ElementsAre(Pair("--disk-iops", "200")));
  EXPECT_THAT(grown.coordinator_options,
              ElementsAre(Pair("--node-timeout", "2s"), Pair("--repair-delay", "5s")));
  EXPECT_EQ(*ResolveGatewayAddresses(directory.path()), GetFlightAddresses(created));
}

TEST(ClusterConfigTest, RejectsInconsistentOptions) {
  ExpectInvalid(std::nullopt, {}, "--nodes is required");
  ExpectInvalid(std::nullopt, {.node_count = 0}, "--nodes is 0");
  ExpectInvalid(std::nullopt, {.node_count = 1}, "--replication-factor 2");
  ExpectInvalid(std::nullopt, {.node_count = 4, .host_count = 1}, "--hosts is 1");
  ExpectInvalid(std::nullopt, {.node_count = 4, .replication_factor = 0}, "factor is 0");
  ExpectInvalid(std::nullopt, {.node_count = 4, .group_size = 1}, "--group-size is 1");
  ExpectInvalid(std::nullopt, {.node_count = 4, .memory_bytes = kMiB}, "--memory");
  ExpectInvalid(std::nullopt, {.node_count = 4, .node_arguments = {"--speed=1"}}, "--speed");
  ExpectInvalid(std::nullopt, {.node_count = 4, .coordinator_arguments = {"--node-timeout=0"}},
                "--node-timeout");

  const ClusterConfig stored = *ApplyClusterOptions(std::nullopt, {.node_count = 4});
  ExpectInvalid(stored, {.node_count = 3}, "already has 4");
  ExpectInvalid(stored, {.replication_factor = 3}, "created with 2");
  ExpectInvalid(stored, {.group_size = 2}, "created with 0");
}

TEST(ClusterConfigTest, RejectsDamagedFilesAndOtherVersions) {
  const TemporaryDirectory directory;
  for (const char* text : {"", "[1]", R"({"version": 1})", R"({"version": 2})"}) {
    ASSERT_TRUE(ReplaceFile(directory.path() / kClusterConfigFileName, text).ok());
    EXPECT_TRUE(IsCorruption(ReadClusterConfig(directory.path()).status())) << text;
  }
}

TEST(ClusterConfigTest, ResolvesAddressLists) {
  EXPECT_THAT(*ResolveGatewayAddresses("localhost:1,[::1]:2"),
              ElementsAre("localhost:1", "[::1]:2"));
  for (const char* text : {"", "localhost", "localhost:1,", "no/such:1"}) {
    EXPECT_TRUE(ResolveGatewayAddresses(text).status().IsInvalid()) << text;
  }
}

}  // namespace
}  // namespace buftree
