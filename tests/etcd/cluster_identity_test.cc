#include "etcd/cluster_identity.h"

#include <algorithm>

#include "base/status_matchers.h"
#include "control/state.pb.h"
#include "etcd/etcd_cluster.h"

namespace buftree {
namespace {

// Members that never had a supervisor leave directories like those of version 0.2.0.
enum class Origin { kSupervised, kUnsupervised };

class ClusterIdentityTest : public testing::TestWithParam<Origin> {
 protected:
  // Leaves a stopped cluster with `entry_count` entries.
  void CreateCluster(Origin origin, uint64_t entry_count) {
    if (origin == Origin::kSupervised) {
      cluster_.StartAll();
    } else {
      for (uint32_t id = 0; id < EtcdCluster::kMemberCount; ++id) cluster_.StartUnsupervised(id);
    }
    AppendThrough(*store_, entry_count);
    ExpectEqualMembers(cluster_, entry_count);
    cluster_.KillAll();
  }

  void MoveAllDirectoriesAside() {
    for (uint32_t id = 0; id < EtcdCluster::kMemberCount; ++id) {
      cluster_.SaveDirectory(id);
      cluster_.EraseDirectory(id);
    }
  }

  void SwapFirstTwoDirectories() {
    const std::filesystem::path temporary = cluster_.GetDirectory(3);
    std::filesystem::rename(cluster_.GetDirectory(0), temporary);
    std::filesystem::rename(cluster_.GetDirectory(1), cluster_.GetDirectory(0));
    std::filesystem::rename(temporary, cluster_.GetDirectory(1));
  }

  // Runs a copy of the stopped cluster until it has `entry_count` entries. The original is then
  // back in place, and RestoreDirectory puts a directory of the copy there.
  void RunCopy(uint64_t entry_count) {
    for (uint32_t id = 0; id < EtcdCluster::kMemberCount; ++id) cluster_.SaveDirectory(id);
    const uint64_t copied_index = std::max(ReadPosition(0).index, ReadPosition(1).index);
    cluster_.StartAll();
    AppendThrough(*store_, entry_count);
    // A later start records a later index, without the wait of a minute.
    WaitUntil([&] {
      if (SummarizeCommittedLog(cluster_.GetDirectory(2) / "etcd").common_index > copied_index) {
        return true;
      }
      cluster_.Kill(2);
      cluster_.StartAll();
      return false;
    });
    ExpectEqualMembers(cluster_, entry_count);
    cluster_.KillAll();
    for (uint32_t id = 0; id < EtcdCluster::kMemberCount; ++id) cluster_.SwapWithSavedDirectory(id);
  }

  void WriteCheckpoint(uint64_t index) {
    wire::ControlSnapshot snapshot;
    snapshot.set_format_version(2);
    snapshot.mutable_cluster()->set_cluster_id(7);
    const auto store = cluster_.CreateStore("/checkpoints/");
    WaitUntil([&] { return store->WriteCheckpoint({index, snapshot.SerializeAsString()}).ok(); });
  }

  // Leaves a stopped cluster without identities that has 20 entries. The write-ahead log of
  // member 2 has no entry in common with the others'.
  void CreateClusterWithLaggingMember() {
    for (uint32_t id = 0; id < EtcdCluster::kMemberCount; ++id) cluster_.StartUnsupervised(id);
    WriteCheckpoint(1);
    AppendThrough(*store_, 10);
    ExpectEqualMembers(cluster_, 10);
    cluster_.Kill(2);

    // This fills a log file of 64 MB. The put is not executed, so the database stays small.
    etcd::TransactionRequest filler;
    etcd::PutRequest& put = *filler.add_on_failure()->mutable_put();
    put.set_key("filler");
    put.set_value(std::string(256 * kKiB, 'x'));
    for (int count = 0; count < 256; ++count) {
      cluster_.CallEtcd<etcd::Empty>(etcd::kTransactionMethod, filler);
    }
    AppendUntilLogIsCompacted(cluster_);
    WriteCheckpoint(2);
    AppendThrough(*store_, 20);
    cluster_.KillAll();
    // As etcd does two files later.
    for (const uint32_t id : {0, 1}) {
      std::filesystem::remove(cluster_.GetDirectory(id) /
                              "etcd/member/wal/0000000000000000-0000000000000000.wal");
    }
  }

