#include "block/block_planes.h"

#include <immintrin.h>

#include <algorithm>
#include <array>
#include <bit>
#include <cstring>
#include <utility>
#include <vector>

#include "block/plane_alphabets.h"
#include "block/plane_masks.h"
#include "block/plane_packing.h"
#include "block/workspace.h"

namespace buftree {
namespace {

// The low 4 bits of a descriptor. Values 1 to 7 are the bit widths of differences from a minimum.
// The high 4 bits are a mask number, or where stated a count less one.
enum PlaneMethod : uint8_t {
  kConstants = 0,  // A count of constant planes, whose values follow.
  kRaw = 8,
  kNewAlphabet,
  kLastAlphabet,
  kRepetition,  // A count of planes with the previous plane's method, mask and parameter.
  kZeros,       // A count of planes of zeros.
};

constexpr size_t kMaxDescriptorCount = 16;
// CountNearRepeats is about 0.5 for 32 random bytes, and 8 for 16 symbols.
constexpr size_t kMaxRepeatDistance = 4;
constexpr size_t kMinAlphabetRepeats = 5;

// One word, so that it is stored and compared whole.
struct PlaneCoding {
  uint32_t method : 8;
  uint32_t mask_number : 8;
  uint32_t parameter : 16;  // The minimum, or the index of the alphabet.

  bool operator==(const PlaneCoding& other) const {
    return std::bit_cast<uint32_t>(*this) == std::bit_cast<uint32_t>(other);
  }
};

template <typename Flags>
uint32_t CollectFlags(Flags flags) {
  return _mm256_movemask_epi8(std::bit_cast<__m256i>(flags));
}

bool HasOneValue(const uint8_t* plane, size_t row_count) {
  const ByteVector first = ByteVector{} + plane[0];
  for (size_t row = 0; row < row_count; row += kTileHeight) {
    if (CollectFlags(LoadUnaligned<ByteVector>(plane + row) != first) != 0) return false;
  }
  return true;
}

// Returns how many of the first `count` values equal each of their 4 successors.
size_t CountNearRepeats(const uint8_t* values, size_t count) {
  const auto first = LoadUnaligned<ByteVector>(values);
  size_t repeat_count = 0;
  for (size_t distance = 1; distance <= kMaxRepeatDistance; ++distance) {
    const uint32_t repeats = CollectFlags(first == LoadUnaligned<ByteVector>(values + distance));
    repeat_count += std::popcount(_bzhi_u32(repeats, count));
  }
  return repeat_count;
}

// Returns whether the first and the last rows look like random bytes, which saves the analysis.
bool LooksRandom(const uint8_t* plane, size_t row_count) {
  if (row_count < 2 * kTileHeight) return false;
  const auto first = LoadUnaligned<ByteVector>(plane);
  const uint8_t* const last = plane + row_count - kTileHeight;
  const uint32_t last_repeats =
      CollectFlags(LoadUnaligned<ByteVector>(last) == LoadUnaligned<ByteVector>(last - 1));
  return CollectFlags(first < 64) != 0 && CollectFlags(first >= 192) != 0 &&
         CountNearRepeats(plane, kTileHeight) + std::popcount(last_repeats) < kMinAlphabetRepeats;
}

uint8_t FindLowestByte(ByteVector bytes) {
  const auto vector = std::bit_cast<__m256i>(bytes);
  __m128i lowest =
      _mm_min_epu8(_mm256_castsi256_si128(vector), _mm256_extracti128_si256(vector, 1));
  lowest = _mm_min_epu8(lowest, _mm_srli_epi16(lowest, 8));
  return static_cast<uint8_t>(_mm_cvtsi128_si32(_mm_minpos_epu16(lowest)));
}

// Finds the value range of a gathered plane, and sets the bits of `changes` for row 0 and for the
// rows that differ from their predecessor.
PlaneCoding AnalyzePlane(const uint8_t* plane, size_t row_count, std::span<uint64_t> changes) {
  auto lowest = LoadUnaligned<ByteVector>(plane);
  ByteVector highest = lowest;
  const auto analyze_vector = [&](const uint8_t* bytes) -> uint64_t {
    const auto current = LoadUnaligned<ByteVector>(bytes);
    lowest = current < lowest ? current : lowest;
    highest = current > highest ? current : highest;
    return ~CollectFlags(current == LoadUnaligned<ByteVector>(bytes - 1));
  };
  size_t row = 0;
  for (; row + kTileHeight < row_count; row += kRowsPerMaskWord) {
    changes[row / kRowsPerMaskWord] =
        analyze_vector(plane + row) | (analyze_vector(plane + row + kTileHeight) << kTileHeight);
  }
  if (row < row_count) changes.back() = analyze_vector(plane + row);
  changes[0] |= 1;
  const uint8_t minimum = FindLowestByte(lowest);
  const auto spread = static_cast<uint8_t>(~FindLowestByte(~highest) - minimum);
  const auto method = static_cast<uint8_t>(std::bit_width(spread));

  return {method, 0, method == kRaw ? uint8_t{0} : minimum};
}

bool IsConstant(PlaneCoding coding) {
  return coding.method == kConstants || coding.method == kZeros;
}

bool IsDeterminedByCodes(const uint8_t* plane, const RowDictionary& dictionary) {
  for (size_t row = 0; row < dictionary.codes.size(); ++row) {
    if (plane[row] != plane[dictionary.first_rows[dictionary.codes[row]]]) return false;
  }
  return true;
}

// Chooses the methods and masks, and returns the columns that are neither constant nor random.
std::span<const uint16_t> ChooseMasks(const PlaneMatrix matrix, const RowDictionary& dictionary,
                                      MaskBuilder& masks, std::span<PlaneCoding> codings,
                                      std::span<uint16_t> column_storage) {
  const size_t row_count = matrix.GetRowCount();
  const size_t code_count = dictionary.first_rows.size();
  masks.SetDictionaryRows(dictionary.first_rows);
  size_t column_count = 0;
  for (size_t column = 0; column < codings.size(); ++column) {
    const uint8_t* plane = matrix.GetPlane(column);
    if (HasOneValue(plane, row_count)) {
      codings[column] = {plane[0] == 0 ? kZeros : kConstants, 0, plane[0]};
    } else if (code_count == 0 && LooksRandom(plane, row_count)) {
      codings[column] = {kRaw, 0, 0};
    } else {
      PlaneCoding coding = AnalyzePlane(plane, row_count, masks.GetMask(0));
      const size_t change_count = masks.CountChanges();
      const bool uses_codes = code_count != 0 && code_count < change_count + (change_count / 4) &&
                              IsDeterminedByCodes(plane, dictionary);
      coding.mask_number =
          uses_codes ? kDictionaryMaskNumber : masks.AssignMask(coding.method, change_count);
      codings[column] = coding;
      column_storage[column_count++] = static_cast<uint16_t>(column);
    }
  }
  return column_storage.first(column_count);
}

// Gives successive planes a common alphabet, for as long as that costs less than a new one.
class AlphabetChooser {
 public:
  AlphabetChooser(std::span<PlaneCoding> codings, std::vector<SymbolSet>& alphabets)
      : codings_(codings), alphabets_(alphabets) {}

