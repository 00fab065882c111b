// Lost, old and damaged directories of real etcd members.

#include <fstream>
#include <functional>
#include <random>

#include "etcd/etcd_cluster.h"
#include "etcd/member_directory.h"
#include "etcd/system_call_blocker.h"

namespace buftree {
namespace {

constexpr uint32_t kMemberCount = EtcdCluster::kMemberCount;

void FlipBit(const std::filesystem::path& path, size_t offset, int bit_index = 0) {
  std::fstream file(path, std::ios::in | std::ios::out | std::ios::binary);
  file.seekg(static_cast<std::streamoff>(offset));
  const auto byte = static_cast<char>(file.get() ^ (1 << bit_index));
  file.seekp(static_cast<std::streamoff>(offset));
  ASSERT_TRUE(file.put(byte).flush()) << path;
}

// Flips a bit at `offset` from the start of every copy of `pattern`, and returns their number.
int FlipMatches(const std::filesystem::path& path, const std::string& pattern, size_t offset) {
  const std::string contents = *ReadWholeFile(path);
  int match_count = 0;
  for (size_t start = contents.find(pattern); start != std::string::npos;
       start = contents.find(pattern, start + 1), ++match_count) {
    FlipBit(path, start + offset);
  }
  return match_count;
}

class DirectoryFaultTest : public testing::Test {
 protected:
  DirectoryFaultTest() {
    cluster_.StartAll();
    AppendThrough(*store_, 30);
    for (uint32_t id = 0; id < kMemberCount; ++id) {
      WaitUntil([&] { return ReadWholeFile(GetDatabasePath(id))->contains(MakeEntry(30)); });
    }
    head_value_ = ReadValue("/test/head");
  }

  std::filesystem::path GetDatabasePath(uint32_t id) const {
    return cluster_.GetDirectory(id) / "etcd/member/snap/db";
  }

  std::filesystem::path GetLogPath(uint32_t id) const {
    return cluster_.GetDirectory(id) / "etcd/member/wal/0000000000000000-0000000000000000.wal";
  }

  bool HasFile(uint32_t id, const std::string& name) const {
    return PathExists(cluster_.GetDirectory(id) / name);
  }

  std::string ReadValue(const std::string& key) const {
    etcd::KeyRange range;
    range.set_key(key);
    return cluster_.CallEtcd<etcd::RangeResponse>(etcd::kRangeMethod, range).pairs(0).value();
  }

  void DamageHead(uint32_t id) const {
    ASSERT_GT(FlipMatches(GetDatabasePath(id), head_value_, 9), 0);
  }

  // The damaged member is listed first.
  std::unique_ptr<ControlStore> CreateCheckingStore() const {
    return CreateEtcdControlStore(
        {.endpoints = cluster_.GetEndpoints(), .key_prefix = "/test/", .asks_second_member = true});
  }

  void ExpectRebuildOf(uint32_t damaged_id, uint64_t last_index) const {
    WaitUntil([&] { return cluster_.GetSupervisor(damaged_id).GetDamageCount() > 0; });
    WaitUntil([&] { return !cluster_.GetSupervisor(damaged_id).NeedsRebuild(); });
    cluster_.WaitUntilAllVote();
    ExpectEqualMembers(cluster_, last_index);
    for (uint32_t id = 0; id < kMemberCount; ++id) {
      EXPECT_EQ(cluster_.GetSupervisor(id).GetDamageCount(), id == damaged_id ? 1 : 0);
      EXPECT_FALSE(HasFile(id, "etcd.previous"));
    }
  }

