#include <algorithm>
#include <string>
#include <vector>

#include <gtest/gtest.h>

#include "block/value_patch.h"
#include "tree/passes/latest_assignments.h"
#include "tree/tree_harness.h"

namespace buftree {
namespace {

using namespace std::string_literals;

std::string EncodePatch(std::vector<ValuePatch::Assignment> assignments) {
  std::string encoded;
  ValuePatch{.fixed_bytes = 3, .min_string_count = 1, .assignments = std::move(assignments)}
      .AppendTo(encoded);
  return encoded;
}

TEST(ValuePatchTest, AssignsBitsBytesAndStringsAndRestoresThem) {
  const std::string value = "\x05xy\3abc";
  const std::vector<std::pair<std::vector<ValuePatch::Assignment>, std::string>> cases = {
      {{{0, 2, "\xFF"}, {0, 4, std::string_view("\0", 1)}}, "\x03xy\3abc"},
      {{{1, 0xFF, "uv"}}, "\x05uv\3abc"},
      {{{3, 0xFF, ""}}, "\x05xy\0"s},
      {{{5, 0xFF, "z"}}, "\x05xy\3abc\0\1z"s},
      {{{5, 0xFF, ""}}, value},
  };
  ValuePatcher patcher;
  for (const auto& [assignments, expected] : cases) {
    std::string patched;
    std::string inverse;
    patcher.ApplyPatch(EncodePatch(assignments), value, patched, &inverse);
    EXPECT_EQ(patched, expected);
    std::string restored;
    patcher.ApplyPatch(inverse, patched, restored);
    EXPECT_EQ(restored, value);

    inverse.clear();
    patcher.UpdateValue(EncodePatch(assignments), restored, &inverse);
    EXPECT_EQ(restored, expected);
    patcher.UpdateValue(inverse, restored);
    EXPECT_EQ(restored, value);
  }
}

TEST(ValuePatchTest, KeepsTheNewerOfTwoAssignments) {
  const std::string newer = EncodePatch({{0, 1, "\xFF"}, {3, 0xFF, "new"}});
  const std::string older = EncodePatch({{0, 2, "\xFF"}, {3, 0xFF, "old"}});
  tree::LatestAssignments assignments;
  const auto apply_assignments = [&] {
    std::string value = "\0xy\0"s;
    ValuePatcher().UpdateValue(assignments.EncodePatch(), value);
    return value;
  };
  assignments.AddPatch({"key", newer, 2, EntryKind::kUpdate});
  assignments.AddPatch({"key", older, 1, EntryKind::kUpdate});
  EXPECT_EQ(apply_assignments(), "\x03xy\3new");

  assignments.ExcludeLaterPatches(1);
  EXPECT_TRUE(assignments.HasMissingColumns());
  assignments.AddPatch({"key", older, 1, EntryKind::kUpdate});
  EXPECT_FALSE(assignments.HasMissingColumns());
  EXPECT_EQ(apply_assignments(), "\x02xy\3old");
}

class TreePatchTest : public testing::Test {
 protected:
  std::string MakeValue() { return ModelPatch::MakeValue(harness_.MakeValue(100)); }

  std::vector<EntryKind> ListHistoryKinds() {
    const std::string packed = harness_.ScanEntries({{}, harness_.next_stamp, true}).ValueOrDie();
    std::vector<EntryKind> kinds;
    for (const Entry entry : EntryRange(packed)) kinds.push_back(entry.kind);
    return kinds;
  }

