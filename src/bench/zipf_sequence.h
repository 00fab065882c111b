#pragma once

#include <cstdint>
#include <vector>

#include "bench/permutation.h"

namespace buftree::bench {

// The half-open interval [begin, end).
struct Interval {
  uint64_t begin;
  uint64_t end;

  [[nodiscard]] uint64_t size() const { return end - begin; }
  [[nodiscard]] bool Contains(uint64_t value) const { return begin <= value && value < end; }
};

// An endless pseudorandom sequence of ranks with the Zipf distribution (s = 1), in which the
// occurrences of one rank can be listed in time proportional to their number. Thread-safe.
//
// Two levels of block permutations make this possible. The first assigns each index to an octave
// of ranks [2^k, 2^(k+1)). The second assigns the indexes of one octave to its ranks, in blocks
// that hold about 32 occurrences of each. See journal/flood-checker.md.
class ZipfSequence {
 public:
  static constexpr uint32_t kRankCount = 1'000'000;

  explicit ZipfSequence(uint64_t seed);

  // Returns a rank in [1, kRankCount].
  [[nodiscard]] uint32_t GetRank(uint64_t index) const;

  // Returns, in no particular order, every index in `indexes` that has `rank`.
  [[nodiscard]] std::vector<uint64_t> FindIndexes(uint32_t rank, Interval indexes) const;

  static double GetProbability(uint32_t rank);

  // Returns the mean, over a random index, of min(`cap`, the occurrences of its rank among
  // `index_count` indexes).
  static double EstimateCappedOccurrences(double cap, uint64_t index_count);

 private:
  // An octave numbers its own indexes by `position`, in the order of the first level's blocks.
  struct Octave {
    Interval ranks;
    // The slots that the octave owns in each block of the first level.
    Interval slots;
    Permutation permutation;
    // The growth of log(rank) per slot of `permutation`.
    double log_step;
    uint64_t seed;

    [[nodiscard]] uint32_t GetRankOfSlot(uint64_t slot) const;
    [[nodiscard]] uint64_t FindFirstSlot(uint32_t rank) const;
  };

  uint64_t seed_;
  std::vector<Octave> octaves_;
  std::vector<uint8_t> octave_by_slot_;
};

}  // namespace buftree::bench