  EtcdCluster cluster_;
  std::unique_ptr<ControlStore> store_ = cluster_.CreateStore();
  std::string head_value_;
};

TEST_F(DirectoryFaultTest, DamagedHeadIsRebuiltBeforeItsMemberIsVerified) {
  cluster_.KillAll();
  DamageHead(0);
  cluster_.StartAll();
  EXPECT_EQ(cluster_.GetSupervisor(0).GetDamageCount(), 1);
  ExpectRebuildOf(0, 30);
}

TEST_F(DirectoryFaultTest, DamageToARunningMemberIsRebuilt) {
  cluster_.SignalEtcd(1, SIGSTOP);
  DamageHead(1);
  cluster_.SignalEtcd(1, SIGCONT);
  AppendThrough(*store_, 40);
  ExpectRebuildOf(1, 40);
}

TEST_F(DirectoryFaultTest, FreshestMemberThatCrashesIsRebuilt) {
  cluster_.Kill(2);
  AppendThrough(*store_, 40);
  cluster_.KillAll();
  std::filesystem::resize_file(GetDatabasePath(0), 100);
  cluster_.StartAll();
  ExpectRebuildOf(0, 40);
}

TEST_F(DirectoryFaultTest, DamagedMemberStopsAndKeepsItsFilesWithoutAQuorum) {
  cluster_.KillAll();
  DamageHead(0);
  cluster_.Start(0, EtcdRecovery::kTrustDirectory);
  cluster_.Start(1, EtcdRecovery::kTrustDirectory);
  WaitUntil([&] { return cluster_.GetSupervisor(0).NeedsRebuild() && !cluster_.GetEtcdPid(0); });
  EXPECT_FALSE(cluster_.GetSupervisor(0).IsVoter());
  EXPECT_TRUE(PathExists(GetDatabasePath(0)));
  cluster_.Start(2);
  ExpectRebuildOf(0, 30);
}

// Unlike a paused member, it still answers that it has a leader.
void ExpectNoVoterWhileBlocked(EtcdCluster& cluster, uint32_t system_call) {
  cluster.Kill(0);
  SystemCallBlocker blocker(system_call, [&] { cluster.Start(0); });
  const MemberSupervisor& supervisor = cluster.GetSupervisor(0);
  WaitUntil([&] { return supervisor.IsVoter(); });
  blocker.SetBlocking(true);
  WaitUntil([&] { return !supervisor.IsVoter() && !supervisor.IsLeader(); });
  blocker.SetBlocking(false);
  WaitUntil([&] { return supervisor.IsVoter(); });
  cluster.Kill(0);
}

TEST_F(DirectoryFaultTest, MemberIsNoVoterWhileItsDiskHangs) {
  ExpectNoVoterWhileBlocked(cluster_, SYS_fdatasync);
}

// The supervisor reads the database's inode number before each poll of etcd.
TEST_F(DirectoryFaultTest, MemberIsNoVoterWhileItsSupervisorIsBlocked) {
  ExpectNoVoterWhileBlocked(cluster_, SYS_newfstatat);
}

TEST_F(DirectoryFaultTest, ClientLeavesAMemberWhoseHeadFailsItsChecksum) {
  cluster_.KillAll();
  DamageHead(0);
  for (uint32_t id = 0; id < kMemberCount; ++id) cluster_.StartUnsupervised(id);
  WaitUntil([&] { return IsCorruption(cluster_.CreateMemberStore(0)->ReadHead().status()); });
  EXPECT_EQ(RetryUntilOk([&] { return cluster_.CreateStore()->ReadHead(); }).index, 30);
  EXPECT_TRUE(cluster_.CreateStore()->CompareAndAppend({1, 30}, 1, MakeEntry(31)).ValueOr(true));
  AppendThrough(*cluster_.CreateStore(), 35);
}

// The member's values pass their checksums, but it finds no head, so every comparison fails.
TEST_F(DirectoryFaultTest, ClientLeavesAMemberThatHasDiverged) {
  cluster_.KillAll();
  ASSERT_GT(FlipMatches(GetDatabasePath(0), "/test/head", 7), 0);
  for (uint32_t id = 0; id < kMemberCount; ++id) cluster_.StartUnsupervised(id);
  ASSERT_EQ(RetryUntilOk([&] { return cluster_.CreateMemberStore(0)->ReadHead(); }).index, 0);
  EXPECT_EQ(RetryUntilOk([&] { return CreateCheckingStore()->ReadHead(); }).index, 30);
  EXPECT_TRUE(CreateCheckingStore()->CompareAndAppend({1, 30}, 1, MakeEntry(31)).ValueOr(true));
  AppendThrough(*CreateCheckingStore(), 35);
  EXPECT_EQ(RetryUntilOk([&] { return CreateCheckingStore()->ReadEntries(31); }).size(), 5);

  cluster_.KillAll();
  cluster_.StartAll();
  ExpectRebuildOf(0, 35);
}

// Members 0 and 2 have the same damage, and member 1 is intact.
class SharedDamageTest : public DirectoryFaultTest {
 protected:
  // Ends with all members stopped.
  void AppendWithoutMemberOne(uint64_t last_index) {
    cluster_.KillAll();
    cluster_.StartUnsupervised(0);
    cluster_.StartUnsupervised(2);
    AppendThrough(*store_, last_index);
    cluster_.KillAll();
  }

