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

TEST_F(RaftLogTest, LogWithoutALeaderIsEmpty) {
  EXPECT_EQ(ReadPosition(), RaftPosition{});
  cluster_.StartUnsupervised(0);
  WaitUntil([&] { return ReadWholeFile(first_file_).ValueOr("").contains("coordinator2"); });
  EXPECT_EQ(ReadPosition(), RaftPosition{});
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
    EXPECT_LE(ReadPosition(), damaged_end);
  }
}

}  // namespace
}  // namespace buftree
