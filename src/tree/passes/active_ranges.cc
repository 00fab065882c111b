#include "tree/passes/active_ranges.h"

namespace buftree::tree {
namespace {

// The links of an element of a map or set.
constexpr size_t kNodeOverheadBytes = 4 * sizeof(void*);

}  // namespace

size_t ActiveRanges::ComputeMemoryBytes(const Range& range) const {
  return kNodeOverheadBytes + sizeof(RangeMap::value_type) + range.upper.size() +
         (range.upper < end_key_ ? kNodeOverheadBytes + sizeof(RangeEnd) : 0);
}

void ActiveRanges::AddRange(const StoredQuery& query) {
  const Id id(query.stamp, --last_number_);
  const Iterator range =
      ranges_.try_emplace(id, query.origin, query.limits, std::string(query.upper)).first;
  if (IsMatched(range)) first_unmatched_ = range;
  if (query.upper < end_key_) range_ends_.emplace(range->second.upper, id);
  memory_bytes_ += ComputeMemoryBytes(range->second);
}

ActiveRanges::Iterator ActiveRanges::RemoveRange(Iterator range) {
  if (range == first_unmatched_) ++first_unmatched_;
  range_ends_.erase({range->second.upper, range->first});
  memory_bytes_ -= ComputeMemoryBytes(range->second);
  return ranges_.erase(range);
}

void ActiveRanges::StartKey(std::string_view key) {
  while (!range_ends_.empty() && range_ends_.begin()->first <= key) {
    RemoveRange(ranges_.find(range_ends_.begin()->second));
  }
  first_unmatched_ = ranges_.begin();
}

}  // namespace buftree::tree