  void ExpectRecovery(uint64_t last_index) const {
    WaitUntil([&] { return !cluster_.GetSupervisor(0).NeedsRebuild(); });
    cluster_.WaitUntilAllVote();
    ExpectEqualMembers(cluster_, last_index);
    EXPECT_EQ(cluster_.GetSupervisor(1).GetDamageCount(), 0);
  }
};

TEST_F(SharedDamageTest, SnapshotOfADamagedLeaderLosesNothing) {
  cluster_.KillAll();
  cluster_.StartUnsupervised(0);
  cluster_.StartUnsupervised(1);
  AppendUntilLogIsCompacted(cluster_);
  cluster_.KillAll();
  ASSERT_GT(FlipMatches(GetDatabasePath(0), MakeEntry(30), 0), 0);
  AppendWithoutMemberOne(60);
  ASSERT_TRUE(ReadWholeFile(GetDatabasePath(2))->contains("dntry 30"));

  cluster_.StartAll();
  ExpectRecovery(60);
  ExpectEntries(*cluster_.CreateStore("15/"), kFillerEntryCount);
}

TEST_F(SharedDamageTest, MembersThatBothCrashAreRebuiltFromTheThird) {
  AppendWithoutMemberOne(60);
  for (const uint32_t id : {0, 2}) std::filesystem::resize_file(GetDatabasePath(id), 100);
  cluster_.StartAll();
  ExpectRecovery(60);
}

// The coordinators rely on this to confirm their appends.
TEST_F(SharedDamageTest, NoSupervisorReportsAVoterWhileEtcdHasOnlyOne) {
  AppendWithoutMemberOne(60);
  for (const uint32_t id : {0, 2}) {
    ASSERT_TRUE(MemberDirectory::Open(cluster_.GetDirectory(id), id)->MarkAsDamaged().ok());
    cluster_.StartWithoutEtcd(id);
  }
  cluster_.Start(1);
  WaitUntil([&] { return HasFile(0, "etcd.previous") && HasFile(2, "etcd.previous"); });
  AppendThrough(*store_, 200);
  for (uint32_t id = 0; id < kMemberCount; ++id) {
    EXPECT_FALSE(cluster_.GetSupervisor(id).IsVoter()) << id;
  }
  for (const uint32_t id : {0, 2}) cluster_.Kill(id);
  cluster_.StartAll();
  ExpectRecovery(200);
}

TEST_F(SharedDamageTest, KillsAtEveryStepOfTheRecoveryLoseNothing) {
  AppendWithoutMemberOne(60);
  for (const uint32_t id : {0, 2}) {
    DamageHead(id);
    ASSERT_TRUE(MemberDirectory::Open(cluster_.GetDirectory(id), id)->MarkAsDamaged().ok());
  }
  const auto count_members = [&](const auto& predicate) { return predicate(0) + predicate(2); };
  const auto has_new_log = [&](uint32_t id) {
    return HasFile(id, "etcd.previous") && PathExists(GetLogPath(id));
  };
  const auto is_promoted = [&](uint32_t id) { return !HasFile(id, "REJOINING"); };
  const std::vector<std::function<bool()>> steps = {
      [&] { return HasFile(1, "SURVIVOR"); }, [&] { return cluster_.GetEtcdPid(1).has_value(); },
      [&] { return HasFile(0, "etcd.previous") || is_promoted(0); },
      [&] { return count_members(has_new_log) + count_members(is_promoted) > 0; },
      [&] { return count_members(is_promoted) > 0; }};
  for (const auto& has_reached_step : steps) {
    cluster_.StartStoppedMembers();
    WaitUntil(has_reached_step, std::chrono::microseconds(200));
    cluster_.KillAll();
  }
  cluster_.StartAll();
  ExpectRecovery(60);
  WaitUntil([&] { return !HasFile(1, "SURVIVOR"); });
}

// A kill between the promotion and the removal of the mark leaves two voters, of which one must not
// vote.
TEST_F(DirectoryFaultTest, SoleSurvivorOutlastsAnInterruptedPromotion) {
  cluster_.KillAll();
  cluster_.EraseDirectory(0);
  cluster_.EraseDirectory(2);
  cluster_.Start(1, EtcdRecovery::kSoleSurvivor);
  cluster_.Start(0);
  WaitUntil([&] { return cluster_.GetSupervisor(0).IsVoter(); });
  AppendThrough(*store_, 40);
  cluster_.KillAll();
  ASSERT_TRUE(ReplaceFile(cluster_.GetDirectory(0) / "REJOINING", "").ok());
  cluster_.StartAll();
  ExpectEqualMembers(cluster_, 40);
}

enum class Fault : uint8_t { kLost, kOld, kDamagedValue, kDamagedPages, kDamagedLog, kCount };

// The parameter is the seed. Consecutive seeds take the faults in turn.
class FaultScheduleTest : public DirectoryFaultTest, public testing::WithParamInterface<int> {
 protected:
  void InjectFault(Fault fault, uint32_t id) {
    if (fault == Fault::kLost) cluster_.EraseDirectory(id);
    if (fault == Fault::kOld) cluster_.RestoreDirectory(id);
    if (fault == Fault::kDamagedValue) FlipMatches(GetDatabasePath(id), MakeEntry(30), 0);
    if (fault == Fault::kDamagedLog) FlipMatches(GetLogPath(id), MakeEntry(30), 0);
    if (fault != Fault::kDamagedPages) return;
    const std::string contents = *ReadWholeFile(GetDatabasePath(id));
    for (int flip_count = 0; flip_count < 8;) {
      const size_t offset = random_() % contents.size();
      if (contents[offset] == 0) continue;
      FlipBit(GetDatabasePath(id), offset, static_cast<int>(random_() % 8));
      ++flip_count;
    }
  }

