#include "coordinator/background_queue.h"

#include <chrono>
#include <utility>

namespace buftree {
namespace {

constexpr Duration kTimeSlice = std::chrono::milliseconds(10);

}  // namespace

Task<Status> BackgroundQueue::WaitForTurn(Caller caller) {
  co_await AwaitCallback<bool>([this](auto resume) {
    continuations_.emplace_back(resume);
    if (!std::exchange(is_slice_posted_, true)) runtime_.Post([this] { RunTimeSlice(); });
  });
  co_return caller.HasLeft() ? Status::IOError("the caller has cancelled the request")
                             : Status::OK();
}

void BackgroundQueue::RunTimeSlice() {
  const Time end_time = runtime_.GetTime() + kTimeSlice;
  do {
    const auto resume = std::move(continuations_.front());
    continuations_.pop_front();
    resume(true);
  } while (!continuations_.empty() && runtime_.GetTime() < end_time);
  is_slice_posted_ = !continuations_.empty();
  if (is_slice_posted_) runtime_.Post([this] { RunTimeSlice(); });
}

}  // namespace buftree
