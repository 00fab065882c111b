#pragma once

#include <cstddef>
#include <cstdint>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "base/bytes.h"
#include "base/status.h"
#include "block/byte_stream.h"
#include "block/entry.h"
#include "block/field_codec.h"

namespace buftree {

// A block is a compressed, checksummed and self-delimiting sequence of entries of any kind, in any
// order. It needs no schema. Entry order compresses best, and text gains most from large blocks.
// docs/internals/blocks.md has the format.

constexpr size_t kMaxBlockPackedBytes = 4 * kMiB;

// Encodes consecutive blocks. It examines the structure of a few of them and assumes it for the
// others, so the blocks should be similar. Not thread-safe.
class BlockEncoder {
 public:
  // Appends one block to `output`.
  // REQUIRES: `entries` point at valid packed entries of at most kMaxBlockPackedBytes in all.
  void EncodeBlock(std::span<const char* const> entries, std::string& output);

 private:
  FieldEncoder key_encoder_{/*holds_keys=*/true};
  FieldEncoder value_encoder_{/*holds_keys=*/false};
};

// Returns the size of the block at the start of `data`, or a corruption error if it is truncated.
Result<size_t> GetBlockSize(std::string_view data);

// Combines the checksum of each block with `checksum_mask` by XOR. The blocks then pass
// verification only with that mask. REQUIRES: `blocks` is the output of EncodeBlock calls.
void MaskChecksums(std::span<char> blocks, uint64_t checksum_mask);

// Returns a corruption error unless `block` is exactly one block with a correct checksum.
Status VerifyBlock(std::string_view block, uint64_t checksum_mask = 0);

// Decodes blocks, reusing its memory. Any malformed input yields a corruption error, after which
// only DecodeKeys and Decode may be called. Not thread-safe.
class BlockDecoder {
 public:
  // Verifies `block` and decodes everything but the contents of its values. `block` must stay
  // valid until the last call of DecodeValues.
  Status DecodeKeys(std::string_view block, uint64_t checksum_mask = 0);

  // Decodes the values of the current block, unless that has been done.
  Status DecodeValues() { return has_values_ ? Status::OK() : DecodeValueSection(); }

  // As DecodeValues, but may leave all but the first `byte_count` bytes of each value unspecified.
  Status DecodeValuePrefixes(size_t byte_count) {
    return has_values_ || byte_count <= prefix_bytes_ ? Status::OK() : DecodePrefixes(byte_count);
  }

  // DecodeKeys, then DecodeValues.
  Status Decode(std::string_view block);

  size_t GetEntryCount() const { return headers_.size(); }
  size_t GetPackedBytes() const { return packed_bytes_; }

  std::string_view GetKey(size_t index) const {
    return {keys_.data() + key_offsets_[index], headers_[index].key_size};
  }

  // The views stay valid until the next block is decoded. The contents of the value are
  // unspecified until DecodeValues succeeds.
  Entry GetEntry(size_t index) const {
    const EntryHeader& header = headers_[index];
    return {GetKey(index),
            {values_.data() + value_offsets_[index], header.value_size},
            header.stamp,
            header.kind};
  }

  // Starts to load what follows an entry. A merge reads more arrays than the processor can track.
  void PrefetchAfter(size_t index) const {
    const char* const value = values_.data() + value_offsets_[index];
    PrefetchLine(&headers_[index], 2);
    PrefetchLine(&key_offsets_[index], 1);
    PrefetchLine(&value_offsets_[index], 1);
    PrefetchLine(keys_.data() + key_offsets_[index], 2);
    PrefetchLine(value, 3);
    PrefetchLine(value, 4);
  }

  // Appends every entry to `packed`, with `stamp_offset` added to its stamp.
  // REQUIRES: the values have been decoded.
  void AppendEntries(std::string& packed, Stamp stamp_offset = 0) const;

 private:
  // The resulting address need not be valid.
  static void PrefetchLine(const void* base, uintptr_t line) {
    __builtin_prefetch(
        reinterpret_cast<const void*>(reinterpret_cast<uintptr_t>(base) + (64 * line)));
  }

  Status DecodeVersion1Keys();
  Status ComputeVersion1Offsets();
  Status DecodeVersion2Keys();
  Status AssignSizes(const FieldDecoder& key_decoder, const uint32_t* key_sizes,
                     const uint32_t* value_sizes);
  Status DecodeValueSection();
  Status DecodePrefixes(size_t byte_count);

  std::vector<EntryHeader> headers_;
  // Each has one more element than headers_.
  std::vector<uint32_t> key_offsets_;
  std::vector<uint32_t> value_offsets_;
  std::string keys_;
  std::string values_;
  FieldDecoder value_decoder_;
  ByteReader input_;  // The part of the block that is not decoded yet.
  uint32_t version_ = 0;
  size_t packed_bytes_ = 0;
  bool has_values_ = false;
  size_t prefix_bytes_ = 0;  // Decoded of each value, unless `has_values_`.
};

}  // namespace buftree
