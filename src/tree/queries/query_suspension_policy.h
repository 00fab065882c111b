#pragma once

#include <cstdint>
#include <iterator>
#include <map>
#include <set>

#include "block/entry.h"

namespace buftree {

// The waiting queries that the sweep does not answer.
struct QuerySuspensionPolicy {
  enum class Action : uint8_t { kAnswer, kCancel, kSuspend };

  Action ChooseAction(uint64_t stream_id, Stamp stamp) const {
    const auto next = cancelled_stamps.upper_bound(stamp);
    if (cancelled_streams.contains(stream_id) ||
        (next != cancelled_stamps.begin() && stamp < std::prev(next)->second)) {
      return Action::kCancel;
    }
    return suspended_streams.contains(stream_id) ? Action::kSuspend : Action::kAnswer;
  }

  bool operator==(const QuerySuspensionPolicy&) const = default;

  // The end of each interval by its first stamp. They do not overlap.
  std::map<Stamp, Stamp> cancelled_stamps;
  std::set<uint64_t> cancelled_streams;
  // The unanswered parts of their queries are returned in place of rows.
  std::set<uint64_t> suspended_streams;
};

}  // namespace buftree
