#pragma once

#include <array>
#include <chrono>
#include <cstddef>
#include <cstdint>
#include <deque>

#include "io/file_system.h"

namespace buftree {

// The caps of one direction. Zero means no cap.
struct IoLimits {
  uint64_t bytes_per_second = 0;
  uint64_t requests_per_second = 0;
};

// Decides in which order, and when, the requests of one direction start. Time is an input. Not
// thread-safe.
//
// Each cap is a token bucket that holds one largest request plus kBurstTime of its rate. Backlogged
// priorities share whichever cap is exhausted by their weights, with start-time fair queuing.
class IoQueue {
 public:
  using Nanoseconds = std::chrono::nanoseconds;
  static constexpr Nanoseconds kBurstTime = std::chrono::milliseconds(50);

  struct NextRequest {
    uint64_t id;
    Nanoseconds earliest_start_time;
  };

  explicit IoQueue(const IoLimits& limits);

  // Returns the id of the new request. REQUIRES: size <= kMaxIoRequestBytes.
  uint64_t AddRequest(size_t size, IoPriority priority);

  bool IsEmpty() const;

  // A later AddRequest may change the result. REQUIRES: !IsEmpty().
  NextRequest GetNextRequest() const;

  // Removes the next request. REQUIRES: `now` is at least its earliest start time.
  void StartNextRequest(Nanoseconds now);

 private:
  class TokenBucket {
   public:
    TokenBucket(uint64_t tokens_per_second, uint64_t max_request_tokens);

    Nanoseconds GetRefillDuration(uint64_t token_count) const;
    Nanoseconds GetAvailableTime(uint64_t token_count) const;
    void TakeTokens(uint64_t token_count, Nanoseconds now);

   private:
    const uint64_t tokens_per_second_;
    const Nanoseconds capacity_;
    // When the bucket will be full if no more tokens are taken.
    Nanoseconds full_time_{0};
  };

  struct Request {
    uint64_t id;
    size_t size;
  };

  struct PriorityClass {
    int weight;
    // The virtual start time of the first request.
    Nanoseconds virtual_time{0};
    std::deque<Request> requests;
  };

  size_t SelectClassIndex() const;

  TokenBucket byte_bucket_;
  TokenBucket request_bucket_;
  // Indexed by IoPriority.
  std::array<PriorityClass, 5> classes_{
      {{.weight = 16}, {.weight = 4}, {.weight = 1}, {.weight = 4}, {.weight = 12}}};
  Nanoseconds virtual_time_{0};
  uint64_t next_id_ = 0;
};

}  // namespace buftree
