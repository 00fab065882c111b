#pragma once

#include <cstddef>
#include <cstdint>
#include <map>
#include <span>

#include "base/runtime.h"
#include "base/token_bucket.h"

namespace buftree {

// The bytes of updates per second that the cluster may commit without making one node's sweep late.
struct SustainableRate {
  uint32_t node = 0;
  double bytes_per_second = 0;
};

// Paces commits by the rates that the nodes report. Each node has its own token bucket, so a short
// drop of one rate delays nothing, however many nodes there are. Time is an input.
class CommitPacer {
 public:
  // Those of the `node_count` nodes that are not in `rates` set no limit. Unused credit lasts for a
  // part of `result_deadline`.
  void Update(std::span<const SustainableRate> rates, size_t node_count, Duration result_deadline,
              Time now);

  bool HasCredit() const { return static_cast<double>(consumed_bytes_) < credit_bytes_; }
  void ConsumeCredit(uint64_t update_bytes) { consumed_bytes_ += update_bytes; }

 private:
  std::map<uint32_t, TokenBucket> buckets_;
  // The lowest count of any bucket at the last update, and the bytes committed since.
  double credit_bytes_ = kUnlimitedRate;
  uint64_t consumed_bytes_ = 0;
  // The committed bytes, with weights that decay over the time for which credit lasts.
  double recent_bytes_ = 0;
  Time update_time_{};
};

}  // namespace buftree
