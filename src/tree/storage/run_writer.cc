#include "tree/storage/run_writer.h"

#include <algorithm>
#include <array>
#include <memory>
#include <ranges>
#include <span>

#include "tree/key_prefix.h"
#include "tree/storage/key_filter.h"

namespace buftree::tree {
namespace {

// Resident extents are small, so that a flush releases memory as it advances.
constexpr size_t kBlocksPerResidentExtent = 4;
constexpr size_t kPrefetchDistance = 16;

// The index has one further byte of an oversized entry's key for this many bytes of the entry.
constexpr size_t kEntryBytesPerKeyByte = 4 * kKiB;
constexpr size_t kMinExtraKeyBytes = 8;
// A key up to this size takes little of the index.
constexpr size_t kMaxShortKeyBytes = 64;

// Returns a prefix of the entry's key that is greater than `previous_key`. A cursor loads the entry
// once its reader has reached that prefix, so an oversized entry has more than the shortest one.
std::string ChooseSeparator(std::string_view previous_key, const Entry& entry, bool is_oversized) {
  std::string separator = FindShortestSeparator(previous_key, entry.key);
  if (is_oversized) {
    separator +=
        entry.key.substr(separator.size(),
                         std::max(kMinExtraKeyBytes, GetPackedSize(entry) / kEntryBytesPerKeyByte));
  }
  return separator;
}

void CheckOrder(const Entry& previous, const Entry& entry) {
  const int order = CompareKeys(previous.key, entry.key);
  // No branch depends on whether the keys are equal.
  BUFTREE_CHECK(order < (previous.stamp >= entry.stamp ? 1 : 0));
}

struct SortItem {
  KeyPrefix prefix;
  const char* entry;