  void AddPlane(size_t column, std::span<const uint8_t> values) {
    if (member_count_ == 0 || !symbols_.ContainsAll(values)) {
      const SymbolSet added = SymbolSet::Collect(values);
      if (added.GetSize() > kMaxAlphabetSize) return;
      const SymbolSet merged = symbols_.Unite(added);
      const size_t separate_size =
          BoundPackedSize(symbols_, value_count_) + BoundPackedSize(added, values.size());
      if (merged.GetSize() <= kMaxAlphabetSize &&
          BoundPackedSize(merged, value_count_ + values.size()) <= separate_size) {
        symbols_ = merged;
      } else {
        FinishAlphabet();
        symbols_ = added;
      }
    }
    members_[member_count_++] = {static_cast<uint32_t>(column),
                                 static_cast<uint32_t>(values.size())};
    value_count_ += values.size();
  }

  void FinishAlphabet() {
    const auto members = std::span(members_).first(std::exchange(member_count_, 0));
    const size_t symbol_count = symbols_.GetSize();
    const auto get_saved_bytes = [&](const Member& member) -> size_t {
      // A minimum takes one byte.
      const size_t old_size =
          1 + GetBitPackedSize(member.value_count, codings_[member.column].method);
      return old_size - std::min(old_size, GetRankPackedSize(symbol_count, member.value_count));
    };
    size_t saved_bytes = 0;
    for (const Member& member : members) saved_bytes += get_saved_bytes(member);
    // Mapping the values takes time, so it must save more than a thirty-second of a byte for each.
    if (saved_bytes > symbols_.GetEncodedSize() + (value_count_ / 32)) {
      for (const Member& member : members) {
        if (get_saved_bytes(member) == 0) continue;
        codings_[member.column].method = kLastAlphabet;
        codings_[member.column].parameter = static_cast<uint16_t>(alphabets_.size());
      }
      alphabets_.emplace_back(symbols_);
    }
    symbols_ = {};
    value_count_ = 0;
  }

