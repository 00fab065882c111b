#include "cluster/heap_limiter.h"

#include <link.h>
#include <malloc.h>
#include <sys/mman.h>
#include <unistd.h>

#include <algorithm>
#include <chrono>
#include <cstdlib>
#include <span>

#include "base/bytes.h"
#include "io/resource_usage.h"

namespace buftree {
namespace {

constexpr std::chrono::milliseconds kCheckInterval(50);
// The highest value that glibc accepts.
constexpr uint64_t kMaxMmapThresholdBytes = 32 * kMiB;
constexpr uint64_t kBytesPerArena = 256 * kMiB;

// Loading the libraries touches about 30 MiB of code and symbols that a server never uses again.
// The pages are unmodified, so any that is needed returns from its file.
int ReleaseReadOnlyPages(dl_phdr_info* library, size_t /*size*/, void* /*data*/) {
  const auto page_bytes = static_cast<uintptr_t>(sysconf(_SC_PAGESIZE));
  for (const auto& segment : std::span(library->dlpi_phdr, library->dlpi_phnum)) {
    if (segment.p_type != PT_LOAD || (segment.p_flags & PF_W) != 0) continue;
    const uintptr_t address = library->dlpi_addr + segment.p_vaddr;
    const uintptr_t begin = (address + page_bytes - 1) / page_bytes * page_bytes;
    const uintptr_t end = (address + segment.p_filesz) / page_bytes * page_bytes;
    if (begin < end) madvise(reinterpret_cast<void*>(begin), end - begin, MADV_DONTNEED);
  }
  return 0;
}

void TrimHeapUntilStopped(const std::stop_token& stop_token, uint64_t memory_bytes) {
  const uint64_t trim_start_bytes = memory_bytes / 4 * 3;
  uint64_t trim_at_bytes = trim_start_bytes;
  while (!stop_token.stop_requested()) {
    std::this_thread::sleep_for(kCheckInterval);
    if (MeasureResourceUsage().memory_bytes < trim_at_bytes) continue;
    malloc_trim(0);
    // If the memory is live, trimming again helps only after it has grown.
    trim_at_bytes =
        std::max(trim_start_bytes, MeasureResourceUsage().memory_bytes + memory_bytes / 16);
  }
}

}  // namespace

HeapLimiter::HeapLimiter(uint64_t memory_bytes) {
  // Arrow's own allocator would keep a second set of free pages.
  setenv("ARROW_DEFAULT_MEMORY_POOL", "system", /*replace=*/1);
  // Memory that is free in one arena cannot serve another.
  mallopt(M_ARENA_MAX,
          static_cast<int>(std::clamp<uint64_t>(memory_bytes / kBytesPerArena, 1, 16)));
  mallopt(M_MMAP_THRESHOLD, static_cast<int>(std::min(memory_bytes / 16, kMaxMmapThresholdBytes)));
  mallopt(M_TRIM_THRESHOLD, static_cast<int>(std::min(memory_bytes / 8, kGiB)));
  dl_iterate_phdr(ReleaseReadOnlyPages, nullptr);
  thread_ = std::jthread(TrimHeapUntilStopped, memory_bytes);
}

}  // namespace buftree
