#include "block/string_columns.h"

#include <immintrin.h>

#define XXH_INLINE_ALL
#include <xxhash.h>

#include <algorithm>
#include <array>
#include <bit>
#include <bitset>
#include <numeric>
#include <ranges>
#include <utility>

#include "block/entry.h"
#include "block/field_layout.h"
#include "block/string_ends.h"
#include "block/string_length.h"
#include "block/workspace.h"
#include "block/zstd_frames.h"

namespace buftree {
namespace {

// How a code follows from those before it. The most frequent kind takes 1 bit, and the others 2.
enum CodeKind : uint8_t { kRepeated, kNew, kEarlier, kCodeKindCount };

constexpr size_t kCodeKindBits = 2;
// What BitReader::PeekBits returns at least.
constexpr size_t kPeekedBits = 56;
// The size of a field that holds a bit width.
constexpr size_t kWidthBits = 5;
constexpr size_t kMaxLengthBits = 21;
static_assert(kMaxEncodedValueBytes + sizeof(uint64_t) < size_t{1} << kMaxLengthBits);
constexpr size_t kMaxParentCandidates = 16;
// A smaller part of the text is not worth entropy tables of its own.
constexpr size_t kMinTextPartBytes = 2048;

size_t GetIndexWidth(size_t count) { return std::bit_width(count - 1); }

// Counts the offsets at which each of several pairs of rows has equal bytes.
class EqualBytes {
 public:
  explicit EqualBytes(size_t width) : width_(width) { std::fill_n(differences_.begin(), width, 0); }

  void Compare(const char* left, const char* right) {
    for (size_t offset = 0, width = width_; offset < width; ++offset)
      differences_[offset] |= left[offset] ^ right[offset];
  }

  size_t GetCount() const {
    return std::count(differences_.data(), differences_.data() + width_, 0);
  }

