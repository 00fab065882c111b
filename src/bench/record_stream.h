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
  // Only the lookups and ranges of the mix.
  bool is_read_only = false;
  // The records of a read-only stream have been deleted before step 0.
  bool is_deleted = false;
  // Time is divided into windows of about a second, of which this stream uses one in every
  // `window_stride`, from `first_window` on. Streams with equal merchant ids thus have disjoint
  // keys.
  uint32_t window_stride = 1;
  uint32_t first_window = 0;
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

  explicit RecordStream(const RecordStreamOptions& options) : options_(options) {}
  virtual ~RecordStream() = default;

  // Returns the only record that may have `key` in a table with `seed`.
  static RecordId DecodeRecordId(uint64_t seed, const Key& key);

  [[nodiscard]] uint64_t seed() const { return options_.seed; }
  [[nodiscard]] uint32_t stream_id() const { return options_.stream_id; }
  [[nodiscard]] uint64_t load_count() const { return options_.load_count; }

  [[nodiscard]] virtual Key MakeKey(uint64_t index) const = 0;
  // REQUIRES: key == MakeKey(index) for some index.
  [[nodiscard]] static Record MakeRecord(const Key& key, uint64_t version);

  // Operations.

  // A batch must hold a multiple of this many steps.
  [[nodiscard]] virtual uint64_t GetStepAlignment() const { return 1; }
  [[nodiscard]] virtual OperationKind GetKind(uint64_t step) const = 0;
  [[nodiscard]] virtual uint64_t CountOperations(OperationKind kind, Interval steps) const = 0;
  // Returns the record that the insert or overwrite at `step` stores.
  [[nodiscard]] virtual Record MakeWrittenRecord(uint64_t step) const = 0;
  [[nodiscard]] virtual Key MakeDeletedKey(uint64_t step) const = 0;
  [[nodiscard]] virtual Key MakeLookupKey(uint64_t step) const = 0;
  [[nodiscard]] virtual RangeQuery MakeRangeQuery(uint64_t step) const = 0;

  // The state after all operations before `step`.

  [[nodiscard]] virtual uint64_t CountRecords(uint64_t step) const = 0;
  [[nodiscard]] virtual bool IsPresent(uint64_t index, uint64_t step) const = 0;
  // REQUIRES: IsPresent(index, step).
  [[nodiscard]] virtual uint64_t GetVersion(uint64_t index, uint64_t step) const = 0;
  // Returns the number of rows that the lookup or range at `step` returns.
  [[nodiscard]] virtual uint64_t CountResultRows(uint64_t step) const = 0;

 protected:
  const RecordStreamOptions options_;
};

// Returns a stream with the operations of `options.mix` on the keys of `layout`.
std::unique_ptr<RecordStream> MakeMixedStream(const RecordStreamOptions& options,
                                              std::unique_ptr<KeyLayout> layout);

// Returns a stream whose operations all have one key, which is the same in all such streams of a
// table. Each batch writes the key first and deletes it last, so its results do not depend on the
// order in which different clients commit. REQUIRES: options.load_count == 0.
std::unique_ptr<RecordStream> MakeSingleKeyStream(const RecordStreamOptions& options);

}  // namespace buftree::bench
