#include "cluster/heap_limiter.h"

#include <cstdlib>

#ifdef BUFTREE_USES_TCMALLOC
#include <link.h>
#include <malloc.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <unistd.h>

#include <algorithm>
#include <atomic>
#include <chrono>
#include <new>
#include <span>
#include <vector>

#include <gperftools/malloc_extension.h>
#include <gperftools/tcmalloc.h>

#include "base/bytes.h"
#include "base/check.h"
#include "io/resource_usage.h"
#endif

namespace buftree {
namespace {

#ifdef BUFTREE_USES_TCMALLOC
// Huge pages and large thread caches keep unused memory resident, which a small budget cannot
// spare.
constexpr uint64_t kMinBytesWithSpareMemory = 128 * kMiB;
// The libraries' relocated data, the stacks and the allocator's metadata.
constexpr uint64_t kStaticBytes = 8 * kMiB;
// About this much code returns soon after it has been released.
constexpr uint64_t kMinCodeBytes = 16 * kMiB;
// Until LimitHeap is called, and in clients.
constexpr size_t kAllowanceBytesWithoutLimit = 64 * kKiB;
constexpr int kMaxReleaseAttemptCount = 64;
// A measurement takes a system call.
constexpr std::chrono::milliseconds kCodeMeasurementInterval(20);
constexpr std::chrono::milliseconds kCodeReleaseInterval(250);

// Grows the heap by transparent huge pages, which save page faults and TLB misses.
class HugePageAllocator final : public SysAllocator {
 public:
  explicit HugePageAllocator(SysAllocator& source) : source_(source) {}

  void* Alloc(size_t size, size_t* actual_size, size_t alignment) override {
    constexpr size_t kHugePageBytes = 2 * kMiB;
    // Without `actual_size`, the caller cannot use more than it has requested.
    if (actual_size == nullptr) return source_.Alloc(size, nullptr, alignment);
    size = (size + kHugePageBytes - 1) / kHugePageBytes * kHugePageBytes;
    void* const memory = source_.Alloc(size, actual_size, std::max(alignment, kHugePageBytes));
    if (memory != nullptr) madvise(memory, size, MADV_HUGEPAGE);
    return memory;
  }

 private:
  SysAllocator& source_;
};

uint64_t GetHeapBytes(const char* property) {
  size_t byte_count = 0;
  BUFTREE_CHECK(MallocExtension::instance()->GetNumericProperty(property, &byte_count));
  return byte_count;
}

using PageRanges = std::vector<std::span<char>>;

int AddReadOnlyPages(dl_phdr_info* library, size_t /*size*/, void* ranges) {
  const auto page_bytes = static_cast<uintptr_t>(sysconf(_SC_PAGESIZE));
  for (const auto& segment : std::span(library->dlpi_phdr, library->dlpi_phnum)) {
    if (segment.p_type != PT_LOAD || (segment.p_flags & PF_W) != 0) continue;
    const uintptr_t address = library->dlpi_addr + segment.p_vaddr;
    const uintptr_t begin = (address + page_bytes - 1) / page_bytes * page_bytes;
    const uintptr_t end = (address + segment.p_filesz) / page_bytes * page_bytes;
    if (begin >= end) continue;
    static_cast<PageRanges*>(ranges)->emplace_back(reinterpret_cast<char*>(begin), end - begin);
  }
  return 0;
}

// What this thread may allocate before it checks the heap.
constinit thread_local size_t allowance_bytes = 0;

// Thread-safe. Only its constructor allocates.
class HeapLimiter {
 public:
  explicit HeapLimiter(uint64_t memory_bytes)
      : target_bytes_(memory_bytes / 8 * 7),
        check_interval_bytes_(std::min(memory_bytes / 512, 4 * kMiB)) {
    dl_iterate_phdr(AddReadOnlyPages, &code_pages_);
    // Loading the libraries touches about 30 MiB of code and symbols that a server never uses.
    ReleaseCodePages();
  }

  void CheckHeap() {
    allowance_bytes = check_interval_bytes_;
    ReleaseExcess();
  }

 private:
  using Clock = std::chrono::steady_clock;

  // Returns true, and sets `last_time` to now, if `interval` has passed since then.
  static bool RenewIfDue(std::atomic<Clock::time_point>& last_time, Clock::duration interval) {
    const Clock::time_point now = Clock::now();
    if (now < last_time.load() + interval) return false;
    last_time = now;
    return true;
  }

  // Unlike the resident size, this includes pages that are allocated and not yet touched.
  uint64_t ComputeExcessBytes() const {
    const uint64_t total_bytes =
        kStaticBytes + code_bytes_ + GetHeapBytes("tcmalloc.pageheap_committed_bytes");
    return total_bytes - std::min(total_bytes, target_bytes_);
  }

  void ReleaseExcess() {
    if (RenewIfDue(measurement_time_, kCodeMeasurementInterval)) {
      code_bytes_ = std::max(MeasureResidentFileBytes(), kMinCodeBytes);
    }
    // ReleaseToSystem deducts what its previous call released too much, so it may release nothing.
    for (int attempt = 0; attempt < kMaxReleaseAttemptCount; ++attempt) {
      const uint64_t excess_bytes = ComputeExcessBytes();
      if (excess_bytes == 0) return;
      if (GetHeapBytes("tcmalloc.pageheap_free_bytes") == 0) break;
      // A fault or khugepaged would make released pages resident again as part of a huge page.
      if (allows_huge_pages_.exchange(false)) prctl(PR_SET_THP_DISABLE, 1, 0, 0, 0);
      MallocExtension::instance()->ReleaseToSystem(excess_bytes);
    }
    if (RenewIfDue(code_release_time_, kCodeReleaseInterval)) ReleaseCodePages();
  }

