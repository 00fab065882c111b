// An open bug; see journal/bugs/window-aggregates-repeat-their-batch.md.

#include <cstdint>
#include <memory>
#include <string>

#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include "tree/tree_harness.h"

namespace buftree {
namespace {

// Returns the bytes read for one window per record, each over a quarter of the records.
uint64_t MeasureWindowReads(uint64_t record_count) {
  constexpr uint64_t kStreamId = 7;
  TreeHarness harness(1, MakeOptions(kMiB));
  harness.WriteRecords(0, record_count, 100);
  harness.Settle();
  harness.takes_results = false;
  BufferTree& tree = harness.tree();
  const Pushdown pushdown{.aggregates = {{.function = AggregateFunction::kCount}}};
  tree.SetPushdowns({{kStreamId, std::make_shared<Pushdown>(pushdown)}});
  std::string packed;
  for (uint64_t number = 0; number < record_count; ++number) {
    const std::string value = EncodeRangeValue({MakeKey(number + (record_count / 4))});
    AppendEntry({MakeKey(number), value, harness.next_stamp++, EntryKind::kRange}, packed);
  }
  const uint64_t previous_bytes = harness.file_system.GetCounters().read_bytes;
  tree.AddQueries(1, kStreamId, packed);
  harness.WaitUntil([&] {
    while (tree.TakeResults()) continue;
    return !tree.GetOldestUnansweredRound();
  });
  return harness.file_system.GetCounters().read_bytes - previous_bytes;
}

TEST(WindowIssueTest, OverlappingWindowsBeyondTheMemoryReadTheirRecordsOnce) {
  const uint64_t small_bytes = MeasureWindowReads(1000);
  const uint64_t large_bytes = MeasureWindowReads(4000);
  ASSERT_GT(small_bytes, 0);
  EXPECT_NONFATAL_FAILURE(EXPECT_LT(large_bytes, 6 * small_bytes), "large_bytes");
}

}  // namespace
}  // namespace buftree
