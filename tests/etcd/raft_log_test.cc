#include "etcd/raft_log.h"

#include <random>

#include "etcd/etcd_cluster.h"

namespace buftree {
namespace {

class RaftLogTest : public testing::Test {
 protected:
  RaftPosition ReadPosition() const { return *ReadRaftPosition(etcd_path_); }

  EtcdCluster cluster_;
  const std::filesystem::path etcd_path_ = cluster_.GetDirectory(0) / "etcd";
  const std::filesystem::path first_file_ =
      etcd_path_ / "member/wal/0000000000000000-0000000000000000.wal";
};

TEST_F(RaftLogTest, LogWithoutALeaderEndsInTheBootstrapTerm) {
  EXPECT_EQ(ReadPosition(), RaftPosition{});
  cluster_.StartUnsupervised(0);
  WaitUntil([&] { return ReadWholeFile(first_file_).ValueOr("").contains("coordinator2"); });
  const RaftPosition position = ReadPosition();
  EXPECT_EQ(position.term, kBootstrapTerm);
  // The bootstrap writes one entry per member.
  EXPECT_LE(position.index, EtcdCluster::kMemberCount);
}

TEST_F(RaftLogTest, EndsBeforeTheFirstDamagedRecord) {
  cluster_.StartUnsupervised(0);
  cluster_.StartUnsupervised(1);
  AppendThrough(*cluster_.CreateStore(), 20);
  cluster_.KillAll();
  const RaftPosition end = ReadPosition();
  EXPECT_GE(end.term, 2);
  EXPECT_GT(end.index, 20);

  std::string contents = *ReadWholeFile(first_file_);
  contents.resize(contents.find_last_not_of('\0') + 64);
  contents[contents.find(MakeEntry(15))] ^= 1;
  ASSERT_TRUE(ReplaceFile(first_file_, contents).ok());
  const RaftPosition damaged_end = ReadPosition();
  EXPECT_LE(damaged_end.index, end.index - 6);
  EXPECT_GT(damaged_end.index, 14);

  std::mt19937 random(1);
  for (int step = 0; step < 50; ++step) {
    contents[random() % contents.size()] = static_cast<char>(random());
    contents.resize(contents.size() - random() % 32);
    ASSERT_TRUE(ReplaceFile(first_file_, contents).ok());
    const auto position = ReadRaftPosition(etcd_path_);
    if (position.ok()) {
      EXPECT_LE(*position, damaged_end);
    } else {
      EXPECT_TRUE(IsCorruption(position.status())) << position.status();
    }
  }
}

TEST_F(RaftLogTest, ExtensionReplacesConflictingEntriesAndRefusesAGap) {
  cluster_.StartUnsupervised(0);
  cluster_.StartUnsupervised(1);
  AppendThrough(*cluster_.CreateStore(), 5);
  cluster_.KillAll();
  const RaftPosition end = ReadPosition();
  const auto make_entry = [&](uint64_t term_offset, uint64_t index_offset) {
    etcd::WalEntry entry;
    entry.set_term(end.term + term_offset);
    entry.set_index(end.index + index_offset);
    return RaftEntry{{entry.term(), entry.index()}, entry.SerializeAsString()};
  };
  const auto read_positions = [&](size_t max_bytes) {
    const auto entries = ReadRaftEntries(etcd_path_, end.index, max_bytes);
    std::vector<RaftPosition> positions;
    for (const RaftEntry& entry : *entries) positions.push_back(entry.position);
    return positions;
  };
  const std::vector first = {make_entry(0, 0), make_entry(0, 1), make_entry(0, 2),
                             make_entry(0, 3)};
  ASSERT_TRUE(ExtendRaftLog(etcd_path_, first).ok());
  ASSERT_TRUE(ExtendRaftLog(etcd_path_, std::span(first).first(2)).ok());
  EXPECT_EQ(ReadPosition(), first.back().position);

  EXPECT_FALSE(ExtendRaftLog(etcd_path_, std::vector{make_entry(1, 2), make_entry(1, 3)}).ok());
  ASSERT_TRUE(ExtendRaftLog(etcd_path_, std::vector{make_entry(0, 1), make_entry(1, 2)}).ok());
  EXPECT_EQ(read_positions(kMiB), (std::vector{end, first[1].position, make_entry(1, 2).position}));
  EXPECT_EQ(read_positions(0).size(), 2);
}

}  // namespace
}  // namespace buftree
