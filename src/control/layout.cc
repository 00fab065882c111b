#include "control/layout.h"

#include <algorithm>
#include <array>
#include <bit>
#include <cstring>

#include <xxhash.h>

#include "block/entry.h"
#include "control/directory.h"

namespace buftree {
namespace {

constexpr uint32_t kStripedTableBit = uint32_t{1} << 31;
// A range query over more chunks than this goes to every stripe.
constexpr uint64_t kMaxEnumeratedChunks = 8;

template <typename Integer>
void AppendBigEndian(Integer value, std::string& output) {
  output.append_range(std::bit_cast<std::array<char, sizeof value>>(std::byteswap(value)));
}

// Bytes beyond the end of `text` count as 0.
template <typename Integer>
Integer ReadBigEndian(std::string_view text, size_t offset) {
  std::array<char, sizeof(Integer)> bytes{};
  if (offset < text.size()) text.copy(bytes.data(), bytes.size(), offset);
  return std::byteswap(std::bit_cast<Integer>(bytes));
}

// The keys that share their first hashed_bits bits. Chunks with equal heads are ordered by number.
struct Chunk {
  std::string_view head;
  uint64_t number = 0;
};

Chunk FindChunk(const wire::Striping& striping, std::string_view key) {
  const size_t byte_count = (striping.hashed_bits() + 7) / 8;
  const size_t head_size = byte_count - std::min(byte_count, sizeof(uint64_t));
  const size_t number_bits = striping.hashed_bits() - 8 * head_size;
  return {key.substr(0, head_size), ReadBigEndian<uint64_t>(key, head_size) >> (64 - number_bits)};
}

// Part of the stored format.
uint32_t HashChunk(const wire::Striping& striping, const Chunk& chunk) {
  const uint64_t head_hash = XXH3_64bits(chunk.head.data(), chunk.head.size());
  return XXH3_64bits_withSeed(&chunk.number, sizeof chunk.number, head_hash) %
         striping.stripe_count();
}

}  // namespace

uint32_t GetTableId(std::string_view key) {
  return ReadBigEndian<uint32_t>(key, 0) & ~kStripedTableBit;
}

void AppendTableKey(std::string_view stored_key, std::string& output) {
  if (!IsStripedKey(stored_key)) {
    output += stored_key;
    return;
  }
  AppendBigEndian(GetTableId(stored_key), output);
  output += stored_key.substr(kStripePrefixBytes);
}

KeyRange GetStripeArea(uint32_t table_id, uint32_t first_id, uint32_t end_id) {
  const auto make_prefix = [table_id](uint32_t id) {
    std::string prefix;
    AppendBigEndian(table_id | kStripedTableBit, prefix);
    AppendBigEndian(id, prefix);
    AppendBigEndian(uint16_t{0}, prefix);
    return prefix;
  };
  return {make_prefix(first_id), make_prefix(end_id)};
}

KeyRange GetStripeArea(const wire::Striping& striping) {
  const KeyRange table_range = GetTableRange(GetTableId(striping.range().lower()));
  return {GetStoredRange(striping, 0, table_range).lower,
          GetStoredRange(striping, striping.stripe_count() - 1, table_range).upper};
}

uint32_t GetStripeIndex(std::string_view stored_key) {
  return ReadBigEndian<uint16_t>(stored_key, kStripePrefixBytes - sizeof(uint16_t));
}

uint32_t ChooseStripe(const wire::Striping& striping, std::string_view key) {
  return HashChunk(striping, FindChunk(striping, key));
}

std::optional<std::vector<uint32_t>> ChooseStripes(const wire::Striping& striping,
                                                   std::string_view lower, std::string_view upper) {
  const Chunk first = FindChunk(striping, lower);
  const Chunk last = FindChunk(striping, upper);
  if (first.head != last.head || last.number - first.number >= kMaxEnumeratedChunks) {
    return std::nullopt;
  }
  std::vector<uint32_t> stripes;
  for (uint64_t offset = 0; offset <= last.number - first.number; ++offset) {
    stripes.push_back(HashChunk(striping, {first.head, first.number + offset}));
  }
  std::ranges::sort(stripes);
  stripes.erase(std::ranges::unique(stripes).begin(), stripes.end());
  return stripes;
}

void AppendStoredKey(const wire::Striping& striping, uint32_t stripe, std::string_view key,
                     std::string& output) {
  const uint32_t table_id = GetTableId(striping.range().lower());
  const bool is_table_end = GetTableId(key) != table_id;
  AppendBigEndian(table_id | kStripedTableBit, output);
  AppendBigEndian(striping.id(), output);
  AppendBigEndian(static_cast<uint16_t>(stripe + (is_table_end ? 1 : 0)), output);
  if (!is_table_end) output += key.substr(kTableIdBytes);
}

KeyRange GetStoredRange(const wire::Striping& striping, uint32_t stripe, const KeyRange& range) {
  KeyRange stored_range{.upper = ""};
  AppendStoredKey(striping, stripe, range.lower, stored_range.lower);
  AppendStoredKey(striping, stripe, range.upper, stored_range.upper);
  return stored_range;
}

KeyRange GetTableKeys(const KeyRange& stored_range) {
  KeyRange range{.upper = ""};
  AppendTableKey(stored_range.lower, range.lower);
  if (IsStripedKey(stored_range.upper) && stored_range.upper.size() == kStripePrefixBytes) {
    range.upper = GetTableRange(GetTableId(range.lower)).upper;
  } else {
    AppendTableKey(stored_range.upper, range.upper);
  }
  return range;
}

std::vector<KeyRange> Layout::Interval::GetStoredRanges() const {
  if (striping == nullptr) return {range};
  std::vector<KeyRange> ranges;
  ranges.reserve(striping->stripe_count());
  for (uint32_t stripe = 0; stripe < striping->stripe_count(); ++stripe) {
    ranges.push_back(GetStoredRange(*striping, stripe, range));
  }
  return ranges;
}

std::vector<wire::Striping>::const_iterator Layout::FindNextStriping(std::string_view key) const {
  return std::ranges::partition_point(
      stripings_, [key](const wire::Striping& other) { return other.range().upper() <= key; });
}

const wire::Striping* Layout::FindStriping(std::string_view key) const {
  const auto striping = FindNextStriping(key);
  return striping != stripings_.end() && striping->range().lower() <= key ? &*striping : nullptr;
}

std::vector<Layout::Interval> Layout::SplitRange(const KeyRange& range) const {
  std::vector<Interval> intervals;
  KeyRange remaining = range;
  for (auto striping = FindNextStriping(range.lower);
       !remaining.IsEmpty() && striping != stripings_.end() &&
       striping->range().lower() < range.upper;
       ++striping) {
    KeyRange striped = FromWire(striping->range()).Intersect(remaining);
    if (remaining.lower < striped.lower) intervals.push_back({{remaining.lower, striped.lower}});
    remaining.lower = striped.upper;
    intervals.push_back({std::move(striped), &*striping});
  }
  if (!remaining.IsEmpty()) intervals.push_back({std::move(remaining)});
  return intervals;
}

RangeSet Layout::GetStoredRanges(const KeyRange& range) const {
  RangeSet stored_ranges;
  for (const Interval& interval : SplitRange(range)) {
    for (const KeyRange& stored : interval.GetStoredRanges()) stored_ranges.Add(stored);
  }
  return stored_ranges;
}

std::string Layout::GetStoredKey(std::string_view key) const {
  const wire::Striping* striping = FindStriping(key);
  if (striping == nullptr) return std::string(key);
  std::string stored_key;
  AppendStoredKey(*striping, ChooseStripe(*striping, key), key, stored_key);
  return stored_key;
}

void Layout::SetStriping(const wire::Striping& striping) {
  const KeyRange range = FromWire(striping.range());
  auto first = stripings_.begin() + (FindNextStriping(range.lower) - stripings_.cbegin());
  const auto last = std::ranges::partition_point(
      stripings_, [&](const wire::Striping& other) { return other.range().lower() < range.upper; });
  std::vector<wire::Striping> replacements;
  if (first < last && first->range().lower() < range.lower) {
    replacements.emplace_back(*first).mutable_range()->set_upper(range.lower);
  }
  if (striping.stripe_count() != 0) replacements.push_back(striping);
  if (first < last && (last - 1)->range().upper() > range.upper) {
    if (range.upper.size() >= kTableIdBytes) {
      replacements.emplace_back(*(last - 1)).mutable_range()->set_lower(range.upper);
    } else if (striping.stripe_count() != 0) {
      // Stored changes may end at a part of the next table's id, such as 00 00 01 for table 255.
      // No key lies between that and the table's end.
      replacements.back().mutable_range()->set_upper((last - 1)->range().upper());
    }
  }
  stripings_.insert_range(stripings_.erase(first, last), replacements);
}

}  // namespace buftree
