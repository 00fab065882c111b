#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <map>
#include <memory>
#include <optional>
#include <utility>
#include <vector>

#include "base/task.h"
#include "net/held_requests.h"
#include "round/slice_cache.h"

namespace buftree {

// The work that brings some items of a round into a SliceCache.
struct Load {
  struct Waiter {
    Caller caller;
    std::shared_ptr<Notifier> changed;
  };

  bool HasWaiter() const;
  void NotifyWaiters() const;

  uint64_t round = 0;
  // Orders the loads of one round.
  uint64_t number = 0;
  // See SliceCache::Key and SliceCache::AddEntries.
  Destination scope;
  bool is_scheduled = false;
  // The latest request of each destination that has asked for one of the items.
  std::map<Destination, Waiter> waiters;
  size_t reserved_bytes = 0;
  bool is_queued = false;
  // By item index; null until loaded. They stay here for the waiters, whatever the cache evicts.
  std::map<uint32_t, SliceCache::Entries> entries;
  // Set when the load has ended.
  std::optional<Status> status;
};

// Admits loads to the memory of a cache: oldest round first, and only those that have a waiter.
// Scheduled and unscheduled loads are two classes. One that has nothing in the cache makes progress
// whatever the other holds, so a node that replays old rounds does not stall the open ones.
class LoadQueue {
 public:
  LoadQueue(Runtime& runtime, SliceCache& cache) : runtime_(runtime), cache_(cache) {}

  void set_capacity_bytes(size_t byte_count) { capacity_bytes_ = byte_count; }
  size_t capacity_bytes() const { return capacity_bytes_; }

  // Raises the reservation of `load` by `byte_count`. Fails if its waiters leave first.
  Task<Status> ReserveBytes(Load& load, size_t byte_count);
  // Sets the reservation of `load`, which is not queued, to the bytes that it still holds.
  void SetReservation(Load& load, size_t byte_count);
  // Called when the cache may have become smaller.
  void AdmitLoads();

 private:
  struct Request {
    Load* load = nullptr;
    size_t byte_count = 0;
    Status* status = nullptr;
    Notifier* decided = nullptr;
  };

  struct LoadClass {
    size_t reserved_bytes = 0;
    // The part of `reserved_bytes` that queued loads hold.
    size_t queued_bytes = 0;
    // May exceed the capacity until it has no partial slice.
    const Load* finishing_load = nullptr;
  };

  LoadClass& GetClass(const Load& load) { return classes_[load.is_scheduled ? 1 : 0]; }
  size_t GetReservedBytes() const {
    return classes_[0].reserved_bytes + classes_[1].reserved_bytes;
  }
  // Returns the bytes that the class of `load` has in the cache.
  size_t GetCachedBytes(const Load& load) const;
  bool HasRoom(const Request& request);
  // Returns whether `load` is now its class's `finishing_load`.
  bool TryFinishSlice(const Load& load);
  void ReleaseCacheMemory(size_t byte_count);

  Runtime& runtime_;
  SliceCache& cache_;
  size_t capacity_bytes_ = 0;
  // By round and number.
  std::map<std::pair<uint64_t, uint64_t>, Request> requests_;
  std::array<LoadClass, 2> classes_;
  // A scan of the cache has failed, and the next one is scheduled.
  bool is_scan_scheduled_ = false;
};

}  // namespace buftree
