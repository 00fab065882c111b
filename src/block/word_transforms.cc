#include "block/word_transforms.h"

#include "block/workspace.h"

#include <immintrin.h>

#include <algorithm>
#include <array>
#include <bit>
#include <cmath>
#include <optional>
#include <ranges>

namespace buftree {
namespace {

constexpr size_t kWordBytes = 8;
constexpr size_t kSortedBytes = 4;
constexpr uint64_t kSignBit = uint64_t{1} << 63;
constexpr size_t kMinRowCount = 16;
constexpr size_t kSearchIntervalRows = 8192;
constexpr size_t kMaxExponent = 15;
constexpr int64_t kMaxResidual = 127;

constexpr auto kPowersOfTen = [] {
  std::array<int64_t, kMaxExponent + 1> powers{1};
  for (size_t exponent = 1; exponent < powers.size(); ++exponent)
    powers[exponent] = 10 * powers[exponent - 1];
  return powers;
}();

// The planes of one number per row, in the order of their significance.
template <typename Word>
class WordPlanes {
 public:
  WordPlanes(const PlaneMatrix& matrix, size_t column, bool is_big_endian)
      : matrix_(matrix), column_(column) {
    for (size_t byte = 0; byte < sizeof(Word); ++byte) {
      planes_[byte] = matrix.GetPlane(column + (is_big_endian ? sizeof(Word) - 1 - byte : byte));
    }
  }

  Word LoadWord(size_t row) const { return CombineBytes(planes_, row); }

  // The result is in the workspace.
  std::span<Word> LoadWords() const {
    static const Scratch<std::vector<Word>> scratch;
    auto& storage = scratch.Get();
    const std::span<Word> words = TakeScratch(storage, matrix_.GetRowCount());
    const Planes planes = planes_;
#pragma GCC ivdep
    for (size_t row = 0; row < words.size(); ++row) words[row] = CombineBytes(planes, row);
    return words;
  }

  void StoreWords(std::span<const Word> words) const {
    const Planes planes = planes_;
#pragma GCC ivdep
    for (size_t row = 0; row < words.size(); ++row) {
      const Word word = words[row];
      for (size_t byte = 0; byte < sizeof(Word); ++byte) {
        planes[byte][row] = static_cast<uint8_t>(word >> (8 * byte));
      }
    }
    for (size_t byte = 0; byte < sizeof(Word); ++byte) matrix_.PadPlane(column_ + byte);
  }

 private:
  using Planes = std::array<uint8_t*, sizeof(Word)>;

  static Word CombineBytes(const Planes& planes, size_t row) {
    Word word = 0;
    for (size_t byte = 0; byte < sizeof(Word); ++byte)
      word |= Word{planes[byte][row]} << (8 * byte);
    return word;
  }

  PlaneMatrix matrix_;
  size_t column_;
  Planes planes_;
};

WordPlanes<uint64_t> GetScaledPlanes(const PlaneMatrix& matrix, const WordTransform& scaling) {
  return {matrix, scaling.column, scaling.kind == WordKind::kKeyInteger};
}

// Adding this to a double below 2^51 rounds it to an integer, which is then in the low bits. Unlike
// the conversions of the language, that has vector instructions.
constexpr double kRoundingOffset = 0x1.8p52;

int64_t RoundToInteger(double number) {
  return static_cast<int64_t>(std::bit_cast<uint64_t>(number + kRoundingOffset) -
                              std::bit_cast<uint64_t>(kRoundingOffset));
}

// The result is exact if the magnitude of `integer` is below 2^51.
double ConvertToDouble(int64_t integer) {
  return std::bit_cast<double>(static_cast<uint64_t>(integer) +
                               std::bit_cast<uint64_t>(kRoundingOffset)) -
         kRoundingOffset;
}

struct Division {
  int64_t quotient;
  int64_t residual;
  bool is_valid;  // Whether the residual is small.
};

// Multiplies and divides by the power of ten of a scaling, without branches.
template <bool kIsFloat>
class WordScaler {
 public:
  explicit WordScaler(const WordTransform& scaling)
      : power_(kPowersOfTen[scaling.exponent]),
        sign_bit_(scaling.kind == WordKind::kKeyInteger ? kSignBit : 0) {}

