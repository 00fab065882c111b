#include "block/field_codec.h"

#include <algorithm>
#include <cstring>
#include <vector>

#include "block/block_planes.h"
#include "block/entry.h"
#include "block/string_length.h"
#include "block/workspace.h"

namespace buftree {
namespace {

// The first byte of a section.
enum FieldMethod : uint8_t {
  kUniform,            // One matrix.
  kPadded,             // One matrix, in which some fields are padded.
  kColumns,            // A matrix of the fixed-width parts, and string columns.
  kColumnsWithLengths  // The same, where each string is preceded by its length.
};

constexpr size_t kMinPlaneRowCount = 8;
constexpr size_t kComparisonInterval = 31;

// Padding suits a few short fields, such as the bounds of ranges among the keys of lookups.
bool IsPaddingCheap(const FieldList& fields) {
  const size_t count = fields.GetCount();
  return fields.max_size <= kMaxPlaneWidth && fields.max_size - fields.min_size <= UINT8_MAX &&
         (count * fields.max_size) - fields.total_size <= fields.total_size / 32 &&
         (fields.min_size == fields.max_size ||
          static_cast<size_t>(std::ranges::count(fields.sizes, fields.max_size)) * 8 >= count * 7);
}

// Returns scratch memory for `size` bytes of rows that GatherRows can read.
char* TakeRowBytes(size_t size) {
  static const Scratch<std::vector<char>> scratch;
  auto& storage = scratch.Get();
  return TakeScratch(storage, kTileWidth + size + FieldDecoder::kOutputPaddingBytes).data() +
         kTileWidth;
}

std::span<const char*> TakeRowPointers(size_t count) {
  static const Scratch<std::vector<const char*>> scratch;
  auto& storage = scratch.Get();
  return TakeScratch(storage, count);
}

std::vector<std::string_view>& GetCellStorage() {
  static const Scratch<std::vector<std::string_view>> cells_scratch;
  auto& cells = cells_scratch.Get();
  return cells;
}

// Returns each field without its strings and their lengths, in the workspace.
std::span<const char* const> CollectFixedParts(const FieldList& fields, const FieldLayout& layout,
                                               std::span<const std::string_view> cells) {
  const size_t width = layout.GetFixedWidth();
  if (layout.fixed_widths[0] == width) return fields.pointers;
  const std::span<const char*> rows = TakeRowPointers(fields.GetCount());
  char* position = TakeRowBytes(rows.size() * width);
  for (size_t row = 0; row < rows.size(); ++row) {
    rows[row] = position;
    position = CopyBytes({fields.pointers[row], layout.fixed_widths[0]}, position);
    for (size_t column = 0; column < layout.GetStringCount(); ++column) {
      const std::string_view cell = cells[(column * rows.size()) + row];
      position = CopyBytes({cell.data() + cell.size(), layout.fixed_widths[column + 1]}, position);
    }
  }
  return rows;
}

// Reads and writes up to kOutputPaddingBytes too many, which avoids branches on the size.
char* CopyWithOverrun(std::string_view bytes, char* output) {
  constexpr size_t kStep = FieldDecoder::kOutputPaddingBytes;
  size_t offset = 0;
  do {
    std::memcpy(output + offset, bytes.data() + offset, kStep);
    offset += kStep;
  } while (offset < bytes.size());
  return output + bytes.size();
}

}  // namespace

void FieldEncoder::EncodeField(const FieldList& fields, std::string& output) {
  if (fields.GetCount() == 0) return;
  if (fields.GetCount() < kMinPlaneRowCount) return EncodeWhole(fields, output);
  const bool is_comparison_due = blocks_until_comparison_ == 0;
  blocks_until_comparison_ -= is_comparison_due ? 0 : 1;
  if (prefers_whole_ && !is_comparison_due) return EncodeWhole(fields, output);

  prefers_whole_ = false;
  const size_t offset = output.size();
  const bool has_known_structure = EncodeStructured(fields, output);
  const size_t size = output.size() - offset;
  // Keys tend to have random identifiers, which no method compresses.
  const size_t known_percent = holds_keys_ ? 72 : 50;
  if (!is_comparison_due ||
      size * 100 <= fields.total_size * (has_known_structure ? known_percent : 25))
    return;
  EncodeWhole(fields, output);
  const size_t whole_size = output.size() - offset - size;
  prefers_whole_ = whole_size + (whole_size / 32) < size;
  output.erase(prefers_whole_ ? offset : offset + size, prefers_whole_ ? size : whole_size);
  blocks_until_comparison_ = prefers_whole_ ? kComparisonInterval / 2 : kComparisonInterval;
}

bool FieldEncoder::EncodeStructured(const FieldList& fields, std::string& output) {
  if (IsPaddingCheap(fields)) {
    EncodePadded(fields, output);
    return true;
  }
  std::vector<std::string_view>& cells = GetCellStorage();
  (holds_keys_ ? SplitKeys : SplitValues)(fields, layout_, cells);
  EncodeColumns(fields, layout_, cells, output);
  return !layout_.has_remainder;
}

void FieldEncoder::EncodeWhole(const FieldList& fields, std::string& output) {
  FieldLayout layout;
  SplitRemainders(fields, 0, layout, GetCellStorage());
  EncodeColumns(fields, layout, GetCellStorage(), output);
}

void FieldEncoder::EncodePadded(const FieldList& fields, std::string& output) {
  const size_t width = fields.max_size;
  output.push_back(static_cast<char>(fields.min_size == width ? kUniform : kPadded));
  AppendVarint(width, output);
  if (fields.min_size == width) return EncodeMatrix(fields.pointers, width, {}, output);

  const std::span<const char*> rows = TakeRowPointers(fields.GetCount());
  // IsPaddingCheap allows an eighth of the fields to be short.
  char* position = TakeRowBytes(rows.size() / 8 * width);
  const PlaneMatrix paddings(rows.size(), 1);
  uint8_t* const plane = paddings.GetPlane(0);
  for (size_t row = 0; row < rows.size(); ++row) {
    const size_t padding = width - fields.sizes[row];
    plane[row] = static_cast<uint8_t>(padding);
    rows[row] = padding == 0 ? fields.pointers[row] : position;
    if (padding != 0)
      position = std::fill_n(CopyBytes(fields.GetField(row), position), padding, '\0');
  }
  paddings.PadPlane(0);
  EncodePlanes(paddings, {}, output);
  EncodeMatrix(rows, width, {}, output);
}

void FieldEncoder::EncodeColumns(const FieldList& fields, const FieldLayout& layout,
                                 std::span<const std::string_view> cells, std::string& output) {
  output.push_back(static_cast<char>(layout.has_lengths ? kColumnsWithLengths : kColumns));
  output.push_back(static_cast<char>(layout.GetStringCount()));
  AppendVarint(layout.fixed_widths[0], output);
  for (size_t index = 1; !layout.has_lengths && index < layout.fixed_widths.size(); ++index) {
    AppendVarint(layout.fixed_widths[index], output);
  }
  static const Scratch<StringColumnEncoder> strings_scratch;
  auto& strings = strings_scratch.Get();
  strings.BuildDictionaries(cells, fields.GetCount());
  const std::span<const char* const> fixed_parts = CollectFixedParts(fields, layout, cells);
  const RowDictionary dictionary =
      strings.ChooseMainDictionary(fixed_parts, layout.GetFixedWidth());
  strings.AppendIndex(output);
  EncodeMatrix(fixed_parts, layout.GetFixedWidth(), dictionary, output);
  strings.AppendContents(output);
}

void FieldEncoder::EncodeMatrix(std::span<const char* const> rows, size_t width,
                                const RowDictionary& dictionary, std::string& output) {
  if (width == 0) return;
  const PlaneMatrix matrix(rows.size(), width);
  matrix.GatherRows(rows);
  word_encoder_.TransformWords(matrix, holds_keys_, output);
  EncodePlanes(matrix, dictionary, output);
}

Status FieldDecoder::DecodeSizes(ByteReader& input, size_t max_bytes, std::span<uint32_t> sizes) {
  row_count_ = sizes.size();
  stride_ = 0;
  has_equal_sizes_ = true;
  if (sizes.empty()) return Status::OK();
  const auto method = input.Read<uint8_t>();
  has_equal_sizes_ = method == kUniform;
  if (method == kUniform || method == kPadded) {
    stride_ = input.ReadVarint();
    if (stride_ == 0 || stride_ > kMaxPlaneWidth || stride_ * row_count_ > 2 * max_bytes) {
      return MakeCorruption("block has an invalid field width ", stride_);
    }
    std::ranges::fill(sizes, stride_);
    return method == kPadded ? DecodePaddings(input, sizes) : Status::OK();
  }
  const size_t string_count = input.Read<uint8_t>();
  layout_.has_lengths = method == kColumnsWithLengths;
  layout_.fixed_widths.assign(string_count + 1, 0);
  for (uint16_t& width :
       std::span(layout_.fixed_widths).first(layout_.has_lengths ? 1 : string_count + 1)) {
    width = std::min<uint64_t>(input.ReadVarint(), UINT16_MAX);
  }
  // Each string but a remainder has a length or a terminator.
  if (method > kColumnsWithLengths || string_count == 0 || string_count * row_count_ > max_bytes ||
      layout_.GetFixedWidth() > kMaxPlaneWidth) {
    return MakeCorruption("block has an invalid field layout");
  }
  ARROW_RETURN_NOT_OK(strings_.ReadIndex(input, string_count, row_count_, max_bytes));
  std::ranges::fill(sizes, layout_.GetFixedWidth());
  strings_.AddSizes(layout_.has_lengths, sizes);
  return Status::OK();
}

Status FieldDecoder::DecodePaddings(ByteReader& input, std::span<uint32_t> sizes) const {
  const PlaneMatrix paddings(row_count_, 1);
  ARROW_RETURN_NOT_OK(DecodePlanes(input, {}, 0, paddings));
  const std::span<const uint8_t> plane(paddings.GetPlane(0), row_count_);
  uint8_t max_padding = 0;
  for (size_t row = 0; row < plane.size(); ++row) {
    sizes[row] -= plane[row];
    max_padding = std::max(max_padding, plane[row]);
  }
  if (max_padding >= stride_) return MakeCorruption("block has an invalid padding ", +max_padding);
  return Status::OK();
}

Status FieldDecoder::DecodeMatrix(ByteReader& input, size_t width, char* output) const {
  if (width == 0) return Status::OK();
  ARROW_ASSIGN_OR_RAISE(const auto transforms, ReadWordTransforms(input, width));
  const PlaneMatrix matrix(row_count_, width);
  ARROW_RETURN_NOT_OK(stride_ != 0 ? DecodePlanes(input, {}, 0, matrix)
                                   : DecodePlanes(input, strings_.GetMainCodes(),
                                                  strings_.GetMainCodeCount(), matrix));
  RestoreWords(transforms, matrix);
  matrix.ScatterRows(output);
  return Status::OK();
}

size_t FieldDecoder::GetPrefixBytes() const {
  return row_count_ == 0 || stride_ != 0 ? 0 : layout_.fixed_widths.front();
}

Status FieldDecoder::DecodePrefixes(ByteReader input, std::span<const uint32_t> offsets,
                                    char* output) const {
  const size_t width = layout_.GetFixedWidth();
  char* fixed = TakeRowBytes(row_count_ * width);
  ARROW_RETURN_NOT_OK(DecodeMatrix(input, width, fixed));
  const size_t prefix_bytes = GetPrefixBytes();
  for (size_t index = 0; index + 1 < offsets.size(); ++index) {
    if (offsets[index] == offsets[index + 1]) continue;
    CopyWithOverrun({fixed, prefix_bytes}, output + offsets[index]);
    fixed += width;
  }
  return Status::OK();
}

Status FieldDecoder::DecodeContents(ByteReader& input, char* output) const {
  if (row_count_ == 0) return Status::OK();
  if (stride_ != 0) return DecodeMatrix(input, stride_, output);
  char* fixed = TakeRowBytes(row_count_ * layout_.GetFixedWidth());
  ARROW_RETURN_NOT_OK(DecodeMatrix(input, layout_.GetFixedWidth(), fixed));
  ARROW_ASSIGN_OR_RAISE(const auto columns, strings_.ReadContents(input));
  const bool has_lengths = layout_.has_lengths;
  for (size_t row = 0, row_count = row_count_; row < row_count; ++row) {
    const uint16_t* width = layout_.fixed_widths.data();
    const auto copy_fixed_part = [&] {
      output = CopyWithOverrun({fixed, *width}, output);
      fixed += *width++;
    };
    copy_fixed_part();
    for (const StringColumnDecoder::ColumnStrings& column : columns) {
      const std::string_view text = column.GetString(row);
      if (has_lengths) output = WriteLength(static_cast<uint32_t>(text.size()), output);
      output = CopyWithOverrun(text, output);
      if (!has_lengths) copy_fixed_part();
    }
  }
  return Status::OK();
}

}  // namespace buftree
