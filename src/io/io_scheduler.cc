#include "io/io_scheduler.h"

#include <chrono>
#include <utility>

namespace buftree {
namespace {

using Clock = std::chrono::steady_clock;

IoQueue::Nanoseconds ReadClock() { return Clock::now().time_since_epoch(); }

}  // namespace

void IoScheduler::BeginRequest(size_t size, IoTag tag) {
  std::unique_lock lock(mutex_);
  if (active_count_++ == 0) busy_start_time_ = ReadClock();
  const uint64_t id = queue_.AddRequest(size, tag.priority);
  std::condition_variable& waiter = waiters_[id];
  const auto is_next = [&] { return queue_.GetNextRequest().id == id; };
  while (!is_next() || queue_.GetNextRequest().earliest_start_time > ReadClock()) {
    waiter.wait(lock, is_next);
    waiter.wait_until(lock, Clock::time_point(queue_.GetNextRequest().earliest_start_time));
  }
  queue_.StartNextRequest(ReadClock());
  waiters_.erase(id);
  byte_count_ += size;
  ++request_count_;
  IoVolume& volume = volumes_[std::to_underlying(tag.purpose)];
  volume.byte_count += size;
  ++volume.request_count;
  if (!queue_.IsEmpty()) waiters_.at(queue_.GetNextRequest().id).notify_one();
}

void IoScheduler::EndRequest() {
  const std::scoped_lock lock(mutex_);
  if (--active_count_ == 0) busy_duration_ += ReadClock() - busy_start_time_;
}

IoScheduler::Counters IoScheduler::GetCounters() const {
  const std::scoped_lock lock(mutex_);
  IoQueue::Nanoseconds busy_duration = busy_duration_;
  if (active_count_ > 0) busy_duration += ReadClock() - busy_start_time_;
  return {byte_count_, request_count_,
          static_cast<uint64_t>(busy_duration / std::chrono::microseconds(1)), volumes_};
}

}  // namespace buftree
