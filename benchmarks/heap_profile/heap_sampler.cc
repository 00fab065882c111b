// A library for LD_PRELOAD. Whenever a server's live memory reaches a new peak, it writes a sample
// of the live allocations to $BUFTREE_HEAP_PROFILES/ROLE.PID. report.py reads those files.

#include <execinfo.h>
#include <link.h>
#include <unistd.h>

#include <array>
#include <cstdint>
#include <cstdlib>
#include <format>
#include <fstream>
#include <mutex>
#include <span>
#include <string>
#include <thread>
#include <unordered_map>

#include <gperftools/malloc_extension.h>
#include <gperftools/malloc_hook.h>

namespace {

constexpr size_t kBytesPerSample = 65521;

struct Sample {
  size_t byte_count = 0;
  size_t depth = 0;
  std::array<void*, 24> stack{};
};

// Set while a thread's allocations are the sampler's own.
[[gnu::tls_model("initial-exec")]] thread_local bool is_sampling = false;
[[gnu::tls_model("initial-exec")]] thread_local size_t unsampled_bytes = 0;
std::mutex mutex;
// Guarded by `mutex`. Never deleted, because threads may allocate until the process ends.
std::unordered_map<const void*, Sample>* samples = nullptr;

void RecordAllocation(const void* memory, size_t size) {
  if (is_sampling) return;
  unsampled_bytes += size;
  if (unsampled_bytes < kBytesPerSample) return;
  is_sampling = true;
  Sample sample{.byte_count = unsampled_bytes - (unsampled_bytes % kBytesPerSample)};
  unsampled_bytes %= kBytesPerSample;
  sample.depth = backtrace(sample.stack.data(), static_cast<int>(sample.stack.size()));
  const std::scoped_lock lock(mutex);
  (*samples)[memory] = sample;
  is_sampling = false;
}

void RecordDeletion(const void* memory) {
  if (is_sampling) return;
  is_sampling = true;
  const std::scoped_lock lock(mutex);
  samples->erase(memory);
  is_sampling = false;
}

// The first line is the live bytes. Each other has a sample's bytes and its return addresses,
// relative to the executable.
[[noreturn]] void WritePeaks(const std::string& path) {
  is_sampling = true;
  for (size_t peak_bytes = 0;; usleep(2000)) {
    size_t live_bytes = 0;
    MallocExtension::instance()->GetNumericProperty("generic.current_allocated_bytes", &live_bytes);
    if (live_bytes <= peak_bytes + (peak_bytes / 50)) continue;
    peak_bytes = live_bytes;
    std::ofstream file(path);
    file << live_bytes;
    const std::scoped_lock lock(mutex);
    for (const auto& [memory, sample] : *samples) {
      file << '\n' << sample.byte_count;
      for (const void* address : std::span(sample.stack).first(sample.depth)) {
        file << ' ' << reinterpret_cast<uintptr_t>(address) - _r_debug.r_map->l_addr;
      }
    }
  }
}

[[gnu::constructor]] void StartSampling(int argument_count, char** arguments) {
  const char* const directory = std::getenv("BUFTREE_HEAP_PROFILES");
  const std::string role = argument_count > 1 ? arguments[1] : "";
  if (directory == nullptr || (role != "node" && role != "gateway" && role != "coordinator"))
    return;
  // Its first call loads a library.
  backtrace(Sample().stack.data(), 1);
  samples = new std::unordered_map<const void*, Sample>();
  MallocHook::AddNewHook(RecordAllocation);
  MallocHook::AddDeleteHook(RecordDeletion);
  std::thread(WritePeaks, std::format("{}/{}.{}", directory, role, getpid())).detach();
}

}  // namespace