  bool operator<(const SortItem& other) const {
    if (prefix != other.prefix) [[likely]] {
      return prefix < other.prefix;
    }
    return IsOrderedBefore(ReadEntry(entry), ReadEntry(other.entry));
  }
};

// Merges from both ends at once and without branches on the order, which keeps two independent
// chains of comparisons in the processor.
void MergeItems(std::span<const SortItem> left, std::span<const SortItem> right, SortItem* front) {
  while (!left.empty() && !right.empty()) {
    std::array begins = {left.data(), right.data()};
    std::array ends = {left.data() + left.size(), right.data() + right.size()};
    SortItem* back = front + left.size() + right.size();
    for (size_t count = std::min(left.size(), right.size()); count > 0; --count) {
      const ptrdiff_t is_right_first = *begins[1] < *begins[0] ? 1 : 0;
      *front++ = begins[0][(begins[1] - begins[0]) & -is_right_first];
      begins = {begins[0] + 1 - is_right_first, begins[1] + is_right_first};
      const ptrdiff_t is_left_last = ends[1][-1] < ends[0][-1] ? 1 : 0;
      *--back = ends[1][((ends[0] - ends[1]) & -is_left_last) - 1];
      ends = {ends[0] - is_left_last, ends[1] - 1 + is_left_last};
    }
    left = {begins[0], ends[0]};
    right = {begins[1], ends[1]};
  }
  std::ranges::copy(left.empty() ? right : left, front);
}

// A natural merge sort, because the input is a concatenation of sorted batches.
std::vector<SortItem> SortEntries(std::string_view packed) {
  std::vector<SortItem> items;
  if (!packed.empty()) items.reserve(packed.size() / GetPackedSize(ReadEntry(packed.data())));
  std::vector<size_t> ends;
  const EntryRange entries(packed);
  for (auto entry = entries.begin(); entry != entries.end(); ++entry) {
    const SortItem item{KeyPrefix((*entry).key), entry.position};
    if (!items.empty() && item < items.back()) ends.push_back(items.size());
    items.push_back(item);
  }
  ends.push_back(items.size());
  for (std::vector<SortItem> merged; ends.size() > 1; items.swap(merged)) {
    merged.resize(items.size());
    if (ends.size() % 2 != 0) ends.push_back(items.size());
    for (size_t pair = 0, begin = 0; pair < ends.size() / 2; begin = ends[pair++]) {
      const SortItem* middle = items.data() + ends[2 * pair];
      const SortItem* first = items.data() + begin;
      ends[pair] = ends[(2 * pair) + 1];
      MergeItems({first, middle}, {middle, items.data() + ends[pair]}, merged.data() + begin);
    }
    ends.resize(ends.size() / 2);
  }
  return items;
}

}  // namespace

RunWriter::RunWriter(const RunLayout& layout) : layout_(layout) {}

bool RunWriter::IsOversized(std::string_view key, size_t packed_bytes) const {
  return packed_bytes > 2 * layout_.block_bytes &&
         (key.size() <= kMaxShortKeyBytes || packed_bytes > layout_.max_shared_entry_bytes);
}

void RunWriter::MakeRoom(Entry entry) {
  // A block may grow to twice its size to keep the versions of a key together. An entry that is
  // larger still may get its own granule, which a cursor loads only when the entry is next.
  const size_t max_block_bytes = 2 * layout_.block_bytes;
  const size_t size = GetPackedSize(entry);
  const bool is_oversized = IsOversized(entry.key, size);
  bool starts_granule = true;
  std::string separator;
  bool continues_key = false;
  if (block_size_ != 0) {
    CheckOrder(ReadEntry(entries_.back()), entry);
    continues_key = entry.key == GetLastKey();
    if (continues_key && block_size_ + size <= max_block_bytes) return;
    const bool was_oversized = IsOversized(GetLastKey(), block_size_);
    const size_t previous_size = extent_.contents.size();
    FinishBlock();
    const size_t extent_size = extent_.contents.size();
    // Entries can compress to far less than their hashes.
    const bool has_many_hashes = std::span(key_hashes_).size_bytes() > layout_.extent_bytes;
    // The next block is assumed to be little larger than this one, which fills the last page.
    if (extent_size + ((extent_size - previous_size) * 9 / 8) > layout_.extent_bytes ||
        has_many_hashes) {
      FinishExtent(continues_key);
      if (layout_.shortens_bounds && !continues_key) {
        separator = ChooseSeparator(GetLastKey(), entry, is_oversized);
        std::string(separator).swap(extents_.back().index.range.upper);
      }
    } else if (!is_oversized && !was_oversized) {
      const uint32_t begin = extent_.index.GetBeginOffset(extent_.index.granules.size() - 1);
      starts_granule = extent_size - begin >= layout_.granule_bytes;
    }
  }
  if (starts_granule) StartGranule(entry, continues_key, is_oversized);
  if (!separator.empty()) extent_.index.range.lower.swap(separator);
  entries_.clear();
  block_.resize(std::max(max_block_bytes, size));
}

void RunWriter::StartGranule(const Entry& entry, bool continues_key, bool is_oversized) {
  ExtentIndex& index = extent_.index;
  if (index.granules.empty()) {
    index.range.lower = entry.key;
    extent_.contents.reserve(layout_.extent_bytes + (2 * layout_.block_bytes));
  } else if (continues_key) {
    index.keys += entry.key;
  } else {
    index.keys += ChooseSeparator(GetLastKey(), entry, is_oversized);
  }
  index.granules.push_back(
      {entry.stamp, 0, static_cast<uint32_t>(index.keys.size()), continues_key});
}

void RunWriter::RecordKeyHash(std::string_view key) {
  key_hashes_.emplace_back(HashFilterKey(key), extent_.index.granules.size() - 1);
}

void RunWriter::BuildFilters() {
  ExtentIndex& index = extent_.index;
  const size_t size = 1 + (key_hashes_.size() * kFilterBitsPerKey / 8 / index.granules.size());
  index.filters.resize(size * index.granules.size());
  for (const auto& [hash, granule] : key_hashes_) {
    AddToFilter(hash, std::span(index.filters).subspan(granule * size, size));
  }
  key_hashes_.clear();
}

void RunWriter::FinishBlock() {
  // In Append, these loads would wait for the stores of the previous entry.
  for (const auto [previous, entry] : std::views::pairwise(entries_)) {
    CheckOrder(ReadEntry(previous), ReadEntry(entry));
  }
  encoder_.EncodeBlock(entries_, extent_.contents);
  extent_.index.granules.back().end_offset = static_cast<uint32_t>(extent_.contents.size());
  block_size_ = 0;
}

void RunWriter::FinishExtent(bool splits_key) {
  ExtentIndex& index = extent_.index;
  index.range.upper = GetSuccessor(GetLastKey());
  index.summary.bytes = extent_.contents.size();
  index.granules.shrink_to_fit();
  index.keys.shrink_to_fit();
  if (layout_.has_filters) BuildFilters();
  extent_.splits_key = splits_key;
  extents_.push_back(std::exchange(extent_, {}));
}

void RunWriter::Finish() {
  if (block_size_ == 0) return;
  FinishBlock();
  FinishExtent(false);
}

ExtentList BuildResidentExtents(std::string_view packed, size_t block_bytes, bool has_filters) {
  RunWriter writer({.block_bytes = block_bytes,
                    .extent_bytes = kBlocksPerResidentExtent * block_bytes,
                    .has_filters = has_filters});
  ExtentList extents;
  const auto take_extents = [&] {
    for (EncodedExtent& encoded : writer.TakeExtents()) {
      // The copy has no spare capacity.
      auto contents = std::make_shared<const std::string>(encoded.contents);
      extents.push_back(std::make_shared<Extent>(std::move(encoded.index), std::move(contents), 0));
    }
  };
  const std::vector<SortItem> items = SortEntries(packed);
  for (size_t index = 0; index < items.size(); ++index) {
    PrefetchEntry(items[std::min(index + kPrefetchDistance, items.size() - 1)].entry);
    writer.AppendInPlace(items[index].entry);
    if (writer.HasExtents()) take_extents();
  }
  writer.Finish();
  take_extents();
  return extents;
}

}  // namespace buftree::tree
