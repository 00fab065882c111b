#include "input/spilling_pool.h"

#include <algorithm>
#include <filesystem>
#include <span>

#include <arrow/buffer.h>

#include "base/bytes.h"
#include "base/status_matchers.h"
#include "os/temporary_directory.h"

namespace buftree {
namespace {

TEST(SpillingPoolTest, BufferKeepsItsContentsWhenItLeavesTheHeapAndReturns) {
  const TemporaryDirectory directory;
  SpillingPool pool(kMiB, directory.path());
  const auto buffer = arrow::AllocateResizableBuffer(kMiB, &pool).ValueOrDie();
  std::ranges::fill(buffer->mutable_span_as<char>(), 'a');
  EXPECT_EQ(pool.bytes_allocated(), kMiB);
  ASSERT_THAT(buffer->Resize(4 * kMiB), IsOk());
  EXPECT_EQ(pool.bytes_allocated(), 0);
  EXPECT_TRUE(std::filesystem::is_empty(directory.path()));
  ASSERT_THAT(buffer->Resize(kMiB), IsOk());
  EXPECT_EQ(pool.bytes_allocated(), kMiB);
  EXPECT_EQ(std::ranges::count(buffer->span_as<char>(), 'a'), kMiB);
}

TEST(SpillingPoolTest, BufferBeyondTheDiskIsAnError) {
  const TemporaryDirectory directory;
  SpillingPool pool(kMiB, directory.path());
  EXPECT_THAT(arrow::AllocateBuffer(int64_t{1} << 62, &pool).status().message(),
              testing::HasSubstr("needs a temporary file"));
}

}  // namespace
}  // namespace buftree
