#include "coordinator/admission/commit_pacer.h"

#include <algorithm>
#include <chrono>
#include <cmath>
#include <utility>

namespace buftree {
namespace {

// A sweep depends only on the updates of a whole cycle, so they may be uneven within one.
constexpr int kBurstDeadlineDivisor = 10;
// More than the longest time between two entries of the control log.
constexpr Duration kMinBurstTime = std::chrono::seconds(1);

}  // namespace

void CommitPacer::Update(std::span<const SustainableRate> rates, Duration result_deadline,
                         Time now) {
  const Duration burst_time = std::max(result_deadline / kBurstDeadlineDivisor, kMinBurstTime);
  const std::chrono::duration<double> elapsed = now - std::exchange(update_time_, now);
  recent_bytes_ =
      (std::exp(-elapsed / burst_time) * recent_bytes_) + static_cast<double>(consumed_bytes_);
  auto previous_buckets = std::exchange(buckets_, {});
  credit_bytes_ = kUnlimitedRate;
  for (const auto& [node, bytes_per_second] : rates) {
    buckets_.insert(previous_buckets.extract(node));
    TokenBucket& bucket = buckets_[node];
    if (bucket.IsLimited()) bucket.Consume(consumed_bytes_, now);
    // A low rate must not take away the credit that bridges it.
    bucket.SetRate(bytes_per_second, burst_time, now, recent_bytes_);
    credit_bytes_ = std::min(credit_bytes_, bucket.GetCount(now));
  }
  consumed_bytes_ = 0;
}

}  // namespace buftree
