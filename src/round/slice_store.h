#pragma once

#include <cstddef>
#include <cstdint>
#include <map>
#include <memory>
#include <optional>
#include <set>
#include <utility>
#include <vector>

#include "round/load_queue.h"
#include "round/slice_cache.h"

namespace buftree {

// Where a request gets one item's entries: from the cache, or from a load.
struct SliceSource {
  // Returns null until they are loaded.
  const SortedEntries* FindEntries() const;

  uint32_t item_index = 0;
  SliceCache::Entries cached_entries;
  std::shared_ptr<Load> load;
  // Of the request's slice.
  size_t estimated_bytes = 0;
};

// The cached and the loading items of one role: holder or relay.
class SliceStore {
 public:
  SliceStore(Runtime& runtime, const ControlState& state)
      : state_(state), cache_(runtime, state), queue_(runtime, cache_) {}

  SliceCache& cache() { return cache_; }
  LoadQueue& queue() { return queue_; }

  // Returns nothing if the item has to be loaded for `reader`.
  std::optional<SliceSource> FindSource(uint64_t round, uint32_t item_index,
                                        Destination reader) const;

  // Returns whether a load for `scope` would serve at least half of its readers that are up.
  bool IsCurrent(const Round& round, Destination scope) const;
  bool HasLoads() const { return !loads_.empty(); }
  bool HasScheduledItem(uint64_t round, uint32_t item_index) const {
    return scheduled_items_.contains({round, item_index});
  }

  std::shared_ptr<Load> CreateLoad(uint64_t round, Destination scope, bool is_scheduled);
  // REQUIRES: FindSource has found nothing.
  SliceSource AddItem(const std::shared_ptr<Load>& load, uint32_t item_index);
  void FinishItem(Load& load, const Round& round, uint32_t item_index, SliceCache::Entries entries);
  void FinishLoad(Load& load, Status status);

 private:
  // Returns the destinations that take queries, or updates, from entries with `scope`.
  std::vector<Destination> ListReaders(const Round& round, Destination scope,
                                       bool are_queries) const;

  const ControlState& state_;
  SliceCache cache_;
  LoadQueue queue_;
  std::map<SliceCache::Key, std::shared_ptr<Load>> loads_;
  uint64_t next_load_number_ = 0;
  // By round and item index: those of the recent rounds whose scheduled load has finished.
  std::set<std::pair<uint64_t, uint32_t>> scheduled_items_;
};

}  // namespace buftree