  RaftPosition ReadPosition(uint32_t id) const {
    return *ReadRaftPosition(cluster_.GetDirectory(id) / "etcd");
  }

  // Expects that the other two serve their `entry_count` entries without member 2.
  void ExpectLastMemberIsRefusedAndKept(uint64_t entry_count) {
    const RaftPosition position = ReadPosition(2);
    cluster_.StartStoppedMembers();
    ASSERT_NO_FATAL_FAILURE(ExpectRefusal(2));
    ExpectEntries(*store_, entry_count);
    EXPECT_EQ(ReadPosition(2), position);
  }

  // Fails as soon as the member starts instead.
  void ExpectRefusal(uint32_t id) {
    WaitUntil([&] { return cluster_.IsRefused(id) || cluster_.GetEtcdPid(id); });
    ASSERT_TRUE(cluster_.IsRefused(id));
  }

  EtcdCluster cluster_;
  std::unique_ptr<ControlStore> store_ = cluster_.CreateStore();
};

INSTANTIATE_TEST_SUITE_P(Origins, ClusterIdentityTest,
                         testing::Values(Origin::kSupervised, Origin::kUnsupervised));

TEST_P(ClusterIdentityTest, LongerLogOfAnEarlierClusterIsRefusedAndKept) {
  CreateCluster(GetParam(), 200);
  MoveAllDirectoriesAside();
  CreateCluster(Origin::kSupervised, 10);
  cluster_.RestoreDirectory(2);
  const RaftPosition position = *ReadRaftPosition(cluster_.GetDirectory(2) / "etcd");
  cluster_.StartStoppedMembers();
  ASSERT_NO_FATAL_FAILURE(ExpectRefusal(2));
  ExpectEntries(*store_, 10);
  cluster_.Kill(2);
  EXPECT_THAT(MemberSupervisor::Start(cluster_.GetOptions(2), EtcdRecovery::kTrustDirectory),
              IsInvalidWith("another cluster"));
  EXPECT_EQ(*ReadRaftPosition(cluster_.GetDirectory(2) / "etcd"), position);

  std::filesystem::remove_all(cluster_.GetDirectory(2) / "etcd");
  cluster_.StartAll();
  ExpectEqualMembers(cluster_, 10);
}

TEST_F(ClusterIdentityTest, ClustersAtTheSameAddressesHaveDifferentRaftIds) {
  cluster_.StartAll();
  const std::set<uint64_t> earlier_ids = cluster_.GetRaftIds();
  cluster_.KillAll();
  for (uint32_t id = 0; id < EtcdCluster::kMemberCount; ++id) {
    std::filesystem::remove_all(cluster_.GetDirectory(id) / "etcd");
  }
  cluster_.StartAll();
  for (const uint64_t id : cluster_.GetRaftIds()) EXPECT_FALSE(earlier_ids.contains(id));
}

// Member 1 has written the initial membership, with a token that coordinator 0 has forgotten.
TEST_P(ClusterIdentityTest, InterruptedFoundingContinuesWithItsToken) {
  for (const uint32_t id : {0, 2}) cluster_.StartWithoutEtcd(id);
  if (GetParam() == Origin::kSupervised) {
    cluster_.Start(1);
  } else {
    cluster_.StartUnsupervised(1);
  }
  WaitUntil([&] { return ReadPosition(1).term == kBootstrapTerm; });
  cluster_.KillAll();
  cluster_.StartAll();
  AppendThrough(*store_, 5);
  ExpectEqualMembers(cluster_, 5);
  EXPECT_EQ(cluster_.GetSupervisor(1).GetDamageCount(), 0);
}

TEST_F(ClusterIdentityTest, ClustersWithoutIdentitiesAreToldApart) {
  CreateCluster(Origin::kUnsupervised, 200);
  MoveAllDirectoriesAside();
  CreateCluster(Origin::kUnsupervised, 10);
  cluster_.RestoreDirectory(2);
  ExpectLastMemberIsRefusedAndKept(10);
}

TEST_F(ClusterIdentityTest, LaggingMemberWithoutAnIdentityJoinsBesideAnEmptyOne) {
  CreateClusterWithLaggingMember();
  cluster_.EraseDirectory(1);
  cluster_.StartAll();
  ExpectEqualMembers(cluster_, 20);
}

TEST_F(ClusterIdentityTest, LongerLogOfADivergedCopyIsRefusedAndKept) {
  CreateCluster(Origin::kSupervised, 10);
  RunCopy(300);
  CreateCluster(Origin::kSupervised, 20);
  cluster_.RestoreDirectory(2);
  ExpectLastMemberIsRefusedAndKept(20);
}

TEST_F(ClusterIdentityTest, ShorterLogOfADivergedCopyDoesNotJoinARunningCluster) {
  CreateCluster(Origin::kSupervised, 10);
  RunCopy(20);
  cluster_.StartAll();
  AppendThrough(*store_, 300);
  ExpectEqualMembers(cluster_, 300);
  cluster_.Kill(2);
  cluster_.RestoreDirectory(2);
  ExpectLastMemberIsRefusedAndKept(300);
}

TEST_F(ClusterIdentityTest, LogOfACopyThatContinuesTheOriginalsIsRefused) {
  CreateCluster(Origin::kSupervised, 10);
  RunCopy(20);
  cluster_.RestoreDirectory(2);
  cluster_.StartStoppedMembers();
  ASSERT_NO_FATAL_FAILURE(ExpectRefusal(2));
  cluster_.Kill(2);
  cluster_.EraseDirectory(2);
  cluster_.StartAll();
  ExpectEqualMembers(cluster_, 10);
}

TEST_P(ClusterIdentityTest, OriginalDirectoriesReturnOneAtATime) {
  CreateCluster(GetParam(), 10);
  MoveAllDirectoriesAside();
  cluster_.StartAll();
  AppendThrough(*store_, 50);
  cluster_.Kill(0);
  cluster_.RestoreDirectory(0);
  cluster_.Start(0);
  ASSERT_NO_FATAL_FAILURE(ExpectRefusal(0));

  cluster_.Kill(0);
  cluster_.Kill(1);
  cluster_.RestoreDirectory(1);
  cluster_.StartStoppedMembers();
  WaitUntil([&] { return cluster_.IsRefused(2); });
  ExpectEntries(*store_, 10);

  cluster_.Kill(2);
  cluster_.RestoreDirectory(2);
  cluster_.StartAll();
  ExpectEqualMembers(cluster_, 10);
}

TEST_P(ClusterIdentityTest, SwappedDirectoriesAreRefused) {
  CreateCluster(GetParam(), 10);
  SwapFirstTwoDirectories();
  if (GetParam() == Origin::kSupervised) {
    EXPECT_THAT(MemberSupervisor::Start(cluster_.GetOptions(0)),
                IsInvalidWith("is the directory of coordinator 1, but --id is 0"));
  } else {
    cluster_.StartStoppedMembers();
    WaitUntil([&] { return cluster_.IsRefused(0) || cluster_.IsRefused(1); });
    cluster_.KillAll();
  }
  SwapFirstTwoDirectories();
  cluster_.StartAll();
  ExpectEqualMembers(cluster_, 10);
}

TEST_F(ClusterIdentityTest, DirectoriesWithoutAnIdentityJoinOneAtATime) {
  for (uint32_t id = 0; id < EtcdCluster::kMemberCount; ++id) cluster_.StartUnsupervised(id);
  AppendThrough(*store_, 10);
  ExpectEqualMembers(cluster_, 10);
  const std::set<uint64_t> raft_ids = cluster_.GetRaftIds();
  HedgedClient etcd(cluster_.GetEndpoints());
  for (uint32_t id = 0; id < EtcdCluster::kMemberCount; ++id) {
    cluster_.Kill(id);
    cluster_.Start(id);
    WaitUntil([&] {
      return cluster_.GetSupervisor(id).IsVoter() &&
             ReadClusterIdentity(etcd).ValueOr(ClusterIdentity{}).id != 0;
    });
  }
  cluster_.WaitUntilAllVote();
  EXPECT_EQ(cluster_.GetRaftIds(), raft_ids);
}

}  // namespace
}  // namespace buftree
