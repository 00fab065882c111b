#pragma once

#include <cstdint>
#include <memory>

#include "bench/key_layout.h"
#include "bench/operation_pattern.h"
#include "bench/record.h"

namespace buftree::bench {

// The records of one merchant with a timestamp in [begin_timestamp, end_timestamp).
struct RangeQuery {
  uint32_t merchant;
  uint64_t merchant_id;
  int64_t begin_timestamp;
  int64_t end_timestamp;

  [[nodiscard]] bool Contains(const Key& key) const {
    return key.merchant_id == merchant_id && begin_timestamp <= key.timestamp &&
           key.timestamp < end_timestamp;
  }
};

struct RecordStreamOptions {
  // Equal in all streams of a table.
  uint64_t seed;
  // Unique among the streams of a table, and below 2^16.
  uint32_t stream_id;
  // Added to every merchant id, so that streams with equal merchant numbers use adjacent and
  // disjoint key ranges.
  uint32_t merchant_id_offset;
  // The records that exist before step 0. At least RecordStream::kMinLoadCount.
  uint64_t load_count;
  Mix mix;
};

// An endless sequence of operations on a set of keys that no other stream touches, together with
// the table's state before each of them. Operations are numbered by `step`, and records by `index`
// in the order of their insertion. Every method is a pure function that takes constant time, or
// constant time per returned row. Thread-safe.
class RecordStream {
 public:
  static constexpr uint64_t kMinLoadCount = OperationPattern::kLength;
  // The version of a record that was never overwritten. An overwrite's version is its step + 1.
  static constexpr uint64_t kFirstVersion = 0;

  struct RecordId {
    uint32_t stream_id;
    uint64_t index;
  };

  RecordStream(const RecordStreamOptions& options, std::unique_ptr<KeyLayout> layout);

  // Returns the only record that may have `key` in a table with `seed`.
  static RecordId DecodeRecordId(uint64_t seed, const Key& key);

  [[nodiscard]] uint64_t seed() const { return options_.seed; }
  [[nodiscard]] uint32_t stream_id() const { return options_.stream_id; }
  [[nodiscard]] uint64_t load_count() const { return options_.load_count; }

  [[nodiscard]] Key MakeKey(uint64_t index) const;
  // REQUIRES: key == MakeKey(index) for some index.
  [[nodiscard]] static Record MakeRecord(const Key& key, uint64_t version);

  // Operations.

  [[nodiscard]] OperationKind GetKind(uint64_t step) const { return pattern_.GetKind(step); }
  [[nodiscard]] uint64_t CountOperations(OperationKind kind, Interval steps) const {
    return pattern_.CountBefore(kind, steps.end) - pattern_.CountBefore(kind, steps.begin);
  }
  // Returns the record that the insert or overwrite at `step` stores.
  [[nodiscard]] Record MakeWrittenRecord(uint64_t step) const;
  [[nodiscard]] Key MakeDeletedKey(uint64_t step) const;
  [[nodiscard]] Key MakeLookupKey(uint64_t step) const;
  [[nodiscard]] RangeQuery MakeRangeQuery(uint64_t step) const;

  // The state after all operations before `step`.

  [[nodiscard]] uint64_t CountRecords(uint64_t step) const;
  [[nodiscard]] bool IsPresent(uint64_t index, uint64_t step) const;
  // REQUIRES: IsPresent(index, step).
  [[nodiscard]] uint64_t GetVersion(uint64_t index, uint64_t step) const;
  // Returns the number of rows that the lookup or range at `step` returns.
  [[nodiscard]] uint64_t CountResultRows(uint64_t step) const;

 private:
  // Overwrites of one kind. Each targets the one record among the newest `window.size()` whose
  // index has a pseudorandom residue. Within a period, residues come from one permutation, so the
  // overwrites of a record can be found by inverting it.
  struct OverwriteSchedule {
    OperationKind kind;
    Permutation window;
    uint64_t period_length;
    uint64_t seed;
  };

  struct Lookup {
    uint64_t index;
    // The key is one that no record ever has, next to the key of `index`.
    bool is_altered;
  };

  [[nodiscard]] OverwriteSchedule MakeOverwriteSchedule(OperationKind kind, uint64_t size) const;
  [[nodiscard]] uint64_t GetMerchantId(uint32_t merchant) const;
  [[nodiscard]] int64_t GetTimestamp(uint64_t index) const;
  // Returns the smallest interval that is known to hold every present record.
  [[nodiscard]] Interval GetIndexes(uint64_t step) const;
  [[nodiscard]] uint64_t GetDeletedIndex(uint64_t ordinal) const;
  [[nodiscard]] uint64_t GetDeleteOrdinal(uint64_t index) const;
  [[nodiscard]] uint64_t GetOverwrittenIndex(const OverwriteSchedule& schedule,
                                             uint64_t step) const;
  [[nodiscard]] uint64_t FindLastOverwrite(const OverwriteSchedule& schedule, uint64_t index,
                                           uint64_t step) const;
  [[nodiscard]] uint64_t FindStepAfterInsert(uint64_t index) const;
  [[nodiscard]] Lookup ChooseLookup(uint64_t step) const;

  RecordStreamOptions options_;
  std::unique_ptr<KeyLayout> layout_;
  uint64_t stream_seed_;
  uint64_t merchant_seed_;
  uint64_t jitter_seed_;
  uint64_t query_seed_;
  uint64_t delete_seed_;
  OperationPattern pattern_;
  Permutation delete_order_;
  OverwriteSchedule recent_overwrites_;
  OverwriteSchedule uniform_overwrites_;
};

}  // namespace buftree::bench
