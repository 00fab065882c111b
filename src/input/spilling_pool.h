#pragma once

#include <condition_variable>
#include <cstdint>
#include <filesystem>
#include <map>
#include <mutex>
#include <stop_token>
#include <string>
#include <thread>

#include <arrow/memory_pool.h>

#include "base/status.h"

namespace buftree {

// Bounds the memory of a library that needs its buffers whole. Beyond `max_heap_bytes`, large
// buffers are mappings of temporary files, whose pages the kernel can write out. It must outlive
// its buffers. Thread-safe.
class SpillingPool final : public arrow::MemoryPool {
 public:
  // An empty `directory` is $TMPDIR.
  SpillingPool(uint64_t max_heap_bytes, std::filesystem::path directory);

  // REQUIRES: no other thread uses the pool.
  void set_max_heap_bytes(uint64_t max_heap_bytes) { max_heap_bytes_ = max_heap_bytes; }

  Status Allocate(int64_t size, int64_t alignment, uint8_t** output) override;
  Status Reallocate(int64_t old_size, int64_t new_size, int64_t alignment,
                    uint8_t** buffer) override;
  void Free(uint8_t* buffer, int64_t size, int64_t alignment) override;

  // These omit the mappings.
  int64_t bytes_allocated() const override { return heap_.bytes_allocated(); }
  int64_t total_bytes_allocated() const override { return heap_.total_bytes_allocated(); }
  int64_t num_allocations() const override { return heap_.num_allocations(); }

  std::string backend_name() const override { return "spilling"; }

 private:
  Result<uint8_t*> MapTemporaryFile(int64_t size) const;
  void RunPageReleaser(const std::stop_token& stop);

  uint64_t max_heap_bytes_;
  const std::filesystem::path directory_;
  arrow::ProxyMemoryPool heap_{arrow::default_memory_pool()};
  std::mutex mutex_;
  std::condition_variable_any mapping_added_;
  std::map<uint8_t*, int64_t> mapping_sizes_;
  // Starts with the first mapping.
  std::jthread page_releaser_;
};

}  // namespace buftree
