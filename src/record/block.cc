#include "record/block.h"

// Inlining compiles the hash for this build's vector width.
#define XXH_INLINE_ALL
#include <xxhash.h>
#include <zstd.h>

#include <algorithm>
#include <cstring>
#include <memory>
#include <span>

#include "base/check.h"
#include "record/block_planes.h"

namespace buftree {
namespace {

constexpr uint32_t kFormatVersion = 1;

// Followed by the header, key and value sections, and by the checksum of all that.
struct BlockHeader {
  uint32_t version;
  uint32_t block_size;
  uint32_t entry_count;
  uint32_t packed_bytes;
};

using Checksum = uint64_t;
static_assert(sizeof(Checksum) >= kPlanePaddingBytes);

// A section holds the non-empty strings of one field: their first `plane_width` bytes as byte
// planes, then their concatenated suffixes.
struct [[gnu::packed]] SectionHeader {
  uint16_t plane_width;
  // The suffixes are a Zstandard frame if this is less than their total size.
  uint32_t stored_suffix_bytes;
};

constexpr size_t kMinPlaneRowCount = 8;
constexpr size_t kMaxPlaneWidth = 1024;
constexpr size_t kMinCompressedSuffixBytes = 128;
constexpr int kZstdLevel = 1;

// The non-empty strings of one field.
template <typename Pointer>
struct StringList {
  void Reset(size_t capacity) {
    pointers.resize(std::max(pointers.size(), capacity));
    sizes.resize(pointers.size());
    count = 0;
    total_size = 0;
    min_size = kMaxPlaneWidth;
  }

  void Add(Pointer data, size_t size) {
    pointers[count] = data;
    sizes[count] = static_cast<uint32_t>(size);
    count += size != 0 ? 1 : 0;
    total_size += size;
    min_size = std::min(min_size - 1, size - 1) + 1;  // Size 0 wraps around and is ignored.
  }

  std::span<const Pointer> GetRows() const { return {pointers.data(), count}; }

