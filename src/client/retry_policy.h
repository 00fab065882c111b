#pragma once

#include <chrono>
#include <cstddef>

#include "base/runtime.h"
#include "base/status.h"
#include "client/client.h"

namespace buftree {

// Decides whether one request is repeated, and spaces the repetitions. Not thread-safe.
class RetryPolicy {
 public:
  RetryPolicy(const ClientOptions& options, size_t gateway_count)
      : options_(options), gateway_count_(gateway_count) {}

  // Records a failure. Returns false if `error` is Invalid or its timeout has passed since the
  // first failure, and otherwise sleeps for the backoff. The first retry does not wait. Up to four
  // gateways get a try whatever the timeout.
  bool WaitForRetry(const Status& error);

  int failure_count() const { return failure_count_; }

 private:
  ClientOptions options_;
  size_t gateway_count_;
  std::chrono::steady_clock::time_point first_failure_time_;
  int failure_count_ = 0;
};

// Returns `error` with an unknown outcome changed to a refusal, for a request that is known to have
// applied nothing.
Status MarkAsNotApplied(const Status& error);

}  // namespace buftree
