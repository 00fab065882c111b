#include "bench/key_layout.h"

#include <algorithm>
#include <cmath>

namespace buftree::bench {
namespace {

constexpr double kMeanRangeRows = 100;
constexpr double kMaxRangeRows = 400;

// Returns an interval of `width` around `center`, shifted and cut to lie within `bounds`.
Interval CenterInterval(uint64_t center, double width, Interval bounds) {
  const uint64_t size = std::clamp<uint64_t>(std::llround(width), 1, bounds.size());
  const uint64_t begin =
      std::clamp(center - std::min(center, size / 2), bounds.begin, bounds.end - size);
  return {begin, begin + size};
}

Interval IntersectIntervals(Interval left, Interval right) {
  const uint64_t begin = std::max(left.begin, right.begin);
  return {begin, std::max(begin, std::min(left.end, right.end))};
}

class ZipfLayout final : public KeyLayout {
 public:
  ZipfLayout(uint64_t seed, uint64_t record_count) : sequence_(seed) {
    // Small merchants have fewer than kMeanRangeRows records, so the others must return more.
    for (int step = 0; step < 16; ++step) {
      const double mean = ZipfSequence::EstimateCappedOccurrences(range_rows_, record_count);
      range_rows_ = std::min(range_rows_ * kMeanRangeRows / mean, kMaxRangeRows);
    }
  }

  uint32_t GetMerchant(uint64_t index) const override { return sequence_.GetRank(index); }
  uint64_t GetTimeSlot(uint64_t index) const override { return index; }

  Interval ChooseRangeSlots(uint64_t index, Interval indexes) const override {
    return CenterInterval(index, range_rows_ / ZipfSequence::GetProbability(GetMerchant(index)),
                          indexes);
  }

  std::vector<uint64_t> FindIndexes(uint32_t merchant, Interval slots,
                                    Interval indexes) const override {
    return sequence_.FindIndexes(merchant, IntersectIntervals(slots, indexes));
  }

 private:
  ZipfSequence sequence_;
  // The expected row count of a range over a merchant that has enough records.
  double range_rows_ = kMeanRangeRows;
};

class AppendingLayout final : public KeyLayout {
 public:
  explicit AppendingLayout(uint32_t merchant) : merchant_(merchant) {}

  uint32_t GetMerchant(uint64_t /*index*/) const override { return merchant_; }
  uint64_t GetTimeSlot(uint64_t index) const override { return index; }

  Interval ChooseRangeSlots(uint64_t index, Interval indexes) const override {
    return CenterInterval(index, kMeanRangeRows, indexes);
  }

  std::vector<uint64_t> FindIndexes(uint32_t /*merchant*/, Interval slots,
                                    Interval indexes) const override {
    const Interval overlap = IntersectIntervals(slots, indexes);
    std::vector<uint64_t> matches(overlap.size());
    std::ranges::generate(matches, [index = overlap.begin]() mutable { return index++; });
    return matches;
  }

 private:
  uint32_t merchant_;
};

// Each block of consecutive indexes is a permutation of all slots.
class FixedIntervalLayout final : public KeyLayout {
 public:
  FixedIntervalLayout(uint64_t seed, uint32_t merchant, uint64_t slot_count)
      : seed_(seed), merchant_(merchant), permutation_(slot_count) {}

  uint32_t GetMerchant(uint64_t /*index*/) const override { return merchant_; }

  uint64_t GetTimeSlot(uint64_t index) const override {
    const uint64_t size = permutation_.size();
    return permutation_.Apply(ComputeHash(seed_, index / size), index % size);
  }

  Interval ChooseRangeSlots(uint64_t index, Interval indexes) const override {
    const uint64_t size = permutation_.size();
    return CenterInterval(GetTimeSlot(index), kMeanRangeRows * size / indexes.size(), {0, size});
  }

  std::vector<uint64_t> FindIndexes(uint32_t /*merchant*/, Interval slots,
                                    Interval indexes) const override {
    const uint64_t size = permutation_.size();
    std::vector<uint64_t> matches;
    for (uint64_t block = indexes.begin / size; block * size < indexes.end; ++block) {
      const uint64_t key = ComputeHash(seed_, block);
      for (uint64_t slot = slots.begin; slot < std::min(slots.end, size); ++slot) {
        const uint64_t index = block * size + permutation_.Invert(key, slot);
        if (indexes.Contains(index)) matches.push_back(index);
      }
    }
    return matches;
  }

 private:
  uint64_t seed_;
  uint32_t merchant_;
  Permutation permutation_;
};

}  // namespace

std::unique_ptr<KeyLayout> MakeZipfLayout(uint64_t seed, uint64_t record_count) {
  return std::make_unique<ZipfLayout>(seed, record_count);
}

std::unique_ptr<KeyLayout> MakeAppendingLayout(uint32_t merchant) {
  return std::make_unique<AppendingLayout>(merchant);
}

std::unique_ptr<KeyLayout> MakeFixedIntervalLayout(uint64_t seed, uint32_t merchant,
                                                   uint64_t slot_count) {
  return std::make_unique<FixedIntervalLayout>(seed, merchant, slot_count);
}

}  // namespace buftree::bench
