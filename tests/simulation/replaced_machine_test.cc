// A machine that boots again after another one has taken its ids.

#include <chrono>
#include <cstdint>

#include "simulation/cluster_fixture.h"

namespace buftree {
namespace {

using std::chrono::seconds;

class ReplacedMachineTest : public ClusterFixture {
 protected:
  static constexpr uint32_t kReplacedId = 1;
  static constexpr uint32_t kNewHost = 7;
  static constexpr uint64_t kNewMachineId = 2;

  void SetUp() override {
    StartCluster();
    SubmitUntilSaved(MakeInserts(0, kKeyCount));
    WaitForRepair();
  }

  // Returns the replacement, once the directory of `process` is outdated.
  Process& ReplaceProcess(Process& process, uint32_t host, uint64_t machine_id = 0) {
    cluster_->KillProcess(process);
    Process& replacement = cluster_->AddProcess(process.role, process.id);
    replacement.host = host;
    replacement.machine_id = machine_id;
    replacement.address = "replacement:1";
    cluster_->StartProcess(replacement);
    WaitForStatus([&](const Json& status) { return IsUp(status, replacement); });
    SubmitUntilSaved(MakeInserts(0, kKeyCount));
    WaitForRepair();
    RunFor(seconds(10));
    return replacement;
  }

  static bool IsUp(const Json& status, const Process& process) {
    return std::ranges::any_of(status["processes"], [&](const Json& entry) {
      return entry["address"] == process.address && entry["state"] == "up";
    });
  }

  void ExpectToStayUp(const Process& process) {
    const uint64_t start_count = process.start_count;
    for (int count = 0; count < 100; ++count) {
      RunFor(std::chrono::milliseconds(100));
      const Json status = GetStatus();
      ASSERT_TRUE(IsUp(status, process));
      ASSERT_EQ(status["underreplicated_shard_count"], 0);
    }
    EXPECT_EQ(process.start_count, start_count);
  }

  void ExpectToReturnAfterDowntime(Process& replacement, Process& old_node) {
    cluster_->KillProcess(replacement);
    cluster_->StartProcess(old_node);
    RunFor(seconds(8));
    EXPECT_EQ(CountNodes(GetStatus(), "down"), 1);
    cluster_->StartProcess(replacement);
    WaitForStatus([&](const Json& status) { return IsUp(status, replacement); });
    ReadTable();
  }
};

TEST_F(ReplacedMachineTest, OldNodeDoesNotEvictAReplacementWithTheSameHostName) {
  Process& old_node = GetNode(kReplacedId);
  Process& replacement = ReplaceProcess(old_node, old_node.host);
  cluster_->StartProcess(old_node);
  ExpectToStayUp(replacement);
  ExpectToReturnAfterDowntime(replacement, old_node);
}

TEST_F(ReplacedMachineTest, OldNodeIsNotAdmittedWhileItsReplacementIsDown) {
  Process& old_node = GetNode(kReplacedId);
  ExpectToReturnAfterDowntime(ReplaceProcess(old_node, kNewHost), old_node);
}

TEST_F(ReplacedMachineTest, OldNodeWithADamagedTreeIsNotAdmitted) {
  Process& old_node = GetNode(kReplacedId);
  Process& replacement = ReplaceProcess(old_node, kNewHost);
  old_node.disk.FlipBit("tree-manifest", 0);
  ExpectToReturnAfterDowntime(replacement, old_node);
}

TEST_F(ReplacedMachineTest, OldNodeIsNotAdmittedWhileAReplacementWithTheSameHostNameIsDown) {
  Process& old_node = GetNode(kReplacedId);
  Process& replacement = ReplaceProcess(old_node, old_node.host, kNewMachineId);
  cluster_->KillProcess(replacement);
  cluster_->StartProcess(old_node);
  RunFor(seconds(20));
  EXPECT_FALSE(IsUp(GetStatus(), old_node));
  ExpectToReturnAfterDowntime(replacement, old_node);
}

TEST_F(ReplacedMachineTest, EmptyDirectoryIsAdmittedOnlyOnceTheNodeIsDown) {
  Process& old_node = GetNode(kReplacedId);
  Process& replacement = ReplaceProcess(old_node, kNewHost);
  old_node.disk.Wipe();
  cluster_->StartProcess(old_node);
  ExpectToStayUp(replacement);
  cluster_->KillProcess(replacement);
  WaitForStatus([&](const Json& status) { return IsUp(status, old_node); });
  ReadEveryCopy();
}

TEST_F(ReplacedMachineTest, MachineIdIsRegisteredOnlyAsAKeyedHash) {
  ControlState state;
  for (const std::string& entry : log_entries_) ASSERT_TRUE(ApplyEntry(state, entry).ok());
  EXPECT_EQ(state.nodes.at(0).process().machine_id(), 0);
  // The hash of the id 1 by Python's hmac module. Stored records are compared with such values.
  EXPECT_EQ(state.nodes.at(0).process().keyed_machine_id(), 2407333918238423224ULL);
}

TEST_F(ReplacedMachineTest, OldGatewayDoesNotEvictItsReplacement) {
  Process& old_gateway = cluster_->GetProcess(Role::kGateway, kReplacedId);
  const Process& replacement = ReplaceProcess(old_gateway, kNewHost);
  cluster_->StartProcess(old_gateway);
  ExpectToStayUp(replacement);
}

TEST_F(ReplacedMachineTest, OldGatewayDoesNotEvictAReplacementWithTheSameHostName) {
  Process& old_gateway = cluster_->GetProcess(Role::kGateway, kReplacedId);
  const Process& replacement = ReplaceProcess(old_gateway, old_gateway.host, kNewMachineId);
  cluster_->StartProcess(old_gateway);
  ExpectToStayUp(replacement);
}

}  // namespace
}  // namespace buftree
