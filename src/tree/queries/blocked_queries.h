#pragma once

#include <cstdint>
#include <functional>
#include <map>
#include <string_view>
#include <vector>

#include "base/key_range.h"
#include "tree/buffer_tree.h"

namespace buftree::tree {

// A small superset of the stamps of the queries that wait for damaged keys. Stamps identify
// batches, so the cluster can complete all other batches.
class BlockedQueries {
 public:
  // Takes stored queries. `blocked_ranges` groups them, so that one repair releases only its own.
  void AddQueries(std::string_view packed, const RangeSet& blocked_ranges);

  // Forgets each group of queries whose keys `has_queries` rejects.
  void RemoveGroups(const std::function<bool(const KeyRange&)>& has_queries);

  std::vector<BlockedStamps> ListStamps() const;

 private:
  struct Group {
    // Contains the first key of each query.
    KeyRange range;
    // By stream id: disjoint intervals in ascending order.
    std::map<uint64_t, std::vector<BlockedStamps>> intervals;
  };

  std::vector<Group> groups_;
};

}  // namespace buftree::tree
