#include "tree/storage/run_cursor.h"

#include <malloc.h>

#include <string>
#include <vector>

#include <gtest/gtest.h>

#include "tree/storage/run_writer.h"
#include "tree/tree_harness.h"

namespace buftree::tree {
namespace {

// Constant under a sanitizer, which has its own allocator.
size_t MeasureHeapBytes() {
  const struct mallinfo2 heap = mallinfo2();
  return heap.uordblks + heap.hblkhd;
}

TEST(RunCursorTest, CursorsReleaseTheLargeRecordsThatTheyHavePassed) {
  constexpr size_t kCursorCount = 32;
  constexpr size_t kValueBytes = 1'000'000;
  std::string packed;
  for (const uint64_t number : {1, 2}) {
    AppendEntry({MakeKey(number), std::string(kValueBytes, 'x'), 1, EntryKind::kInsert}, packed);
  }
  const ExtentList extents = BuildResidentExtents(packed, 8 * kKiB);
  ReadContext context{.max_block_bytes = 32 * kKiB};
  std::vector<RunCursor> cursors;
  cursors.reserve(kCursorCount);
  const size_t initial_bytes = MeasureHeapBytes();
  while (cursors.size() < kCursorCount) {
    RunCursor& cursor = cursors.emplace_back(extents, 0, context);
    cursor.Next();
    ASSERT_EQ(cursor.entry().value.size(), kValueBytes);
    cursor.Next();
    ASSERT_FALSE(cursor.IsAtEnd());
  }
  EXPECT_LT(MeasureHeapBytes(), initial_bytes + (kCursorCount * kValueBytes / 4));
}

}  // namespace
}  // namespace buftree::tree
