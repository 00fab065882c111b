#include "io/io_queue.h"

#include <algorithm>
#include <ratio>
#include <utility>

namespace buftree {

IoQueue::TokenBucket::TokenBucket(uint64_t tokens_per_second, uint64_t max_request_tokens)
    : tokens_per_second_(tokens_per_second),
      capacity_(GetRefillDuration(max_request_tokens) + kBurstTime) {}

IoQueue::Nanoseconds IoQueue::TokenBucket::GetRefillDuration(uint64_t token_count) const {
  if (tokens_per_second_ == 0) return {};
  return Nanoseconds(token_count * std::nano::den / tokens_per_second_);
}

IoQueue::Nanoseconds IoQueue::TokenBucket::GetAvailableTime(uint64_t token_count) const {
  if (tokens_per_second_ == 0) return Nanoseconds::min();
  return full_time_ - capacity_ + GetRefillDuration(token_count);
}

void IoQueue::TokenBucket::TakeTokens(uint64_t token_count, Nanoseconds now) {
  full_time_ = std::max(full_time_, now) + GetRefillDuration(token_count);
}

IoQueue::IoQueue(const IoLimits& limits)
    : byte_bucket_(limits.bytes_per_second, kMaxIoRequestBytes),
      request_bucket_(limits.requests_per_second, 1) {}

uint64_t IoQueue::AddRequest(size_t size, IoPriority priority) {
  PriorityClass& priority_class = classes_[std::to_underlying(priority)];
  // An idle class accumulates no credit.
  priority_class.virtual_time = std::max(priority_class.virtual_time, virtual_time_);
  priority_class.requests.push_back({next_id_, size});
  return next_id_++;
}

bool IoQueue::IsEmpty() const { return classes_[SelectClassIndex()].requests.empty(); }

IoQueue::NextRequest IoQueue::GetNextRequest() const {
  const Request& request = classes_[SelectClassIndex()].requests.front();
  return {request.id, std::max({Nanoseconds::zero(), byte_bucket_.GetAvailableTime(request.size),
                                request_bucket_.GetAvailableTime(1)})};
}

void IoQueue::StartNextRequest(Nanoseconds now) {
  PriorityClass& priority_class = classes_[SelectClassIndex()];
  const size_t size = priority_class.requests.front().size;
  priority_class.requests.pop_front();
  // Charging only for the scarcer resource lets small and large requests reach both caps together.
  const bool is_bandwidth_bound =
      byte_bucket_.GetAvailableTime(kMaxIoRequestBytes) > request_bucket_.GetAvailableTime(1);
  const Nanoseconds cost = is_bandwidth_bound ? byte_bucket_.GetRefillDuration(size)
                                              : request_bucket_.GetRefillDuration(1);
  virtual_time_ = priority_class.virtual_time;
  priority_class.virtual_time += cost / priority_class.weight;
  byte_bucket_.TakeTokens(size, now);
  request_bucket_.TakeTokens(1, now);
}

size_t IoQueue::SelectClassIndex() const {
  const auto get_rank = [](const PriorityClass& priority_class) {
    return std::pair(priority_class.requests.empty(), priority_class.virtual_time);
  };
  return std::ranges::min_element(classes_, {}, get_rank) - classes_.begin();
}

}  // namespace buftree
