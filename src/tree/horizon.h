#pragma once

#include <span>
#include <string>
#include <vector>

#include "base/key_range.h"
#include "block/entry.h"

namespace buftree {

// The stamps in [first, end).
struct StampInterval {
  Stamp first = 0;
  Stamp end = 0;

  bool IsEmpty() const { return first >= end; }
  bool Contains(Stamp stamp) const { return first <= stamp && stamp < end; }
  bool Contains(StampInterval other) const { return first <= other.first && other.end <= end; }
  bool operator==(const StampInterval&) const = default;
};

// Nothing reads `range` at `stamps` any more, although a lower stamp may be pinned.
struct PinGap {
  KeyRange range;
  StampInterval stamps;

  bool operator==(const PinGap&) const = default;
};

struct RangeHorizon {
  KeyRange range;
  Stamp stamp = 0;

  bool operator==(const RangeHorizon&) const = default;
};

// For each key, the lowest stamp at which it may still be read.
class Horizon {
 public:
  // The keys outside `exceptions` have `stamp`. REQUIRES: their ranges do not overlap.
  explicit Horizon(Stamp stamp = 0, std::vector<RangeHorizon> exceptions = {});

  // Returns the higher of the two stamps for each key.
  Horizon Raise(const Horizon& other) const;
  // Returns a copy in which the keys of `range` have `stamp`.
  Horizon Replace(const KeyRange& range, Stamp stamp) const;

  // Returns the steps that overlap `range`, in key order. Together all steps cover every key, and
  // neighbors have different stamps.
  std::span<const RangeHorizon> SelectSteps(const KeyRange& range = {}) const;

  // These return the stamp of the first key of an empty `range`.
  Stamp GetMinStamp(const KeyRange& range) const;
  Stamp GetMaxStamp(const KeyRange& range) const;

  // Returns the keys of `range` whose horizon is below `stamp`.
  RangeSet GetRangesBelow(Stamp stamp, const KeyRange& range) const;

  bool operator==(const Horizon&) const = default;

 private:
  // Extends the steps to `upper`.
  void AppendStep(const std::string& upper, Stamp stamp);

  std::vector<RangeHorizon> steps_;
};

}  // namespace buftree
