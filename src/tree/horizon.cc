#include "tree/horizon.h"

#include <algorithm>
#include <ranges>

namespace buftree {

Horizon::Horizon(Stamp stamp, std::vector<RangeHorizon> exceptions) {
  std::ranges::sort(exceptions, {}, [](const RangeHorizon& step) { return step.range.lower; });
  for (const RangeHorizon& exception : exceptions) {
    AppendStep(exception.range.lower, stamp);
    AppendStep(exception.range.upper, exception.stamp);
  }
  AppendStep(std::string(kEndKey), stamp);
}

void Horizon::AppendStep(const std::string& upper, Stamp stamp) {
  KeyRange range{steps_.empty() ? std::string() : steps_.back().range.upper, upper};
  if (range.IsEmpty()) return;
  if (!steps_.empty() && steps_.back().stamp == stamp) {
    steps_.back().range.upper = upper;
  } else {
    steps_.push_back({std::move(range), stamp});
  }
}

Horizon Horizon::Raise(const Horizon& other) const {
  Horizon result;
  result.steps_.clear();
  for (const RangeHorizon& step : steps_) {
    for (const RangeHorizon& other_step : other.SelectSteps(step.range)) {
      result.AppendStep(std::min(step.range.upper, other_step.range.upper),
                        std::max(step.stamp, other_step.stamp));
    }
  }
  return result;
}

Horizon Horizon::Replace(const KeyRange& range, Stamp stamp) const {
  std::vector<RangeHorizon> steps;
  for (const RangeHorizon& step : steps_) {
    for (const KeyRange& part : RangeSet(step.range).Subtract(RangeSet(range))) {
      steps.push_back({part, step.stamp});
    }
  }
  return Horizon(stamp, std::move(steps));
}

std::span<const RangeHorizon> Horizon::SelectSteps(const KeyRange& range) const {
  const auto first = std::partition_point(steps_.begin(), steps_.end() - 1, [&](const auto& step) {
    return step.range.upper <= range.lower;
  });
  return {first, std::partition_point(first + 1, steps_.end(), [&](const RangeHorizon& step) {
            return step.range.lower < range.upper;
          })};
}

Stamp Horizon::GetMinStamp(const KeyRange& range) const {
  return std::ranges::min(SelectSteps(range) | std::views::transform(&RangeHorizon::stamp));
}

Stamp Horizon::GetMaxStamp(const KeyRange& range) const {
  return std::ranges::max(SelectSteps(range) | std::views::transform(&RangeHorizon::stamp));
}

RangeSet Horizon::GetRangesBelow(Stamp stamp, const KeyRange& range) const {
  RangeSet ranges;
  for (const RangeHorizon& step : SelectSteps(range)) {
    if (step.stamp < stamp) ranges.Add(step.range.Intersect(range));
  }
  return ranges;
}

}  // namespace buftree
