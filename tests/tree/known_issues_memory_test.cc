// An open bug of the tree's memory, with one expected failure.

#include <cstddef>
#include <cstdint>
#include <string>

#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include "tree/storage/manifest.h"
#include "tree/tree_harness.h"

namespace buftree {
namespace {

// Each granule keeps the prefix that it shares with the previous one, so a small tree with long
// keys has the index of a large one.
TEST(TreeMemoryIssueTest, IndexOfALargeTreeFitsItsMemory) {
  constexpr size_t kMemoryBytes = 256 * kKiB;
  TreeHarness harness(1, MakeOptions(kMemoryBytes));
  for (uint64_t number = 0; number < 6000; ++number) {
    harness.Write(MakeKey(number, /*padding_size=*/900), harness.MakeValue(2000));
  }
  harness.SendUpdates();
  harness.Settle();
  harness.Checkpoint("loaded");
  harness.Kill();
  harness.file_system.CrashProcess();

  tree::Manifest manifest(harness.file_system);
  const auto recovered = manifest.Recover().ValueOrDie();
  const size_t index_bytes = recovered.data_file->index_bytes();
  RecordProperty("index_bytes", std::to_string(index_bytes));
  EXPECT_NONFATAL_FAILURE(EXPECT_LE(index_bytes, kMemoryBytes), "index_bytes");
}

}  // namespace
}  // namespace buftree
