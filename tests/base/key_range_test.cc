#include "base/key_range.h"

#include <bitset>

#include <gtest/gtest.h>

#include "sim_runtime/random.h"

namespace buftree {
namespace {

// Bit i of a model stands for the keys in [MakeKey(i), MakeKey(i + 1)).
constexpr size_t kIntervalCount = 12;
using Model = std::bitset<kIntervalCount>;

std::string MakeKey(size_t index) {
  if (index == kIntervalCount) return std::string(kEndKey);
  return index == 0 ? "" : std::string(1, static_cast<char>(index * 20));
}

std::pair<RangeSet, Model> GenerateSet(SeededRandom& random) {
  RangeSet set;
  Model model;
  for (size_t count = random.GenerateBelow(7); count > 0; --count) {
    const size_t lower = random.GenerateBetween(0, kIntervalCount);
    const size_t upper = random.GenerateBetween(0, std::min(lower + 4, kIntervalCount));
    set.Add({MakeKey(lower), MakeKey(upper)});
    for (size_t index = lower; index < upper; ++index) model.set(index);
  }
  return {set, model};
}

void ExpectEqual(const RangeSet& set, const Model& model) {
  std::vector<KeyRange> expected;
  for (size_t index = 0; index < kIntervalCount; ++index) {
    EXPECT_EQ(set.Contains(MakeKey(index)), model[index]);
    bool overlaps = false;
    for (size_t upper = index; upper < kIntervalCount; ++upper) {
      EXPECT_EQ(set.Overlaps(MakeKey(index), MakeKey(upper)), overlaps);
      overlaps |= model[upper];
    }
    if (!model[index]) continue;
    if (index == 0 || !model[index - 1]) expected.push_back({MakeKey(index)});
    expected.back().upper = MakeKey(index + 1);
  }
  EXPECT_EQ(std::vector(set.begin(), set.end()), expected);
}

TEST(RangeSetTest, MatchesABitSet) {
  SeededRandom random(1);
  for (int iteration = 0; iteration < 3000; ++iteration) {
    auto [left, left_model] = GenerateSet(random);
    const auto [right, right_model] = GenerateSet(random);
    ExpectEqual(left, left_model);
    ExpectEqual(left.Intersect(right), left_model & right_model);
    ExpectEqual(left.Subtract(right), left_model & ~right_model);
    left.Add(right);
    ExpectEqual(left, left_model | right_model);
    left.Add(left);
    ExpectEqual(left, left_model | right_model);
  }
}

TEST(KeyRangeTest, UpperBoundIsExclusive) {
  const KeyRange range{"b", "d"};
  EXPECT_TRUE(range.Contains("b"));
  EXPECT_FALSE(range.Contains("d"));
  EXPECT_FALSE(range.Overlaps({"d", "e"}));
  EXPECT_EQ(range.Intersect({"c", "e"}), (KeyRange{"c", "d"}));
}

TEST(FindShortestSeparatorTest, ReturnsTheShortestPrefixAboveLeft) {
  EXPECT_EQ(FindShortestSeparator("abcx", "abdy"), "abd");
  EXPECT_EQ(FindShortestSeparator("ab", "abcd"), "abc");
  EXPECT_EQ(FindShortestSeparator("", "\xf0z"), "\xf0");
}

}  // namespace
}  // namespace buftree
