#pragma once

#include <cstddef>
#include <deque>
#include <optional>
#include <utility>

#include "base/runtime.h"
#include "base/task.h"

namespace buftree {

// A first-come, first-served counting semaphore for the tasks of one event loop.
class Budget {
 public:
  // Returns its amount when destroyed, which must happen before the budget is.
  class Reservation {
   public:
    Reservation() = default;
    Reservation(Reservation&& other) noexcept { *this = std::move(other); }
    Reservation& operator=(Reservation&& other) noexcept;
    ~Reservation() { Shrink(0); }

    // Returns whatever exceeds `amount`.
    void Shrink(size_t amount);

    bool IsHeld() const { return amount_ > 0; }

    // Whether this is part of a budget for which another task has waited longer than `duration`.
    bool HasDelayedOthers(Duration duration) const;

   private:
    friend class Budget;
    Reservation(Budget& budget, size_t amount) : budget_(&budget), amount_(amount) {}

    Budget* budget_ = nullptr;
    size_t amount_ = 0;
  };

  Budget(Runtime& runtime, size_t capacity)
      : runtime_(runtime), capacity_(capacity), available_(capacity) {}

  // Waits for `amount`, or for the whole budget if that is less.
  Task<Reservation> Reserve(size_t amount);

  std::optional<Reservation> TryReserve(size_t amount);

  size_t capacity() const { return capacity_; }
  size_t available() const { return available_; }
  bool HasWaiters() const { return !waiters_.empty(); }

 private:
  struct Waiter {
    size_t amount;
    Time start_time;
    Callback resume;
  };

  void Release(size_t amount);

  Runtime& runtime_;
  const size_t capacity_;
  size_t available_;
  std::deque<Waiter> waiters_;
};

}  // namespace buftree
