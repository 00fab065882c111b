#pragma once

#include <array>
#include <compare>
#include <cstddef>
#include <cstdint>
#include <map>
#include <memory>
#include <optional>
#include <vector>

#include "base/runtime.h"
#include "control/control_state.h"
#include "round/slice_ranges.h"
#include "round/sorted_entries.h"

namespace buftree {

// Keeps the entries of round items until the destinations that need them have received them.
//
// When it is full, it first cuts items down to the slices of the destinations that lag. If that is
// not enough, new loads wait: evicting what a destination is about to ask for would turn overload
// into more work. A destination loses its slices at once if the control state or its request
// shows that it will not ask for them, and after a timeout if it has stopped. They can be loaded
// again.
class SliceCache {
 public:
  using Entries = std::shared_ptr<const SortedEntries>;

  // The scope of a whole segment.
  static constexpr Destination kAllNodes = {0, 0};

  struct Key {
    uint64_t round = 0;
    uint32_t item_index = 0;
    // The entries include the slice of this destination.
    Destination scope;

    auto operator<=>(const Key&) const = default;
  };

  // A request of one node that waits, because none of its items is ready.
  struct WaitingRequest {
    uint64_t round = 0;
    std::vector<uint32_t> item_indexes;
  };

  SliceCache(const Runtime& runtime, const ControlState& state)
      : runtime_(runtime), state_(state) {}

  // `is_scheduled`: this is the item's regular load, for all of `readers`. Any other load repeats
  // work for a destination that has missed that one.
  void AddEntries(const Key& key, Entries entries, std::vector<Destination> readers,
                  bool is_scheduled);
  // Returns the keys whose entries include the slice of `reader`, narrowest first.
  std::array<Key, 3> ListKeys(uint64_t round, uint32_t item_index, Destination reader) const;
  // Returns null if `key` is absent.
  Entries FindEntries(const Key& key) const;
  // Returns whether a scheduled item of `last_round` or an earlier round is present.
  bool HasScheduledItems(uint64_t last_round) const;

  // Records that `reader` has been sent a part of its slice, which ends with it if `is_last`.
  void RecordRead(uint64_t round, uint32_t item_index, Destination reader, bool is_last);
  // Records that `reader` needs no round before `round`.
  void RecordRequest(Destination reader, uint64_t round);
  // While `request` exists, `reader` keeps no other item of that round in memory. It has had them
  // from another source or before a restart, or cannot ask for them until it has this response.
  void AddWaitingRequest(Destination reader, std::weak_ptr<const WaitingRequest> request);
  // Returns whether `reader` is known to be beyond `round`.
  bool HasPassed(Destination reader, uint64_t round) const;

  // Tries to get down to `target_bytes`.
  void ReleaseMemory(size_t target_bytes);

  size_t byte_count() const { return byte_count_; }
  size_t unscheduled_bytes() const { return unscheduled_bytes_; }

 private:
  struct Item {
    Entries entries;
    // Those that have not received all of their slice.
    std::vector<Destination> readers;
    bool is_scheduled = false;
    Time use_time{};
    // The item is cut when it has no more readers than this.
    size_t cut_reader_count = 0;
    size_t byte_count = 0;
  };
  using Items = std::map<Key, Item>;

  struct Reader {
    bool WaitsForOtherItems(const Key& key) const;

    uint64_t round = 0;
    // When it first asked for `round`, and how long that was after its previous round.
    std::optional<Time> round_time;
    Duration round_duration{};
    // As of `round_time`.
    uint64_t planned_round = 0;
    // Since when loads have been waiting for it, without a read.
    std::optional<Time> blocking_time;
    std::vector<std::weak_ptr<const WaitingRequest>> waiting_requests;
  };

  void InsertItem(const Key& key, Item item);
  Items::iterator EraseItem(Items::iterator position);
  // These return the next item.
  Items::iterator RemoveReader(Items::iterator position, Destination reader);
  Items::iterator CutItem(Items::iterator position);
  bool IsAbandoned(const Key& key, const Item& item);

  const Runtime& runtime_;
  const ControlState& state_;
  Items items_;
  std::map<Destination, Reader> readers_;
  size_t byte_count_ = 0;
  size_t unscheduled_bytes_ = 0;
};

}  // namespace buftree
