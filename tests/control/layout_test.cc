#include "control/layout.h"

#include <map>
#include <ranges>
#include <set>
#include <string>

#include <gtest/gtest.h>

#include "block/entry.h"
#include "control/directory.h"
#include "round/sorted_entries.h"
#include "round/stored_entries.h"
#include "sim_runtime/random.h"

namespace buftree {
namespace {

const KeyRange kTable = GetTableRange(255);

// Few and short keys, so that bounds, chunks and the table's ends coincide often.
std::string GenerateKey(SeededRandom& random) {
  std::string key = kTable.lower;
  for (uint64_t size = random.GenerateBetween(1, 3); size > 0; --size) {
    key.push_back("\x00\x01\x02\x80\xff"[random.GenerateBelow(5)]);
  }
  return key;
}

KeyRange GenerateRange(SeededRandom& random) {
  return {random.GenerateBool(0.1) ? kTable.lower : GenerateKey(random),
          random.GenerateBool(0.1) ? kTable.upper : GenerateKey(random)};
}

Layout GenerateLayout(SeededRandom& random) {
  Layout layout;
  for (uint32_t id = 1; id <= 5; ++id) {
    wire::Striping striping;
    striping.set_id(id);
    *striping.mutable_range() = ToWire(GenerateRange(random));
    striping.set_stripe_count(random.GenerateBelow(6));
    striping.set_hashed_bits(random.GenerateBetween(30, 100));
    if (!FromWire(striping.range()).IsEmpty()) layout.SetStriping(striping);
  }
  return layout;
}

TEST(LayoutTest, PartialTableIdLeavesNoStripingWithoutKeys) {
  Layout layout;
  wire::Striping striping;
  striping.set_stripe_count(2);
  for (const KeyRange& range : {kTable, KeyRange{kTable.lower + "m", kTable.upper.substr(0, 3)}}) {
    striping.set_id(striping.id() + 1);
    *striping.mutable_range() = ToWire(range);
    layout.SetStriping(striping);
  }
  ASSERT_EQ(layout.stripings().size(), 2);
  EXPECT_EQ(FromWire(layout.stripings()[1].range()), (KeyRange{kTable.lower + "m", kTable.upper}));
  EXPECT_EQ(layout.GetStoredRanges(kTable),
            layout.GetStoredRanges({kTable.lower, kTable.upper.substr(0, 3)}));
}

TEST(LayoutTest, RangeQueryReadsEachOfItsKeysOnceAndNoOther) {
  for (uint64_t seed = 0; seed < 1000; ++seed) {
    SeededRandom random(seed);
    const Layout layout = GenerateLayout(random);
    const KeyRange range = GenerateRange(random);
    if (range.IsEmpty()) continue;
    std::string query;
    AppendEntry({range.lower, EncodeRangeValue({range.upper}), 1, EntryKind::kRange}, query);
    const std::string stored_queries = ConvertToStoredKeys(query, layout);
    for (int count = 0; count < 50; ++count) {
      const std::string key = GenerateKey(random);
      const std::string stored_key = layout.GetStoredKey(key);
      // The node has nothing but this key.
      const RangeSet assigned({stored_key, stored_key + '\0'});
      std::string slice;
      SortedEntries(stored_queries)
          .AppendSlice(assigned, std::nullopt, kMaxEncodedValueBytes, slice);
      int match_count = 0;
      for (const Entry entry : EntryRange(slice)) {
        const KeyRange stored{std::string(entry.key),
                              std::string(DecodeRangeValue(entry.value).upper)};
        match_count += ResolveRangeQuery(stored, layout, assigned).empty() ? 0 : 1;
      }
      ASSERT_EQ(match_count, range.Contains(key) ? 1 : 0) << "seed " << seed;
    }
  }
}

TEST(LayoutTest, LimitOfEachPieceKeepsTheFirstKeysOfAStripedTable) {
  constexpr size_t kLimit = 5;
  wire::Striping striping;
  striping.set_id(1);
  *striping.mutable_range() = ToWire(kTable);
  striping.set_stripe_count(4);
  striping.set_hashed_bits(40);
  Layout layout;
  layout.SetStriping(striping);
  std::map<std::string, char> suffixes_by_stored_key;
  for (char suffix = 0; suffix < 100; ++suffix) {
    suffixes_by_stored_key[layout.GetStoredKey(kTable.lower + suffix)] = suffix;
  }

  // One node answers all stripes.
  const KeyRange area = GetStripeArea(striping);
  std::set<char> suffixes;
  for (const KeyRange& piece : ResolveRangeQuery(area, layout, RangeSet(area))) {
    const std::ranges::subrange records(suffixes_by_stored_key.lower_bound(piece.lower),
                                        suffixes_by_stored_key.lower_bound(piece.upper));
    suffixes.insert_range(records | std::views::values | std::views::take(kLimit));
  }
  EXPECT_EQ(suffixes | std::views::take(kLimit) | std::ranges::to<std::vector>(),
            (std::vector<char>{0, 1, 2, 3, 4}));
}

TEST(LayoutTest, StoredEntriesAreInOrderAndConvertBack) {
  for (uint64_t seed = 0; seed < 200; ++seed) {
    SeededRandom random(seed);
    const Layout layout = GenerateLayout(random);
    std::set<std::string> keys;
    while (keys.size() < 50) keys.insert(GenerateKey(random));
    std::string packed;
    for (const std::string& key : keys) AppendEntry({key, key, 1}, packed);

    const std::string stored = ConvertToStoredKeys(packed, layout);
    std::string_view previous_key;
    for (const Entry entry : EntryRange(stored)) {
      ASSERT_LT(std::exchange(previous_key, entry.key), entry.key);
      ASSERT_EQ(entry.key, layout.GetStoredKey(entry.value));
    }
    const std::string restored = ConvertToTableKeys(stored);
    for (const Entry entry : EntryRange(restored)) {
      ASSERT_EQ(entry.key, entry.value);
      ASSERT_EQ(keys.erase(std::string(entry.key)), 1);
    }
    EXPECT_TRUE(keys.empty());
  }
}

// Stored data depends on these.
TEST(LayoutTest, StripeOfAKeyNeverChanges) {
  wire::Striping striping;
  striping.set_stripe_count(1000);
  striping.set_hashed_bits(100);
  EXPECT_EQ(ChooseStripe(striping, "merchant 7, time 1"), 63);
  EXPECT_EQ(ChooseStripe(striping, "merchant 7, time 2"), 63);
  striping.set_hashed_bits(20);
  EXPECT_EQ(ChooseStripe(striping, "merchant 7, time 1"), 330);
}

}  // namespace
}  // namespace buftree
