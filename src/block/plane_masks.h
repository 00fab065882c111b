#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <span>
#include <string_view>

#include "block/byte_stream.h"
#include "block/plane_matrix.h"

// A change mask has one bit per row. A plane with a mask stores only the rows whose bit is set, and
// the others repeat their predecessor. Planes that change together share a mask.

namespace buftree {

// Masks are numbered from 1 in 4 bits. Number 0 selects all rows.
constexpr size_t kMaskNumberCount = 16;
// This number selects the first row with each code of a RowDictionary.
constexpr size_t kDictionaryMaskNumber = kMaskNumberCount - 1;

// The change masks of a matrix, built greedily: each plane takes the cheapest of no mask, a new
// mask, or an existing mask that grows to include the plane's changes. Valid until its thread
// constructs another.
class MaskBuilder {
 public:
  explicit MaskBuilder(size_t row_count);

  size_t GetMaskCount() const { return mask_count_; }
  size_t GetStoredCount(size_t number) const {
    return number == 0 ? row_count_ : set_counts_[number];
  }

  // Mask 0 holds the changes of the plane that is passed to AssignMask next.
  std::span<uint64_t> GetMask(size_t number) const {
    return {words_ + (number * word_count_), word_count_};
  }
  size_t CountChanges() const { return CountUnion(0); }

  // Returns the plane's mask number.
  size_t AssignMask(size_t bit_width, size_t change_count);

  // Sets the mask with kDictionaryMaskNumber.
  void SetDictionaryRows(std::span<const uint32_t> rows);

  // Moves the rows in a mask to the front of `plane`.
  void CompactPlane(size_t number, uint8_t* plane) const;

  size_t BoundEncodedSize() const { return 3 + (mask_count_ * word_count_ * 9); }
  // Returns the end of the output, and overwrites up to 8 bytes after it.
  char* WriteMasks(char* output) const;

 private:
  size_t CountUnion(size_t number) const;
  void JoinMask(size_t number, size_t bit_width);
  std::span<const uint8_t> GetMaskBytes(size_t number) const;

  size_t row_count_;
  size_t word_count_;
  size_t mask_count_ = 0;
  size_t last_number_ = 0;
  uint64_t* words_;  // In scratch memory.
  std::array<size_t, kMaskNumberCount> set_counts_{};
  // The bits that one more row in the mask costs over all of its planes.
  std::array<size_t, kMaskNumberCount> row_bits_{};
};

// The change masks of a matrix that is being decoded. Valid until its thread constructs another.
class MaskExpander {
 public:
  explicit MaskExpander(size_t row_count) : stored_counts_{row_count} {}

  // These return false for malformed input.
  bool ReadMasks(ByteReader& input);
  bool ReadVersion1Masks(ByteReader& input);

  size_t GetMaskCount() const { return mask_count_; }
  // Returns 0 if there is no such mask.
  size_t GetStoredCount(size_t number) const { return stored_counts_[number]; }

  // The inverse of MaskBuilder::CompactPlane. REQUIRES: 1 <= number <= GetMaskCount().
  void ExpandPlane(size_t number, uint8_t* plane) const;

 private:
  // Expands kTileHeight rows: each half is a shuffle of the stored bytes at its offset.
  struct Expansion {
    ByteVector indexes;
    std::array<uint32_t, 2> offsets;
  };

  bool ReadMaskBits(ByteReader& input, size_t mask_count, size_t sparse_flags);
  static size_t PlanExpansions(std::string_view mask, std::span<Expansion> expansions);
  std::span<Expansion> GetExpansions(size_t number) const;
  std::span<uint64_t> GetWords(size_t number) const;

  std::array<size_t, kMaskNumberCount> stored_counts_;
  size_t mask_count_ = 0;
  // One of these is in scratch memory: the masks themselves with AVX-512, and otherwise their
  // plans.
  std::span<uint64_t> words_;
  std::span<Expansion> expansions_;
};

}  // namespace buftree
