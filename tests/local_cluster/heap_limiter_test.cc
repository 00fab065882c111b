#include "cluster/heap_limiter.h"

#include <unistd.h>

#include <iostream>
#include <string>
#include <vector>

#include <gtest/gtest.h>

#include "base/bytes.h"
#include "io/resource_usage.h"

namespace buftree {
namespace {

// The buffers of each step are too large for the gaps that the earlier steps have left. So under
// half of `memory_bytes` is live, while the heap grows beyond all of it.
[[noreturn]] void FragmentHeapAndExit(uint64_t memory_bytes) {
  LimitHeap(memory_bytes);
  std::vector<std::string> kept_buffers;
  for (size_t size = memory_bytes / 2048; size <= memory_bytes / 8; size *= 4) {
    std::vector<std::string> buffers;
    for (size_t index = 0; index * size < memory_bytes / 3; ++index) {
      (index % 4 == 3 ? kept_buffers : buffers).emplace_back(size, 'b');
    }
  }
  const uint64_t peak_bytes = MeasureResourceUsage().peak_memory_bytes;
  std::cerr << "peak_bytes " << peak_bytes;
  _exit(peak_bytes <= memory_bytes ? 0 : 1);
}

TEST(HeapLimiterDeathTest, FreePagesDoNotExceedTheBudget) {
#if defined(__SANITIZE_ADDRESS__) || defined(__SANITIZE_THREAD__)
  GTEST_SKIP() << "a sanitizer has its own allocator";
#endif
  for (const uint64_t memory_bytes : {128 * kMiB, 256 * kMiB}) {
    EXPECT_EXIT(FragmentHeapAndExit(memory_bytes), testing::ExitedWithCode(0), "peak_bytes");
  }
}

}  // namespace
}  // namespace buftree
