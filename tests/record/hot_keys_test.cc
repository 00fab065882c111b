#include "record/hot_keys.h"

#include <algorithm>
#include <format>
#include <map>
#include <random>
#include <set>
#include <string>

#include <gtest/gtest.h>

#include "block/range_tombstone.h"
#include "record/segment.h"

namespace buftree {
namespace {

std::set<Stamp> ListKeptStamps(std::string_view updates, const InterleavedQueries& queries) {
  const Segment segment = BuildSegment(updates, 0, queries);
  std::string packed;
  EXPECT_TRUE(DecodeSegment(ViewBytes(segment.contents), 0, packed).ok());
  EXPECT_EQ(segment.packed_bytes, packed.size());
  std::set<Stamp> stamps;
  for (const Entry entry : EntryRange(packed)) stamps.insert(entry.stamp);
  EXPECT_EQ(segment.end_op_index, *stamps.rbegin() + 1);
  return stamps;
}

TEST(HotKeysTest, KeepsOnlyTheVersionsThatAreRead) {
  std::string updates;
  std::string queries;
  for (Stamp stamp = 0; stamp < 100; ++stamp) {
    if (stamp == 30 || stamp == 40) {
      AppendEntry({stamp == 30 ? "hot" : "other", "", stamp, EntryKind::kLookup}, queries);
    } else if (stamp == 50 || stamp == 60) {
      const std::string value = EncodeRangeValue({stamp == 50 ? "i" : "hot", kNoLimit});
      AppendEntry({"a", value, stamp, EntryKind::kRange}, queries);
    } else {
      AppendEntry({"hot", "value", stamp, EntryKind::kInsert}, updates);
    }
  }
  EXPECT_EQ(ListKeptStamps(updates, {queries}), (std::set<Stamp>{29, 49, 99}));
  // The queries before stamp 2 are unknown.
  EXPECT_EQ(ListKeptStamps(updates, {queries, 2}), (std::set<Stamp>{0, 1, 29, 49, 99}));
}

TEST(HotKeysTest, KeepsRangeTombstonesThatStartAtAHotKey) {
  std::string updates;
  for (Stamp stamp = 0; stamp < 100; ++stamp) {
    if (stamp == 20 || stamp == 99) {
      RangeTombstone{{"hot", "i"}, stamp, ColumnBound{{1}, "a"}}.AppendTo(updates);
    } else {
      AppendEntry({"hot", "value", stamp, EntryKind::kInsert}, updates);
    }
  }
  EXPECT_EQ(ListKeptStamps(updates, {}), (std::set<Stamp>{20, 98, 99}));
}

TEST(HotKeysTest, KeepsTheVersionBelowAPatch) {
  std::string updates;
  for (Stamp stamp = 0; stamp < 100; ++stamp) {
    AppendEntry({"hot", "value", stamp, stamp == 40 ? EntryKind::kInsert : EntryKind::kUpdate},
                updates);
  }
  EXPECT_EQ(ListKeptStamps(updates, {}), (std::set<Stamp>{40, 99}));
}

TEST(HotKeysTest, EveryQueryAndTheNextBatchSeeTheSameVersions) {
  for (uint64_t seed = 0; seed < 200; ++seed) {
    std::mt19937_64 random(seed);
    const uint64_t key_count = 1 + (random() % 40);
    const auto draw_key = [&] { return std::format("{:02}", random() % key_count); };
    std::string updates;
    std::string queries;
    std::map<std::string, Stamp> latest_stamps;
    std::set<Stamp> read_stamps;
    constexpr Stamp kOperationCount = 1500;
    for (Stamp stamp = 0; stamp < kOperationCount; ++stamp) {
      const std::string key = draw_key();
      const uint64_t choice = random() % 100;
      if (choice < 90) {
        AppendEntry({key, "", stamp, choice < 30 ? EntryKind::kDelete : EntryKind::kInsert},
                    updates);
        latest_stamps[key] = stamp;
        continue;
      }
      const bool is_range = choice == 99;
      const std::string upper = is_range ? draw_key() : key + '\0';
      const std::string value = is_range ? EncodeRangeValue({upper, kNoLimit}) : "";
      AppendEntry({key, value, stamp, is_range ? EntryKind::kRange : EntryKind::kLookup}, queries);
      for (const auto& [other, latest] : latest_stamps) {
        if (key <= other && other < upper) read_stamps.insert(latest);
      }
    }
    for (const auto& [key, latest] : latest_stamps) read_stamps.insert(latest);
    const std::set<Stamp> kept_stamps = ListKeptStamps(updates, {queries});
    ASSERT_TRUE(std::ranges::includes(kept_stamps, read_stamps)) << "seed " << seed;
    ASSERT_LT(kept_stamps.size(), kOperationCount / 2);
  }
}

}  // namespace
}  // namespace buftree
