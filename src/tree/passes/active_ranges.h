#pragma once

#include <cstddef>
#include <cstdint>
#include <functional>
#include <map>
#include <set>
#include <string>
#include <string_view>
#include <utility>

#include "tree/queries/stored_query.h"
#include "tree/version_resolver.h"

namespace buftree::tree {

// The range queries that a join has started and not finished, by descending stamp. Those before
// a position are *matched*: they have seen their version of the current key. Each call takes
// logarithmic time for each range that it adds or removes.
class ActiveRanges {
 public:
  struct Range {
    StoredQuery::Origin origin;
    StoredQuery::Limits limits;
    std::string upper;
  };
  // The stamp, and a number that decreases with each added range.
  using Id = std::pair<Stamp, uint64_t>;
  using RangeMap = std::map<Id, Range, std::greater<>>;
  using Iterator = RangeMap::iterator;

  // `end_key` is above every key of the join.
  explicit ActiveRanges(std::string end_key) : end_key_(std::move(end_key)) {}
  ActiveRanges(const ActiveRanges&) = delete;
  ActiveRanges& operator=(const ActiveRanges&) = delete;

  bool IsEmpty() const { return ranges_.empty(); }
  size_t memory_bytes() const { return memory_bytes_; }
  Iterator begin() { return ranges_.begin(); }
  Iterator end() { return ranges_.end(); }

  // REQUIRES: no matched range has a lower stamp than `query`.
  void AddRange(const StoredQuery& query);
  // Returns the range that follows `range`.
  Iterator RemoveRange(Iterator range);

  // Removes the ranges that end at or before `key`, and makes all others unmatched.
  void StartKey(std::string_view key);
  bool IsMatched(Iterator range) const {
    return first_unmatched_ == ranges_.end() || range->first > first_unmatched_->first;
  }
  // Returns whether an unmatched range sees a version with `stamp`. The first one then does.
  bool HasReader(Stamp stamp) const {
    return first_unmatched_ != ranges_.end() &&
           VersionResolver::PrecedesReader(stamp, first_unmatched_->first.first);
  }
  // Marks the first unmatched range as matched, and returns it.
  Iterator MatchNextRange() { return first_unmatched_++; }
  // Marks all ranges that see a version with `stamp` as matched.
  void MatchReaders(Stamp stamp) {
    if (HasReader(stamp)) first_unmatched_ = ranges_.lower_bound({stamp, UINT64_MAX});
  }

 private:
  using RangeEnd = std::pair<std::string_view, Id>;

  size_t ComputeMemoryBytes(const Range& range) const;

  const std::string end_key_;
  RangeMap ranges_;
  Iterator first_unmatched_ = ranges_.end();
  // The upper keys below `end_key_`. They refer to the strings in `ranges_`.
  std::set<RangeEnd> range_ends_;
  uint64_t last_number_ = UINT64_MAX;
  size_t memory_bytes_ = 0;
};

}  // namespace buftree::tree
