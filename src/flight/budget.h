#pragma once

#include <cstddef>
#include <cstdint>
#include <deque>
#include <list>
#include <map>
#include <optional>
#include <utility>

#include "base/runtime.h"
#include "base/task.h"
#include "control/quotas.h"

namespace buftree {

// A counting semaphore for the tasks of one event loop, which isolates their owners as defined in
// control/quotas.h. Each owner has a guarantee, within which it never waits for another owner.
// Beyond it, an owner may use what the others have not taken beyond theirs, and waiting owners are
// served round-robin. The tasks of one owner are served first-come, first-served.
//
// One owner holds at most `capacity`, and all hold at most `capacity` and the others' guarantees.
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

    // Whether a task that could use this amount has waited longer than `duration`.
    bool HasDelayedOthers(Duration duration) const;

   private:
    friend class Budget;
    Reservation(Budget& budget, uint64_t owner, size_t amount)
        : budget_(&budget), owner_(owner), amount_(amount) {}

    Budget* budget_ = nullptr;
    uint64_t owner_ = 0;
    size_t amount_ = 0;
  };

  // An owner's guarantee is its share of `guaranteed_total`. Keeps the references.
  // REQUIRES: guaranteed_total <= capacity.
  Budget(Runtime& runtime, const TokenCounts& token_counts, size_t capacity,
         size_t guaranteed_total = 0)
      : runtime_(runtime),
        token_counts_(token_counts),
        capacity_(capacity),
        guaranteed_total_(guaranteed_total) {}

  // Waits for `amount`, or for the whole capacity if that is less.
  Task<Reservation> Reserve(uint64_t owner, size_t amount);

  std::optional<Reservation> TryReserve(uint64_t owner, size_t amount);

  size_t capacity() const { return capacity_; }
  // Returns the capacity minus all reservations, or 0 if they exceed it.
  size_t GetAvailableAmount() const;
  bool HasWaiters() const { return !queues_.empty(); }

 private:
  struct Waiter {
    size_t amount;
    Time start_time;
    Callback resume;
  };

  struct Queue {
    uint64_t owner;
    std::deque<Waiter> waiters;  // Not empty.
  };

  size_t GetGuarantee(uint64_t owner) const;
  // Without `may_exceed_guarantee`, only the owner's guarantee counts.
  bool CanGrant(uint64_t owner, size_t amount, bool may_exceed_guarantee) const;
  void Release(uint64_t owner, size_t amount);

  Runtime& runtime_;
  const TokenCounts& token_counts_;
  const size_t capacity_;
  const size_t guaranteed_total_;
  // By owner. No amount is 0.
  std::map<uint64_t, size_t> held_amounts_;
  // One per waiting owner. Only the first owner is granted more than its guarantee.
  std::list<Queue> queues_;
};

}  // namespace buftree