  std::vector<Pointer> pointers;
  std::vector<uint32_t> sizes;
  size_t count = 0;
  size_t total_size = 0;
  size_t min_size = 0;  // At most kMaxPlaneWidth.
};

void ResizeUninitialized(std::string& buffer, size_t size) {
  buffer.resize_and_overwrite(size, [size](char*, size_t) { return size; });
}

// Discards the contents. A merge holds hundreds of decoders, so their capacity must not double.
void ResizeTightly(std::string& buffer, size_t size) {
  if (size > buffer.capacity()) {
    std::string().swap(buffer);
    buffer.reserve(size + (size / 16));
  }
  ResizeUninitialized(buffer, size);
}

void AppendSuffixes(std::string_view suffixes, std::string& output) {
  if (suffixes.size() >= kMinCompressedSuffixBytes) {
    thread_local const std::unique_ptr<ZSTD_CCtx, decltype(&ZSTD_freeCCtx)> context(
        ZSTD_createCCtx(), ZSTD_freeCCtx);
    const size_t offset = output.size();
    ResizeUninitialized(output, offset + ZSTD_compressBound(suffixes.size()));
    const size_t size = ZSTD_compressCCtx(context.get(), &output[offset], output.size() - offset,
                                          suffixes.data(), suffixes.size(), kZstdLevel);
    BUFTREE_CHECK(ZSTD_isError(size) == 0);
    output.resize(offset + size);
    if (size < suffixes.size()) return;
    output.resize(offset);
  }
  output.append(suffixes);
}

void AppendSection(const StringList<const char*>& strings, size_t plane_width,
                   std::string& output) {
  const size_t header_offset = output.size();
  output.append(sizeof(SectionHeader), '\0');
  if (plane_width != 0) EncodePlanes(strings.GetRows(), plane_width, output);
  const size_t suffix_offset = output.size();
  if (const size_t size = strings.total_size - (strings.count * plane_width); size != 0) {
    std::string suffixes;
    suffixes.reserve(size);
    for (size_t index = 0; index < strings.count; ++index) {
      suffixes.append(strings.pointers[index] + plane_width, strings.sizes[index] - plane_width);
    }
    AppendSuffixes(suffixes, output);
  }
  const SectionHeader header{static_cast<uint16_t>(plane_width),
                             static_cast<uint32_t>(output.size() - suffix_offset)};
  std::memcpy(&output[header_offset], &header, sizeof header);
}

// Uses byte planes, unless the strings look like text and row-wise compression is smaller.
void EncodeSection(const StringList<const char*>& strings, std::string& output) {
  if (strings.count < kMinPlaneRowCount) {
    AppendSection(strings, 0, output);
    return;
  }
  const size_t offset = output.size();
  AppendSection(strings, strings.min_size, output);
  const size_t size = output.size() - offset;
  const bool is_uniform = strings.total_size == strings.count * strings.min_size;
  const size_t acceptable_percent = is_uniform ? 72 : 25;
  if (size * 100 <= strings.total_size * acceptable_percent) return;
  AppendSection(strings, 0, output);
  const size_t row_wise_size = output.size() - offset - size;
  if (row_wise_size < size) {
    output.erase(offset, size);
  } else {
    output.resize(offset + size);
  }
}

Status DecodeSuffixes(std::string_view stored, size_t plane_width,
                      const StringList<char*>& strings) {
  const size_t size = strings.total_size - (strings.count * plane_width);
  if (stored.size() > size) return MakeCorruption("block has excess suffix bytes");
  if (size == 0) return Status::OK();
  std::string suffixes;
  if (stored.size() < size) {
    thread_local const std::unique_ptr<ZSTD_DCtx, decltype(&ZSTD_freeDCtx)> context(
        ZSTD_createDCtx(), ZSTD_freeDCtx);
    ResizeUninitialized(suffixes, size);
    if (ZSTD_decompressDCtx(context.get(), suffixes.data(), size, stored.data(), stored.size()) !=
        size) {
      return MakeCorruption("block has an invalid Zstandard frame");
    }
    stored = suffixes;
  }
  for (size_t index = 0; index < strings.count; ++index) {
    stored.remove_prefix(
        stored.copy(strings.pointers[index] + plane_width, strings.sizes[index] - plane_width));
  }
  return Status::OK();
}

// Fills `strings` and removes the section from the front of `input`.
Status DecodeSection(std::string_view& input, const StringList<char*>& strings) {
  SectionHeader header;
  if (input.size() < sizeof header) return MakeCorruption("block lacks a section");
  input.remove_prefix(input.copy(reinterpret_cast<char*>(&header), sizeof header));
  if (header.plane_width != 0) {
    if (strings.count == 0 || header.plane_width > strings.min_size) {
      return MakeCorruption("block has an invalid plane width");
    }
    ARROW_RETURN_NOT_OK(DecodePlanes(input, strings.GetRows(), header.plane_width));
  }
  if (header.stored_suffix_bytes > input.size()) return MakeCorruption("block is truncated");
  const std::string_view stored = input.substr(0, header.stored_suffix_bytes);
  input.remove_prefix(stored.size());
  return DecodeSuffixes(stored, header.plane_width, strings);
}

// Decodes `count` strings into `data`. String i starts at `get_offset(i)`.
template <typename GetOffset>
Status DecodeStrings(std::string_view& input, char* data, size_t count, GetOffset get_offset) {
  thread_local StringList<char*> storage;
  StringList<char*> strings = std::move(storage);
  strings.Reset(count);
  for (size_t index = 0; index < count; ++index) {
    strings.Add(data + get_offset(index), get_offset(index + 1) - get_offset(index));
  }
  storage = std::move(strings);
  return DecodeSection(input, storage);
}

// Encodes `get_field` of every entry as one section.
template <typename GetField>
void EncodeStrings(std::span<const char* const> entries, GetField get_field, std::string& output) {
  thread_local StringList<const char*> storage;
  StringList<const char*> strings = std::move(storage);
  strings.Reset(entries.size());
  for (const char* entry : entries) {
    const std::string_view field = get_field(entry);
    strings.Add(field.data(), field.size());
  }
  storage = std::move(strings);
  EncodeSection(storage, output);
}

bool IsValidHeader(const EntryHeader& header) {
  const bool has_limit =
      header.kind == EntryKind::kRange || header.kind == EntryKind::kLimitedResult;
  return header.kind <= EntryKind::kLimitedResult && header.key_size <= kMaxEncodedKeyBytes &&
         header.value_size <= kMaxEncodedValueBytes + sizeof(uint64_t) &&
         (!has_limit || header.value_size >= sizeof(uint64_t));
}

BlockHeader ReadBlockHeader(std::string_view block) {
  BlockHeader header;
  std::memcpy(&header, block.data(), sizeof header);
  return header;
}

}  // namespace

void EncodeBlock(std::string_view packed, std::string& output) {
  BUFTREE_CHECK(packed.size() <= kMaxBlockPackedBytes);
  thread_local std::vector<const char*> storage;
  std::vector<const char*>& entries = storage;
  entries.clear();
  const EntryRange range(packed);
  for (auto entry = range.begin(); entry != range.end(); ++entry) entries.push_back(entry.position);

  const size_t offset = output.size();
  output.append(sizeof(BlockHeader), '\0');
  EncodeStrings(
      entries, [](const char* entry) { return std::string_view(entry, sizeof(EntryHeader)); },
      output);
  EncodeStrings(entries, [](const char* entry) { return ReadEntry(entry).key; }, output);
  EncodeStrings(entries, [](const char* entry) { return ReadEntry(entry).value; }, output);

  const size_t size = output.size() - offset;
  const BlockHeader header{kFormatVersion, static_cast<uint32_t>(size + sizeof(Checksum)),
                           static_cast<uint32_t>(entries.size()),
                           static_cast<uint32_t>(packed.size())};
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

Status VerifyBlock(std::string_view block) {
  ARROW_ASSIGN_OR_RAISE(const size_t size, GetBlockSize(block));
  Checksum checksum = 0;
  std::memcpy(&checksum, &block[size - sizeof checksum], sizeof checksum);
  if (size != block.size() || checksum != XXH3_64bits(block.data(), size - sizeof checksum)) {
    return MakeCorruption("block checksum mismatch");
  }
  return Status::OK();
}

Status BlockDecoder::DecodeKeys(std::string_view block) {
  ARROW_RETURN_NOT_OK(VerifyBlock(block));
  const BlockHeader header = ReadBlockHeader(block);
  if (header.version != kFormatVersion) {
    return MakeCorruption("unsupported block format version ", header.version);
  }
  if (header.packed_bytes > kMaxBlockPackedBytes ||
      header.entry_count > header.packed_bytes / sizeof(EntryHeader)) {
    return MakeCorruption("block has an invalid entry count or packed size");
  }
  has_values_ = false;
  packed_bytes_ = header.packed_bytes;
  headers_.resize(header.entry_count);
  std::string_view input =
      block.substr(sizeof header, block.size() - sizeof header - sizeof(Checksum));
  ARROW_RETURN_NOT_OK(DecodeStrings(input, reinterpret_cast<char*>(headers_.data()),
                                    headers_.size(),
                                    [](size_t index) { return index * sizeof(EntryHeader); }));
  ARROW_RETURN_NOT_OK(ComputeOffsets());
  ARROW_RETURN_NOT_OK(DecodeStrings(input, keys_.data(), headers_.size(),
                                    [this](size_t index) { return key_offsets_[index]; }));
  value_section_ = input;
  return Status::OK();
}

Status BlockDecoder::ComputeOffsets() {
  key_offsets_.resize(headers_.size() + 1);
  value_offsets_.resize(headers_.size() + 1);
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

Status BlockDecoder::DecodeValueSection() {
  std::string_view input = value_section_;
  ARROW_RETURN_NOT_OK(DecodeStrings(input, values_.data(), headers_.size(),
                                    [this](size_t index) { return value_offsets_[index]; }));
  if (!input.empty()) return MakeCorruption("block has ", input.size(), " trailing bytes");
  has_values_ = true;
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
