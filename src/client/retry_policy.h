#pragma once

#include <chrono>

#include "base/runtime.h"
#include "base/status.h"
#include "client/client.h"

namespace buftree {

// Decides whether one request is repeated, and spaces the repetitions. Not thread-safe.
class RetryPolicy {
 public:
  explicit RetryPolicy(const ClientOptions& options) : options_(options) {}

  // Records a failure. Returns false if `error` is Invalid or its timeout has passed since the
  // first failure, and otherwise sleeps for the backoff. The first retry does not wait.
  bool WaitForRetry(const Status& error);

  int failure_count() const { return failure_count_; }

 private:
  ClientOptions options_;
  std::chrono::steady_clock::time_point first_failure_time_;
  int failure_count_ = 0;
};

// Returns `error` with an unknown outcome changed to a refusal, for a request that is known to have
// applied nothing.
Status MarkAsNotApplied(const Status& error);

}  // namespace buftree
