#pragma once

#include <cstdint>

#include "control/control_state.h"

// Estimates of the heap bytes that commits add to a control state, and that confirmations and
// durable rounds release. See journal/burst.md.

namespace buftree {

constexpr uint64_t kRoundBytes = 320;
constexpr uint64_t kRoundItemBytes = 136;

// Takes a BatchRecord or a CommitBatch.
uint64_t EstimateBatchBytes(const auto& batch, int subscription_count) {
  return kBatchBytes + (kSegmentBytes * batch.segments_size()) +
         (kSubscriptionBytes * subscription_count) +
         (kQueriedRangeBytes * batch.urgency().queried_ranges_size());
}

struct StateSize {
  uint64_t total_bytes = 0;
  // Of the largest view; see control/view.h.
  uint64_t view_bytes = 0;
};

StateSize EstimateStateSize(const ControlState& state);

}  // namespace buftree