  TreeHarness harness_{1, MakeOptions(256 * kKiB)};
};

TEST_F(TreePatchTest, VersionsMayArriveInEveryOrderWithMergesBetweenThem) {
  std::vector<size_t> order = {0, 1, 2, 3, 4};
  uint64_t number = 0;
  do {
    const std::string key = MakeKey(number++);
    harness_.Write(key, MakeValue());
    harness_.Patch(key, {0b1001, MakeValue()});
    harness_.Write(key, number % 2 == 0 ? std::optional(MakeValue()) : std::nullopt);
    harness_.Patch(key, {0b0011, MakeValue()});
    harness_.Patch(key, {0b1010, MakeValue()});
    const auto updates = std::exchange(harness_.unsent_updates, {});
    for (const size_t index : order) {
      harness_.unsent_updates = {updates[index], updates[order.front()]};
      harness_.SendUpdates();
      harness_.simulator.RunFor(std::chrono::seconds(10));
    }
    for (const auto& update : updates) {
      harness_.ExpectScanMatchesModel({key, key + '\0'}, update.stamp + 1);
    }
    harness_.Settle();
  } while (std::ranges::next_permutation(order).found);
  harness_.ExpectScanMatchesModel({}, harness_.next_stamp);
}

TEST_F(TreePatchTest, HistoryKeepsThePatchesOfARecordThatIsCopiedLater) {
  const std::string value = MakeValue();
  harness_.model.Write(MakeKey(1), 0, value);
  harness_.Patch(MakeKey(1), {0b0001, MakeValue()});
  harness_.Patch(MakeKey(1), {0b1000, MakeValue()});
  harness_.SendUpdates();
  harness_.simulator.RunFor(std::chrono::seconds(60));
  EXPECT_EQ(ListHistoryKinds(), std::vector(2, EntryKind::kUpdate));

  harness_.unsent_updates = {{MakeKey(1), value, 0}};
  harness_.SendUpdates();
  EXPECT_EQ(ListHistoryKinds(), std::vector(3, EntryKind::kInsert));
  harness_.Settle();
  harness_.ExpectScanMatchesModel({}, harness_.next_stamp);
}

TEST_F(TreePatchTest, ServesEveryStampOfKeysWithMorePatchesThanMemory) {
  for (uint64_t number = 0; number < 5; ++number) {
    const std::string key = MakeKey(number);
    if (number != 0) harness_.Write(key, MakeValue());
    for (size_t index = 0; index < 4000; ++index) {
      // Two columns are assigned only by old patches.
      const uint64_t old_mask = index == 10 || index == 900 ? 1 + (index / 900) : 0;
      harness_.Patch(key, {old_mask + 0b1000 + (harness_.DrawBelow(2) * 0b100), MakeValue()});
      if (number == 2 && index == 2000) harness_.Write(key, std::nullopt);
      if (number == 3 && index == 2000) harness_.DeleteRange({key, key + '\0'});
      if (index % 37 == 0) harness_.Lookup(key);
      if (index % 301 == 0) harness_.ReadRange({});
    }
  }
  harness_.AwaitResults();
  for (int count = 0; count < 10; ++count) {
    harness_.ExpectHistoryMatchesModel({}, harness_.next_stamp,
                                       1 + harness_.DrawBelow(harness_.next_stamp));
  }
  harness_.Settle();
  harness_.ExpectScanMatchesModel({}, harness_.next_stamp);
  EXPECT_EQ(ListHistoryKinds(), std::vector(2, EntryKind::kInsert));
}

TEST_F(TreePatchTest, ColumnOfTheOldestPatchIsReadOnce) {
  const std::string key = MakeKey(1);
  harness_.Write(key, MakeValue());
  harness_.Patch(key, {0b0001, MakeValue()});
  for (size_t index = 0; index < 10000; ++index) harness_.Patch(key, {0b1000, MakeValue()});
  harness_.SendUpdates();
  harness_.simulator.RunFor(std::chrono::seconds(120));
  const uint64_t read_bytes = harness_.file_system.GetCounters().read_bytes;
  harness_.ExpectScanMatchesModel({}, harness_.next_stamp);
  // The patches take about 400 parts. Each of those reads a few blocks ahead.
  EXPECT_LT(harness_.file_system.GetCounters().read_bytes - read_bytes,
            20 * harness_.tree().EstimateBytes({}));
}

TEST_F(TreePatchTest, CopyKeepsThePatchesFromItsFirstReaderOn) {
  constexpr uint64_t kKeyCount = 20;
  constexpr size_t kValueBytes = 2000;
  for (uint64_t number = 1; number < kKeyCount; ++number) {
    harness_.Write(MakeKey(number), ModelPatch::MakeValue(harness_.MakeValue(kValueBytes)));
  }
  for (size_t index = 0; index < 2000; ++index) {
    harness_.Patch(MakeKey(index % kKeyCount), {1 + harness_.DrawBelow(0b111), MakeValue()});
    if (index == 100) harness_.Write(MakeKey(1), std::nullopt);
    if (index == 1000) harness_.DeleteRange({MakeKey(2), MakeKey(4)});
  }
  harness_.SendUpdates();
  const Stamp horizon = 500;
  const ScanRequest request{
      .end_stamp = harness_.next_stamp, .includes_history = true, .min_read_stamp = horizon};
  const std::string history = harness_.ScanEntries(request).ValueOrDie();
  EXPECT_LT(history.size(), (kKeyCount * kValueBytes) + (2000 * 60));

  harness_.tree().DropObsoleteRange({});
  harness_.tree().AdvanceHorizon(horizon);
  size_t count = 0;
  for (const Entry entry : EntryRange(history)) {
    std::string packed;
    AppendEntry(entry, packed);
    harness_.WaitUntil([this] { return harness_.tree().CanAddUpdates(); });
    harness_.tree().AddCopies(packed);
    // Merges run while a key has only its newer patches.
    if (++count % 70 == 0) harness_.simulator.RunFor(std::chrono::seconds(30));
  }
  for (Stamp stamp = horizon; stamp <= harness_.next_stamp; stamp += 50) {
    harness_.ExpectScanMatchesModel({}, stamp);
  }
}

}  // namespace
}  // namespace buftree
