#include "bench/record_stream.h"

#include <algorithm>
#include <utility>

#include "base/check.h"

namespace buftree::bench {
namespace {

constexpr int64_t kFirstTimestamp = 1'790'000'000'000'000;
constexpr int64_t kMicrosecondsPerSlot = 1'000;
constexpr int64_t kJitterMicroseconds = 3'000'000;
constexpr int64_t kWindowMicroseconds = 1 << 20;
// The newest 1/20 of the records are "recent".
constexpr uint64_t kRecentDivisor = 20;
// A record is overwritten at most once per period by one schedule, so shorter periods are closer to
// independent draws. Finding a version takes time proportional to this number.
constexpr uint64_t kPeriodsPerWindow = 8;

// A transaction id is a permutation of (stream id, index).
constexpr int kIndexBits = 48;
constexpr Permutation kTransactionIds(~uint64_t{0});

class MixedStream final : public RecordStream {
 public:
  MixedStream(const RecordStreamOptions& options, std::unique_ptr<KeyLayout> layout);

  Key MakeKey(uint64_t index) const override;
  OperationKind GetKind(uint64_t step) const override { return pattern_.GetKind(step); }
  uint64_t CountOperations(OperationKind kind, Interval steps) const override {
    return pattern_.CountBefore(kind, steps.end) - pattern_.CountBefore(kind, steps.begin);
  }
  Record MakeWrittenRecord(uint64_t step) const override;
  Key MakeDeletedKey(uint64_t step) const override;
  Key MakeLookupKey(uint64_t step) const override;
  RangeQuery MakeRangeQuery(uint64_t step) const override;
  uint64_t CountRecords(uint64_t step) const override;
  bool IsPresent(uint64_t index, uint64_t step) const override;
  uint64_t GetVersion(uint64_t index, uint64_t step) const override;
  uint64_t CountResultRows(uint64_t step) const override;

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
  // GetTimestamp and MakeLocalRange return times as if the stream used every window. This maps them
  // to its own windows.
  [[nodiscard]] int64_t MapTimestamp(int64_t timestamp) const;
  [[nodiscard]] RangeQuery MakeLocalRange(uint64_t step) const;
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

MixedStream::MixedStream(const RecordStreamOptions& options, std::unique_ptr<KeyLayout> layout)
    : RecordStream(options),
      layout_(std::move(layout)),
      stream_seed_(ComputeHash(ComputeHash(options.seed, 0), options.stream_id)),
      merchant_seed_(ComputeHash(options.seed, 1)),
      jitter_seed_(ComputeHash(stream_seed_, 0)),
      query_seed_(ComputeHash(stream_seed_, 1)),
      delete_seed_(ComputeHash(stream_seed_, 2)),
      pattern_(options.mix, options.is_read_only, ComputeHash(stream_seed_, 3)),
      delete_order_(options.load_count),
      recent_overwrites_(MakeOverwriteSchedule(OperationKind::kRecentOverwrite,
                                               options.load_count / kRecentDivisor)),
      // Within one pattern, deletes may run ahead of inserts. The window excludes those records.
      uniform_overwrites_(MakeOverwriteSchedule(
          OperationKind::kUniformOverwrite,
          options.load_count -
              pattern_.CountBefore(OperationKind::kDelete, OperationPattern::kLength))) {
  BUFTREE_CHECK(options.load_count >= kMinLoadCount);
}

MixedStream::OverwriteSchedule MixedStream::MakeOverwriteSchedule(OperationKind kind,
                                                                  uint64_t size) const {
  return {.kind = kind,
          .window = Permutation(size),
          .period_length = size / kPeriodsPerWindow,
          .seed = ComputeHash(stream_seed_, 4 + static_cast<uint64_t>(kind))};
}

uint64_t MixedStream::GetMerchantId(uint32_t merchant) const {
  return ComputeHash(merchant_seed_, merchant) + options_.merchant_id_offset;
}

int64_t MixedStream::GetTimestamp(uint64_t index) const {
  return kFirstTimestamp + layout_->GetTimeSlot(index) * kMicrosecondsPerSlot +
         ComputeHash(jitter_seed_, index) % kJitterMicroseconds;
}

int64_t MixedStream::MapTimestamp(int64_t timestamp) const {
  const int64_t window = (timestamp - kFirstTimestamp) / kWindowMicroseconds;
  return timestamp +
         (window * (options_.window_stride - 1) + options_.first_window) * kWindowMicroseconds;
}

Key MixedStream::MakeKey(uint64_t index) const {
  const uint64_t packed = (uint64_t{options_.stream_id} << kIndexBits) | index;
  return {GetMerchantId(layout_->GetMerchant(index)), MapTimestamp(GetTimestamp(index)),
          kTransactionIds.Apply(ComputeHash(options_.seed, 2), packed)};
}

Interval MixedStream::GetIndexes(uint64_t step) const {
  const bool deletes_oldest = options_.mix == Mix::kSteady;
  return {deletes_oldest ? pattern_.CountBefore(OperationKind::kDelete, step) : 0,
          load_count() + pattern_.CountBefore(OperationKind::kInsert, step)};
}

// The growth mix deletes one block of load_count() records after another, each in random order.
uint64_t MixedStream::GetDeletedIndex(uint64_t ordinal) const {
  if (options_.mix == Mix::kSteady) return ordinal;
  const uint64_t block = ordinal / load_count();
  return block * load_count() +
         delete_order_.Apply(ComputeHash(delete_seed_, block), ordinal % load_count());
}

uint64_t MixedStream::GetDeleteOrdinal(uint64_t index) const {
  if (options_.mix == Mix::kSteady) return index;
  const uint64_t block = index / load_count();
  return block * load_count() +
         delete_order_.Invert(ComputeHash(delete_seed_, block), index % load_count());
}

uint64_t MixedStream::GetOverwrittenIndex(const OverwriteSchedule& schedule, uint64_t step) const {
  const uint64_t ordinal = pattern_.CountBefore(schedule.kind, step);
  const uint64_t residue =
      schedule.window.Apply(ComputeHash(schedule.seed, ordinal / schedule.period_length),
                            ordinal % schedule.period_length);
  const uint64_t newest_index = GetIndexes(step).end - 1;
  return newest_index - (newest_index - residue) % schedule.window.size();
}

Record MixedStream::MakeWrittenRecord(uint64_t step) const {
  const OperationKind kind = GetKind(step);
  if (kind == OperationKind::kInsert) {
    return MakeRecord(MakeKey(GetIndexes(step).end), kFirstVersion);
  }
  const OverwriteSchedule& schedule =
      kind == OperationKind::kRecentOverwrite ? recent_overwrites_ : uniform_overwrites_;
  return MakeRecord(MakeKey(GetOverwrittenIndex(schedule, step)), step + 1);
}

Key MixedStream::MakeDeletedKey(uint64_t step) const {
  return MakeKey(GetDeletedIndex(pattern_.CountBefore(OperationKind::kDelete, step)));
}

MixedStream::Lookup MixedStream::ChooseLookup(uint64_t step) const {
  const uint64_t choice = ComputeHash(query_seed_, step);
  const uint64_t draw = ComputeHash(choice, 0);
  const uint64_t percentile = choice % 100;
  const Interval indexes = GetIndexes(step);
  if (percentile < 50) return {indexes.end - 1 - draw % (indexes.size() / kRecentDivisor), false};
  // A tenth of the absent keys are deleted ones, which a lost tombstone would bring back.
  const uint64_t delete_count = pattern_.CountBefore(OperationKind::kDelete, step);
  if (percentile == 99 && delete_count > 0) return {GetDeletedIndex(draw % delete_count), false};
  return {indexes.begin + draw % indexes.size(), percentile >= 90};
}

Key MixedStream::MakeLookupKey(uint64_t step) const {
  const Lookup lookup = ChooseLookup(step);
  Key key = MakeKey(lookup.index);
  // The transaction id determines the timestamp, so no record has the altered key.
  if (lookup.is_altered) ++key.timestamp;
  return key;
}

RangeQuery MixedStream::MakeRangeQuery(uint64_t step) const {
  RangeQuery range = MakeLocalRange(step);
  const int64_t offset = MapTimestamp(range.begin_timestamp) - range.begin_timestamp;
  range.begin_timestamp += offset;
  range.end_timestamp += offset;
  return range;
}

RangeQuery MixedStream::MakeLocalRange(uint64_t step) const {
  const Interval indexes = GetIndexes(step);
  const uint64_t index = indexes.begin + ComputeHash(query_seed_, step) % indexes.size();
  const uint32_t merchant = layout_->GetMerchant(index);
  const Interval slots = layout_->ChooseRangeSlots(index, indexes);
  const auto get_mean_timestamp = [](uint64_t slot) -> int64_t {
    return kFirstTimestamp + slot * kMicrosecondsPerSlot + kJitterMicroseconds / 2;
  };
  int64_t begin = get_mean_timestamp(slots.begin);
  int64_t end = get_mean_timestamp(slots.end);
  if (options_.window_stride > 1) {
    // The adjacent windows have the records of other streams, whose state is not known.
    const int64_t timestamp = std::clamp(GetTimestamp(index), begin, end - 1);
    const int64_t window_begin = timestamp - (timestamp - kFirstTimestamp) % kWindowMicroseconds;
    begin = std::max(begin, window_begin);
    end = std::min(end, window_begin + kWindowMicroseconds);
  }
  return {merchant, GetMerchantId(merchant), begin, end};
}

uint64_t MixedStream::CountRecords(uint64_t step) const {
  return GetIndexes(step).end - pattern_.CountBefore(OperationKind::kDelete, step);
}

bool MixedStream::IsPresent(uint64_t index, uint64_t step) const {
  return !options_.is_deleted && index < GetIndexes(step).end &&
         GetDeleteOrdinal(index) >= pattern_.CountBefore(OperationKind::kDelete, step);
}

uint64_t MixedStream::FindStepAfterInsert(uint64_t index) const {
  if (index < load_count()) return 0;
  return pattern_.FindStep(OperationKind::kInsert, index - load_count()) + 1;
}

// Returns the version of the last overwrite of `index` by `schedule` before `step`, if any.
uint64_t MixedStream::FindLastOverwrite(const OverwriteSchedule& schedule, uint64_t index,
                                        uint64_t step) const {
  const uint64_t window_size = schedule.window.size();
  const uint64_t window_exit_step = FindStepAfterInsert(index + window_size);
  const Interval ordinals{pattern_.CountBefore(schedule.kind, FindStepAfterInsert(index)),
                          pattern_.CountBefore(schedule.kind, std::min(step, window_exit_step))};
  if (ordinals.size() == 0) return kFirstVersion;
  const uint64_t residue = index % window_size;
  const uint64_t length = schedule.period_length;
  for (uint64_t period = (ordinals.end - 1) / length + 1; period-- > ordinals.begin / length;) {
    const uint64_t offset = schedule.window.Invert(ComputeHash(schedule.seed, period), residue);
    if (offset < length && ordinals.Contains(period * length + offset)) {
      return pattern_.FindStep(schedule.kind, period * length + offset) + 1;
    }
  }
  return kFirstVersion;
}

uint64_t MixedStream::GetVersion(uint64_t index, uint64_t step) const {
  if (options_.is_read_only) return kFirstVersion;
  return std::max(FindLastOverwrite(recent_overwrites_, index, step),
                  FindLastOverwrite(uniform_overwrites_, index, step));
}

uint64_t MixedStream::CountResultRows(uint64_t step) const {
  if (GetKind(step) == OperationKind::kLookup) {
    const Lookup lookup = ChooseLookup(step);
    return !lookup.is_altered && IsPresent(lookup.index, step) ? 1 : 0;
  }
  const RangeQuery range = MakeLocalRange(step);
  const auto get_slot = [](int64_t timestamp) -> uint64_t {
    return std::max<int64_t>(timestamp - kFirstTimestamp, 0) / kMicrosecondsPerSlot;
  };
  const Interval slots{get_slot(range.begin_timestamp - kJitterMicroseconds),
                       get_slot(range.end_timestamp) + 1};
  return std::ranges::count_if(layout_->FindIndexes(range.merchant, slots, GetIndexes(step)),
                               [&](uint64_t index) {
                                 const int64_t timestamp = GetTimestamp(index);
                                 return range.begin_timestamp <= timestamp &&
                                        timestamp < range.end_timestamp && IsPresent(index, step);
                               });
}

}  // namespace

RecordStream::RecordId RecordStream::DecodeRecordId(uint64_t seed, const Key& key) {
  const uint64_t packed = kTransactionIds.Invert(ComputeHash(seed, 2), key.transaction_id);
  return {static_cast<uint32_t>(packed >> kIndexBits), packed & ((uint64_t{1} << kIndexBits) - 1)};
}

Record RecordStream::MakeRecord(const Key& key, uint64_t version) {
  return {key, MakeValue(key.merchant_id, ComputeHash(key.transaction_id, version))};
}

std::unique_ptr<RecordStream> MakeMixedStream(const RecordStreamOptions& options,
                                              std::unique_ptr<KeyLayout> layout) {
  return std::make_unique<MixedStream>(options, std::move(layout));
}

}  // namespace buftree::bench
