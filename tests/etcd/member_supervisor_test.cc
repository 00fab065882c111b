#include "etcd/member_supervisor.h"

#include <atomic>
#include <random>
#include <set>

#include "etcd/etcd_cluster.h"
#include "etcd/raft_log.h"

namespace buftree {
namespace {

class MemberSupervisorTest : public testing::Test {
 protected:
  MemberSupervisorTest() {
    cluster_.StartAll();
    AppendThrough(*store_, 10);
  }

  // Ends with all members stopped. Entries 11 to 60 were acknowledged by members 0 and 1 alone, and
  // the directory of member 1 has been rolled back to before them.
  void LeaveLatestEntriesOnlyOnMemberZero() {
    cluster_.KillAll();
    cluster_.SaveDirectory(1);
    cluster_.StartUnsupervised(0);
    cluster_.StartUnsupervised(1);
    AppendThrough(*store_, 60);
    cluster_.KillAll();
    cluster_.RestoreDirectory(1);
  }

  // The read's timeout gives the supervisors several chances to start.
  void ExpectMembersOneAndTwoToWait() {
    cluster_.Start(1);
    cluster_.Start(2);
    EXPECT_FALSE(store_->ReadHead().ok());
    EXPECT_EQ(cluster_.GetEtcdPid(1), std::nullopt);
    EXPECT_EQ(cluster_.GetEtcdPid(2), std::nullopt);
  }

  std::set<uint64_t> GetRaftIds() const {
    const auto response =
        cluster_.CallEtcd<etcd::MemberListResponse>(etcd::kMemberListMethod, etcd::Empty());
    std::set<uint64_t> ids;
    for (const etcd::Member& member : response.members()) ids.insert(member.id());
    return ids;
  }

