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
  queued_reserved_bytes_ += load.reserved_bytes;
  AdmitLoads();
  if (load.is_queued) co_await decided.Wait();
  co_return status;
}

void LoadQueue::SetReservation(Load& load, size_t byte_count) {
  AddReservedBytes(load,
                   static_cast<int64_t>(byte_count) - static_cast<int64_t>(load.reserved_bytes));
}

void LoadQueue::AddReservedBytes(Load& load, int64_t byte_count) {
  load.reserved_bytes += byte_count;
  reserved_bytes_ += byte_count;
  if (!load.is_scheduled) unscheduled_reserved_bytes_ += byte_count;
}

bool LoadQueue::HasRoom(const Request& request) const {
  if (cache_.byte_count() + reserved_bytes_ + request.byte_count <= capacity_bytes_) return true;
  // Nothing that would free memory is left to wait for.
  if (cache_.byte_count() == 0 && reserved_bytes_ == queued_reserved_bytes_) return true;
  if (request.load->is_scheduled) return false;
  const size_t unscheduled_bytes = cache_.unscheduled_bytes() + unscheduled_reserved_bytes_;
  return unscheduled_bytes == request.load->reserved_bytes ||
         unscheduled_bytes + request.byte_count <= capacity_bytes_ / kUnscheduledDivisor;
}

void LoadQueue::AdmitLoads() {
  for (; !requests_.empty(); requests_.erase(requests_.begin())) {
    const Request& request = requests_.begin()->second;
    Load& load = *request.load;
    if (!load.HasWaiter()) {
      *request.status = Status::IOError("a load of round ", load.round, " had no waiter");
    } else {
      ReleaseCacheMemory(request.byte_count);
      if (!HasRoom(request)) return;
    }
    load.is_queued = false;
    queued_reserved_bytes_ -= load.reserved_bytes;
    if (request.status->ok()) AddReservedBytes(load, static_cast<int64_t>(request.byte_count));
    request.decided->NotifyAll();
  }
}

void LoadQueue::ReleaseCacheMemory(size_t byte_count) {
  const auto is_full = [&] {
    return cache_.byte_count() + reserved_bytes_ + byte_count > capacity_bytes_;
  };
  if (is_scan_scheduled_ || !is_full()) return;
  const size_t needed_bytes = reserved_bytes_ + byte_count;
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
