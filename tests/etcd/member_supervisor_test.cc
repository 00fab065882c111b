#include "etcd/member_supervisor.h"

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
  std::set<uint64_t> all_ids = cluster_.GetRaftIds();
  cluster_.Kill(0);
  cluster_.EraseDirectory(0);
  AppendThrough(*store_, 20);
  cluster_.StartAll();
  EXPECT_EQ(cluster_.GetRaftIds().size(), 3);
  all_ids.merge(cluster_.GetRaftIds());
  EXPECT_EQ(all_ids.size(), 4);

  cluster_.Kill(1);
  AppendThrough(*store_, 30);
  ExpectEntries(*store_, 30);
}

TEST_F(MemberSupervisorTest, RejoinsFromASnapshotAndSurvivesAColdStart) {
  cluster_.Kill(2);
  AppendUntilLogIsCompacted(cluster_);
  cluster_.StartAll();
  cluster_.KillAll();
  EXPECT_GT(ReadRaftPosition(cluster_.GetDirectory(2) / "etcd")->index,
            kFillerLogCount * kFillerEntryCount);

  cluster_.EraseDirectory(0);
  cluster_.StartAll();
  ExpectEntries(*cluster_.CreateStore("15/"), kFillerEntryCount);
}

TEST_F(MemberSupervisorTest, RestartsEtcdThatDiesAlone) {
  const std::optional<int> old_pid = cluster_.GetEtcdPid(1);
  cluster_.SignalEtcd(1, SIGKILL);
  WaitUntil([&] { return cluster_.GetEtcdPid(1).value_or(*old_pid) != old_pid; });
  cluster_.WaitUntilAllVote();
  cluster_.Kill(0);
  ExpectEntries(*store_, 10);
}

TEST_F(MemberSupervisorTest, RestartsEtcdThatStallsWhileTheClusterCommits) {
  const std::set<uint64_t> ids = cluster_.GetRaftIds();
  const std::optional<int> old_pid = cluster_.GetEtcdPid(1);
  cluster_.SignalEtcd(1, SIGSTOP);
  AppendThrough(*store_, 20);
  WaitUntil([&] { return cluster_.GetEtcdPid(1).value_or(*old_pid) != old_pid; });
  cluster_.WaitUntilAllVote();
  ExpectEqualMembers(cluster_, 20);
  EXPECT_EQ(cluster_.GetRaftIds(), ids);
}

// The paused process may hold a vote or an acknowledgement that the others no longer remember.
TEST_F(MemberSupervisorTest, NoMemberStartsWithoutAQuorumBesideAnOlderProcess) {
  const std::optional<int> paused_pid = cluster_.GetEtcdPid(0);
  cluster_.SignalEtcd(0, SIGSTOP);
  cluster_.Kill(1);
  cluster_.Kill(2);
  cluster_.StartStoppedMembers();
  WaitUntil([&] { return cluster_.GetEtcdPid(1) || cluster_.GetEtcdPid(2); });
  ASSERT_NE(cluster_.GetEtcdPid(0), paused_pid);
  cluster_.WaitUntilAllVote();
  ExpectEqualMembers(cluster_, 10);
}

TEST_F(MemberSupervisorTest, TrustedDirectoriesFormAQuorumWithoutTheThirdCoordinator) {
  cluster_.KillAll();
  cluster_.Start(0, EtcdRecovery::kTrustDirectory);
  cluster_.Start(1, EtcdRecovery::kTrustDirectory);
  ExpectEntries(*store_, 10);
}

TEST_F(MemberSupervisorTest, TwoLostDirectoriesNeedTheSoleSurvivorOption) {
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

// The survivor has applied the last entry, but its log does not record that entry as committed.
TEST_F(MemberSupervisorTest, MembersAreEqualAfterSoleSurvivorRecovery) {
  uint64_t last_index = 10;
  for (uint32_t survivor_id = 0; survivor_id < 2; ++survivor_id) {
    AppendThrough(*cluster_.CreateMemberStore(survivor_id), last_index += 5);
    // etcd commits its database every 100 ms.
    std::this_thread::sleep_for(std::chrono::milliseconds(300));
    cluster_.KillAll();
    cluster_.EraseDirectory(1 - survivor_id);
    cluster_.EraseDirectory(2);
    cluster_.Start(survivor_id, EtcdRecovery::kSoleSurvivor);
    cluster_.StartAll();
    ExpectEqualMembers(cluster_, last_index);
  }
}

TEST_F(MemberSupervisorTest, IntactDirectoryKeepsItsRaftId) {
  const std::set<uint64_t> ids = cluster_.GetRaftIds();
  for (uint32_t id = 0; id < EtcdCluster::kMemberCount; ++id) {
    cluster_.Kill(id);
    AppendThrough(*store_, 20 + id);
    cluster_.StartAll();
    EXPECT_EQ(cluster_.GetSupervisor(id).GetDamageCount(), 0);
  }
  EXPECT_EQ(cluster_.GetRaftIds(), ids);
}

TEST_F(MemberSupervisorTest, KillDuringARestartAndThenALostDirectoryLoseNothing) {
  cluster_.Kill(0);
  AppendThrough(*store_, 20);
  cluster_.Start(0);
  WaitUntil([&] { return cluster_.GetEtcdPid(0).has_value(); });
  cluster_.Kill(0);
  AppendThrough(*store_, 30);
  cluster_.KillAll();
  cluster_.EraseDirectory(1);
  cluster_.StartAll();
  ExpectEqualMembers(cluster_, 30);
}

TEST_F(MemberSupervisorTest, RefusesADirectoryInUse) {
  EXPECT_TRUE(IsRefusal(MemberSupervisor::Start(cluster_.GetOptions(0)).status()));
}

// The child stands for that of another supervisor, descheduled before it closes its descriptors.
TEST_F(MemberSupervisorTest, KilledMemberRestartsAlthoughAChildInheritedItsDescriptors) {
  const pid_t pid = _Fork();
  ASSERT_GE(pid, 0);
  if (pid == 0) {
    sleep(2);
    // At _exit, ThreadSanitizer would report the parent's threads as leaked.
    kill(getpid(), SIGKILL);
  }
  cluster_.Kill(0);
  cluster_.StartAll();
  ProcessHandle::Open(pid)->Kill();
  ExpectEqualMembers(cluster_, 10);
}

// Each step kills a random subset under load, and may interrupt the previous step's rejoin.
TEST_F(MemberSupervisorTest, RandomKillsLoseNoAcknowledgedWrite) {
  BackgroundWriter writer(cluster_);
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
    writer.WaitForAppends();
    std::this_thread::sleep_for(std::chrono::milliseconds(random() % 400));
  }
  cluster_.WaitUntilAllVote();
  ExpectEqualMembers(cluster_, writer.Stop());
}

}  // namespace
}  // namespace buftree
