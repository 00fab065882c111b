#pragma once

#include <cstddef>
#include <cstdint>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "base/status.h"
#include "block/block_planes.h"
#include "block/byte_stream.h"

// The coding of a field's string columns. Each has a dictionary of its distinct strings. A column
// that another determines has codes only for that one's distinct strings, so that the name, street
// and city of a customer cost one code per row. The *index* holds the codes and the lengths, and
// the *contents* the strings' bytes. docs/internals/blocks.md has the format.

namespace buftree {

// Not thread-safe. An instance only keeps memory between blocks.
class StringColumnEncoder {
 public:
  // Element column * row_count + row of `cells` is a string, which must stay valid until
  // AppendContents. REQUIRES: the kTileWidth bytes before the end of each string are readable.
  void BuildDictionaries(std::span<const std::string_view> cells, size_t row_count);

  // Returns the dictionary that determines the most bytes of the rows' fixed-width parts, if any.
  RowDictionary ChooseMainDictionary(std::span<const char* const> fixed_parts, size_t width);

  // Encodes the contents too, because the index says how they are stored.
  void AppendIndex(std::string& output);
  void AppendContents(std::string& output) const { output += contents_; }

 private:
  struct Column {
    size_t index;
    std::span<const std::string_view> cells;
    RowDictionary dictionary;
    size_t min_length = SIZE_MAX;
    size_t max_length = 0;
    size_t distinct_bytes = 0;  // The total length of the distinct strings.
    bool uses_planes = false;
  };

  Column BuildDictionary(size_t index, std::span<const std::string_view> cells);
  // Returns a position in `columns_` plus 1, or 0 for none.
  size_t FindParent(size_t position) const;
  bool TryPlanes(const Column& column);
  void EncodeContents();
  void WriteColumn(size_t position, BitWriter& writer);

  size_t row_count_ = 0;
  size_t main_column_ = 0;       // A position plus 1, or 0 for none.
  std::vector<Column> columns_;  // By descending count of distinct strings.
  std::vector<uint32_t> codes_;
  std::vector<uint32_t> first_rows_;
  std::vector<uint32_t> hash_slots_;
  std::vector<uint32_t> item_codes_;
  std::vector<const char*> plane_rows_;
  std::string text_;
  std::string contents_;
};

// Any malformed input yields a corruption error. Not thread-safe.
class StringColumnDecoder {
 public:
  // The distinct strings of a column, by code.
  struct ColumnStrings {
    std::string_view GetString(size_t row) const {
      const uint32_t code = codes[row];
      return {bytes + offsets[code], offsets[code + 1] - offsets[code]};
    }

    const uint32_t* codes;
    const uint32_t* offsets;
    const char* bytes;
  };

  // This many bytes after each string are readable.
  static constexpr size_t kPaddingBytes = 32;

  // Fails if the strings have more than `max_bytes` in all. REQUIRES: neither count is 0.
  Status ReadIndex(ByteReader& input, size_t column_count, size_t row_count, size_t max_bytes);

  // Adds the sizes of each row's strings, with their lengths if `has_lengths`.
  void AddSizes(bool has_lengths, std::span<uint32_t> sizes) const;

  // These describe the encoder's main dictionary.
  std::span<const uint32_t> GetMainCodes() const;
  size_t GetMainCodeCount() const;

  // Returns the columns in their original order, in the workspace.
  Result<std::span<const ColumnStrings>> ReadContents(ByteReader& input) const;

 private:
  struct Column {
    uint32_t index;
    uint32_t code_count;
    uint32_t first_offset;  // An index of `offsets_`.
    bool uses_planes;
  };

  bool ReadCodes(BitReader& reader, size_t position, Column& column);
  bool ReadLengths(BitReader& reader, Column& column, size_t& remaining_bytes);
  std::span<const uint32_t> GetCodes(size_t position) const;
  size_t GetStringBytes(const Column& column) const;

  size_t row_count_ = 0;
  size_t main_column_ = 0;  // A position plus 1, or 0 for none.
  std::vector<Column> columns_;
  std::vector<uint32_t> codes_;    // For each column, by row.
  std::vector<uint32_t> offsets_;  // For each column, by code, and the end.
};

}  // namespace buftree
