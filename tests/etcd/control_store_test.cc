#include <atomic>

#include "etcd/etcd_cluster.h"

namespace buftree {
namespace {

std::string MakeContents(uint64_t index, size_t size) {
  std::string contents(size, '\0');
  for (size_t offset = 0; offset < size; ++offset) {
    contents[offset] = static_cast<char>(index + offset % 251);
  }
  return contents;
}

class ControlStoreTest : public testing::Test {
 protected:
  ControlStoreTest() { cluster_.StartAll(); }

  void WriteCheckpoint(uint64_t index, size_t size) {
    WaitUntil([&] { return store_->WriteCheckpoint({index, MakeContents(index, size)}).ok(); });
  }

  std::optional<ControlCheckpoint> ReadCheckpoint() {
    return RetryUntilOk([&] { return store_->ReadCheckpoint(); });
  }

  std::vector<std::string> ReadEntries(uint64_t first_index) {
    return RetryUntilOk([&] { return store_->ReadEntries(first_index); });
  }

  etcd::RangeResponse ReadKeys(const std::string& prefix) {
    etcd::KeyRange range;
    range.set_key(prefix);
    range.set_end_key(prefix + "~");
    return cluster_.CallEtcd<etcd::RangeResponse>(etcd::kRangeMethod, range);
  }

  EtcdCluster cluster_;
  std::unique_ptr<ControlStore> store_ = cluster_.CreateStore();
};

TEST_F(ControlStoreTest, AppendsOnlyAtTheExpectedHead) {
  EXPECT_EQ(*store_->ReadHead(), LogHead{});
  EXPECT_EQ(ReadCheckpoint(), std::nullopt);
  EXPECT_FALSE(*store_->CompareAndAppend({1, 1}, 1, "too early"));
  EXPECT_TRUE(*store_->CompareAndAppend({}, 3, "first"));
  EXPECT_FALSE(*store_->CompareAndAppend({}, 3, "first"));
  EXPECT_FALSE(*store_->CompareAndAppend({2, 1}, 4, "wrong term"));
  EXPECT_TRUE(*store_->CompareAndAppend({3, 1}, 4, ""));
  EXPECT_EQ(*store_->ReadHead(), (LogHead{4, 2}));
  EXPECT_EQ(ReadEntries(1), (std::vector<std::string>{"first", ""}));
  EXPECT_TRUE(ReadEntries(3).empty());
  EXPECT_EQ(*cluster_.CreateStore("/other/")->ReadHead(), LogHead{});
}

TEST_F(ControlStoreTest, OneOfConcurrentEqualAppendsWins) {
  for (uint64_t index = 0; index < 20; ++index) {
    std::atomic<int> success_count = 0;
    std::vector<std::jthread> writers;
    writers.reserve(4);
    for (int writer = 0; writer < 4; ++writer) {
      writers.emplace_back(
          [&] { success_count += *store_->CompareAndAppend({index, index}, index + 1, "same"); });
    }
    writers.clear();
    EXPECT_EQ(success_count, 1);
  }
}

TEST_F(ControlStoreTest, ReadsManySmallEntriesInPages) {
  AppendThrough(*store_, 300);
  EXPECT_LT(ReadEntries(1).size(), 300);
  ExpectEntries(*store_, 300);
}

TEST_F(ControlStoreTest, ReadsLargestEntriesInSmallerPages) {
  constexpr uint64_t kEntryCount = 9;
  for (uint64_t index = 0; index < kEntryCount; ++index) {
    ASSERT_TRUE(*store_->CompareAndAppend({index, index}, index + 1, MakeContents(index, kMiB)));
  }
  const std::vector<std::string> entries = ReadEntries(1);
  ASSERT_FALSE(entries.empty());
  EXPECT_LT(entries.size(), kEntryCount);
  EXPECT_TRUE(entries.back() == MakeContents(entries.size() - 1, kMiB));
}

TEST_F(ControlStoreTest, CheckpointReplacesEntriesAndOlderCheckpoints) {
  AppendThrough(*store_, 10);
  WriteCheckpoint(4, 3 * kMiB + 1);
  EXPECT_TRUE(ReadCheckpoint()->contents == MakeContents(4, 3 * kMiB + 1));
  EXPECT_TRUE(ReadEntries(4).empty());
  EXPECT_EQ(ReadEntries(5).size(), 6);

  WriteCheckpoint(10, 100);
  WriteCheckpoint(7, 100);
  EXPECT_EQ(ReadCheckpoint()->index, 10);
  EXPECT_EQ(ReadCheckpoint()->contents, MakeContents(10, 100));
  EXPECT_TRUE(ReadKeys("/test/entry/").pairs().empty());
  EXPECT_EQ(*store_->ReadHead(), (LogHead{1, 10}));
  EXPECT_TRUE(IsUnknownOutcome(store_->CompareAndAppend({1, 9}, 1, "late").status()));

  WriteCheckpoint(11, 0);
  EXPECT_EQ(ReadCheckpoint()->contents, "");
  EXPECT_TRUE(ReadKeys("/test/chunk/0000000000000004").pairs().empty());
}

TEST_F(ControlStoreTest, ConcurrentCheckpointsAreNeverMixed) {
  constexpr size_t kContentsBytes = 300 * kKiB;
  std::vector<std::jthread> writers;
  writers.reserve(3);
  for (int writer = 0; writer < 3; ++writer) {
    writers.emplace_back([&] {
      for (uint64_t index = 1; index <= 8; ++index) {
        WriteCheckpoint(index, kContentsBytes);
        const ControlCheckpoint checkpoint = *ReadCheckpoint();
        EXPECT_GE(checkpoint.index, index);
        EXPECT_TRUE(checkpoint.contents == MakeContents(checkpoint.index, kContentsBytes));
      }
    });
  }
}

TEST_F(ControlStoreTest, ReportsDamagedValues) {
  AppendThrough(*store_, 1);
  WriteCheckpoint(0, 100);
  const etcd::RangeResponse stored = ReadKeys("/test/");
  for (const etcd::KeyValue& pair : stored.pairs()) {
    etcd::PutRequest request;
    request.set_key(pair.key());
    request.set_value(pair.value());
    request.mutable_value()->back() ^= 1;
    cluster_.CallEtcd<etcd::Empty>(etcd::kPutMethod, request);
  }
  EXPECT_TRUE(IsCorruption(store_->ReadHead().status()));
  EXPECT_TRUE(IsCorruption(store_->ReadEntries(1).status()));
  EXPECT_TRUE(IsCorruption(store_->ReadCheckpoint().status()));
}

// The append that meets the pause is hedged, and must not report its own copy as a conflict.
TEST_F(ControlStoreTest, AppendsWhileAnyMemberIsPaused) {
  uint64_t index = 0;
  for (uint32_t id = 0; id < EtcdCluster::kMemberCount; ++id) {
    AppendThrough(*store_, ++index);
    cluster_.SignalEtcd(id, SIGSTOP);
    EXPECT_TRUE(store_->CompareAndAppend({1, index}, 1, MakeEntry(index + 1)).ValueOr(true));
    AppendThrough(*store_, index += 5);
    cluster_.SignalEtcd(id, SIGCONT);
  }
  ExpectEntries(*store_, index);
}

TEST(HedgedClientTest, FailsOnceStopped) {
  std::stop_source stop;
  stop.request_stop();
  const auto store = CreateEtcdControlStore(
      {.endpoints = EtcdCluster().GetEndpoints(), .stop_token = stop.get_token()});
  EXPECT_TRUE(store->ReadHead().status().IsIOError());
}

}  // namespace
}  // namespace buftree
