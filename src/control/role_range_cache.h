#pragma once

#include <cstdint>
#include <list>
#include <map>
#include <memory>
#include <set>
#include <tuple>

#include "control/shard.h"

namespace buftree {

// The range sets that were asked of the versions of one directory. Only the newest version and a
// few recently used ones keep theirs, so the memory does not grow with the retained rounds.
class RoleRangeCache {
 public:
  // A role, and the `first` and `count` of a NodeSpan.
  using Key = std::tuple<ReplicaRole, NodeId, uint32_t>;
  // Versions share the sets in which they do not differ.
  using Sets = std::map<Key, std::shared_ptr<RangeSet>>;

  // Returns the id of a version that has no sets yet, and is now the newest.
  uint64_t AddVersion() { return ++newest_version_; }
  // May drop the sets of the version that was used least recently.
  Sets& GetSets(uint64_t version);

  // The keys that any version was asked for.
  std::set<Key>& used_keys() { return used_keys_; }

 private:
  struct VersionSets {
    uint64_t version = 0;
    Sets sets;
  };

  uint64_t newest_version_ = 0;
  // Most recently used first.
  std::list<VersionSets> versions_;
  std::set<Key> used_keys_;
};

}  // namespace buftree
