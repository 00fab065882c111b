#pragma once

#include <cstdint>
#include <deque>
#include <string>

#include "base/key_range.h"
#include "base/runtime.h"
#include "tree/tree_state.h"

namespace buftree::tree {

// Measures the passes of the sweep, over one cycle that ends at the present. Time is an input.
class SweepMeter {
 public:
  struct PassRecord {
    uint64_t cycle;
    std::string lower;
    // The ranges of which it read the most, and their stored bytes at that time.
    RangeSet dense_ranges;
    double dense_bytes = 0;
    // Identifies the pass.
    uint64_t number = 0;
  };

  size_t running_count() const { return running_count_; }
  uint64_t finished_count() const { return finished_count_; }
  uint64_t update_count() const { return update_count_; }

  // Returns the record to complete and to pass to EndPass.
  PassRecord BeginPass(std::string lower, Time now);
  void EndPass(PassRecord record, Time now);
  // Records that the sweep has reached the end of the key space.
  void EndCycle() { ++cycle_; }
  // Forgets the finished passes, because no query waits any more.
  void Reset();

  void RecordUpdates(size_t update_count) { update_count_ += update_count; }

  SweepState GetState(Time now) const;
  // Returns the dense ranges of the cycle's passes.
  RangeSet CollectDenseRanges() const;

 private:
  struct Pass {
    PassRecord record;
    Time start_time;
    uint64_t start_update_count;
    // Passes that overlap divide their common time equally.
    Duration duration{0};
    bool is_running = true;
  };

  void DivideTime(Time now);
  void AddToCycle(Pass pass);

  // Both are in the order of the starts. A pass enters the cycle only after all earlier ones, so
  // that the cycle covers each key once.
  std::deque<Pass> cycle_passes_;
  std::deque<Pass> recent_passes_;
  uint64_t cycle_ = 0;
  size_t running_count_ = 0;
  uint64_t finished_count_ = 0;
  uint64_t update_count_ = 0;
  // The durations of the running passes include the time up to this one.
  Time divided_time_{0};
  // The later of the latest end of a pass and the end of a pause.
  Time busy_start_time_{0};
  Duration pass_duration_{0};
  Time pass_end_time_{0};
  Duration total_duration_{0};
  Duration dense_duration_{0};
  double dense_bytes_ = 0;
  bool is_first_cycle_ = true;
};

}  // namespace buftree::tree
