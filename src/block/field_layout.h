#pragma once

#include <cstddef>
#include <cstdint>
#include <span>
#include <string_view>
#include <vector>

// Finds the string columns in the keys or values of a block from their bytes, because nodes have no
// schemas. A wrong guess costs only compression: every layout describes its fields exactly.

namespace buftree {

constexpr size_t kMaxStringColumnCount = 255;

// The non-empty keys, or the non-empty values, of a block's entries.
struct FieldList {
  size_t GetCount() const { return pointers.size(); }
  std::string_view GetField(size_t row) const { return {pointers[row], sizes[row]}; }

  std::span<const char*> pointers;
  std::span<uint32_t> sizes;
  size_t total_size = 0;
  size_t min_size = 0;
  size_t max_size = 0;
};

// Each field alternates between fixed-width parts and strings.
struct FieldLayout {
  size_t GetStringCount() const { return fixed_widths.size() - 1; }
  size_t GetFixedWidth() const;

  // One before each string, and one after the last. Their sum is at most kMaxPlaneWidth.
  std::vector<uint16_t> fixed_widths;
  // Whether each string is preceded by its length, as in value_codec.h.
  bool has_lengths = false;
  // Whether the last string is whatever the fields have after their known parts.
  bool has_remainder = false;
};

// Each function sets `layout`, and element column * row count + row of `cells` to that string.
// REQUIRES: `fields` is not empty.

// Finds the terminated strings of keys, as in key_codec.h.
void SplitKeys(const FieldList& fields, FieldLayout& layout, std::vector<std::string_view>& cells);

// Finds the strings at the end of values. Tries the given `layout` first.
void SplitValues(const FieldList& fields, FieldLayout& layout,
                 std::vector<std::string_view>& cells);

// Treats all but the first `fixed_width` bytes of each field as one string.
// REQUIRES: `fixed_width` is at most `fields.min_size` and kMaxPlaneWidth.
void SplitRemainders(const FieldList& fields, size_t fixed_width, FieldLayout& layout,
                     std::vector<std::string_view>& cells);

}  // namespace buftree
