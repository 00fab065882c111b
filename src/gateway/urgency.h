#pragma once

#include <cstddef>
#include <optional>

#include "base/key_range.h"
#include "base/runtime.h"
#include "control/commands.pb.h"
#include "control/control_state.h"
#include "record/segment.h"

namespace buftree {

// Decides whether the batch of one upload is urgent, and lists its keys if they are few. An urgent
// batch is tracked by itself, so a flood's batches must not be. See journal/urgent-results.md.
class UrgencyClassifier {
 public:
  // REQUIRES: `segment` holds queries.
  void AddSegment(const Segment& segment);

  // Sets `commit.urgency` if the batch is urgent.
  void ClassifyBatch(const ControlState& state, std::optional<Duration> result_deadline,
                     wire::CommitBatch& commit) const;

 private:
  size_t query_bytes_ = 0;
  // Nothing once the queries are too many to list.
  std::optional<RangeSet> queried_ranges_ = RangeSet();
};

}  // namespace buftree
