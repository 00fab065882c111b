#include "block/field_layout.h"

#include <algorithm>
#include <numeric>
#include <optional>

#include "block/plane_matrix.h"
#include "block/string_length.h"
#include "block/workspace.h"

namespace buftree {
namespace {

constexpr size_t kSampleSize = 32;

// Returns the shortest field, the longest and some evenly spaced ones.
std::vector<size_t> SampleRows(const FieldList& fields) {
  const auto find_size = [&](size_t size) -> size_t {
    return std::ranges::find(fields.sizes, size) - fields.sizes.begin();
  };
  std::vector<size_t> rows = {find_size(fields.min_size), find_size(fields.max_size)};
  const size_t step = (fields.GetCount() / kSampleSize) + 1;
  for (size_t row = 0; row < fields.GetCount(); row += step) rows.push_back(row);
  return rows;
}

// Returns the first offset below `max_offset` at which the sampled `rests` have terminated text of
// differing lengths.
std::optional<size_t> FindText(std::span<const std::string_view> rests,
                               std::span<const size_t> sample, size_t max_offset) {
  for (size_t offset = 0; offset < max_offset;) {
    size_t min_end = SIZE_MAX;
    size_t max_end = 0;
    const bool is_text = std::ranges::all_of(sample, [&](size_t row) {
      const std::string_view rest = rests[row];
      size_t end = offset;
      while (end < rest.size() && static_cast<uint8_t>(rest[end]) >= ' ') ++end;
      min_end = std::min(min_end, end);
      max_end = std::max(max_end, end);
      return end < rest.size() && rest[end] == '\0';
    });
    if (is_text && min_end != max_end) return offset;
    offset = min_end + 1;
  }
  return std::nullopt;
}

// Moves the text at `offset` from each of `rests` to a new column of `cells`. Changes nothing, and
// returns false, if one is not terminated.
bool TakeText(std::span<std::string_view> rests, size_t offset,
              std::vector<std::string_view>& cells) {
  const size_t first_cell = cells.size();
  for (const std::string_view rest : rests) {
    const size_t end = rest.find('\0', offset);
    if (end == std::string_view::npos) {
      cells.resize(first_cell);
      return false;
    }
    cells.push_back(rest.substr(offset, end - offset));
  }
  for (size_t row = 0; row < rests.size(); ++row) {
    rests[row].remove_prefix(offset + cells[first_cell + row].size());
  }
  return true;
}

// Removes a string and its length from the front of `input`. Only the shortest form of a length is
// accepted, because that is what the decoder writes.
[[gnu::always_inline]] inline std::optional<std::string_view> TakeString(std::string_view& input) {
  const size_t size = input.size();
  const size_t length = input.empty() ? 0 : static_cast<uint8_t>(input.front());
  if (length < kLongLength && length < size) [[likely]] {
    const std::string_view text(input.data() + 1, length);
    input.remove_prefix(1 + length);
    return text;
  }
  const std::optional<std::string_view> text = TakeLengthAndString(input);
  if (text && GetLengthBytes(text->size()) + text->size() != size - input.size())
    return std::nullopt;
  return text;
}

// Returns 0 unless `input` consists of at most kMaxStringColumnCount strings.
size_t CountStrings(std::string_view input) {
  size_t count = 0;
  for (; !input.empty(); ++count) {
    if (count == kMaxStringColumnCount || !TakeString(input)) return 0;
  }
  return count;
}

// Returns the first row that does not have `string_count` strings after `fixed_width` bytes.
std::optional<size_t> SplitStrings(const FieldList& fields, size_t fixed_width, size_t string_count,
                                   std::vector<std::string_view>& cells) {
  const size_t row_count = fields.GetCount();
  // Each string takes at least one byte, which bounds the size of `cells`.
  if (fixed_width + string_count > fields.min_size) return 0;
  cells.resize(string_count * row_count);
  for (size_t row = 0; row < row_count; ++row) {
    std::string_view input = fields.GetField(row).substr(fixed_width);
    for (size_t column = 0; column < string_count; ++column) {
      const std::optional<std::string_view> text = TakeString(input);
      if (!text) return row;
      cells[(column * row_count) + row] = *text;
    }
    if (!input.empty()) return row;
  }
  return std::nullopt;
}

}  // namespace

size_t FieldLayout::GetFixedWidth() const {
  return std::accumulate(fixed_widths.begin(), fixed_widths.end(), size_t{0});
}

void SplitKeys(const FieldList& fields, FieldLayout& layout, std::vector<std::string_view>& cells) {
  static const Scratch<std::vector<std::string_view>> rests_scratch;
  auto& rests = rests_scratch.Get();
  rests.resize(fields.GetCount());
  for (size_t row = 0; row < rests.size(); ++row) rests[row] = fields.GetField(row);
  const std::vector<size_t> sample = SampleRows(fields);
  layout = {};
  cells.clear();
  while (true) {
    const auto [shortest, longest] = std::ranges::minmax(rests, {}, &std::string_view::size);
    const size_t max_width = std::min(shortest.size(), kMaxPlaneWidth - layout.GetFixedWidth());
    if (longest.size() == max_width) {
      layout.fixed_widths.push_back(max_width);
      return;
    }
    const std::optional<size_t> offset = FindText(rests, sample, max_width);
    if (offset && layout.fixed_widths.size() + 1 < kMaxStringColumnCount &&
        TakeText(rests, *offset, cells)) {
      layout.fixed_widths.push_back(*offset);
      continue;
    }
    layout.fixed_widths.insert(layout.fixed_widths.end(), {static_cast<uint16_t>(max_width), 0});
    layout.has_remainder = true;
    for (const std::string_view rest : rests) cells.push_back(rest.substr(max_width));
    return;
  }
}

void SplitValues(const FieldList& fields, FieldLayout& layout,
                 std::vector<std::string_view>& cells) {
  if (layout.has_lengths &&
      !SplitStrings(fields, layout.fixed_widths[0], layout.GetStringCount(), cells))
    return;
  std::vector<size_t> sample = SampleRows(fields);
  const size_t max_width = std::min(fields.min_size, kMaxPlaneWidth);
  // The strings start at the last offset from which all values have equally many.
  for (size_t width = max_width + 1; width-- > 0;) {
    const auto count_strings = [&](size_t row) {
      return CountStrings(fields.GetField(row).substr(width));
    };
    const size_t count = count_strings(sample.front());
    if (count == 0 ||
        !std::ranges::all_of(sample, [&](size_t row) { return count_strings(row) == count; }))
      continue;
    if (const std::optional<size_t> failed_row = SplitStrings(fields, width, count, cells)) {
      sample.push_back(*failed_row);
      continue;
    }
    layout = {.fixed_widths = std::vector<uint16_t>(count + 1), .has_lengths = true};
    layout.fixed_widths[0] = width;
    return;
  }
  SplitRemainders(fields, max_width, layout, cells);
}

void SplitRemainders(const FieldList& fields, size_t fixed_width, FieldLayout& layout,
                     std::vector<std::string_view>& cells) {
  layout = {.fixed_widths = {static_cast<uint16_t>(fixed_width), 0}, .has_remainder = true};
  cells.resize(fields.GetCount());
  for (size_t row = 0; row < cells.size(); ++row)
    cells[row] = fields.GetField(row).substr(fixed_width);
}

}  // namespace buftree
