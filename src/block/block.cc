#include "block/block.h"

// Inlining compiles the hash for this build's vector width.
#define XXH_INLINE_ALL
#include <xxhash.h>

#include <algorithm>
#include <cstring>
#include <span>

#include "base/check.h"
#include "block/block_version1.h"
#include "block/header_codec.h"
#include "block/workspace.h"

namespace buftree {
namespace {

constexpr uint32_t kFormatVersion = 2;

// Followed by the header, key and value sections, and by the checksum of all that.
struct BlockHeader {
  uint32_t version;
  uint32_t block_size;
  uint32_t entry_count;
  uint32_t packed_bytes;
};

using Checksum = uint64_t;
static_assert(sizeof(Checksum) >= kInputPaddingBytes);

constexpr size_t kMaxValueBytes = kMaxEncodedValueBytes + sizeof(uint64_t);

// Collects the non-empty keys or values of a block.
class FieldCollector {
 public:
  struct Storage {
    std::vector<const char*> pointers;
    std::vector<uint32_t> sizes;
  };

  FieldCollector(Storage& storage, size_t max_count)
      : pointers_(TakeScratch(storage.pointers, max_count)),
        sizes_(TakeScratch(storage.sizes, max_count)) {}

  void AddField(std::string_view field) {
    pointers_[count_] = field.data();
    sizes_[count_] = static_cast<uint32_t>(field.size());
    count_ += field.empty() ? 0 : 1;
  }

  FieldList GetList() const {
    uint32_t total_size = 0;
    uint32_t min_size = UINT32_MAX;
    uint32_t max_size = 0;
    for (const uint32_t size : sizes_.first(count_)) {
      total_size += size;
      min_size = std::min(min_size, size);
      max_size = std::max(max_size, size);
    }
    return {pointers_.first(count_), sizes_.first(count_), total_size, min_size, max_size};
  }

