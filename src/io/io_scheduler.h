#pragma once

#include <condition_variable>
#include <cstddef>
#include <cstdint>
#include <map>
#include <mutex>

#include "io/io_queue.h"

namespace buftree {

// Admits and counts the requests of one direction. Each request runs on its caller's thread.
// Thread-safe.
class IoScheduler {
 public:
  struct Counters {
    uint64_t byte_count = 0;
    uint64_t request_count = 0;
    // Time for which at least one request was waiting or running.
    uint64_t busy_microseconds = 0;
    IoVolumes volumes{};
  };

  explicit IoScheduler(const IoLimits& limits) : queue_(limits) {}

  // Blocks until the request may start. REQUIRES: size <= kMaxIoRequestBytes.
  void BeginRequest(size_t size, IoTag tag);
  // Follows each BeginRequest.
  void EndRequest();

  Counters GetCounters() const;

 private:
  mutable std::mutex mutex_;
  IoQueue queue_;
  // By request id. Only the thread of the next request waits with a timeout.
  std::map<uint64_t, std::condition_variable> waiters_;
  uint64_t byte_count_ = 0;
  uint64_t request_count_ = 0;
  IoVolumes volumes_{};
  size_t active_count_ = 0;
  IoQueue::Nanoseconds busy_start_time_{0};
  IoQueue::Nanoseconds busy_duration_{0};
};

}  // namespace buftree
