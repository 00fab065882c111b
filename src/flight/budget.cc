#include "flight/budget.h"

#include <algorithm>
#include <ranges>

namespace buftree {

Budget::Reservation& Budget::Reservation::operator=(Reservation&& other) noexcept {
  Shrink(0);
  budget_ = other.budget_;
  owner_ = other.owner_;
  amount_ = std::exchange(other.amount_, 0);
  return *this;
}

void Budget::Reservation::Shrink(size_t amount) {
  if (amount < amount_) budget_->Release(owner_, std::exchange(amount_, amount) - amount);
}

bool Budget::Reservation::HasDelayedOthers(Duration duration) const {
  if (!IsHeld()) return false;
  const bool exceeds_guarantee = budget_->held_amounts_.at(owner_) > budget_->GetGuarantee(owner_);
  return std::ranges::any_of(budget_->queues_, [&](const Queue& queue) {
    return (exceeds_guarantee || queue.owner == owner_) &&
           budget_->runtime_.GetTime() - queue.waiters.front().start_time > duration;
  });
}

Task<Budget::Reservation> Budget::Reserve(uint64_t owner, size_t amount) {
  amount = std::min(amount, capacity_);
  if (std::optional<Reservation> reservation = TryReserve(owner, amount)) {
    co_return std::move(*reservation);
  }
  co_await AwaitCallback<bool>([&](auto resume) {
    const auto position = std::ranges::find(queues_, owner, &Queue::owner);
    Queue& queue = position != queues_.end() ? *position : queues_.emplace_back(owner);
    queue.waiters.push_back({amount, runtime_.GetTime(), [resume] { resume(true); }});
  });
  co_return Reservation(*this, owner, amount);
}

std::optional<Budget::Reservation> Budget::TryReserve(uint64_t owner, size_t amount) {
  if (amount == 0) return Reservation();
  if (std::ranges::contains(queues_, owner, &Queue::owner) ||
      !CanGrant(owner, amount, /*may_exceed_guarantee=*/!HasWaiters())) {
    return std::nullopt;
  }
  held_amounts_[owner] += amount;
  return Reservation(*this, owner, amount);
}

size_t Budget::GetAvailableAmount() const {
  size_t available = capacity_;
  for (const size_t held : std::views::values(held_amounts_))
    available -= std::min(available, held);
  return available;
}

size_t Budget::GetGuarantee(uint64_t owner) const {
  return token_counts_.GetShare(guaranteed_total_, owner);
}

bool Budget::CanGrant(uint64_t owner, size_t amount, bool may_exceed_guarantee) const {
  size_t own_amount = amount;
  size_t others_excess = 0;
  for (const auto& [holder, held] : held_amounts_) {
    if (holder == owner) {
      own_amount += held;
    } else {
      others_excess += held - std::min(held, GetGuarantee(holder));
    }
  }
  return own_amount <= GetGuarantee(owner) ||
         (may_exceed_guarantee && own_amount + others_excess <= capacity_);
}

void Budget::Release(uint64_t owner, size_t amount) {
  size_t& held = held_amounts_[owner];
  held -= amount;
  if (held == 0) held_amounts_.erase(owner);
  while (true) {
    const auto queue = std::ranges::find_if(queues_, [this](const Queue& candidate) {
      return CanGrant(candidate.owner, candidate.waiters.front().amount,
                      /*may_exceed_guarantee=*/&candidate == &queues_.front());
    });
    if (queue == queues_.end()) return;
    held_amounts_[queue->owner] += queue->waiters.front().amount;
    runtime_.Post(std::move(queue->waiters.front().resume));
    queue->waiters.pop_front();
    if (queue->waiters.empty()) {
      queues_.erase(queue);
    } else {
      queues_.splice(queues_.end(), queues_, queue);
    }
  }
}

}  // namespace buftree