 private:
  size_t width_;
  std::array<uint8_t, kMaxPlaneWidth> differences_;
};

// REQUIRES: `codes` is in the order of a RowDictionary.
void WriteCodes(std::span<const uint32_t> codes, size_t code_count, BitWriter& shared_writer) {
  BitWriter writer = shared_writer;
  std::array<size_t, kCodeKindCount> counts{0, code_count - 1, 0};
  for (size_t item = 1; item < codes.size(); ++item)
    counts[kRepeated] += codes[item] == codes[item - 1] ? 1 : 0;
  counts[kEarlier] = codes.size() - code_count - counts[kRepeated];
  const size_t frequent_kind = std::ranges::max_element(counts) - counts.begin();
  writer.WriteBits(frequent_kind, kCodeKindBits);
  std::array<uint64_t, kCodeKindCount> prefixes{};
  prefixes[(frequent_kind + 1) % kCodeKindCount] = 0b01;
  prefixes[(frequent_kind + 2) % kCodeKindCount] = 0b11;
  uint32_t next_code = 1;
  for (size_t item = 1; item < codes.size(); ++item) {
    const uint64_t code = codes[item];
    const uint32_t is_new = code == next_code ? 1 : 0;
    const uint64_t is_earlier = (code != codes[item - 1] ? 1 : 0) - is_new;
    const uint64_t prefix = prefixes[is_new + (2 * is_earlier)];
    const size_t prefix_bits = 1 + (prefix & 1);
    writer.WriteBits(prefix | ((code & -is_earlier) << prefix_bits),
                     prefix_bits + (GetIndexWidth(next_code) & -is_earlier));
    next_code += is_new;
  }
  shared_writer = writer;
}

// Returns false unless the codes are in the order of a RowDictionary with `code_count` codes.
bool ReadItemCodes(BitReader& shared_reader, size_t code_count, std::span<uint32_t> codes) {
  if (code_count == 1) {
    std::ranges::fill(codes, 0);
    return true;
  }
  if (code_count == codes.size()) {
    std::iota(codes.begin(), codes.end(), 0);
    return true;
  }
  BitReader reader = shared_reader;
  const size_t frequent_kind = reader.ReadBits(kCodeKindBits);
  // Two bits for each value of the next two bits of input.
  const size_t kinds = (frequent_kind % kCodeKindCount * 0b010001) |
                       ((frequent_kind + 1) % kCodeKindCount << 2) |
                       ((frequent_kind + 2) % kCodeKindCount << 6);
  uint32_t code = codes[0] = 0;
  uint32_t next_code = 1;
  bool is_valid = true;
  // One load serves several items, which shortens the chain of dependencies between them.
  const size_t batch_size = kPeekedBits / (kCodeKindBits + GetIndexWidth(codes.size()));
  for (size_t item = 1; item < codes.size();) {
    uint64_t bits = reader.PeekBits();
    for (const size_t end = std::min(item + batch_size, codes.size()); item < end; ++item) {
      const uint32_t kind = (kinds >> (2 * (bits & 3))) & 3;
      const uint32_t is_new = kind & 1;
      const size_t prefix_bits = 1 + (bits & 1);
      const size_t code_bits = GetIndexWidth(next_code) & -size_t{kind >> 1};
      code = (code & -uint32_t{kind == kRepeated}) | (next_code & -is_new) |
             _bzhi_u32(bits >> prefix_bits, code_bits);
      next_code += is_new;
      is_valid &= code < next_code;
      codes[item] = code;
      bits >>= prefix_bits + code_bits;
      reader.SkipBits(prefix_bits + code_bits);
    }
  }
  shared_reader = reader;
  return is_valid && next_code == code_count;
}

}  // namespace

void StringColumnEncoder::BuildDictionaries(std::span<const std::string_view> cells,
                                            size_t row_count) {
  row_count_ = row_count;
  TakeScratch(codes_, cells.size());
  TakeScratch(first_rows_, cells.size());
  columns_.clear();
  for (size_t index = 0; index * row_count < cells.size(); ++index) {
    columns_.push_back(BuildDictionary(index, cells.subspan(index * row_count, row_count)));
  }
  std::ranges::sort(columns_, {}, [](const Column& column) {
    return std::pair(~column.dictionary.first_rows.size(), column.index);
  });
}

StringColumnEncoder::Column StringColumnEncoder::BuildDictionary(
    size_t index, std::span<const std::string_view> cells) {
  // A slot is 0, or a row plus 1. There are enough to make a collision, and its branch, rare.
  const size_t slot_bits = std::bit_width(cells.size() - 1) + (cells.size() <= 1024 ? 3 : 2);
  hash_slots_.assign(size_t{1} << slot_bits, 0);
  uint32_t* const slots = hash_slots_.data();
  const size_t slot_mask = hash_slots_.size() - 1;
  const std::span codes = std::span(codes_).subspan(index * cells.size(), cells.size());
  const std::span first_rows = std::span(first_rows_).subspan(index * cells.size(), cells.size());
  uint32_t code_count = 0;
  for (uint32_t row = 0; row < cells.size(); ++row) {
    const StringEnds cell(cells[row]);
    uint64_t hash = cell.ComputeHash();
    if (cell.HasMiddle()) hash ^= XXH3_64bits(cell.GetMiddle().data(), cell.GetMiddle().size());
    // Whether a string is new is unpredictable, so an empty slot stands for this row itself.
    size_t slot = hash >> (64 - slot_bits);
    const auto get_first_row = [&] {
      return (slots[slot] | ((row + 1) & -uint32_t{slots[slot] == 0})) - 1;
    };
    while (StringEnds(cells[get_first_row()]) != cell) [[unlikely]]
      slot = (slot + 1) & slot_mask;
    const uint32_t first_row = get_first_row();
    slots[slot] = first_row + 1;
    codes[row] = first_row;
  }
  // A second pass, so that no address in the first depends on the count of codes.
  for (uint32_t row = 0; row < cells.size(); ++row) {
    const uint32_t first_row = std::exchange(codes[row], code_count);
    codes[row] = codes[first_row];
    first_rows[code_count] = row;
    code_count += first_row == row ? 1 : 0;
  }
  Column column{index, cells, {codes, first_rows.first(code_count)}};
  for (const uint32_t row : column.dictionary.first_rows) {
    column.min_length = std::min(column.min_length, cells[row].size());
    column.max_length = std::max(column.max_length, cells[row].size());
    column.distinct_bytes += cells[row].size();
  }
  return column;
}

RowDictionary StringColumnEncoder::ChooseMainDictionary(std::span<const char* const> fixed_parts,
                                                        size_t width) {
  constexpr size_t kPairCount = 12;
  main_column_ = 0;
  if (width == 0 || row_count_ < 2 * kPairCount) return {};
  EqualBytes constant_bytes(width);
  for (size_t pair = 1; pair <= kPairCount; ++pair) {
    constant_bytes.Compare(fixed_parts[0], fixed_parts[(pair * row_count_ / kPairCount) - 1]);
  }
  const size_t constant_count = constant_bytes.GetCount();
  size_t max_saved_bytes = 0;
  for (size_t position = 0; position < std::min(columns_.size(), kMaxParentCandidates);
       ++position) {
    const auto& [codes, first_rows] = columns_[position].dictionary;
    if (first_rows.size() == 1 || first_rows.size() + (row_count_ / 32) >= row_count_) continue;
    EqualBytes equal_bytes(width);
    size_t pair_count = 0;
    const auto get_saved_bytes = [&](size_t repeat_count) {
      return (std::max(equal_bytes.GetCount(), constant_count) - constant_count) * repeat_count;
    };
    for (size_t row = 1; row < row_count_; ++row) {
      // A change mask covers the repetitions of the previous row.
      if (first_rows[codes[row]] == row || codes[row] == codes[row - 1]) continue;
      equal_bytes.Compare(fixed_parts[row], fixed_parts[first_rows[codes[row]]]);
      if (std::has_single_bit(++pair_count) &&
          get_saved_bytes(row_count_ - first_rows.size()) <= max_saved_bytes)
        break;
    }
    const size_t saved_bytes = get_saved_bytes(pair_count);
    if (saved_bytes <= max_saved_bytes) continue;
    max_saved_bytes = saved_bytes;
    main_column_ = position + 1;
  }
  return main_column_ == 0 ? RowDictionary{} : columns_[main_column_ - 1].dictionary;
}

// Finds the column with the fewest distinct strings that determines the one at `position`.
size_t StringColumnEncoder::FindParent(size_t position) const {
  const RowDictionary& child = columns_[position].dictionary;
  if (child.first_rows.size() == 1) return 0;
  for (size_t number = position; number > position - std::min(position, kMaxParentCandidates);
       --number) {
    const RowDictionary& parent = columns_[number - 1].dictionary;
    if (parent.first_rows.size() == row_count_) break;
    size_t row = 0;
    while (row < row_count_ &&
           child.codes[row] == child.codes[parent.first_rows[parent.codes[row]]])
      ++row;
    if (row == row_count_) return number;
  }
  return 0;
}

// Byte planes suit strings of one length with few symbols, such as identifiers and codes.
bool StringColumnEncoder::TryPlanes(const Column& column) {
  constexpr size_t kMinStringCount = 32;
  constexpr size_t kMaxLength = 128;
  const size_t count = column.dictionary.first_rows.size();
  const size_t length = column.max_length;
  if (column.min_length != length || length > kMaxLength || count < kMinStringCount) return false;
  const std::span rows = TakeScratch(plane_rows_, count);
  std::ranges::transform(column.dictionary.first_rows, rows.begin(),
                         [&](uint32_t row) { return column.cells[row].data(); });
  const PlaneMatrix matrix(count, length);
  matrix.GatherRows(rows);
  const size_t offset = contents_.size();
  EncodePlanes(matrix, {}, contents_);
  // Zstandard would find little more in short strings, or where a byte takes about 4 bits.
  if (length <= 16 || (contents_.size() - offset) * 100 <= count * length * 55) return true;
  contents_.resize(offset);
  return false;
}

void StringColumnEncoder::EncodeContents() {
  contents_.clear();
  std::vector<size_t> boundaries;
  size_t text_size = 0;
  for (Column& column : columns_) {
    column.uses_planes = TryPlanes(column);
    if (column.uses_planes) continue;
    const size_t part_size = text_size - (boundaries.empty() ? 0 : boundaries.back());
    if (std::min(column.distinct_bytes, part_size) >= kMinTextPartBytes) {
      boundaries.push_back(text_size);
    }
    text_size += column.distinct_bytes;
  }
  ResizeUninitialized(text_, StringEnds::kWidth + text_size);
  char* text = text_.data() + text_.size();
  for (const Column& column : std::views::reverse(columns_)) {
    if (column.uses_planes) continue;
    const std::span cells = column.cells;
    for (const uint32_t row : std::views::reverse(column.dictionary.first_rows))
      text = StringEnds(cells[row]).CopyBackward(text);
  }
  const size_t size_offset = contents_.size();
  contents_.append(sizeof(uint32_t), '\0');
  AppendCompressed({text, text_size}, boundaries, contents_);
  StoreUnaligned(&contents_[size_offset],
                 static_cast<uint32_t>(contents_.size() - size_offset - sizeof(uint32_t)));
}

void StringColumnEncoder::WriteColumn(size_t position, BitWriter& writer) {
  const Column& column = columns_[position];
  const size_t code_count = column.dictionary.first_rows.size();
  const size_t parent = FindParent(position);
  std::span<const uint32_t> codes = column.dictionary.codes;
  if (parent != 0) {
    const std::span<const uint32_t> rows = columns_[parent - 1].dictionary.first_rows;
    const std::span item_codes = TakeScratch(item_codes_, rows.size());
    std::ranges::transform(rows, item_codes.begin(), [&](uint32_t row) { return codes[row]; });
    codes = item_codes;
  }
  writer.WriteBits(column.index, GetIndexWidth(columns_.size()));
  writer.WriteBits(parent, std::bit_width(position));
  writer.WriteBits(code_count - 1, GetIndexWidth(codes.size()));
  if (code_count != 1 && code_count != codes.size()) WriteCodes(codes, code_count, writer);

  const size_t length_bits = std::bit_width(column.max_length - column.min_length);
  writer.WriteBits(std::bit_width(column.min_length), kWidthBits);
  writer.WriteBits(column.min_length, std::bit_width(column.min_length));
  writer.WriteBits(length_bits, kWidthBits);
  if (length_bits == 0) return writer.WriteBits(column.uses_planes ? 1 : 0, 1);
  // The output cannot overlap local copies, so they stay in registers.
  BitWriter length_writer = writer;
  const std::span cells = column.cells;
  const size_t min_length = column.min_length;
  for (const uint32_t row : column.dictionary.first_rows) {
    length_writer.WriteBits(cells[row].size() - min_length, length_bits);
  }
  writer = length_writer;
}

void StringColumnEncoder::AppendIndex(std::string& output) {
  EncodeContents();
  // A code and a length take less than 8 bytes, and a column's header less than 16.
  std::string& bits = text_;
  ResizeUninitialized(bits, 16 + (columns_.size() * (16 + (8 * row_count_))));
  BitWriter writer(bits.data());
  writer.WriteBits(main_column_, std::bit_width(columns_.size()));
  for (size_t position = 0; position < columns_.size(); ++position) WriteColumn(position, writer);
  const size_t size = writer.GetEnd() - bits.data();
  AppendVarint(size, output);
  output.append(bits.data(), size);
}

Status StringColumnDecoder::ReadIndex(ByteReader& input, size_t column_count, size_t row_count,
                                      size_t max_bytes) {
  BitReader reader(input.ReadBytes(input.ReadVarint()));
  row_count_ = row_count;
  main_column_ = reader.ReadBits(std::bit_width(column_count));
  columns_.resize(column_count);
  codes_.reserve(column_count * row_count);
  codes_.resize(column_count * row_count);
  offsets_.clear();
  std::bitset<kMaxStringColumnCount> has_index;
  for (size_t position = 0; position < column_count; ++position) {
    Column& column = columns_[position];
    column.index = reader.ReadBits(GetIndexWidth(column_count));
    if (column.index >= column_count || has_index[column.index] ||
        !ReadCodes(reader, position, column) || !ReadLengths(reader, column, max_bytes)) {
      return MakeCorruption("block has an invalid index of string column ", position);
    }
    has_index[column.index] = true;
  }
  if (input.HasFailed() || !reader.IsAtEnd() || main_column_ > column_count) {
    return MakeCorruption("block has an invalid index of string columns");
  }
  return Status::OK();
}

bool StringColumnDecoder::ReadCodes(BitReader& reader, size_t position, Column& column) {
  const size_t parent = reader.ReadBits(std::bit_width(position));
  if (parent > position) return false;
  const size_t item_count = parent == 0 ? row_count_ : columns_[parent - 1].code_count;
  column.code_count = reader.ReadBits(GetIndexWidth(item_count)) + 1;
  const std::span codes = std::span(codes_).subspan(position * row_count_, row_count_);
  if (!ReadItemCodes(reader, column.code_count, codes.first(item_count))) return false;
  if (parent == 0) return true;
  // No code exceeds its row, so the codes can be expanded in place.
  const std::span<const uint32_t> parent_codes = GetCodes(parent - 1);
  for (size_t row = codes.size(); row-- > 0;) codes[row] = codes[parent_codes[row]];
  return true;
}

bool StringColumnDecoder::ReadLengths(BitReader& reader, Column& column, size_t& remaining_bytes) {
  const size_t min_length_bits = reader.ReadBits(kWidthBits);
  const size_t min_length = reader.ReadBits(min_length_bits);
  const size_t length_bits = reader.ReadBits(kWidthBits);
  if (std::max(min_length_bits, length_bits) > kMaxLengthBits) return false;
  column.uses_planes = length_bits == 0 && reader.ReadBits(1) != 0;
  column.first_offset = static_cast<uint32_t>(offsets_.size());
  offsets_.resize(offsets_.size() + column.code_count + 1);
  size_t offset = 0;
  for (uint32_t& end : std::span(offsets_).last(column.code_count)) {
    offset += min_length + reader.ReadBits(length_bits);
    end = static_cast<uint32_t>(offset);
  }
  if (offset > remaining_bytes) return false;
  remaining_bytes -= offset;
  return !column.uses_planes || (min_length > 0 && min_length <= kMaxPlaneWidth);
}

std::span<const uint32_t> StringColumnDecoder::GetCodes(size_t position) const {
  return std::span(codes_).subspan(position * row_count_, row_count_);
}

size_t StringColumnDecoder::GetStringBytes(const Column& column) const {
  return offsets_[column.first_offset + column.code_count];
}

void StringColumnDecoder::AddSizes(bool has_lengths, std::span<uint32_t> sizes) const {
  for (size_t position = 0; position < columns_.size(); ++position) {
    const std::span<const uint32_t> codes = GetCodes(position);
    const uint32_t* const offsets = &offsets_[columns_[position].first_offset];
    for (size_t row = 0; row < sizes.size(); ++row) {
      const uint32_t length = offsets[codes[row] + 1] - offsets[codes[row]];
      sizes[row] += length + (has_lengths ? GetLengthBytes(length) : 0);
    }
  }
}

std::span<const uint32_t> StringColumnDecoder::GetMainCodes() const {
  return main_column_ == 0 ? std::span<const uint32_t>() : GetCodes(main_column_ - 1);
}

size_t StringColumnDecoder::GetMainCodeCount() const {
  return main_column_ == 0 ? 0 : columns_[main_column_ - 1].code_count;
}

Result<std::span<const StringColumnDecoder::ColumnStrings>> StringColumnDecoder::ReadContents(
    ByteReader& input) const {
  static const Scratch<std::vector<char>> byte_scratch;
  auto& byte_storage = byte_scratch.Get();
  static const Scratch<std::vector<ColumnStrings>> column_scratch;
  auto& column_storage = column_scratch.Get();
  std::array<size_t, 2> sizes{};  // Of the strings in planes, and of the others.
  for (const Column& column : columns_) sizes[column.uses_planes ? 0 : 1] += GetStringBytes(column);
  char* const bytes = TakeScratch(byte_storage, sizes[0] + sizes[1] + kPaddingBytes).data();
  std::array<char*, 2> positions = {bytes, bytes + sizes[0]};
  const std::span strings = TakeScratch(column_storage, columns_.size());
  for (size_t position = 0; position < columns_.size(); ++position) {
    const Column& column = columns_[position];
    char*& output = positions[column.uses_planes ? 0 : 1];
    strings[column.index] = {GetCodes(position).data(), &offsets_[column.first_offset], output};
    if (column.uses_planes) {
      const PlaneMatrix matrix(column.code_count, GetStringBytes(column) / column.code_count);
      ARROW_RETURN_NOT_OK(DecodePlanes(input, {}, 0, matrix));
      matrix.ScatterRows(output);
    }
    output += GetStringBytes(column);
  }
  const std::string_view stored = input.ReadBytes(input.Read<uint32_t>());
  if (input.HasFailed()) return MakeCorruption("block has truncated strings");
  ARROW_RETURN_NOT_OK(Decompress(stored, {bytes + sizes[0], sizes[1]}));
  return std::span<const ColumnStrings>(strings);
}

}  // namespace buftree
