#include "client/retry_policy.h"

#include <algorithm>
#include <thread>
#include <utility>

namespace buftree {
namespace {

constexpr Duration kMinBackoff = std::chrono::milliseconds(10);
constexpr int kMaxBackoffDoublings = 5;
constexpr size_t kMinTriedGatewayCount = 4;

}  // namespace

bool RetryPolicy::WaitForRetry(const Status& error) {
  if (error.IsInvalid()) return false;
  const auto now = std::chrono::steady_clock::now();
  if (++failure_count_ == 1) {
    first_failure_time_ = now;
    return true;
  }
  const Duration timeout = IsRefusal(error) ? options_.refusal_timeout : options_.retry_timeout;
  const bool has_tried_gateways =
      std::cmp_greater_equal(failure_count_, std::min(gateway_count_, kMinTriedGatewayCount));
  if (has_tried_gateways && now - first_failure_time_ >= timeout) return false;
  const int doublings = std::min(failure_count_ - 2, kMaxBackoffDoublings);
  std::this_thread::sleep_for(kMinBackoff * (1 << doublings));
  return true;
}

Status MarkAsNotApplied(const Status& error) {
  return IsUnknownOutcome(error) ? MakeRefusal(error.message()) : error;
}

}  // namespace buftree
