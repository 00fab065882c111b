#include <filesystem>
#include <thread>

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "base/bytes.h"
#include "base/check.h"
#include "io/direct_file_system.h"
#include "sim_runtime/page_io.h"
#include "sim_runtime/simulated_file_system.h"

namespace buftree {
namespace {

namespace fs = std::filesystem;
using testing::ElementsAre;

class DirectFileSystemTest : public testing::Test {
 protected:
  // In the working directory, because /tmp may not support direct I/O.
  DirectFileSystemTest() { BUFTREE_CHECK(mkdtemp(root_.data()) != nullptr); }
  ~DirectFileSystemTest() override { fs::remove_all(root_); }

  std::string GetDirectory() const { return root_ + "/nested/data/"; }

  std::string root_ = "io-test-XXXXXX";
};

// The simulated disk is useful only if it behaves like the real one. The parameter selects it.
class FileSystemContractTest : public DirectFileSystemTest,
                               public testing::WithParamInterface<bool> {
 protected:
  const std::unique_ptr<FileSystem> disk_ = GetParam()
                                                ? std::make_unique<SimulatedFileSystem>()
                                                : OpenDirectFileSystem(GetDirectory()).ValueOrDie();
  const std::shared_ptr<File> file_ = disk_->CreateFile("b").ValueOrDie();
};

INSTANTIATE_TEST_SUITE_P(IsSimulated, FileSystemContractTest, testing::Bool());

TEST_P(FileSystemContractTest, WritesAllocatesAndPunchesHoles) {
  ASSERT_TRUE(WritePages(*file_, 1, "abc").ok());
  ASSERT_TRUE(file_->Allocate(5 * kIoAlignment + 1).ok());
  ASSERT_TRUE(file_->Allocate(kIoAlignment).ok());
  ASSERT_TRUE(file_->PunchHole(2 * kIoAlignment, kIoAlignment).ok());
  ASSERT_TRUE(file_->Sync().ok());
  EXPECT_EQ(ReadPages(*disk_, "b"), ".a.c..");
}

TEST_P(FileSystemContractTest, ReadBeyondTheEndIsCorruption) {
  ASSERT_TRUE(WritePages(*file_, 0, "a").ok());
  const AlignedBuffer buffer(2 * kIoAlignment);
  EXPECT_TRUE(IsCorruption(file_->Read(0, buffer.span(), IoPriority::kLog)));
}

TEST_P(FileSystemContractTest, BatchFillsAndCountsEachRequestOrFails) {
  ASSERT_TRUE(WritePages(*file_, 0, "abcde").ok());
  const AlignedBuffer buffer(kMaxReadBatchSize * kIoAlignment);
  std::vector<ReadRequest> requests;
  std::string expected;
  for (size_t index = 0; index < kMaxReadBatchSize; ++index) {
    requests.push_back(
        {index % 5 * kIoAlignment, buffer.span().subspan(index * kIoAlignment, kIoAlignment)});
    expected.append(kIoAlignment, "abcde"[index % 5]);
  }
  ASSERT_TRUE(file_->ReadBatch(requests, IoPriority::kLog).ok());
  EXPECT_TRUE(std::string_view(buffer.data(), buffer.size()) == expected);
  EXPECT_EQ(disk_->GetCounters().read_count, kMaxReadBatchSize);
  requests[7].offset = 5 * kIoAlignment;
  EXPECT_TRUE(IsCorruption(file_->ReadBatch(requests, IoPriority::kLog)));
}

TEST_P(FileSystemContractTest, OpenFileSurvivesReplacementAndRemoval) {
  ASSERT_TRUE(WritePages(*file_, 0, "a").ok());
  EXPECT_EQ(ReadPages(**disk_->CreateFile("b")), "");
  ASSERT_TRUE(disk_->RemoveFile("b").ok());
  EXPECT_EQ(ReadPages(*file_), "a");
  EXPECT_TRUE(disk_->OpenFile("b").status().IsIOError());
  EXPECT_TRUE(disk_->RemoveFile("b").IsIOError());
}

TEST_P(FileSystemContractTest, RenamesAndListsInOrder) {
  ASSERT_TRUE(WritePages(*file_, 0, "x").ok());
  ASSERT_TRUE(disk_->CreateFile("c").ok() && disk_->CreateFile("a").ok());
  ASSERT_TRUE(disk_->RenameFile("b", "c").ok() && disk_->SyncDirectory().ok());
  EXPECT_THAT(*disk_->ListFiles(), ElementsAre("a", "c"));
  EXPECT_EQ(ReadPages(*disk_, "c"), "x");
}

TEST_P(FileSystemContractTest, CountsOneRequestPerMebibyte) {
  const std::string pages = std::string(256, 'a') + std::string(256, 'b') + "c";
  ASSERT_TRUE(WritePages(*file_, 0, pages).ok());
  EXPECT_EQ(ReadPages(*file_), pages);
  const IoCounters counters = disk_->GetCounters();
  EXPECT_EQ(counters.write_count, 3);
  EXPECT_EQ(counters.read_count, 3);
  EXPECT_EQ(counters.written_bytes, pages.size() * kIoAlignment);
  EXPECT_EQ(counters.read_bytes, pages.size() * kIoAlignment);
  EXPECT_GT(disk_->GetDiskSpace()->capacity_bytes, disk_->GetDiskSpace()->available_bytes);
}

TEST_F(DirectFileSystemTest, CountsRequestsByPurpose) {
  const auto disk = OpenDirectFileSystem(GetDirectory()).ValueOrDie();
  const auto file = disk->CreateFile("a").ValueOrDie();
  const AlignedBuffer buffer(kMaxIoRequestBytes + kIoAlignment);
  std::ranges::fill(buffer.span(), 'a');
  ASSERT_TRUE(file->Write(0, buffer.span(), {IoPriority::kLog, IoPurpose::kFlush}).ok());
  ASSERT_TRUE(
      file->Read(0, buffer.span().first(kIoAlignment), {IoPriority::kLog, IoPurpose::kSweep}).ok());
  const IoCounters counters = disk->GetCounters();
  const IoVolume flush = counters.writes_by_purpose[std::to_underlying(IoPurpose::kFlush)];
  EXPECT_EQ(flush.byte_count, buffer.size());
  EXPECT_EQ(flush.request_count, 2);
  EXPECT_EQ(counters.reads_by_purpose[std::to_underlying(IoPurpose::kSweep)].byte_count,
            kIoAlignment);
  EXPECT_EQ(counters.reads_by_purpose[std::to_underlying(IoPurpose::kFlush)].byte_count, 0);
}

TEST_F(DirectFileSystemTest, DirectoryIsExclusiveAndPrivate) {
  auto disk = OpenDirectFileSystem(GetDirectory()).ValueOrDie();
  EXPECT_THAT(OpenDirectFileSystem(GetDirectory()).status().message(),
              testing::HasSubstr("in use"));
  ASSERT_TRUE(disk->CreateFile("a").ok());
  EXPECT_EQ(fs::status(GetDirectory()).permissions(), fs::perms{0700});
  EXPECT_EQ(fs::status(GetDirectory() + "a").permissions(), fs::perms{0600});
  EXPECT_TRUE(OpenDirectFileSystem(GetDirectory() + "a").status().IsIOError());
  disk.reset();
  EXPECT_TRUE(OpenDirectFileSystem(GetDirectory()).ok());
}

TEST_F(DirectFileSystemTest, KeepsTheModeOfASharedDirectory) {
  fs::create_directories(GetDirectory());
  fs::permissions(GetDirectory(), fs::perms{01777});
  ASSERT_TRUE(OpenDirectFileSystem(GetDirectory()).ok());
  EXPECT_EQ(fs::status(GetDirectory()).permissions(), fs::perms{01777});
}

TEST_F(DirectFileSystemTest, ThrottledWritersOfEveryPriorityFinish) {
  constexpr int kWriterCount = 9;
  constexpr int kWriteCount = 40;
  const auto disk = *OpenDirectFileSystem(GetDirectory(), {.write = {64 * kMiB, 1000}});
  const auto file = *disk->CreateFile("a");
  std::vector<std::jthread> writers;
  writers.reserve(kWriterCount);
  for (int writer = 0; writer < kWriterCount; ++writer) {
    writers.emplace_back([&, writer] {
      const AlignedBuffer page(kIoAlignment);
      std::ranges::fill(page.span(), '1' + writer);
      for (int count = 0; count < kWriteCount; ++count) {
        EXPECT_TRUE(file->Write(writer * kIoAlignment, page.span(), IoPriority(writer % 3)).ok());
      }
    });
  }
  writers.clear();
  EXPECT_EQ(ReadPages(*file), "123456789");
  EXPECT_EQ(disk->GetCounters().write_count, kWriterCount * kWriteCount);
  EXPECT_GT(disk->GetCounters().write_busy_microseconds, 0);
}

}  // namespace
}  // namespace buftree