 private:
  struct Member {
    uint32_t column;
    uint32_t value_count;
  };

  static size_t BoundPackedSize(const SymbolSet& symbols, size_t value_count) {
    return symbols.GetEncodedSize() + GetRankPackedSize(symbols.GetSize(), value_count);
  }

  std::span<PlaneCoding> codings_;
  std::vector<SymbolSet>& alphabets_;
  SymbolSet symbols_;
  size_t value_count_ = 0;
  size_t member_count_ = 0;
  std::array<Member, kMaxPlaneWidth> members_;
};

void ChooseAlphabets(const PlaneMatrix& matrix, const MaskBuilder& masks,
                     std::span<const uint16_t> columns, std::span<PlaneCoding> codings,
                     std::vector<SymbolSet>& alphabets) {
  constexpr size_t kMinValueCount = 12;
  constexpr size_t kMinBitWidth = 4;
  AlphabetChooser chooser(codings, alphabets);  // NOLINT(*-member-init)
  for (const size_t column : columns) {
    const PlaneCoding coding = codings[column];
    const std::span values(matrix.GetPlane(column), masks.GetStoredCount(coding.mask_number));
    if (coding.method < kMinBitWidth || values.size() < kMinValueCount) continue;
    const size_t sample_size = std::min(values.size() - kMaxRepeatDistance, kTileHeight);
    if (coding.method != kRaw ||
        CountNearRepeats(values.data(), sample_size) >= kMinAlphabetRepeats) {
      chooser.AddPlane(column, values);
    }
  }
  chooser.FinishAlphabet();
}

char* WritePlanes(const PlaneMatrix matrix, const MaskBuilder& masks,
                  std::span<const PlaneCoding> codings, std::span<const SymbolSet> alphabets,
                  char* output) {
  size_t written_alphabet_count = 0;
  AlphabetEncoder alphabet;
  for (size_t column = 0; column < codings.size();) {
    const PlaneCoding coding = codings[column];
    const auto write_descriptor = [&](size_t method, size_t high_bits) {
      *output++ = static_cast<char>(method | (high_bits << 4));
    };
    const size_t max_end = std::min(codings.size(), column + kMaxDescriptorCount);
    size_t end = column + 1;
    if (IsConstant(coding)) {
      while (end < max_end && codings[end].method == coding.method) ++end;
      write_descriptor(coding.method, end - column - 1);
      for (; column < end; ++column) {
        if (coding.method == kConstants) *output++ = static_cast<char>(codings[column].parameter);
      }
      continue;
    }
    if (column > 0 && codings[column - 1] == coding) {
      while (end < max_end && codings[end] == coding) ++end;
      write_descriptor(kRepetition, end - column - 1);
    } else if (coding.method == kLastAlphabet && coding.parameter == written_alphabet_count) {
      write_descriptor(kNewAlphabet, coding.mask_number);
      output = alphabet.WriteSymbols(alphabets[written_alphabet_count++], output);
    } else {
      write_descriptor(coding.method, coding.mask_number);
      if (coding.method < kRaw) *output++ = static_cast<char>(coding.parameter);
    }
    for (; column < end; ++column) {
      const std::span values(matrix.GetPlane(column), masks.GetStoredCount(coding.mask_number));
      output = coding.method == kLastAlphabet
                   ? alphabet.PackValues(values, output)
                   : PackBits(values, coding.method, coding.parameter, output);
    }
  }
  return output;
}

struct MaskedPlane {
  uint16_t column;
  uint16_t mask_number;
};

// Reads the stored rows of the planes. Its methods return false for malformed input.
class PlaneReader {
 public:
  PlaneReader(const PlaneMatrix& matrix, const MaskExpander& masks, size_t code_count)
      : matrix_(matrix), masks_(masks), code_count_(code_count) {}

