#include <chrono>
#include <string>

#include <gtest/gtest.h>

#include "tree/tree_harness.h"

namespace buftree {
namespace {

// Updates and drops are more frequent than disk requests, so drops overlap every flush.
TEST(ObsoleteDropTest, CheckpointsContinueDuringDrops) {
  constexpr uint64_t kRecordCount = 2000;
  TreeHarness harness(1, MakeOptions(kMiB));
  harness.WriteRecords(0, kRecordCount, 100);
  harness.tree().SetCheckpointState("loaded");
  const Stamp loaded_stamp = harness.next_stamp;
  for (uint64_t number = kRecordCount + 1;
       number < 20 * kRecordCount && harness.tree().GetDurableState() != "loaded"; ++number) {
    std::string packed;
    AppendEntry({MakeKey(number), "value", harness.next_stamp++, EntryKind::kInsert}, packed);
    if (harness.tree().CanAddUpdates()) harness.tree().AddUpdates(packed);
    harness.tree().DropObsoleteRange({MakeKey(number - 1), MakeKey(number)});
    harness.simulator.RunFor(std::chrono::microseconds(10));
  }
  ASSERT_EQ(harness.tree().GetDurableState(), "loaded");
  harness.Kill();
  harness.file_system.LosePower();
  ASSERT_EQ(harness.OpenTree(), Status::OK());
  harness.ExpectScanMatchesModel({}, loaded_stamp);
}

}  // namespace
}  // namespace buftree