  // The pages are unmodified, so any that is needed returns from its file.
  void ReleaseCodePages() {
    for (const std::span<char> pages : code_pages_) {
      madvise(pages.data(), pages.size(), MADV_DONTNEED);
    }
  }

  const uint64_t target_bytes_;
  const size_t check_interval_bytes_;
  PageRanges code_pages_;
  std::atomic<uint64_t> code_bytes_ = kMinCodeBytes;
  std::atomic<bool> allows_huge_pages_ = true;
  std::atomic<Clock::time_point> measurement_time_;
  std::atomic<Clock::time_point> code_release_time_;
};

// Never deleted, because threads may allocate until the process ends.
constinit HeapLimiter* heap_limiter = nullptr;

// Checks after the allocation, and before its memory is touched.
template <typename Function>
[[gnu::noinline]] auto AllocateAndCheck(Function allocate) {
  const auto result = allocate();
  allowance_bytes = kAllowanceBytesWithoutLimit;
  if (heap_limiter != nullptr) heap_limiter->CheckHeap();
  return result;
}

template <typename Function>
auto CountAllocation(size_t size, Function allocate) {
  if (size >= allowance_bytes) [[unlikely]] {
    return AllocateAndCheck(allocate);
  }
  allowance_bytes -= size;
  return allocate();
}

void ConfigureAllocator(uint64_t memory_bytes) {
  MallocExtension& allocator = *MallocExtension::instance();
  const bool has_spare_memory = memory_bytes >= kMinBytesWithSpareMemory;
  if (has_spare_memory) {
    static auto* const huge_pages = new HugePageAllocator(*allocator.GetSystemAllocator());
    allocator.SetSystemAllocator(huge_pages);
  }
  // A freed buffer of up to 256 KiB enters its thread's cache. If it does not fit, the small
  // objects are evicted with it.
  const uint64_t cache_bytes = memory_bytes / (has_spare_memory ? 32 : 64);
  allocator.SetNumericProperty("tcmalloc.max_total_thread_cache_bytes", cache_bytes);
  allocator.SetNumericProperty("tcmalloc.min_per_thread_cache_bytes", cache_bytes / 32);
  allocator.SetMemoryReleaseRate(0);
  heap_limiter = new HeapLimiter(memory_bytes);
}
#else
// A sanitizer has its own allocator.
void ConfigureAllocator(uint64_t /*memory_bytes*/) {}
#endif

}  // namespace

void LimitHeap(uint64_t memory_bytes) {
  // Arrow's own allocator would keep a second set of free pages.
  setenv("ARROW_DEFAULT_MEMORY_POOL", "system", /*replace=*/1);
  ConfigureAllocator(memory_bytes);
}

}  // namespace buftree

#ifdef BUFTREE_USES_TCMALLOC
// These replace tcmalloc's allocation functions in the whole process. While it has a hook, every
// allocation takes its slow path. Memory is freed by its own functions.
// NOLINTBEGIN(misc-new-delete-overloads, readability-inconsistent-declaration-parameter-name)
using buftree::CountAllocation;

void* operator new(size_t size) {
  return CountAllocation(size, [=] { return tc_new(size); });
}
void* operator new(size_t size, const std::nothrow_t&) noexcept {
  return CountAllocation(size, [=] { return tc_new_nothrow(size, std::nothrow); });
}
void* operator new(size_t size, std::align_val_t alignment) {
  return CountAllocation(size, [=] { return tc_new_aligned(size, alignment); });
}
void* operator new(size_t size, std::align_val_t alignment, const std::nothrow_t&) noexcept {
  return CountAllocation(size,
                         [=] { return tc_new_aligned_nothrow(size, alignment, std::nothrow); });
}
void* operator new[](size_t size) { return operator new(size); }
void* operator new[](size_t size, const std::nothrow_t& tag) noexcept {
  return operator new(size, tag);
}
void* operator new[](size_t size, std::align_val_t alignment) {
  return operator new(size, alignment);
}
void* operator new[](size_t size, std::align_val_t alignment, const std::nothrow_t& tag) noexcept {
  return operator new(size, alignment, tag);
}

void* malloc(size_t size) noexcept {
  return CountAllocation(size, [=] { return tc_malloc(size); });
}
void* calloc(size_t count, size_t size) noexcept {
  return CountAllocation(count * size, [=] { return tc_calloc(count, size); });
}
void* realloc(void* memory, size_t size) noexcept {
  return CountAllocation(size, [=] { return tc_realloc(memory, size); });
}
void* memalign(size_t alignment, size_t size) noexcept {
  return CountAllocation(size, [=] { return tc_memalign(alignment, size); });
}
void* aligned_alloc(size_t alignment, size_t size) noexcept { return memalign(alignment, size); }
int posix_memalign(void** memory, size_t alignment, size_t size) noexcept {
  return CountAllocation(size, [=] { return tc_posix_memalign(memory, alignment, size); });
}
// NOLINTEND(misc-new-delete-overloads, readability-inconsistent-declaration-parameter-name)
#endif
