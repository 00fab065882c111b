#include "tree/storage/run_writer.h"

#include <string>

#include <gtest/gtest.h>

#include "tree/storage/manifest.h"
#include "tree/tree_harness.h"

namespace buftree::tree {
namespace {

TEST(RunWriterTest, IndexOmitsMostOfTheLongKeysOfLargeRecords) {
  constexpr size_t kRecordCount = 1000;
  constexpr size_t kMaxIndexedKeyBytes = 32;
  SeededRandom random(1);
  RunWriter writer({.block_bytes = 8 * kKiB, .extent_bytes = 16 * kKiB, .shortens_bounds = true});
  const std::string value(33'000, 'x');
  for (size_t number = 0; number < kRecordCount; ++number) {
    writer.Append({MakeKey(number) + random.GenerateString(1000), value, 1, EntryKind::kInsert});
  }
  writer.Finish();
  size_t key_bytes = 0;
  for (const EncodedExtent& extent : writer.TakeExtents()) {
    const ExtentIndex& index = extent.index;
    EXPECT_TRUE(index.IsValid());
    key_bytes += index.keys.size() + index.range.lower.size() + index.range.upper.size();
  }
  EXPECT_LT(key_bytes, kRecordCount * kMaxIndexedKeyBytes);
}

TEST(RunWriterTest, LargeRecordsShareGranulesOnceTheIndexIsFull) {
  constexpr size_t kRecordCount = 4000;
  constexpr size_t kPrefixBytes = 1000;
  TreeHarness harness(1, MakeOptions(kMiB));
  for (uint64_t number = 0; number < kRecordCount; ++number) {
    harness.Write(MakeKey(number, kPrefixBytes), std::string(6000, 'x'));
    if (number % 100 == 99) harness.SendUpdates();
  }
  harness.Checkpoint("loaded");
  harness.Settle();
  harness.ExpectScanMatchesModel({}, harness.next_stamp);
  harness.Kill();
  const Result<Manifest::Contents> contents = Manifest(harness.file_system).Recover();
  ASSERT_TRUE(contents.ok());
  EXPECT_LT(contents->data_file->index_bytes(), kRecordCount * kPrefixBytes / 8);
}

TEST(RunWriterTest, LargeRecordsWithLongKeysMatchTheModel) {
  TreeHarness harness(1, MakeOptions(kMiB));
  const auto make_key = [](uint64_t number) {
    return MakeKey(number / 4) + std::string(40, 'k') + MakeKey(number % 4) + std::string(200, 'k');
  };
  for (int round = 0; round < 20; ++round) {
    for (int count = 0; count < 50; ++count) {
      harness.Write(make_key(harness.DrawBelow(400)), harness.MakeValue(harness.DrawBelow(8000)));
      harness.Lookup(make_key(harness.DrawBelow(400)));
    }
    harness.ReadRange({make_key(harness.DrawBelow(400))}, 5);
    harness.AwaitResults();
    if (round % 5 == 0) harness.Settle();
  }
  harness.ExpectScanMatchesModel({}, harness.next_stamp);
}

}  // namespace
}  // namespace buftree::tree