  // A word is this number plus its residual, modulo 2^64.
  uint64_t MultiplyQuotient(int64_t quotient) const {
    if constexpr (kIsFloat) {
      return std::bit_cast<uint64_t>(ConvertToDouble(quotient) / static_cast<double>(power_));
    }
    return (static_cast<uint64_t>(quotient) * power_) ^ sign_bit_;
  }

  Division DivideWord(uint64_t word) const {
    constexpr int64_t kMaxQuotient = int64_t{1} << 44;
    const auto power = static_cast<double>(power_);
    const int64_t quotient = RoundToInteger(
        kIsFloat ? std::bit_cast<double>(word) * power
                 : static_cast<double>(static_cast<int64_t>(word ^ sign_bit_)) * (1 / power));
    const auto residual = static_cast<int64_t>(word - MultiplyQuotient(quotient));
    const auto is_within = [](int64_t value, int64_t limit) {
      return static_cast<uint64_t>(value) + limit <= static_cast<uint64_t>(2 * limit) ? 1 : 0;
    };
    const int64_t max_residual = kIsFloat ? 8 : std::min(kMaxResidual, power_ / 1000);
    return {quotient, residual,
            (is_within(quotient, kMaxQuotient - 1) & is_within(residual, max_residual)) != 0};
  }

