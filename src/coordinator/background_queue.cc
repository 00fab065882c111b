#include "coordinator/background_queue.h"

#include <chrono>
#include <utility>

#include "base/bytes.h"

namespace buftree {
namespace {

constexpr Duration kTimeSlice = std::chrono::milliseconds(10);
// The coroutine frames and the records of a small request.
constexpr size_t kRequestBytes = 3 * kKiB;

}  // namespace

Task<Status> BackgroundQueue::WaitForTurn(Caller caller, size_t byte_count) {
  byte_count += kRequestBytes;
  while (!requests_.empty() && waiting_bytes_ + byte_count > max_waiting_bytes_) RunOldestRequest();
  waiting_bytes_ += byte_count;
  co_await AwaitCallback<bool>([&](auto resume) {
    requests_.push_back({resume, byte_count});
    if (!std::exchange(is_slice_posted_, true)) runtime_.Post([this] { RunTimeSlice(); });
  });
  co_return caller.HasLeft() ? Status::IOError("the caller has cancelled the request")
                             : Status::OK();
}

void BackgroundQueue::RunOldestRequest() {
  const Request request = std::move(requests_.front());
  requests_.pop_front();
  waiting_bytes_ -= request.byte_count;
  request.resume(true);
}

void BackgroundQueue::RunTimeSlice() {
  const Time end_time = runtime_.GetTime() + kTimeSlice;
  do {
    RunOldestRequest();
  } while (!requests_.empty() && runtime_.GetTime() < end_time);
  is_slice_posted_ = !requests_.empty();
  if (is_slice_posted_) runtime_.Post([this] { RunTimeSlice(); });
}

}  // namespace buftree
