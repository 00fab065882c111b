#include "record/segment.h"

#include <algorithm>
#include <format>
#include <fstream>
#include <iterator>

#include "block/entry_sort.h"
#include "record/arrow_helpers.h"
#include "record/payment_entries.h"

namespace buftree {
namespace {

// Keys share a prefix, repeat, and are prefixes of each other.
std::string GenerateUpdates(size_t entry_count, size_t prefix_bytes, size_t max_suffix_bytes,
                            std::mt19937_64& random) {
  std::string packed;
  for (Stamp stamp = 10; stamp < 10 + entry_count; ++stamp) {
    const std::string key =
        std::string(prefix_bytes, 'p') + GenerateBytes(random() % (max_suffix_bytes + 1), random);
    AppendEntry({key, GenerateBytes(random() % 20, random), stamp, EntryKind::kInsert}, packed);
  }
  return packed;
}

Result<std::string> DecodeAll(std::string_view contents, Stamp first_stamp) {
  std::string entries;
  ARROW_RETURN_NOT_OK(DecodeSegment(contents, first_stamp, entries));
  return entries;
}

void ExpectSortedSegment(const std::string& packed) {
  std::vector<Entry> entries;
  for (const Entry entry : EntryRange(packed)) entries.push_back(entry);
  std::ranges::sort(entries, IsOrderedBefore);
  std::string expected;
  for (Entry entry : entries) {
    entry.stamp += 1'000;
    AppendEntry(entry, expected);
  }
  const Segment segment = BuildSegment(packed, 3);
  EXPECT_TRUE(*DecodeAll(ViewBytes(segment.contents), 1'000) == expected);
  EXPECT_EQ(segment.packed_bytes, packed.size());
  EXPECT_EQ(segment.end_op_index, 10 + entries.size());
  EXPECT_TRUE(segment.has_inserts);
  EXPECT_FALSE(segment.holds_queries);
  ASSERT_EQ(segment.key_samples.size(), std::min<size_t>(3, entries.size()));
  // Each sample lies in its own equal part of the bytes.
  std::vector<std::string_view> keys_by_byte;
  for (const Entry& entry : entries) {
    keys_by_byte.insert(keys_by_byte.end(), GetPackedSize(entry), entry.key);
  }
  const size_t sample_count = segment.key_samples.size();
  for (size_t index = 0; index < sample_count; ++index) {
    EXPECT_GE(segment.key_samples[index], keys_by_byte[index * packed.size() / sample_count]);
    EXPECT_LE(segment.key_samples[index],
              keys_by_byte[((index + 1) * packed.size() - 1) / sample_count]);
  }
}

TEST(SegmentTest, SamplesFollowTheBytesOfLargeEntries) {
  std::string packed;
  AppendEntry({"large", std::string(100'000, 'v'), 0, EntryKind::kInsert}, packed);
  for (Stamp stamp = 1; stamp < 100; ++stamp) {
    AppendEntry({std::to_string(stamp), "", stamp, EntryKind::kInsert}, packed);
  }
  EXPECT_GE(std::ranges::count(BuildSegment(packed, 32).key_samples, "large"), 31);
}

// The fixtures are the contents of BuildSegment at each version of the block format.
TEST(SegmentTest, DecodesEveryBlockVersion) {
  for (const auto& [name, packed] :
       {std::pair{"payments", MakePayments(300)}, std::pair{"three_payments", MakePayments(3)},
        std::pair{"queries", MakeNumberQueries(300)}}) {
    std::string expected;
    for (const uint32_t offset : SortEntryOffsets(packed))
      AppendEntry(ReadEntry(&packed[offset]), expected);
    for (const int version : {1, 2}) {
      std::ifstream file(std::format("{}/version{}_{}.segment", FIXTURE_DIRECTORY, version, name));
      const std::string contents(std::istreambuf_iterator<char>(file), {});
      EXPECT_TRUE(*DecodeAll(contents, 0) == expected) << name << " of version " << version;
    }
  }
}

TEST(SegmentTest, SortsLikeAComparisonSort) {
  std::mt19937_64 random(1);
  for (const size_t entry_count : {1, 25, 300, 20'000}) {
    for (const size_t prefix_bytes : {0, 4, 8, 100}) {
      for (const size_t max_suffix_bytes : {0, 2, 9, 30}) {
        ExpectSortedSegment(GenerateUpdates(entry_count, prefix_bytes, max_suffix_bytes, random));
      }
    }
  }
}

TEST(SegmentTest, SortsKeysThatDifferOnlyInLength) {
  std::string packed;
  for (Stamp stamp = 10; stamp < 1'010; ++stamp) {
    AppendEntry({std::string(stamp * 7 % 29, '\0'), "", stamp, EntryKind::kInsert}, packed);
  }
  ExpectSortedSegment(packed);
}

TEST(SegmentTest, DetectsEveryTruncationAndBitFlip) {
  std::mt19937_64 random(2);
  const std::string contents =
      BuildSegment(GenerateUpdates(50, 4, 9, random), 0).contents->ToString();
  for (size_t offset = 0; offset < contents.size(); ++offset) {
    std::string damaged = contents;
    damaged[offset] = static_cast<char>(damaged[offset] ^ (1 << offset % 8));
    EXPECT_TRUE(IsCorruption(DecodeAll(damaged, 0).status()));
    EXPECT_TRUE(IsCorruption(DecodeAll(contents.substr(0, offset), 0).status()));
  }
}

TEST(SegmentTest, DescribesQueriesAndDeletes) {
  std::string queries;
  AppendEntry({"b", "", 1, EntryKind::kLookup}, queries);
  AppendEntry({"d", EncodeRangeValue({"g"}), 2, EntryKind::kRange}, queries);
  EXPECT_TRUE(BuildSegment(queries, 0).holds_queries);
  EXPECT_TRUE(TouchesRanges(queries, RangeSet({"b", "c"})));
  EXPECT_TRUE(TouchesRanges(queries, RangeSet({"e", "f"})));
  for (const KeyRange& range : {KeyRange{"a", "b"}, KeyRange{"c", "d"}, KeyRange{"g", "z"}}) {
    EXPECT_FALSE(TouchesRanges(queries, RangeSet(range)));
  }
  std::string deletes;
  AppendEntry({"b", "", 1, EntryKind::kDelete}, deletes);
  EXPECT_FALSE(BuildSegment(deletes, 0).has_inserts);
}

TEST(EntryTest, ValidationRejectsMalformedEntries) {
  std::string packed;
  AppendEntry({"key", "value", 1, EntryKind::kInsert}, packed);
  EXPECT_TRUE(ValidateEntries(packed + packed).ok());
  for (size_t size = 1; size < packed.size(); ++size) {
    EXPECT_TRUE(IsCorruption(ValidateEntries(packed + packed.substr(0, size))));
  }
  for (const int kind : {1, 2, 3, 5, 6}) {
    packed[offsetof(EntryHeader, kind)] = static_cast<char>(kind);
    EXPECT_TRUE(IsCorruption(ValidateEntries(packed))) << kind;
  }
}

}  // namespace
}  // namespace buftree
