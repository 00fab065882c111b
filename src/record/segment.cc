#include "record/segment.h"

#include <algorithm>
#include <cstring>

#include <xxhash.h>

#include "base/check.h"
#include "base/work_counters.h"
#include "block/block.h"
#include "block/entry_sort.h"
#include "block/range_tombstone.h"

namespace buftree {
namespace {

constexpr uint32_t kSegmentVersion = 1;
constexpr size_t kPrefetchDistance = 16;

struct SegmentHeader {
  uint64_t checksum;  // XXH3 of all following bytes.
  uint32_t version;
  uint32_t packed_bytes;
};

uint64_t ComputeChecksum(std::string_view contents) {
  contents.remove_prefix(sizeof(uint64_t));
  return XXH3_64bits(contents.data(), contents.size());
}

// Coding a block takes several times its size. Small segments are for small nodes.
size_t ComputeBlockBytes(size_t segment_bytes) {
  return std::clamp(segment_bytes / 8, 64 * kKiB, 256 * kKiB);
}

// Sets the contents of `segment`, which has its packed_bytes, and counts its range deletions.
void EncodeContents(std::string_view packed, const std::vector<uint32_t>& offsets,
                    Segment& segment) {
  const size_t packed_bytes = segment.packed_bytes;
  const SegmentHeader header{0, kSegmentVersion, static_cast<uint32_t>(packed_bytes)};
  std::string contents(reinterpret_cast<const char*>(&header), sizeof header);
  contents.reserve(packed_bytes / 2);
  BlockEncoder encoder;
  std::vector<const char*> block;
  const size_t full_block_bytes = ComputeBlockBytes(packed.size());
  size_t block_bytes = 0;
  for (size_t index = 0; index < offsets.size(); ++index) {
    PrefetchEntry(&packed[offsets[std::min(index + kPrefetchDistance, offsets.size() - 1)]]);
    const Entry entry = ReadEntry(block.emplace_back(&packed[offsets[index]]));
    BUFTREE_CHECK(index == 0 || !IsOrderedBefore(entry, ReadEntry(&packed[offsets[index - 1]])));
    segment.range_deletion_count += entry.kind == EntryKind::kDeleteRange ? 1 : 0;
    block_bytes += GetPackedSize(entry);
    if (block_bytes >= full_block_bytes || index + 1 == offsets.size()) {
      encoder.EncodeBlock(block, contents);
      block.clear();
      block_bytes = 0;
    }
  }
  const uint64_t checksum = ComputeChecksum(contents);
  std::memcpy(contents.data(), &checksum, sizeof checksum);
  segment.contents = MakeBytes(std::move(contents));
}

// `packed_bytes` is the size of the entries at `offsets`.
std::vector<std::string> SampleKeys(std::string_view packed, const std::vector<uint32_t>& offsets,
                                    size_t packed_bytes, size_t sample_count, uint64_t seed) {
  sample_count = std::min(sample_count, offsets.size());
  // With fixed positions, all segments of a steady workload would sample the same few keys.
  const size_t phase = seed % packed_bytes;
  std::vector<std::string> keys;
  for (size_t index = 0, end_bytes = 0; keys.size() < sample_count; ++index) {
    const Entry entry = ReadEntry(&packed[offsets[index]]);
    end_bytes += GetPackedSize(entry);
    while (keys.size() * packed_bytes + phase < end_bytes * sample_count) {
      keys.emplace_back(entry.key);
    }
  }
  return keys;
}

}  // namespace

Segment BuildSegment(std::string_view packed, size_t sample_count,
                     const std::optional<InterleavedQueries>& queries) {
  BUFTREE_CHECK(!packed.empty() && packed.size() <= kMaxSegmentPackedBytes);
  CountWork(Work::kBuiltBytes, packed.size());
  std::vector<uint32_t> offsets = SortEntryOffsets(packed);
  const auto read_entry = [&](uint32_t offset) { return ReadEntry(packed.data() + offset); };

  Segment segment;
  segment.holds_queries = IsQuery(read_entry(0).kind);
  segment.packed_bytes = packed.size();
  if (queries && !segment.holds_queries) {
    segment.packed_bytes -= CombineHotKeys(packed, *queries, offsets);
  }
  segment.has_inserts = !segment.holds_queries && std::ranges::any_of(offsets, [&](auto offset) {
    const EntryKind kind = read_entry(offset).kind;
    return kind == EntryKind::kInsert || kind == EntryKind::kUpdate;
  });
  segment.end_op_index = read_entry(std::ranges::max(offsets)).stamp + 1;
  EncodeContents(packed, offsets, segment);
  segment.key_samples = SampleKeys(packed, offsets, segment.packed_bytes, sample_count,
                                   XXH3_64bits(segment.contents->data(), sizeof(SegmentHeader)));
  return segment;
}

Status DecodeSegment(std::string_view contents, Stamp first_stamp, std::string& packed) {
  SegmentHeader header;
  if (contents.size() < sizeof header) return MakeCorruption("truncated segment header");
  std::memcpy(&header, contents.data(), sizeof header);
  if (header.checksum != ComputeChecksum(contents)) {
    return MakeCorruption("checksum mismatch in a segment of ", contents.size(), " bytes");
  }
  if (header.version != kSegmentVersion || header.packed_bytes > kMaxSegmentPackedBytes) {
    return MakeCorruption("unsupported segment: version ", header.version, ", packed_bytes ",
                          header.packed_bytes);
  }
  contents.remove_prefix(sizeof header);
  CountWork(Work::kDecodedBytes, header.packed_bytes);

  BlockDecoder decoder;
  size_t packed_bytes = 0;
  while (!contents.empty()) {
    ARROW_ASSIGN_OR_RAISE(const size_t block_size, GetBlockSize(contents));
    ARROW_RETURN_NOT_OK(decoder.Decode(contents.substr(0, block_size)));
    contents.remove_prefix(block_size);
    packed_bytes += decoder.GetPackedBytes();
    if (packed_bytes > header.packed_bytes) break;
    decoder.AppendEntries(packed, first_stamp);
  }
  if (packed_bytes == header.packed_bytes) return Status::OK();
  return MakeCorruption("a segment has ", packed_bytes, " packed bytes; expected ",
                        header.packed_bytes);
}

bool TouchesRanges(std::string_view packed, const RangeSet& ranges) {
  if (ranges.IsEmpty()) return false;
  for (const Entry entry : EntryRange(packed)) {
    const bool touches = HasKeyRange(entry.kind) ? ranges.Overlaps(entry.key, GetUpperKey(entry))
                                                 : ranges.Contains(entry.key);
    if (touches) return true;
  }
  return false;
}

}  // namespace buftree
