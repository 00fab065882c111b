#include "round/slice_store.h"

#include <algorithm>
#include <ranges>

namespace buftree {
namespace {

// Older rounds are recognized by their readers, which have passed them.
constexpr uint64_t kRecentRoundCount = 16;

}  // namespace

const SortedEntries* SliceSource::FindEntries() const {
  return load != nullptr ? load->entries.at(item_index).get() : cached_entries.get();
}

std::optional<SliceSource> SliceStore::FindSource(uint64_t round, uint32_t item_index,
                                                  Destination reader) const {
  for (const SliceCache::Key& key : cache_.ListKeys(round, item_index, reader)) {
    if (auto entries = cache_.FindEntries(key)) return SliceSource{item_index, std::move(entries)};
    if (const auto load = loads_.find(key); load != loads_.end()) {
      return SliceSource{item_index, nullptr, load->second};
    }
  }
  return std::nullopt;
}

std::vector<Destination> SliceStore::ListReaders(const Round& round, Destination scope,
                                                 bool are_queries) const {
  const bool is_segment = scope == SliceCache::kAllNodes;
  const bool has_group_readers = is_segment && state_.cluster.group_size() != 0;
  std::vector<Destination> readers;
  for (auto node = state_.nodes.lower_bound(scope.node);
       node != state_.nodes.end() && (is_segment || node->first - scope.node < scope.node_count);) {
    const Destination reader =
        has_group_readers ? GetGroupDestination(state_, node->first) : Destination{node->first};
    if ((has_group_readers || !state_.IsDown(reader.node)) &&
        !SliceRanges(round, reader).GetAssignedRanges(are_queries).IsEmpty()) {
      readers.push_back(reader);
    }
    node = has_group_readers ? state_.nodes.upper_bound(reader.node + (reader.node_count - 1))
                             : std::next(node);
  }
  return readers;
}

bool SliceStore::IsCurrent(const Round& round, Destination scope) const {
  std::vector<Destination> readers = ListReaders(round, scope, false);
  std::erase_if(readers, [&](Destination reader) { return !HasUpNode(state_, reader); });
  const auto passed_count = std::ranges::count_if(
      readers, [&](Destination reader) { return cache_.HasPassed(reader, round.plan.number()); });
  return 2 * passed_count <= std::ssize(readers);
}

std::shared_ptr<Load> SliceStore::CreateLoad(uint64_t round, Destination scope, bool is_scheduled) {
  return std::make_shared<Load>(Load{
      .round = round, .number = next_load_number_++, .scope = scope, .is_scheduled = is_scheduled});
}

SliceSource SliceStore::AddItem(const std::shared_ptr<Load>& load, uint32_t item_index) {
  load->entries[item_index] = nullptr;
  loads_[{load->round, item_index, load->scope}] = load;
  return {item_index, nullptr, load};
}

void SliceStore::FinishItem(Load& load, const Round& round, uint32_t item_index,
                            SliceCache::Entries entries) {
  std::vector<Destination> readers;
  if (load.is_scheduled) {
    readers = ListReaders(round, load.scope,
                          HoldsQueries(round.plan.items(static_cast<int>(item_index))));
    // Queries may have only some keys, as when they are repeated, and no other node asks for them.
    if (const wire::RoundItem& item = round.plan.items(static_cast<int>(item_index));
        HoldsQueries(item)) {
      std::erase_if(readers, [&](Destination reader) {
        // A node skips the queries of the rounds before its registration.
        const wire::NodeRecord* node = state_.FindNode(reader.node);
        if (reader.node_count == 1 && node != nullptr && node->registered_round() >= load.round) {
          return true;
        }
        const SliceRanges slice(round, reader);
        return std::ranges::none_of(
            round.range_pool.GetSet(item.range_set()), [&](const KeyRange& range) {
              return slice.GetAssignedRanges(true).Overlaps(range.lower, range.upper);
            });
      });
    }
    scheduled_items_.emplace(load.round, item_index);
    while (scheduled_items_.begin()->first + kRecentRoundCount < load.round) {
      scheduled_items_.erase(scheduled_items_.begin());
    }
  } else {
    readers.assign_range(std::views::keys(load.waiters));
  }
  std::erase_if(readers, [&](Destination reader) { return cache_.HasPassed(reader, load.round); });
  const SliceCache::Key key{load.round, item_index, load.scope};
  loads_.erase(key);
  load.entries[item_index] = entries;
  cache_.AddEntries(key, std::move(entries), std::move(readers), load.is_scheduled);
  load.NotifyWaiters();
}

void SliceStore::FinishLoad(Load& load, Status status) {
  for (const auto& [item_index, entries] : load.entries) {
    if (entries == nullptr) loads_.erase({load.round, item_index, load.scope});
  }
  load.status = std::move(status);
  load.NotifyWaiters();
  queue_.SetReservation(load, 0);
  queue_.AdmitLoads();
}

}  // namespace buftree
