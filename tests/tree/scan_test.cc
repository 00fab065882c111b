#include <memory>
#include <optional>
#include <string>
#include <utility>
#include <vector>

#include <gtest/gtest.h>

#include "tree/tree_harness.h"

namespace buftree {
namespace {

class TreeScanTest : public testing::Test {
 public:
  TreeHarness harness{1, MakeOptions(256 * kKiB)};
};

TEST_F(TreeScanTest, HistoryHasEveryVersionOnceAndResumes) {
  std::vector<TreeHarness::Update> updates;
  for (uint64_t index = 0; index < 6000; ++index) {
    harness.Write(MakeKey(index % 1000),
                  index % 7 == 0 ? std::nullopt : std::optional(harness.MakeValue(50)));
  }
  updates = harness.unsent_updates;
  harness.SendUpdates();
  harness.unsent_updates = updates;
  harness.SendUpdates();

  const ScanRequest request{{MakeKey(10)}, 5001, true, 2011};
  std::string expected;
  for (uint64_t number = 10; number < 1000; ++number) {
    for (uint64_t generation = number == 10 ? 2 : 5; generation-- > 0;) {
      const TreeHarness::Update& update = updates[(generation * 1000) + number];
      AppendEntry({update.key, update.value.value_or(""), update.stamp,
                   update.value ? EntryKind::kInsert : EntryKind::kDelete},
                  expected);
    }
  }
  EXPECT_TRUE(harness.ScanEntries(request).ValueOrDie() == expected);
}

TEST_F(TreeScanTest, ManyInterleavedScansKeepTheirSnapshots) {
  harness.WriteRecords(0, 3000, 100);
  const Stamp end_stamp = harness.next_stamp;
  harness.tree().AdvanceHorizon(end_stamp);
  struct Progress {
    std::unique_ptr<TreeScan> scan;
    std::string packed;
    bool is_reading = false;
  };
  std::vector<Progress> scans(10);
  for (Progress& progress : scans) progress.scan = harness.tree().OpenScan({{}, end_stamp});
  for (size_t finished_count = 0; finished_count < scans.size();) {
    for (Progress& progress : scans) {
      if (!progress.scan || std::exchange(progress.is_reading, true)) continue;
      progress.scan->ReadChunk(8 * kKiB, [&](Result<ScanChunk> chunk) {
        progress.packed += chunk.ValueOrDie().packed;
        progress.is_reading = false;
        if (!chunk->is_last) return;
        progress.scan.reset();
        ++finished_count;
      });
    }
    const uint64_t number = harness.DrawBelow(3000);
    harness.WriteRecords(number, number + 20, 100);
    harness.simulator.RunFor(std::chrono::milliseconds(20));
  }
  for (const Progress& progress : scans) {
    EXPECT_TRUE(TreeHarness::ToRows(progress.packed) ==
                harness.model.Read("", std::string(kEndKey), end_stamp));
  }
}

// The merge of a striped range reads one chunk from a scan and then waits for other nodes.
TEST_F(TreeScanTest, IdleScansDoNotDelayOthers) {
  harness.WriteRecords(0, 3000, 100);
  harness.Settle();
  std::vector<std::unique_ptr<TreeScan>> scans(16);
  for (auto& scan : scans) scan = harness.tree().OpenScan({{}, harness.next_stamp});
  for (const auto& scan : scans) {
    auto has_chunk = std::make_shared<bool>(false);
    scan->ReadChunk(kKiB, [has_chunk](const Result<ScanChunk>& chunk) { *has_chunk = chunk.ok(); });
    harness.simulator.RunFor(std::chrono::milliseconds(500));
    ASSERT_TRUE(*has_chunk);
  }
}

TEST(TreeStripeScanTest, SlowScansOfStripesReadEachBlockOnce) {
  constexpr uint64_t kScanCount = 12;
  constexpr uint64_t kScanRecordCount = 1000;
  TreeOptions options = MakeOptions(128 * kMiB);
  options.disk_bytes_per_second = 8 * kMiB;
  options.disk_requests_per_second = 200;
  TreeHarness harness(1, options);
  const auto make_key = [](uint64_t number) { return '\x80' + MakeKey(number); };
  constexpr uint64_t kRunCount = 16;
  for (uint64_t run = 0; run < kRunCount; ++run) {
    for (uint64_t number = run; number < kScanCount * kScanRecordCount; number += kRunCount) {
      harness.Write(make_key(number), harness.MakeValue(2000));
    }
    harness.SendUpdates();
    harness.Checkpoint(std::to_string(run));
  }
  const auto count_read_bytes = [&] {
    const IoCounters counters = harness.file_system.GetCounters();
    return counters.reads_by_purpose[std::to_underlying(IoPurpose::kExport)].byte_count;
  };
  ASSERT_EQ(harness.ScanEntries({.end_stamp = harness.next_stamp}).status(), Status::OK());
  const uint64_t stored_bytes = count_read_bytes();

  std::vector<std::unique_ptr<TreeScan>> scans;
  for (uint64_t index = 0; index < kScanCount; ++index) {
    const KeyRange range{make_key(index * kScanRecordCount),
                         make_key((index + 1) * kScanRecordCount)};
    scans.push_back(harness.tree().OpenScan({range, harness.next_stamp}));
  }
  uint64_t row_count = 0;
  while (!scans.empty()) {
    for (auto& scan : scans) {
      const ScanChunk chunk = harness.ReadChunk(*scan, 256 * kKiB).ValueOrDie();
      row_count += TreeHarness::ToRows(chunk.packed).size();
      if (chunk.is_last) scan.reset();
    }
    std::erase(scans, nullptr);
  }
  EXPECT_EQ(row_count, kScanCount * kScanRecordCount);
  EXPECT_LT(count_read_bytes() - stored_bytes, stored_bytes * 3 / 2);
}

TEST(TreeRepairScanTest, ReadsInLargeRequestsBesideOtherScans) {
  TreeOptions options = MakeOptions(16 * kMiB);
  options.disk_bytes_per_second = 32 * kMiB;
  options.disk_requests_per_second = 200;
  TreeHarness harness(1, options);
  for (uint64_t run = 0; run < 16; ++run) {
    for (uint64_t index = 0; index < 500; ++index) {
      harness.Write(MakeKey((index * 16) + run), harness.MakeValue(1000));
    }
    harness.SendUpdates();
    harness.Checkpoint(std::to_string(run));
  }
  std::vector<std::unique_ptr<TreeScan>> scans(4);
  for (auto& scan : scans) scan = harness.tree().OpenScan({{}, harness.next_stamp});
  const auto count_reads = [&](bool is_repair) {
    const uint64_t read_count = harness.file_system.GetCounters().read_count;
    const auto packed = harness.ScanEntries(
        {.end_stamp = harness.next_stamp, .includes_history = true, .is_repair = is_repair});
    EXPECT_EQ(TreeHarness::ToRows(packed.ValueOrDie()).size(), 8000);
    return harness.file_system.GetCounters().read_count - read_count;
  };
  const uint64_t ordinary_read_count = count_reads(false);
  EXPECT_LT(3 * count_reads(true), ordinary_read_count);
}

TEST_F(TreeScanTest, FailsAfterDropOrHorizon) {
  harness.WriteRecords(0, 1000, 100);
  const auto lower_scan = harness.tree().OpenScan({{"", MakeKey(500)}, harness.next_stamp});
  const auto upper_scan = harness.tree().OpenScan({{MakeKey(500)}, harness.next_stamp});
  harness.DropRange({MakeKey(900), MakeKey(901)});
  EXPECT_FALSE(harness.ReadChunk(*upper_scan, 100).ok());
  EXPECT_TRUE(harness.ReadChunk(*lower_scan, 100).ok());
  harness.tree().AdvanceHorizon(harness.next_stamp + 1);
  EXPECT_FALSE(harness.ReadChunk(*lower_scan, 100).ok());
}

TEST_F(TreeScanTest, EstimatesBytesAndSplitKeys) {
  EXPECT_FALSE(harness.tree().FindSplitKey({}, 100));
  harness.WriteRecords(0, 20000, 100);
  harness.Checkpoint("loaded");
  const KeyRange range{MakeKey(4000), MakeKey(14000)};
  const uint64_t bytes = harness.tree().EstimateBytes(range);
  EXPECT_NEAR(bytes, harness.tree().EstimateBytes({}) / 2.0, bytes / 10.0);
  const std::optional<std::string> key = harness.tree().FindSplitKey(range, bytes / 4);
  ASSERT_TRUE(key);
  EXPECT_GT(*key, MakeKey(6000));
  EXPECT_LT(*key, MakeKey(7000));
  EXPECT_LT(harness.tree().FindSplitKey(range, 2 * bytes).value(), range.upper);
  EXPECT_GT(harness.tree().FindSplitKey(range, 0).value(), range.lower);
}

TEST_F(TreeScanTest, DropReturnsSpaceWithoutRewriting) {
  harness.WriteRecords(0, 20000, 100);
  harness.Settle();
  const uint64_t used_bytes = harness.file_system.GetUsedBytes();
  const uint64_t written_bytes = harness.file_system.GetCounters().written_bytes;
  harness.DropRange({MakeKey(1000), MakeKey(19000)});
  harness.Settle();
  EXPECT_LT(harness.file_system.GetUsedBytes(), used_bytes / 5);
  EXPECT_LT(harness.file_system.GetCounters().written_bytes - written_bytes, used_bytes / 10);
  harness.ExpectScanMatchesModel({}, harness.next_stamp);
}

}  // namespace
}  // namespace buftree