 private:
  std::span<const char*> pointers_;
  std::span<uint32_t> sizes_;
  size_t count_ = 0;
};

// Discards the contents. A merge holds hundreds of decoders, so their capacity must not double.
void ResizeTightly(std::string& buffer, size_t size) {
  size += FieldDecoder::kOutputPaddingBytes;
  if (size > buffer.capacity()) {
    std::string().swap(buffer);
    buffer.reserve(size + (size / 16));
  }
  ResizeUninitialized(buffer, size);
}

bool HasValueHeader(EntryKind kind) {
  return HasKeyRange(kind) || kind == EntryKind::kLimitedResult;
}

bool IsValidHeader(const EntryHeader& header) {
  return header.kind <= kMaxEntryKind && header.key_size <= kMaxEncodedKeyBytes &&
         header.value_size <= kMaxValueBytes &&
         (!HasValueHeader(header.kind) || header.value_size >= sizeof(uint64_t));
}

BlockHeader ReadBlockHeader(std::string_view block) {
  BlockHeader header;
  std::memcpy(&header, block.data(), sizeof header);
  return header;
}

}  // namespace

void BlockEncoder::EncodeBlock(std::span<const char* const> entries, std::string& output) {
  const WorkspaceLease lease;
  static const Scratch<FieldCollector::Storage> key_scratch;
  auto& key_storage = key_scratch.Get();
  static const Scratch<FieldCollector::Storage> value_scratch;
  auto& value_storage = value_scratch.Get();
  FieldCollector keys(key_storage, entries.size());
  FieldCollector values(value_storage, entries.size());
  size_t packed_bytes = 0;
  for (const char* packed : entries) {
    const Entry entry = ReadEntry(packed);
    keys.AddField(entry.key);
    values.AddField(entry.value);
    packed_bytes += GetPackedSize(entry);
  }
  BUFTREE_CHECK(packed_bytes <= kMaxBlockPackedBytes);

  const size_t offset = output.size();
  output.append(sizeof(BlockHeader), '\0');
  EncodeHeaders(entries, output);
  key_encoder_.EncodeField(keys.GetList(), output);
  value_encoder_.EncodeField(values.GetList(), output);

  const size_t size = output.size() - offset;
  const BlockHeader header{kFormatVersion, static_cast<uint32_t>(size + sizeof(Checksum)),
                           static_cast<uint32_t>(entries.size()),
                           static_cast<uint32_t>(packed_bytes)};
  std::memcpy(&output[offset], &header, sizeof header);
  const Checksum checksum = XXH3_64bits(&output[offset], size);
  output.append(reinterpret_cast<const char*>(&checksum), sizeof checksum);
}

Result<size_t> GetBlockSize(std::string_view data) {
  constexpr size_t kMinBlockSize = sizeof(BlockHeader) + sizeof(Checksum);
  const size_t size = data.size() < kMinBlockSize ? 0 : ReadBlockHeader(data).block_size;
  if (size < kMinBlockSize || size > data.size()) {
    return MakeCorruption("invalid block size ", size, " with ", data.size(), " bytes available");
  }
  return size;
}

void MaskChecksums(std::span<char> blocks, uint64_t checksum_mask) {
  while (!blocks.empty()) {
    const size_t size = ReadBlockHeader({blocks.data(), blocks.size()}).block_size;
    Checksum checksum = 0;
    std::memcpy(&checksum, &blocks[size - sizeof checksum], sizeof checksum);
    checksum ^= checksum_mask;
    std::memcpy(&blocks[size - sizeof checksum], &checksum, sizeof checksum);
    blocks = blocks.subspan(size);
  }
}

Status VerifyBlock(std::string_view block, uint64_t checksum_mask) {
  ARROW_ASSIGN_OR_RAISE(const size_t size, GetBlockSize(block));
  Checksum checksum = 0;
  std::memcpy(&checksum, &block[size - sizeof checksum], sizeof checksum);
  if (size != block.size() ||
      (checksum ^ checksum_mask) != XXH3_64bits(block.data(), size - sizeof checksum)) {
    return MakeCorruption("block checksum mismatch");
  }
  return Status::OK();
}

Status BlockDecoder::DecodeKeys(std::string_view block, uint64_t checksum_mask) {
  ARROW_RETURN_NOT_OK(VerifyBlock(block, checksum_mask));
  const BlockHeader header = ReadBlockHeader(block);
  if (header.version == 0 || header.version > kFormatVersion) {
    return MakeCorruption("unsupported block format version ", header.version);
  }
  if (header.packed_bytes > kMaxBlockPackedBytes ||
      header.entry_count > header.packed_bytes / sizeof(EntryHeader)) {
    return MakeCorruption("block has an invalid entry count or packed size");
  }
  has_values_ = false;
  prefix_bytes_ = 0;
  packed_bytes_ = header.packed_bytes;
  version_ = header.version;
  headers_.reserve(header.entry_count + 1);  // Version 1 may write a spare element.
  headers_.resize(header.entry_count);
  key_offsets_.resize(header.entry_count + 1);
  value_offsets_.resize(header.entry_count + 1);
  input_ = ByteReader(block.substr(sizeof header, block.size() - sizeof header - sizeof(Checksum)));
  const WorkspaceLease lease;
  return version_ == 1 ? DecodeVersion1Keys() : DecodeVersion2Keys();
}

Status BlockDecoder::DecodeVersion1Keys() {
  std::vector<uint32_t> offsets(headers_.size() + 1);
  for (size_t index = 0; index < offsets.size(); ++index)
    offsets[index] = index * sizeof(EntryHeader);
  ARROW_RETURN_NOT_OK(
      DecodeVersion1Section(input_, offsets, reinterpret_cast<char*>(headers_.data())));
  ARROW_RETURN_NOT_OK(ComputeVersion1Offsets());
  return DecodeVersion1Section(input_, key_offsets_, keys_.data());
}

Status BlockDecoder::ComputeVersion1Offsets() {
  size_t key_bytes = 0;
  size_t value_bytes = 0;
  for (size_t index = 0; index < headers_.size(); ++index) {
    const EntryHeader& header = headers_[index];
    if (!IsValidHeader(header)) return MakeCorruption("block has an invalid entry at ", index);
    key_bytes += header.key_size;
    value_bytes += header.value_size;
    key_offsets_[index + 1] = static_cast<uint32_t>(key_bytes);
    value_offsets_[index + 1] = static_cast<uint32_t>(value_bytes);
  }
  if ((headers_.size() * sizeof(EntryHeader)) + key_bytes + value_bytes != packed_bytes_) {
    return MakeCorruption("block's entry sizes differ from its packed size ", packed_bytes_);
  }
  ResizeTightly(keys_, key_bytes);
  ResizeTightly(values_, value_bytes);
  return Status::OK();
}

Status BlockDecoder::DecodeVersion2Keys() {
  ARROW_ASSIGN_OR_RAISE(const FieldCounts counts, DecodeHeaders(input_, headers_));
  static const Scratch<FieldDecoder> key_decoder_scratch;
  auto& key_decoder = key_decoder_scratch.Get();
  static const Scratch<std::vector<uint32_t>> size_scratch;
  auto& size_storage = size_scratch.Get();
  // AssignSizes reads one element past each field's sizes.
  const std::span<uint32_t> sizes =
      TakeScratch(size_storage, counts.key_count + counts.value_count + 1);
  const std::span<uint32_t> key_sizes = sizes.first(counts.key_count);
  const std::span<uint32_t> value_sizes = sizes.subspan(counts.key_count, counts.value_count);
  size_t remaining_bytes = packed_bytes_ - (headers_.size() * sizeof(EntryHeader));
  // Also allocates the memory for the contents.
  const auto decode_sizes = [&](FieldDecoder& decoder, std::span<uint32_t> field_sizes,
                                size_t size_limit, std::string& buffer) -> Status {
    ARROW_RETURN_NOT_OK(decoder.DecodeSizes(input_, packed_bytes_, field_sizes));
    size_t total_size = 0;
    uint32_t max_size = 0;
    for (const uint32_t size : field_sizes) {
      total_size += size;
      max_size = std::max(max_size, size);
    }
    if (total_size > remaining_bytes || max_size > size_limit)
      return MakeCorruption("block has a field of invalid size");
    remaining_bytes -= total_size;
    ResizeTightly(buffer, std::max(total_size, decoder.GetStride() * field_sizes.size()));
    return Status::OK();
  };
  ARROW_RETURN_NOT_OK(decode_sizes(key_decoder, key_sizes, kMaxEncodedKeyBytes, keys_));
  ARROW_RETURN_NOT_OK(key_decoder.DecodeContents(input_, keys_.data()));
  ARROW_RETURN_NOT_OK(decode_sizes(value_decoder_, value_sizes, kMaxValueBytes, values_));
  if (remaining_bytes != 0 || input_.HasFailed()) {
    return MakeCorruption("block's entry sizes differ from its packed size ", packed_bytes_);
  }
  return AssignSizes(key_decoder, key_sizes.data(), value_sizes.data());
}

// Gives the sizes of the non-empty fields to their entries.
Status BlockDecoder::AssignSizes(const FieldDecoder& key_decoder, const uint32_t* key_sizes,
                                 const uint32_t* value_sizes) {
  const uint32_t key_stride = key_decoder.GetStride();
  const uint32_t value_stride = value_decoder_.GetStride();
  const std::span<EntryHeader> headers = headers_;
  uint32_t* const key_offsets = key_offsets_.data();
  uint32_t* const value_offsets = value_offsets_.data();
  uint32_t key_offset = 0;
  uint32_t value_offset = 0;
  bool lacks_limit = false;
  const auto assign_sizes = [&](size_t index, uint32_t key_size, uint32_t value_size) {
    headers[index].key_size = static_cast<uint16_t>(key_size);
    headers[index].value_size = value_size;
    key_offsets[index + 1] = key_offset;
    value_offsets[index + 1] = value_offset;
    if (HasValueHeader(headers[index].kind)) [[unlikely]] {
      lacks_limit |= value_size < sizeof(uint64_t);
    }
  };
  // The usual case of a table without strings needs no lists of sizes.
  const bool has_equal_sizes = key_decoder.HasEqualSizes() && value_decoder_.HasEqualSizes();
  for (size_t index = 0; has_equal_sizes && index < headers.size(); ++index) {
    const uint32_t key_size = key_stride * headers[index].key_size;
    const uint32_t value_size = value_stride * headers[index].value_size;
    key_offset += key_size;
    value_offset += value_size;
    assign_sizes(index, key_size, value_size);
  }
  for (size_t index = 0; !has_equal_sizes && index < headers.size(); ++index) {
    const uint32_t has_key = headers[index].key_size;
    const uint32_t has_value = headers[index].value_size;
    const uint32_t key_size = *key_sizes & -has_key;
    const uint32_t value_size = *value_sizes & -has_value;
    key_sizes += has_key;
    value_sizes += has_value;
    key_offset += std::max(key_size, key_stride & -has_key);
    value_offset += std::max(value_size, value_stride & -has_value);
    assign_sizes(index, key_size, value_size);
  }
  return lacks_limit ? MakeCorruption("block has an entry without its limit") : Status::OK();
}

Status BlockDecoder::DecodeValueSection() {
  const WorkspaceLease lease;
  ARROW_RETURN_NOT_OK(version_ == 1 ? DecodeVersion1Section(input_, value_offsets_, values_.data())
                                    : value_decoder_.DecodeContents(input_, values_.data()));
  if (input_.GetRemainingSize() != 0)
    return MakeCorruption("block has ", input_.GetRemainingSize(), " trailing bytes");
  has_values_ = true;
  return Status::OK();
}

Status BlockDecoder::DecodePrefixes(size_t byte_count) {
  if (version_ == 1 || byte_count > value_decoder_.GetPrefixBytes()) return DecodeValueSection();
  const WorkspaceLease lease;
  ARROW_RETURN_NOT_OK(value_decoder_.DecodePrefixes(input_, value_offsets_, values_.data()));
  prefix_bytes_ = value_decoder_.GetPrefixBytes();
  return Status::OK();
}

Status BlockDecoder::Decode(std::string_view block) {
  ARROW_RETURN_NOT_OK(DecodeKeys(block));
  return DecodeValues();
}

void BlockDecoder::AppendEntries(std::string& packed, Stamp stamp_offset) const {
  BUFTREE_CHECK(has_values_);
  const size_t offset = packed.size();
  ResizeUninitialized(packed, offset + packed_bytes_);
  char* position = packed.data() + offset;
  for (size_t index = 0; index < headers_.size(); ++index) {
    Entry entry = GetEntry(index);
    entry.stamp += stamp_offset;
    position = WriteEntry(entry, position);
  }
}

}  // namespace buftree
