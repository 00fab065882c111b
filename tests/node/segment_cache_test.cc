#include "node/segment_cache.h"

#include <string>
#include <vector>

#include <gmock/gmock.h>
#include <gtest/gtest.h>

namespace buftree {
namespace {

using testing::ElementsAre;

// The cache has room for three segments. Those from `first_pending_id_` on are pending.
class SegmentCacheTest : public testing::Test {
 protected:
  static Bytes MakeContents() { return MakeBytes(std::string(30 * kKiB, 'x')); }

  std::vector<uint64_t> ListCachedIds() const {
    std::vector<uint64_t> ids;
    for (uint64_t id = 0; id < 10; ++id) {
      if (cache_.FindSegment({id}) != nullptr) ids.push_back(id);
    }
    return ids;
  }

  uint64_t first_pending_id_ = 0;
  SegmentCache cache_{100 * kKiB,
                      [this](SegmentId id) { return id.upload_id >= first_pending_id_; }};
};

TEST_F(SegmentCacheTest, EvictsDeliveredSegmentsFirstAndThenTheNewest) {
  for (uint64_t id = 0; id < 5; ++id) cache_.AddNewSegment({id}, MakeContents());
  EXPECT_THAT(ListCachedIds(), ElementsAre(0, 1, 2));
  first_pending_id_ = 2;
  for (uint64_t id = 5; id < 8; ++id) cache_.AddNewSegment({id}, MakeContents());
  EXPECT_THAT(ListCachedIds(), ElementsAre(2, 5, 6));
}

TEST_F(SegmentCacheTest, KeepsALoadedSegmentUntilItIsDelivered) {
  for (uint64_t id = 5; id < 8; ++id) cache_.AddNewSegment({id}, MakeContents());
  cache_.AddLoadedSegment({0}, MakeContents());
  cache_.AddNewSegment({8}, MakeContents());
  EXPECT_THAT(ListCachedIds(), ElementsAre(0, 5, 6));
  first_pending_id_ = 1;
  cache_.AddLoadedSegment({1}, MakeContents());
  EXPECT_THAT(ListCachedIds(), ElementsAre(1, 5, 6));
}

TEST_F(SegmentCacheTest, PinnedSegmentsEvictOthersAndStayUntilErased) {
  for (uint64_t id = 0; id < 3; ++id) cache_.AddNewSegment({id}, MakeContents());
  for (uint64_t id = 2; id < 5; ++id) EXPECT_TRUE(cache_.PinSegment({id}, MakeContents()));
  EXPECT_TRUE(cache_.PinSegment({4}, MakeContents()));
  EXPECT_FALSE(cache_.PinSegment({5}, MakeContents()));
  cache_.AddNewSegment({4}, MakeContents());
  cache_.AddLoadedSegment({6}, MakeContents());
  EXPECT_THAT(ListCachedIds(), ElementsAre(2, 3, 4));
  cache_.EraseSegment({2});
  EXPECT_TRUE(cache_.PinSegment({5}, MakeContents()));
}

TEST_F(SegmentCacheTest, DropsASegmentAboveItsCapacity) {
  cache_.AddLoadedSegment({0}, MakeBytes(std::string(kMiB, 'x')));
  EXPECT_THAT(ListCachedIds(), ElementsAre());
}

}  // namespace
}  // namespace buftree
