#pragma once

#include <cstddef>
#include <cstdint>
#include <span>
#include <string>

#include "base/status.h"
#include "block/byte_stream.h"
#include "block/field_layout.h"
#include "block/string_columns.h"
#include "block/word_transforms.h"

// The coding of the keys, or of the values, of a block. docs/internals/blocks.md has the format.

namespace buftree {

// Encodes one field of consecutive blocks. Not thread-safe.
class FieldEncoder {
 public:
  explicit FieldEncoder(bool holds_keys) : holds_keys_(holds_keys) {}

  // Appends nothing for an empty list.
  // REQUIRES: the kTileWidth bytes before each field are readable.
  void EncodeField(const FieldList& fields, std::string& output);

 private:
  // Returns whether the fields have a known structure.
  bool EncodeStructured(const FieldList& fields, std::string& output);
  void EncodeWhole(const FieldList& fields, std::string& output);
  void EncodePadded(const FieldList& fields, std::string& output);
  void EncodeColumns(const FieldList& fields, const FieldLayout& layout,
                     std::span<const std::string_view> cells, std::string& output);
  void EncodeMatrix(std::span<const char* const> rows, size_t width,
                    const RowDictionary& dictionary, std::string& output);

  bool holds_keys_;
  FieldLayout layout_;
  WordEncoder word_encoder_;
  // Whether compressing whole fields won the last comparison with the structured encoding.
  bool prefers_whole_ = false;
  size_t blocks_until_comparison_ = 0;
};

// Any malformed input yields a corruption error. Not thread-safe.
class FieldDecoder {
 public:
  // DecodeContents may overwrite this many bytes after the fields.
  static constexpr size_t kOutputPaddingBytes = StringColumnDecoder::kPaddingBytes;

  // Fills `sizes`, which has one element per field. Their sum is not checked, but memory is
  // allocated only in proportion to `max_bytes`.
  Status DecodeSizes(ByteReader& input, size_t max_bytes, std::span<uint32_t> sizes);

  // Returns the distance between decoded fields, or 0 if they are consecutive.
  size_t GetStride() const { return stride_; }

  // Whether the stride is also the size of every field.
  bool HasEqualSizes() const { return has_equal_sizes_; }

  // Continues after DecodeSizes.
  Status DecodeContents(ByteReader& input, char* output) const;

  // Returns how many leading bytes of each field are cheaper to decode than its strings; 0 if none.
  size_t GetPrefixBytes() const;
  // Decodes only those, instead of DecodeContents. Field i starts at `output + offsets[i]`, and
  // equal neighbours in `offsets` are entries without a field. REQUIRES: GetPrefixBytes() > 0.
  Status DecodePrefixes(ByteReader input, std::span<const uint32_t> offsets, char* output) const;

 private:
  Status DecodePaddings(ByteReader& input, std::span<uint32_t> sizes) const;
  Status DecodeMatrix(ByteReader& input, size_t width, char* output) const;

  size_t row_count_ = 0;
  size_t stride_ = 0;
  bool has_equal_sizes_ = false;
  FieldLayout layout_;
  StringColumnDecoder strings_;
};

}  // namespace buftree