 private:
  int64_t power_;
  uint64_t sign_bit_;
};

template <typename Visit>
auto VisitScaler(const WordTransform& scaling, Visit visit) {
  return scaling.kind == WordKind::kFloat ? visit(WordScaler<true>(scaling))
                                          : visit(WordScaler<false>(scaling));
}

// Replaces each word by its quotient and, in the next byte, its residual, both less their minimum.
// Returns false, and changes nothing, unless all words are near multiples.
bool ApplyScaling(const PlaneMatrix& matrix, WordTransform& scaling) {
  const WordPlanes planes = GetScaledPlanes(matrix, scaling);
  const std::span<uint64_t> words = planes.LoadWords();
  int64_t min_quotient = INT64_MAX;
  int64_t max_quotient = INT64_MIN;
  int64_t min_residual = kMaxResidual;
  const size_t valid_count = VisitScaler(scaling, [&](const auto scaler) {
    size_t count = 0;
    for (uint64_t& word : words) {
      const Division division = scaler.DivideWord(word);
      count += division.is_valid ? 1 : 0;
      word = (static_cast<uint64_t>(division.quotient) * 256) + division.residual + kMaxResidual;
    }
    return count;
  });
  if (valid_count != words.size()) return false;
  for (const uint64_t word : words) {
    min_quotient = std::min(min_quotient, static_cast<int64_t>(word) >> 8);
    max_quotient = std::max(max_quotient, static_cast<int64_t>(word) >> 8);
    min_residual = std::min(min_residual, static_cast<int64_t>(word & 0xff) - kMaxResidual);
  }
  scaling.base = min_quotient;
  scaling.min_residual = static_cast<int8_t>(min_residual);
  scaling.quotient_bytes =
      DivideRoundingUp(std::bit_width(static_cast<uint64_t>(max_quotient - min_quotient)), 8);
  const uint64_t minimums = (min_quotient * 256) + min_residual + kMaxResidual;
  const size_t shift = size_t{8} * scaling.quotient_bytes;
  for (uint64_t& word : words)
    word = ((word - minimums) >> 8) | (((word - minimums) & 0xff) << shift);
  planes.StoreWords(words);
  return true;
}

void RestoreScaled(const PlaneMatrix& matrix, const WordTransform scaling) {
  const WordPlanes planes = GetScaledPlanes(matrix, scaling);
  const std::span<uint64_t> words = planes.LoadWords();
  const size_t shift = size_t{8} * scaling.quotient_bytes;
  const uint64_t quotient_mask = _bzhi_u64(UINT64_MAX, shift);
  VisitScaler(scaling, [=](const auto scaler) {
    for (uint64_t& word : words) {
      const auto quotient = static_cast<int64_t>((word & quotient_mask) + scaling.base);
      word = scaler.MultiplyQuotient(quotient) + (word >> shift) + scaling.min_residual;
    }
  });
  planes.StoreWords(words);
}

// Applies the scaling of `kind` that gives the lowest quotients, if there is one.
std::optional<WordTransform> FindAndApplyScaling(const PlaneMatrix& matrix, size_t column,
                                                 WordKind kind) {
  WordTransform scaling{.kind = kind, .column = static_cast<uint16_t>(column)};
  const WordPlanes planes = GetScaledPlanes(matrix, scaling);
  std::array<uint64_t, 8> sample;
  uint64_t differing_bits = 0;
  for (size_t index = 0; index < sample.size(); ++index) {
    sample[index] = planes.LoadWord(index * matrix.GetRowCount() / sample.size());
    differing_bits |= sample[index] ^ sample[0];
    // Most columns are rejected here, because their floats have implausible exponents.
    const double magnitude = std::abs(std::bit_cast<double>(sample[index]));
    if (kind == WordKind::kFloat && sample[index] != 0 && !(magnitude > 1e-9 && magnitude < 1e13))
      return std::nullopt;
  }
  // Otherwise the number is small, or starts in another column.
  if ((differing_bits & 0xffff) == 0 || (differing_bits >> 16) == 0) return std::nullopt;
  // A word is near a multiple of a higher power only if it is near one of 100, or of 10,000.
  const auto is_near_multiples = [&](uint64_t word) {
    const auto integer =
        static_cast<int64_t>(word ^ (kind == WordKind::kKeyInteger ? kSignBit : 0));
    const int64_t remainder = std::abs(integer % 10'000);
    return integer % 100 == 0 || std::min(remainder, 10'000 - remainder) <= kMaxResidual;
  };
  if (kind != WordKind::kFloat && !std::ranges::all_of(sample, is_near_multiples))
    return std::nullopt;
  for (size_t step = 0; step <= kMaxExponent; ++step) {
    scaling.exponent = kind == WordKind::kFloat ? step : kMaxExponent - step;
    if (kind != WordKind::kFloat && scaling.exponent < 2) break;
    const auto is_divisible = [&](uint64_t word) {
      return VisitScaler(scaling, [&](auto scaler) { return scaler.DivideWord(word).is_valid; });
    };
    if (std::ranges::all_of(sample, is_divisible) && ApplyScaling(matrix, scaling)) return scaling;
  }
  return std::nullopt;
}

size_t CountChanges(const uint8_t* plane, size_t row_count) {
  size_t count = 0;
  for (size_t row = 0; row < row_count; row += kTileHeight) {
    const auto is_changed =
        LoadUnaligned<ByteVector>(plane + row) != LoadUnaligned<ByteVector>(plane + row - 1);
    const uint32_t bits = _mm256_movemask_epi8(std::bit_cast<__m256i>(is_changed));
    count += std::popcount(row == 0 ? bits >> 1 : bits);
  }
  return count;
}

// Replaces the bytes around the first one in which most adjacent keys differ by their differences,
// if these are rarely negative.
std::optional<WordTransform> ApplyDifferences(const PlaneMatrix& matrix) {
  const size_t row_count = matrix.GetRowCount();
  size_t column = 0;
  while (column < matrix.GetWidth() &&
         CountChanges(matrix.GetPlane(column), row_count) * 2 < row_count)
    ++column;
  if (column == matrix.GetWidth()) return std::nullopt;
  column = std::min(std::max<size_t>(column, 2) - 2, matrix.GetWidth() - kSortedBytes);
  const WordPlanes<uint32_t> planes(matrix, column, /*is_big_endian=*/true);
  const std::span<uint32_t> words = planes.LoadWords();
  uint32_t differing_bits = 0;
  uint32_t descent_count = 0;
  for (size_t row = 1; row < row_count; ++row) {
    differing_bits |= words[row] ^ words[row - 1];
    descent_count += words[row] < words[row - 1] ? 1 : 0;
  }
  if (size_t{descent_count} * 12 > row_count) return std::nullopt;
  const auto bit_width = static_cast<uint8_t>(std::bit_width(differing_bits));
  const uint32_t mask = _bzhi_u32(~0U, bit_width);
  const uint32_t first = words[0];
  for (size_t row = row_count - 1; row > 0; --row)
    words[row] = (words[row] - words[row - 1]) & mask;
  words[0] = words[1];
  planes.StoreWords(words);
  return WordTransform{.kind = WordKind::kSorted,
                       .column = static_cast<uint16_t>(column),
                       .exponent = bit_width,
                       .base = (first & ~mask) | ((first - words[0]) & mask)};
}

void RestoreSorted(const PlaneMatrix& matrix, const WordTransform& transform) {
  const WordPlanes<uint32_t> planes(matrix, transform.column, /*is_big_endian=*/true);
  const std::span<uint32_t> words = planes.LoadWords();
  const uint32_t mask = _bzhi_u32(~0U, transform.exponent);
  auto sum = static_cast<uint32_t>(transform.base);
  const uint32_t high_bits = sum & ~mask;
  for (uint32_t& word : words) {
    sum += word;
    word = high_bits | (sum & mask);
  }
  planes.StoreWords(words);
}

void AppendTransform(const WordTransform& transform, std::string& output) {
  AppendVarint((transform.column * 4) + static_cast<uint64_t>(transform.kind), output);
  output.push_back(static_cast<char>(transform.exponent));
  AppendVarint((static_cast<uint64_t>(transform.base) << 1) ^ (transform.base >> 63), output);
  if (transform.kind == WordKind::kSorted) return;
  output.push_back(transform.min_residual);
  output.push_back(static_cast<char>(transform.quotient_bytes));
}

}  // namespace

void WordEncoder::TransformWords(const PlaneMatrix& matrix, bool holds_keys, std::string& output) {
  const size_t count_offset = output.size();
  output.push_back(0);
  if (matrix.GetRowCount() < kMinRowCount || matrix.GetWidth() < kSortedBytes) return;
  const bool is_searching = rows_until_search_ == 0 || searched_width_ != matrix.GetWidth();
  if (is_searching) {
    scalings_.clear();
    searched_width_ = matrix.GetWidth();
    rows_until_search_ = kSearchIntervalRows;
    for (size_t column = 0; column + kWordBytes <= matrix.GetWidth(); ++column) {
      auto scaling = FindAndApplyScaling(matrix, column,
                                         holds_keys ? WordKind::kKeyInteger : WordKind::kInteger);
      if (!scaling && !holds_keys) scaling = FindAndApplyScaling(matrix, column, WordKind::kFloat);
      if (!scaling) continue;
      scalings_.push_back(*scaling);
      column += kWordBytes - 1;
    }
  }
  rows_until_search_ -= std::min(rows_until_search_, matrix.GetRowCount());
  size_t count = 0;
  const auto append_transform = [&](const std::optional<WordTransform>& transform) {
    if (!transform) return;
    AppendTransform(*transform, output);
    ++count;
  };
  for (WordTransform& scaling : scalings_) {
    if (is_searching || ApplyScaling(matrix, scaling)) {
      append_transform(scaling);
    } else if (const auto other = FindAndApplyScaling(matrix, scaling.column, scaling.kind)) {
      append_transform(scaling = *other);
    }
  }
  if (holds_keys) append_transform(ApplyDifferences(matrix));
  static_assert((kMaxPlaneWidth / kWordBytes) + 1 <= UINT8_MAX);
  output[count_offset] = static_cast<char>(count);
}

Result<std::span<const WordTransform>> ReadWordTransforms(ByteReader& input, size_t width) {
  static const Scratch<std::vector<WordTransform>> scratch;
  auto& storage = scratch.Get();
  const std::span<WordTransform> transforms = TakeScratch(storage, input.Read<uint8_t>());
  for (WordTransform& transform : transforms) {
    const uint64_t position = input.ReadVarint();
    transform = {.kind = static_cast<WordKind>(position % 4),
                 .column = static_cast<uint16_t>(position / 4),
                 .exponent = input.Read<uint8_t>()};
    const uint64_t base = input.ReadVarint();
    transform.base = static_cast<int64_t>((base >> 1) ^ -(base & 1));
    const bool is_sorted = transform.kind == WordKind::kSorted;
    if (!is_sorted) {
      transform.min_residual = input.Read<int8_t>();
      transform.quotient_bytes = input.Read<uint8_t>();
    }
    if ((position / 4) + (is_sorted ? kSortedBytes : kWordBytes) > width ||
        transform.exponent > (is_sorted ? 8 * kSortedBytes : kMaxExponent) ||
        transform.quotient_bytes >= kWordBytes) {
      return MakeCorruption("block has an invalid word transform at plane ", position / 4);
    }
  }
  return std::span<const WordTransform>(transforms);
}

void RestoreWords(std::span<const WordTransform> transforms, const PlaneMatrix& matrix) {
  for (const WordTransform& transform : std::views::reverse(transforms)) {
    if (transform.kind == WordKind::kSorted) {
      RestoreSorted(matrix, transform);
    } else {
      RestoreScaled(matrix, transform);
    }
  }
}

}  // namespace buftree
