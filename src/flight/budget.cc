#include "flight/budget.h"

#include <algorithm>

namespace buftree {

Budget::Reservation& Budget::Reservation::operator=(Reservation&& other) noexcept {
  Shrink(0);
  budget_ = other.budget_;
  amount_ = std::exchange(other.amount_, 0);
  return *this;
}

void Budget::Reservation::Shrink(size_t amount) {
  if (amount < amount_) budget_->Release(std::exchange(amount_, amount) - amount);
}

bool Budget::Reservation::HasDelayedOthers(Duration duration) const {
  return IsHeld() && budget_->HasWaiters() &&
         budget_->runtime_.GetTime() - budget_->waiters_.front().start_time > duration;
}

Task<Budget::Reservation> Budget::Reserve(size_t amount) {
  amount = std::min(amount, capacity_);
  if (std::optional<Reservation> reservation = TryReserve(amount)) {
    co_return std::move(*reservation);
  }
  co_await AwaitCallback<bool>([&](auto resume) {
    waiters_.push_back({amount, runtime_.GetTime(), [resume] { resume(true); }});
  });
  co_return Reservation(*this, amount);
}

std::optional<Budget::Reservation> Budget::TryReserve(size_t amount) {
  if (amount > 0 && (HasWaiters() || amount > available_)) return std::nullopt;
  available_ -= amount;
  return Reservation(*this, amount);
}

void Budget::Release(size_t amount) {
  available_ += amount;
  for (; HasWaiters() && waiters_.front().amount <= available_; waiters_.pop_front()) {
    available_ -= waiters_.front().amount;
    runtime_.Post(std::move(waiters_.front().resume));
  }
}

}  // namespace buftree