  // Kills member `id` and a random subset of the others, and returns their ids in a random order.
  std::vector<uint32_t> KillSubsetWith(uint32_t id) {
    std::vector<uint32_t> ids;
    for (uint32_t other_id = 0; other_id < kMemberCount; ++other_id) {
      if (other_id == id || random_() % 3 == 0) ids.push_back(other_id);
    }
    std::ranges::shuffle(ids, random_);
    for (const uint32_t killed_id : ids) cluster_.Kill(killed_id);
    return ids;
  }

  // Each condition holds from one step of a rebuild on.
  std::vector<std::function<bool()>> ListRebuildSteps(uint32_t id) const {
    const auto is_marked = [this, id] { return HasFile(id, "REJOINING"); };
    const auto runs_etcd = [this, id] { return cluster_.GetEtcdPid(id).has_value(); };
    return {runs_etcd,
            is_marked,
            [=, this] { return is_marked() && !HasFile(id, "etcd"); },
            [=] { return is_marked() && runs_etcd(); },
            [=, this] { return is_marked() && runs_etcd() && PathExists(GetLogPath(id)); },
            [=] { return !is_marked() && runs_etcd(); }};
  }

  std::mt19937 random_{static_cast<uint32_t>(GetParam())};
};

TEST_P(FaultScheduleTest, KillsAtEveryStepOfARebuildLoseNothing) {
  const auto fault = static_cast<Fault>(GetParam() % static_cast<int>(Fault::kCount));
  const uint32_t id = random_() % kMemberCount;
  BackgroundWriter writer(cluster_);
  if (fault == Fault::kOld) {
    cluster_.Kill(id);
    cluster_.SaveDirectory(id);
    cluster_.StartAll();
  }
  // The faulty member may hold one of the only two copies of the latest entries.
  const uint32_t lagging_id = (id + 1 + random_() % 2) % kMemberCount;
  cluster_.Kill(lagging_id);
  writer.WaitForAppends();
  if (random_() % 2 == 0) {
    cluster_.Start(lagging_id);
    writer.WaitForAppends();
  }
  cluster_.Kill(id);
  InjectFault(fault, id);
  cluster_.StartStoppedMembers();

  for (const auto& has_reached_step : ListRebuildSteps(id)) {
    // A flipped bit may be harmless, and a step may pass between two polls.
    WaitUntil([&] { return has_reached_step() || cluster_.GetSupervisor(id).IsVoter(); },
              std::chrono::microseconds(200));
    std::this_thread::sleep_for(std::chrono::milliseconds(random_() % 2 * (random_() % 60)));
    for (const uint32_t killed_id : KillSubsetWith(id)) cluster_.Start(killed_id);
  }
  cluster_.WaitUntilAllVote();
  writer.WaitForAppends();
  ExpectEqualMembers(cluster_, writer.Stop());
  for (uint32_t other_id = 0; other_id < kMemberCount; ++other_id) {
    if (other_id != id) EXPECT_EQ(cluster_.GetSupervisor(other_id).GetDamageCount(), 0);
  }
}

// BUFTREE_ETCD_SEED_COUNT widens a run by hand.
int GetSeedCount() {
  const char* text = std::getenv("BUFTREE_ETCD_SEED_COUNT");
  return text != nullptr ? std::stoi(text) : static_cast<int>(Fault::kCount);
}

INSTANTIATE_TEST_SUITE_P(Seeds, FaultScheduleTest, testing::Range(0, GetSeedCount()));

}  // namespace
}  // namespace buftree
