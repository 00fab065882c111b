#include "round/slice_cache.h"

#include <algorithm>
#include <chrono>
#include <cstdint>
#include <utility>

#include "base/data_scale.h"

namespace buftree {
namespace {

// Loads wait for a reader that reads nothing for this many of its rounds, within these limits.
// If the round cannot close without the reader, the cluster is waiting for it anyway.
constexpr int kTimeoutRoundCount = 3;
constexpr Duration kMinClosedRoundTimeout = std::chrono::seconds(1);
constexpr Duration kMinOpenRoundTimeout = std::chrono::seconds(5);
constexpr Duration kMaxTimeout = std::chrono::seconds(15);
constexpr size_t kItemOverheadBytes = 384;

// Returns how many of `readers` may be left when a scheduled item is cut, so that their slices are
// about two thirds of it. Both replicas of a key are mostly in one group, but never on one node.
size_t ComputeCutReaderCount(const std::vector<Destination>& readers) {
  const bool are_groups = !readers.empty() && readers.front().node_count > 1;
  return readers.size() * (are_groups ? 2 : 1) / 3;
}

// Returns whether other nodes have a replica of every key of `readers`.
bool HaveOtherReplicas(const ControlState& state, const std::vector<Destination>& readers) {
  return state.cluster.replication_factor() > 1 &&
         std::ranges::all_of(readers, [&](Destination reader) {
           const NodeId first_node = readers.front().node;
           return reader.node_count == 1 && state.SharesHost(reader.node, {&first_node, 1});
         });
}

}  // namespace

void SliceCache::AddEntries(const Key& key, Entries entries, std::vector<Destination> readers,
                            bool is_scheduled) {
  while (!items_.empty() && items_.begin()->first.round <= state_.cluster.durable_round()) {
    EraseItem(items_.begin());
  }
  // The readers of an unscheduled item are few, and one whose hedge was cancelled never returns.
  const size_t cut_reader_count = is_scheduled ? ComputeCutReaderCount(readers) : SIZE_MAX;
  InsertItem(key, {std::move(entries), std::move(readers), is_scheduled, runtime_.GetTime(),
                   cut_reader_count});
}

void SliceCache::InsertItem(const Key& key, Item item) {
  if (const auto previous = items_.find(key); previous != items_.end()) EraseItem(previous);
  item.byte_count = item.entries->GetMemoryBytes() + ScaleDataBytes(kItemOverheadBytes);
  byte_count_ += item.byte_count;
  if (!item.is_scheduled) unscheduled_bytes_ += item.byte_count;
  items_.emplace(key, std::move(item));
}

SliceCache::Items::iterator SliceCache::EraseItem(Items::iterator position) {
  byte_count_ -= position->second.byte_count;
  if (!position->second.is_scheduled) unscheduled_bytes_ -= position->second.byte_count;
  return items_.erase(position);
}

std::array<SliceCache::Key, 3> SliceCache::ListKeys(uint64_t round, uint32_t item_index,
                                                    Destination reader) const {
  return {{{round, item_index, reader},
           {round, item_index, GetGroupDestination(state_, reader.node)},
           {round, item_index, kAllNodes}}};
}

SliceCache::Entries SliceCache::FindEntries(const Key& key) const {
  const auto position = items_.find(key);
  return position != items_.end() ? position->second.entries : nullptr;
}

bool SliceCache::HasScheduledItems(uint64_t last_round) const {
  return std::any_of(items_.begin(), items_.lower_bound({last_round + 1, 0, kAllNodes}),
                     [](const auto& entry) { return entry.second.is_scheduled; });
}

SliceCache::Items::iterator SliceCache::RemoveReader(Items::iterator position, Destination reader) {
  Item& item = position->second;
  std::erase(item.readers, reader);
  // The readers of an unscheduled item are unknown, so it stays until its memory is needed.
  return item.is_scheduled && item.readers.empty() ? EraseItem(position) : std::next(position);
}

void SliceCache::RecordRead(uint64_t round, uint32_t item_index, Destination reader, bool is_last) {
  // A reader that replays old rounds is making no progress on the scheduled items.
  bool is_progress = round > state_.cluster.closed_round();
  for (const Key& key : ListKeys(round, item_index, reader)) {
    const auto position = items_.find(key);
    if (position == items_.end()) continue;
    Item& item = position->second;
    item.use_time = runtime_.GetTime();
    is_progress |= item.is_scheduled;
    if (is_last) {
      RemoveReader(position, reader);
    } else if (!item.is_scheduled && !std::ranges::contains(item.readers, reader)) {
      item.readers.push_back(reader);
    }
  }
  if (is_progress) readers_[reader].blocking_time.reset();
}

void SliceCache::RecordRequest(Destination reader, uint64_t round) {
  Reader& record = readers_[reader];
  const uint64_t previous_round = std::exchange(record.round, round);
  if (round <= previous_round) return;
  const Time now = runtime_.GetTime();
  if (record.round_time) {
    // Unless this round was already planned, the interval may be the cluster's idle time.
    const Duration interval = now - *record.round_time;
    record.round_duration =
        round <= record.planned_round ? interval : std::min(record.round_duration, interval);
  }
  record.planned_round = state_.cluster.planned_round();
  record.round_time = now;
  for (auto position = items_.lower_bound({previous_round, 0, kAllNodes});
       position != items_.end() && position->first.round < round;) {
    position = RemoveReader(position, reader);
  }
}

void SliceCache::AddWaitingRequest(Destination reader,
                                   std::weak_ptr<const WaitingRequest> request) {
  auto& requests = readers_[reader].waiting_requests;
  std::erase_if(requests, [](const auto& other) { return other.expired(); });
  requests.push_back(std::move(request));
}

bool SliceCache::Reader::WaitsForOtherItems(const Key& key) const {
  bool is_waiting = false;
  for (const auto& pointer : waiting_requests) {
    const std::shared_ptr<const WaitingRequest> request = pointer.lock();
    if (request == nullptr || request->round != key.round) continue;
    if (std::ranges::contains(request->item_indexes, key.item_index)) return false;
    is_waiting = true;
  }
  return is_waiting;
}

bool SliceCache::HasPassed(Destination reader, uint64_t round) const {
  const auto entry = readers_.find(reader);
  return entry != readers_.end() && entry->second.round > round;
}

void SliceCache::ReleaseMemory(size_t target_bytes) {
  const auto visit_items = [&](const auto& visit) {
    for (auto position = items_.begin(); position != items_.end() && byte_count_ > target_bytes;) {
      position = visit(position);
    }
  };
  visit_items([&](auto position) {
    return position->second.readers.empty() ? EraseItem(position) : std::next(position);
  });
  visit_items([&](auto position) { return CutItem(position); });
  visit_items([&](auto position) {
    return IsAbandoned(position->first, position->second) ? EraseItem(position)
                                                          : std::next(position);
  });
}

SliceCache::Items::iterator SliceCache::CutItem(Items::iterator position) {
  auto& [key, item] = *position;
  if (item.readers.size() > item.cut_reader_count) return std::next(position);
  const std::shared_ptr<const Round> round = state_.FindRound(key.round);
  if (round == nullptr) return EraseItem(position);
  item.cut_reader_count = item.readers.size() / 2;

  // Slices overlap, by the replication factor or through range queries, so they may be no smaller.
  const size_t byte_limit = item.byte_count * 3 / 4;
  size_t byte_count = 0;
  std::vector<Entries> slices;
  for (const Destination reader : item.readers) {
    SliceRanges ranges(*round, reader);
    std::string packed;
    const auto resume_entry = item.entries->AppendSlice(
        ranges.GetRanges(round->plan.items(static_cast<int>(key.item_index))), std::nullopt,
        byte_limit - byte_count, packed);
    slices.push_back(std::make_shared<const SortedEntries>(std::move(packed)));
    byte_count += slices.back()->GetMemoryBytes() + ScaleDataBytes(kItemOverheadBytes);
    if (resume_entry || byte_count >= byte_limit) return std::next(position);
  }
  for (size_t index = 0; index < slices.size(); ++index) {
    const Destination reader = item.readers[index];
    InsertItem({key.round, key.item_index, reader},
               {std::move(slices[index]), {reader}, item.is_scheduled, item.use_time});
  }
  return EraseItem(position);
}

bool SliceCache::IsAbandoned(const Key& key, const Item& item) {
  const std::shared_ptr<const Round> round = state_.FindRound(key.round);
  if (round == nullptr) return true;
  const wire::RoundItem& round_item = round->plan.items(static_cast<int>(key.item_index));
  if (!IsItemNeeded(state_, round_item)) return true;
  const Time now = runtime_.GetTime();
  const bool can_close = key.round <= state_.cluster.closed_round() ||
                         (item.is_scheduled && HaveOtherReplicas(state_, item.readers));
  const Duration min_timeout = can_close ? kMinClosedRoundTimeout : kMinOpenRoundTimeout;
  if (!item.is_scheduled) return now - item.use_time >= min_timeout;
  bool is_abandoned = true;
  for (const Destination destination : item.readers) {
    if (!MayFetchItem(state_, *round, round_item, destination)) continue;
    Reader& reader = readers_[destination];
    if (reader.WaitsForOtherItems(key)) continue;
    if (!reader.blocking_time) reader.blocking_time = now;
    is_abandoned &=
        now - *reader.blocking_time >=
        std::clamp(kTimeoutRoundCount * reader.round_duration, min_timeout, kMaxTimeout);
  }
  return is_abandoned;
}

}  // namespace buftree
