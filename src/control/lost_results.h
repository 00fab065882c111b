#pragma once

#include <cstdint>
#include <map>
#include <optional>

#include "base/key_range.h"
#include "control/commands.pb.h"
#include "control/directory.h"

namespace buftree {

// The results that some nodes will not deliver: a superset, described by key intervals and rounds.
// See journal/result-delivery.md.
class LostResults {
 public:
  // REQUIRES: `node` is no longer a query node in `directory`.
  void AddNode(const Directory& directory, NodeId node, const wire::DeliveredRounds& delivered);
  // Includes the queries of `ranges` in the rounds [first_round, last_round].
  void AddRanges(const RangeSet& ranges, uint64_t first_round = 0,
                 uint64_t last_round = UINT64_MAX);

  // Returns the argument of GetRanges for `subscription`, or nothing if it has lost no results.
  std::optional<uint64_t> FindFirstRound(const wire::Subscription& subscription) const;
  // Returns the keys whose queries went to one of the nodes in `first_round` or later.
  RangeSet GetRanges(uint64_t first_round) const;

 private:
  // By the last round that sent their queries to the node.
  std::map<uint64_t, RangeSet> ranges_;
  // The results of earlier rounds were delivered, except to the streams that have a lower value.
  uint64_t first_round_ = UINT64_MAX;
  std::map<uint64_t, uint64_t> first_rounds_by_stream_;
};

}  // namespace buftree
