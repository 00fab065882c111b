#include "log/erasure_code.h"

#include <bit>
#include <set>
#include <string>

#include <gtest/gtest.h>

namespace buftree {
namespace {

TEST(ErasureCodeTest, AnyDataCountFragmentsRestoreTheSegment) {
  constexpr uint32_t kFragmentCount = 7;
  for (const size_t byte_count : {1, 5, 96, 10'007}) {
    std::string text(byte_count, '\0');
    for (size_t index = 0; index < byte_count; ++index)
      text[index] = static_cast<char>((index * index + 1) % 251);
    const Bytes contents = MakeBytes(text);
    for (uint32_t subset = 1; subset < 1U << kFragmentCount; ++subset) {
      std::map<uint32_t, Bytes> fragments;
      for (uint32_t index = 0; index < kFragmentCount; ++index) {
        if (((subset >> index) & 1) != 0)
          fragments[index] = EncodeFragment(contents, std::popcount(subset), index);
      }
      ASSERT_EQ(ViewBytes(*DecodeFragments(fragments, byte_count)), text) << subset;
    }
  }
}

// The inverses of 2 and 3 in GF(256) with the polynomial 0x11d.
TEST(ErasureCodeTest, ParityHasTheStoredFormat) {
  const Bytes contents = MakeBytes(std::string("\1\0\0\1", 4));
  EXPECT_EQ(ViewBytes(EncodeFragment(contents, 2, 2)), "\x8e\xf4");
  EXPECT_EQ(GetFragmentId({7, 5}, 3, 2), (SegmentId{7, 0x32000005}));
}

TEST(ErasureCodeTest, FragmentOfAnotherSizeIsRefused) {
  EXPECT_FALSE(DecodeFragments({{0, MakeBytes("ab")}, {2, MakeBytes("c")}}, 4).ok());
}

TEST(ErasureCodeTest, FragmentsOfAllCodesHaveDistinctIds) {
  const SegmentId id{7, 19'999};
  std::set<SegmentId> ids = {id};
  for (uint32_t data_count = 1; data_count <= kMaxFragmentCount; ++data_count) {
    for (uint32_t index = 0; index < kMaxFragmentCount; ++index) {
      EXPECT_TRUE(ids.insert(GetFragmentId(id, data_count, index)).second);
      EXPECT_EQ(GetWholeSegmentId(GetFragmentId(id, data_count, index)), id);
    }
  }
}

}  // namespace
}  // namespace buftree
