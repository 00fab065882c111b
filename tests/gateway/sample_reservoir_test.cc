#include "gateway/sample_reservoir.h"

#include <algorithm>
#include <string>
#include <vector>

#include <gtest/gtest.h>

namespace buftree {
namespace {

using Keys = std::vector<std::string>;

TEST(SampleReservoirTest, SamplesOfEqualWeightAreKept) {
  SampleReservoir reservoir;
  reservoir.AddSamples({"b", "ccc", "dd"}, 100, 1000);
  reservoir.AddSamples({"a", "b", "e"}, 100, 1000);
  EXPECT_EQ(reservoir.TakeSamples(), (Keys{"b", "ccc", "dd", "a", "b", "e"}));
}

TEST(SampleReservoirTest, SegmentsCountByTheirBytes) {
  SampleReservoir reservoir;
  reservoir.AddSamples(Keys(10, "a"), 9000, 1000);
  reservoir.AddSamples(Keys(90, "b"), 1000, 1000);
  const Keys keys = reservoir.TakeSamples();
  EXPECT_EQ(std::ranges::count(keys, "a"), 90);
  EXPECT_EQ(std::ranges::count(keys, "b"), 10);
}

TEST(SampleReservoirTest, RepeatedLongKeysStayWithinTheLimit) {
  SampleReservoir reservoir;
  reservoir.AddSamples({std::string(100, 'a')}, 1'000'000, 1000);
  reservoir.AddSamples(Keys(900, "b"), 1000, 1000);
  EXPECT_EQ(reservoir.TakeSamples(), Keys(10, std::string(100, 'a')));
}

TEST(SampleReservoirTest, ThinningPrefersNoPositionInTheSegments) {
  constexpr size_t kMaxBytes = 4000;
  SampleReservoir reservoir;
  for (int index = 0; index < 20'000; ++index) {
    reservoir.AddSamples({"a", "b", "c", "d"}, 1000, kMaxBytes);
  }
  const Keys keys = reservoir.TakeSamples();
  EXPECT_GT(keys.size(), kMaxBytes / 4);
  EXPECT_LE(keys.size(), kMaxBytes);
  for (const char* key : {"a", "b", "c", "d"}) {
    EXPECT_NEAR(std::ranges::count(keys, key), keys.size() / 4.0, keys.size() / 25.0) << key;
  }
}

}  // namespace
}  // namespace buftree