  // Lists the planes that have a mask in `masked_planes`.
  bool ReadPlanes(ByteReader& input, MaskedPlane*& masked_planes) {
    for (size_t column = 0; column < matrix_.GetWidth();) {
      const auto descriptor = input.Read<uint8_t>();
      const uint8_t method = descriptor & 0xf;
      const uint8_t high_bits = descriptor >> 4;
      const bool has_count = method == kConstants || method == kZeros || method == kRepetition;
      const size_t end = column + 1 + (has_count ? high_bits : 0);
      if (end > matrix_.GetWidth() || method > kZeros) return false;
      if (method != kRepetition) coding_ = {method, has_count ? uint8_t{0} : high_bits, 0};
      if (method == kNewAlphabet &&
          !alphabet_.ReadSymbols(input.ReadBytes(size_t{2} * input.Read<uint8_t>())))
        return false;
      if (method < kRaw && !has_count) coding_.parameter = input.Read<uint8_t>();
      for (; column < end; ++column) {
        *masked_planes = {static_cast<uint16_t>(column),
                          static_cast<uint16_t>(coding_.mask_number)};
        masked_planes += coding_.mask_number != 0 ? 1 : 0;
        if (!ReadPlane(input, matrix_.GetPlane(column))) return false;
      }
    }
    return !input.HasFailed();
  }

 private:
  bool ReadPlane(ByteReader& input, uint8_t* plane) {
    const size_t number = coding_.mask_number;
    const std::span values(
        plane, number == kDictionaryMaskNumber ? code_count_ : masks_.GetStoredCount(number));
    if (values.empty()) return false;
    if (IsConstant(coding_)) {
      const uint8_t value = coding_.method == kZeros ? 0 : input.Read<uint8_t>();
      const ByteVector bytes = ByteVector{} + value;
      for (size_t row = 0; row < values.size(); row += kRowsPerMaskWord)
        StoreUnaligned(plane + row, std::array{bytes, bytes});
      return true;
    }
    if (coding_.method <= kRaw) return UnpackBits(input, coding_.method, coding_.parameter, values);
    return alphabet_.UnpackValues(input, values);
  }

  const PlaneMatrix matrix_;
  const MaskExpander& masks_;
  const size_t code_count_;
  PlaneCoding coding_{kZeros, 0, 0};
  AlphabetDecoder alphabet_;
};

}  // namespace

void EncodePlanes(const PlaneMatrix& matrix, const RowDictionary& dictionary, std::string& output) {
  MaskBuilder masks(matrix.GetRowCount());
  std::array<PlaneCoding, kMaxPlaneWidth> coding_storage;
  const std::span codings = std::span(coding_storage).first(matrix.GetWidth());
  std::array<uint16_t, kMaxPlaneWidth> column_storage;
  const std::span<const uint16_t> columns =
      ChooseMasks(matrix, dictionary, masks, codings, column_storage);
  // A separate pass, because masks grow.
  for (const size_t column : columns) {
    const size_t number = codings[column].mask_number;
    if (number != 0) masks.CompactPlane(number, matrix.GetPlane(column));
  }
  static const Scratch<std::vector<SymbolSet>> alphabets_scratch;
  auto& alphabets = alphabets_scratch.Get();
  alphabets.clear();
  ChooseAlphabets(matrix, masks, columns, codings, alphabets);

  const size_t offset = output.size();
  const size_t size_bound = masks.BoundEncodedSize() +
                            (alphabets.size() * (1 + (2 * kMaxAlphabetSize))) +
                            (codings.size() * (3 + matrix.GetRowCount())) + kPackingSlackBytes;
  output.resize_and_overwrite(offset + size_bound, [&](char* data, size_t) {
    return WritePlanes(matrix, masks, codings, alphabets, masks.WriteMasks(data + offset)) - data;
  });
}

Status DecodePlanes(ByteReader& input, std::span<const uint32_t> codes, size_t code_count,
                    const PlaneMatrix& matrix) {
  MaskExpander masks(matrix.GetRowCount());
  if (!masks.ReadMasks(input)) return MakeCorruption("block has invalid change masks");
  std::array<MaskedPlane, kMaxPlaneWidth> masked_planes;
  MaskedPlane* masked_end = masked_planes.data();
  // Stores to the planes cannot change a local copy, so it stays in registers.
  ByteReader local_input = input;
  if (!PlaneReader(matrix, masks, code_count).ReadPlanes(local_input, masked_end)) {
    return MakeCorruption("block has invalid byte planes");
  }
  input = local_input;
  // A separate pass, so that no load waits for several narrower stores.
  for (const auto [column, number] : std::span(masked_planes.data(), masked_end)) {
    uint8_t* const plane = matrix.GetPlane(column);
    if (number == kDictionaryMaskNumber) {
      for (size_t row = codes.size(); row-- > 0;) plane[row] = plane[codes[row]];
    } else {
      masks.ExpandPlane(number, plane);
    }
  }
  return Status::OK();
}

}  // namespace buftree
