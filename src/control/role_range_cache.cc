#include "control/role_range_cache.h"

#include <algorithm>
#include <iterator>

namespace buftree {
namespace {

// Covers the open rounds. A miss costs about as much as cutting one slice by the set.
constexpr size_t kMaxVersionCount = 8;

}  // namespace

RoleRangeCache::Sets& RoleRangeCache::GetSets(uint64_t version) {
  if (const auto found = std::ranges::find(versions_, version, &VersionSets::version);
      found != versions_.end()) {
    versions_.splice(versions_.begin(), versions_, found);
    return found->sets;
  }
  if (versions_.size() == kMaxVersionCount) {
    versions_.erase(
        std::prev(versions_.end(), versions_.back().version == newest_version_ ? 2 : 1));
  }
  return versions_.emplace_front(version).sets;
}

}  // namespace buftree
