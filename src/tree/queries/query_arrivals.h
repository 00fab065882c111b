#pragma once

#include <algorithm>
#include <cstdint>
#include <utility>
#include <vector>

#include "base/key_range.h"
#include "base/runtime.h"
#include "tree/storage/run.h"

namespace buftree::tree {

// Tells which of the sealed batches that form a run of queries are still in it. A spilled run
// combines the queries of many seconds. Its oldest rounds are answered one cycle of the sweep after
// their own arrival, while the run still holds later ones.
class QueryArrivals {
 public:
  struct Arrival {
    uint64_t min_round;
    Stamp min_stamp;
    Time time;
    // Covers the keys at which the batch's waiting queries start.
    RangeSet remaining_ranges = RangeSet(KeyRange{});
  };

  const std::vector<Arrival>& list() const { return arrivals_; }

  void Add(uint64_t min_round, Stamp min_stamp, Time time) {
    arrivals_.push_back({min_round, min_stamp, time});
  }
  void Add(const QueryArrivals& other) { arrivals_.append_range(other.arrivals_); }

  // Records that the queries in `range` have been taken, which leaves `run`.
  void RemoveRange(const KeyRange& range, const Run& run) {
    for (Arrival& arrival : arrivals_) {
      arrival.remaining_ranges.Remove(range);
      for (const KeyRange& remaining : std::exchange(arrival.remaining_ranges, {})) {
        if (!run.Select(remaining).empty()) arrival.remaining_ranges.Add(remaining);
      }
    }
    std::erase_if(arrivals_,
                  [](const Arrival& arrival) { return arrival.remaining_ranges.IsEmpty(); });
  }

  uint64_t GetMinRound() const {
    uint64_t round = UINT64_MAX;
    for (const Arrival& arrival : arrivals_) round = std::min(round, arrival.min_round);
    return round;
  }

  // Returns a lower bound of the stamps of the queries that start in `range`.
  Stamp GetMinStamp(const KeyRange& range) const {
    Stamp stamp = kMaxStamp;
    for (const Arrival& arrival : arrivals_) {
      if (arrival.min_stamp < stamp &&
          arrival.remaining_ranges.Overlaps(range.lower, range.upper)) {
        stamp = arrival.min_stamp;
      }
    }
    return stamp;
  }

  Time GetFirstTime() const {
    Time time = Time::max();
    for (const Arrival& arrival : arrivals_) time = std::min(time, arrival.time);
    return time;
  }

 private:
  std::vector<Arrival> arrivals_;
};

}  // namespace buftree::tree
