#pragma once

#include <cstdint>
#include <memory>
#include <vector>

#include "bench/zipf_sequence.h"

namespace buftree::bench {

// Assigns each record index a merchant number and a time slot, and inverts that assignment.
// Implementations are thread-safe.
class KeyLayout {
 public:
  virtual ~KeyLayout() = default;

  [[nodiscard]] virtual uint32_t GetMerchant(uint64_t index) const = 0;
  [[nodiscard]] virtual uint64_t GetTimeSlot(uint64_t index) const = 0;

  // Returns the time slots of a range query around record `index`, such that the queries around
  // all of `indexes` cover 100 of these records on average.
  [[nodiscard]] virtual Interval ChooseRangeSlots(uint64_t index, Interval indexes) const = 0;

  // Returns every index in `indexes` that has `merchant` and one of `slots`.
  [[nodiscard]] virtual std::vector<uint64_t> FindIndexes(uint32_t merchant, Interval slots,
                                                          Interval indexes) const = 0;
};

// Zipf-distributed merchants, numbered by rank, and advancing time. Ranges are sized for about
// `record_count` records.
std::unique_ptr<KeyLayout> MakeZipfLayout(uint64_t seed, uint64_t record_count);

// One merchant and advancing time.
std::unique_ptr<KeyLayout> MakeAppendingLayout(uint32_t merchant);

// One merchant and times that are uniform over the first `slot_count` slots.
std::unique_ptr<KeyLayout> MakeFixedIntervalLayout(uint64_t seed, uint32_t merchant,
                                                   uint64_t slot_count);

}  // namespace buftree::bench
