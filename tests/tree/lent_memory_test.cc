#include <chrono>
#include <string>

#include <gtest/gtest.h>

#include "tree/tree_harness.h"

namespace buftree {
namespace {

constexpr size_t kMemoryBytes = 8 * kMiB;

// Returns the bytes that the tree accepts before any flush, after it has lent `lent_bytes`.
size_t MeasureAcceptedBytes(TreeHarness& harness, size_t lent_bytes) {
  harness.tree().SetLentBytes(lent_bytes);
  harness.simulator.RunFor(std::chrono::seconds(30));
  size_t byte_count = 0;
  for (uint64_t number = 0; harness.tree().CanAddUpdates(); ++number) {
    std::string packed;
    AppendEntry({MakeKey(number), harness.MakeValue(1000), 1, EntryKind::kInsert}, packed);
    harness.tree().AddUpdates(packed);
    byte_count += packed.size();
  }
  return byte_count;
}

TEST(LentMemoryTest, UpdatesGiveUpToHalfOfTheirShare) {
  const auto measure_share = [](size_t lent_bytes) {
    TreeHarness harness(1, MakeOptions(kMemoryBytes));
    return static_cast<double>(MeasureAcceptedBytes(harness, lent_bytes));
  };
  const double full_bytes = measure_share(0);
  // Updates and passes have 65% of the memory.
  EXPECT_NEAR(measure_share(kMemoryBytes * 13 / 100) / full_bytes, 0.8, 0.1);
  EXPECT_NEAR(measure_share(kMemoryBytes) / full_bytes, 0.5, 0.1);
}

TEST(LentMemoryTest, ReturnsToTheUpdates) {
  TreeHarness harness(1, MakeOptions(kMemoryBytes));
  harness.tree().SetLentBytes(kMemoryBytes);
  harness.simulator.RunFor(std::chrono::seconds(30));
  EXPECT_GT(MeasureAcceptedBytes(harness, 0), kMemoryBytes / 5);
}

}  // namespace
}  // namespace buftree
