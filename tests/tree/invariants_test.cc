#include <memory>

#include <gtest/gtest.h>

#include "tree/storage/run_writer.h"
#include "tree/storage/version_store.h"
#include "tree/tree_harness.h"

namespace buftree::tree {
namespace {

TEST(TreeInvariantsDeathTest, RunWriterRejectsAnEntryOutOfOrder) {
  RunWriter writer({.block_bytes = kKiB, .extent_bytes = 4 * kKiB});
  writer.Append({"b", "", 5});
  const std::string next_block_value(2 * kKiB, 'v');
  for (const Entry entry : {Entry{"a", "", 5}, Entry{"b", "", 6}, Entry{"a", next_block_value, 5},
                            Entry{"b", next_block_value, 6}}) {
    EXPECT_DEATH((writer.Append(entry), writer.Finish()), "");
  }
}

TEST(TreeInvariantsDeathTest, RunRejectsOverlappingExtents) {
  std::string packed;
  AppendEntry({"a", "", 1}, packed);
  AppendEntry({"c", "", 1}, packed);
  tree::Run run(BuildResidentExtents(packed, kKiB));
  EXPECT_DEATH(run.Insert(BuildResidentExtents(packed, kKiB)), "");
}

TEST(TreeInvariantsDeathTest, NoPurgeWithoutAGenerationAndNoReadOrWriteBelowIt) {
  Simulator simulator(1);
  SimulatedRuntime runtime(simulator);
  SimulatedFileSystem file_system;
  TreeContext context(runtime, file_system, MakeOptions(kMiB),
                      std::make_shared<DataFile>(*file_system.CreateFile("tree-data")), [] {});
  VersionStore store(context, {}, Horizon());
  store.AdvanceHorizon(Horizon(10));
  store.CheckPurge({}, 10);
  EXPECT_DEATH(store.CheckPurge({}, 11), "");
  store.KeepGeneration({"a", "c"}, {kLeafRunId}, 12);
  store.CheckPurge({"a", "c"}, 12);
  EXPECT_DEATH(store.CheckPurge({"a", "c"}, 13), "");
  EXPECT_DEATH(store.CheckPurge({"a", "d"}, 12), "");
  EXPECT_TRUE(store.TakeSnapshot({}, 10).sources.empty());
  EXPECT_DEATH(store.TakeSnapshot({}, 9), "");

  std::string packed;
  AppendEntry({"a", "", 11}, packed);
  store.SetCompleteStamp(12, RangeSet({"a", "b"}));
  store.AddEntries(packed);
  store.SetCompleteStamp(12, {});
  EXPECT_DEATH(store.AddEntries(packed), "");
}

}  // namespace
}  // namespace buftree::tree
