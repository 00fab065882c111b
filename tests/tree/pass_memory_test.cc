#include <chrono>
#include <cstddef>
#include <cstdint>

#include <gtest/gtest.h>

#include "tree/tree_harness.h"

namespace buftree {
namespace {

constexpr size_t kMemoryBytes = 8 * kMiB;
constexpr size_t kValueBytes = 1000;

// Returns what a pass over all keys has read into memory when it first waits for its results to be
// taken. About `unflushed_bytes` of updates are resident when it starts.
double MeasurePassReadBytes(size_t unflushed_bytes) {
  TreeOptions options = MakeOptions(kMemoryBytes);
  options.flush_interval = std::chrono::hours(1);
  tree::TreeLimits limits(options);
  // Only the memory of the pass limits the size of a read.
  limits.extent_bytes = kMemoryBytes;
  TreeHarness harness(1, options, limits);
  const uint64_t record_count = kMemoryBytes / 2 / kValueBytes;
  harness.WriteRecords(0, record_count, kValueBytes);
  harness.Checkpoint("loaded");
  harness.Settle();

  harness.WriteRecords(record_count, record_count + (unflushed_bytes / kValueBytes), kValueBytes);
  const uint64_t previous_bytes = harness.file_system.GetCounters().read_bytes;
  harness.takes_results = false;
  harness.ReadRange({});
  harness.SendRound();
  harness.simulator.RunFor(std::chrono::seconds(1));
  const uint64_t read_bytes = harness.file_system.GetCounters().read_bytes - previous_bytes;
  harness.takes_results = true;
  harness.AwaitResults();
  return static_cast<double>(read_bytes);
}

// A flush cannot free these updates before the pass has read them.
TEST(PassMemoryTest, ResidentUpdatesTakeUpToHalfOfTheShareOfAPass) {
  const double full_bytes = MeasurePassReadBytes(0);
  ASSERT_GT(full_bytes, kMemoryBytes / 10);
  EXPECT_NEAR(MeasurePassReadBytes(kMemoryBytes / 10) / full_bytes, 0.7, 0.07);
  // The decoders of the resident runs take a part of the other half.
  EXPECT_NEAR(MeasurePassReadBytes(kMemoryBytes / 5) / full_bytes, 0.43, 0.07);
}

TEST(PassMemoryTest, FewResidentUpdatesDoNotShrinkReads) {
  EXPECT_NEAR(MeasurePassReadBytes(kMemoryBytes / 32) / MeasurePassReadBytes(0), 1, 0.05);
}

}  // namespace
}  // namespace buftree