  EtcdCluster cluster_;
  std::unique_ptr<ControlStore> store_ = cluster_.CreateStore();
};

TEST_F(MemberSupervisorTest, UnsupervisedOldDirectoryLosesAcknowledgedWrites) {
  LeaveLatestEntriesOnlyOnMemberZero();
  cluster_.StartUnsupervised(1);
  cluster_.StartUnsupervised(2);
  ExpectEntries(*store_, 10);
}

TEST_F(MemberSupervisorTest, OldDirectoryWaitsForTheFreshestMember) {
  LeaveLatestEntriesOnlyOnMemberZero();
  ExpectMembersOneAndTwoToWait();
  cluster_.StartAll();
  ExpectEntries(*store_, 60);
}

TEST_F(MemberSupervisorTest, EmptyDirectoryWaitsForTheFreshestMember) {
  LeaveLatestEntriesOnlyOnMemberZero();
  cluster_.EraseDirectory(1);
  ExpectMembersOneAndTwoToWait();
  cluster_.StartAll();
  ExpectEntries(*store_, 60);
}

TEST_F(MemberSupervisorTest, OldDirectoryDoesNotJoinARunningStaleMember) {
  LeaveLatestEntriesOnlyOnMemberZero();
  cluster_.Start(2, EtcdRecovery::kTrustDirectory);
  cluster_.Start(1);
  EXPECT_FALSE(store_->ReadHead().ok());
  EXPECT_EQ(cluster_.GetEtcdPid(1), std::nullopt);
  cluster_.StartAll();
  ExpectEntries(*store_, 60);
}

TEST_F(MemberSupervisorTest, ReplacementRejoinsWithANewRaftId) {
  std::set<uint64_t> all_ids = GetRaftIds();
  cluster_.Kill(0);
  cluster_.EraseDirectory(0);
  AppendThrough(*store_, 20);
  cluster_.StartAll();
  EXPECT_EQ(GetRaftIds().size(), 3);
  all_ids.merge(GetRaftIds());
  EXPECT_EQ(all_ids.size(), 4);

  cluster_.Kill(1);
  AppendThrough(*store_, 30);
  ExpectEntries(*store_, 30);
}

TEST_F(MemberSupervisorTest, RejoinsFromASnapshotAndSurvivesAColdStart) {
  // etcd keeps 5,000 entries after a snapshot, and takes one every 1,000.
  constexpr int kWriterCount = 16;
  constexpr uint64_t kEntryCount = 400;
  cluster_.Kill(2);
  std::vector<std::jthread> writers;
  writers.reserve(kWriterCount);
  for (int writer = 0; writer < kWriterCount; ++writer) {
    writers.emplace_back([&, writer] {
      AppendThrough(*cluster_.CreateStore(std::to_string(writer) + "/"), kEntryCount);
    });
  }
  writers.clear();
  cluster_.StartAll();
  cluster_.KillAll();
  EXPECT_GT(ReadRaftPosition(cluster_.GetDirectory(2) / "etcd")->index, kWriterCount * kEntryCount);

  cluster_.EraseDirectory(0);
  cluster_.StartAll();
  ExpectEntries(*cluster_.CreateStore("15/"), kEntryCount);
}

TEST_F(MemberSupervisorTest, RestartsEtcdThatDiesAlone) {
  const std::optional<int> old_pid = cluster_.GetEtcdPid(1);
  cluster_.SignalEtcd(1, SIGKILL);
  WaitUntil([&] { return cluster_.GetEtcdPid(1).value_or(*old_pid) != old_pid; });
  cluster_.WaitUntilAllVote();
  cluster_.Kill(0);
  ExpectEntries(*store_, 10);
}

TEST_F(MemberSupervisorTest, TrustedDirectoriesFormAQuorumWithoutTheThirdCoordinator) {
  cluster_.KillAll();
  cluster_.Start(0, EtcdRecovery::kTrustDirectory);
  cluster_.Start(1, EtcdRecovery::kTrustDirectory);
  ExpectEntries(*store_, 10);
}

TEST_F(MemberSupervisorTest, TwoLostDirectoriesNeedTheSoleSurvivorOption) {
  // A follower saves its commit index only with a later entry.
  AppendThrough(*cluster_.CreateStore("/other/"), 5);
  cluster_.WaitUntilAllVote();
  cluster_.KillAll();
  cluster_.EraseDirectory(1);
  cluster_.EraseDirectory(2);
  EXPECT_TRUE(MemberSupervisor::Start(cluster_.GetOptions(1), EtcdRecovery::kSoleSurvivor)
                  .status()
                  .IsInvalid());
  cluster_.Start(0);
  ExpectMembersOneAndTwoToWait();

  cluster_.Kill(0);
  cluster_.Start(0, EtcdRecovery::kSoleSurvivor);
  cluster_.WaitUntilAllVote();
  ExpectEntries(*store_, 10);
}

TEST_F(MemberSupervisorTest, RefusesADirectoryInUse) {
  EXPECT_TRUE(IsRefusal(MemberSupervisor::Start(cluster_.GetOptions(0)).status()));
}

// Each step kills a random subset under load, and may interrupt the previous step's rejoin.
TEST_F(MemberSupervisorTest, RandomKillsLoseNoAcknowledgedWrite) {
  std::atomic<uint64_t> acknowledged_index = 10;
  std::jthread writer([&](const std::stop_token& stop_token) {
    while (!stop_token.stop_requested()) {
      const Result<LogHead> head = store_->ReadHead();
      if (!head.ok()) continue;
      ASSERT_GE(head->index, acknowledged_index);
      if (store_->CompareAndAppend(*head, 1, MakeEntry(head->index + 1)).ValueOr(false)) {
        acknowledged_index = head->index + 1;
      }
    }
  });
  std::mt19937 random(GTEST_FLAG_GET(random_seed));
  for (int step = 0; step < 12; ++step) {
    const bool erases_directory = step % 4 == 3;
    if (erases_directory) cluster_.WaitUntilAllVote();
    std::vector<uint32_t> ids = {0, 1, 2};
    std::ranges::shuffle(ids, random);
    ids.resize(1 + random() % 3);
    for (const uint32_t id : ids) cluster_.Kill(id);
    if (erases_directory) cluster_.EraseDirectory(ids.front());
    for (const uint32_t id : ids) cluster_.Start(id);
    const uint64_t previous_index = acknowledged_index;
    WaitUntil([&] { return acknowledged_index > previous_index + 1; });
    std::this_thread::sleep_for(std::chrono::milliseconds(random() % 400));
  }
  cluster_.WaitUntilAllVote();
  writer.request_stop();
  writer.join();
  AppendThrough(*store_, acknowledged_index + 2);
  ExpectEntries(*store_, acknowledged_index + 2);
}

}  // namespace
}  // namespace buftree
