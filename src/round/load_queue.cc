#include "round/load_queue.h"

#include <algorithm>
#include <chrono>
#include <ranges>

namespace buftree {
namespace {

constexpr Duration kScanInterval = std::chrono::milliseconds(50);
// Unscheduled loads may exceed the capacity by this fraction, or by one load. Their destinations
// lag, and cannot read the scheduled items that fill the cache until they have caught up.
constexpr size_t kUnscheduledDivisor = 4;
// A scan frees this fraction beyond the need, so that the next load needs none.
constexpr size_t kScanSlackDivisor = 16;

}  // namespace

bool Load::HasWaiter() const {
  return std::ranges::any_of(std::views::values(waiters),
                             [](const Waiter& waiter) { return !waiter.caller.HasLeft(); });
}

void Load::NotifyWaiters() const {
  for (const Waiter& waiter : std::views::values(waiters)) waiter.changed->NotifyAll();
}

Task<Status> LoadQueue::ReserveBytes(Load& load, size_t byte_count) {
  Status status;
  Notifier decided(runtime_);
  requests_[{load.round, load.number}] = {&load, byte_count, &status, &decided};
  load.is_queued = true;
  GetClass(load).queued_bytes += load.reserved_bytes;
  AdmitLoads();
  if (load.is_queued) co_await decided.Wait();
  co_return status;
}

void LoadQueue::SetReservation(Load& load, size_t byte_count) {
  LoadClass& load_class = GetClass(load);
  load_class.reserved_bytes = load_class.reserved_bytes - load.reserved_bytes + byte_count;
  load.reserved_bytes = byte_count;
  if (byte_count == 0 && load_class.finishing_load == &load) load_class.finishing_load = nullptr;
}

size_t LoadQueue::GetCachedBytes(const Load& load) const {
  const size_t unscheduled_bytes = cache_.unscheduled_bytes();
  return load.is_scheduled ? cache_.byte_count() - unscheduled_bytes : unscheduled_bytes;
}

bool LoadQueue::HasRoom(const Request& request) {
  if (cache_.byte_count() + GetReservedBytes() + request.byte_count <= capacity_bytes_) return true;
  const Load& load = *request.load;
  const LoadClass& load_class = GetClass(load);
  const size_t cached_bytes = GetCachedBytes(load);
  // Nothing that would free memory of this class is left to wait for. The items of later rounds may
  // be waiting for this load's readers. The slices of cut items would free too little.
  const bool has_items = load.is_scheduled
                             ? cache_.HasScheduledItems(load.round)
                             : cached_bytes > capacity_bytes_ / kUnscheduledDivisor / 2;
  if (!has_items && load_class.reserved_bytes == load_class.queued_bytes) return true;
  return !load.is_scheduled && cached_bytes + load_class.reserved_bytes + request.byte_count <=
                                   capacity_bytes_ / kUnscheduledDivisor;
}

// A holder keeps a segment until the rest of its slice has been fetched. So the running loads,
// which this one would wait for, may be waiting for that holder's memory.
bool LoadQueue::TryFinishSlice(const Load& load) {
  if (load.reserved_bytes == 0 || GetCachedBytes(load) != 0) return false;
  const Load*& finishing_load = GetClass(load).finishing_load;
  if (finishing_load == nullptr) finishing_load = &load;
  return finishing_load == &load;
}

void LoadQueue::AdmitLoads() {
  // A load that has to wait blocks the later ones, except that no unscheduled one blocks a
  // scheduled one.
  bool is_scheduled_blocked = false;
  bool is_unscheduled_blocked = false;
  for (auto position = requests_.begin(); position != requests_.end();) {
    const Request& request = position->second;
    Load& load = *request.load;
    const bool is_blocked = load.is_scheduled ? is_scheduled_blocked : is_unscheduled_blocked;
    if (!is_blocked && !load.HasWaiter()) {
      *request.status = Status::IOError("a load of round ", load.round, " had no waiter");
    } else {
      if (!is_blocked) ReleaseCacheMemory(request.byte_count);
      if ((is_blocked || !HasRoom(request)) && !TryFinishSlice(load)) {
        is_scheduled_blocked |= load.is_scheduled;
        is_unscheduled_blocked = true;
        if (is_scheduled_blocked && classes_[0].queued_bytes + classes_[1].queued_bytes == 0)
          return;
        ++position;
        continue;
      }
    }
    load.is_queued = false;
    GetClass(load).queued_bytes -= load.reserved_bytes;
    if (request.status->ok()) SetReservation(load, load.reserved_bytes + request.byte_count);
    request.decided->NotifyAll();
    position = requests_.erase(position);
  }
}

void LoadQueue::ReleaseCacheMemory(size_t byte_count) {
  const auto is_full = [&] {
    return cache_.byte_count() + GetReservedBytes() + byte_count > capacity_bytes_;
  };
  if (is_scan_scheduled_ || !is_full()) return;
  const size_t needed_bytes = GetReservedBytes() + byte_count;
  cache_.ReleaseMemory(
      capacity_bytes_ -
      std::min(capacity_bytes_, needed_bytes + capacity_bytes_ / kScanSlackDivisor));
  if (!is_full()) return;
  is_scan_scheduled_ = true;
  runtime_.Schedule(kScanInterval, [this] {
    is_scan_scheduled_ = false;
    AdmitLoads();
  });
}

}  // namespace buftree
