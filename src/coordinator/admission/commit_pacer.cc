#include "coordinator/admission/commit_pacer.h"

#include <algorithm>
#include <chrono>
#include <cmath>
#include <ranges>
#include <utility>
#include <vector>

namespace buftree {
namespace {

// A sweep depends only on the updates of a whole cycle, so they may be uneven within one.
constexpr int kBurstDeadlineDivisor = 10;
// More than the longest time between two entries of the control log.
constexpr Duration kMinBurstTime = std::chrono::seconds(1);
// Fewer updates hardly shorten a cycle that is late on one node alone. So a rate below this
// fraction of the median is raised to it, by at most the factor; see journal/overload.md.
constexpr double kOutlierFraction = 0.8;
constexpr double kMaxOutlierFactor = 1.2;

double ComputeMedianRate(std::span<const SustainableRate> rates, size_t node_count) {
  const size_t index = (std::max({node_count, rates.size(), size_t{1}}) - 1) / 2;
  if (index >= rates.size()) return kUnlimitedRate;
  std::vector<double> values(std::from_range,
                             rates | std::views::transform(&SustainableRate::bytes_per_second));
  std::ranges::nth_element(values, values.begin() + static_cast<ptrdiff_t>(index));
  return values[index];
}

}  // namespace

void CommitPacer::Update(std::span<const SustainableRate> rates, size_t node_count,
                         Duration result_deadline, Time now) {
  const Duration burst_time = std::max(result_deadline / kBurstDeadlineDivisor, kMinBurstTime);
  const std::chrono::duration<double> elapsed = now - std::exchange(update_time_, now);
  recent_bytes_ =
      (std::exp(-elapsed / burst_time) * recent_bytes_) + static_cast<double>(consumed_bytes_);
  auto previous_buckets = std::exchange(buckets_, {});
  credit_bytes_ = kUnlimitedRate;
  const double outlier_rate = kOutlierFraction * ComputeMedianRate(rates, node_count);
  for (const auto& [node, reported_rate] : rates) {
    const double bytes_per_second =
        std::clamp(outlier_rate, reported_rate, kMaxOutlierFactor * reported_rate);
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
