#include "output/export_shares.h"

#include <gmock/gmock.h>

namespace buftree {
namespace {

using testing::ElementsAre;

TEST(ExportSharesTest, SharesHaveEqualBytes) {
  const std::vector<uint64_t> byte_counts = {300, 100, 300, 100, 100, 100, 100, 100};
  EXPECT_THAT(AssignShares(byte_counts, 4), ElementsAre(0, 2, 1, 3, 2, 3, 2, 3));
  EXPECT_THAT(AssignConsecutiveShares(byte_counts, 3), ElementsAre(0, 0, 1, 1, 2, 2, 2, 2));
}

TEST(ExportSharesTest, RangesWithoutEstimatesAreDividedByNumber) {
  const std::vector<uint64_t> byte_counts(4);
  EXPECT_THAT(AssignShares(byte_counts, 3), ElementsAre(0, 1, 2, 0));
  EXPECT_THAT(AssignShares(byte_counts, SIZE_MAX), ElementsAre(0, 1, 2, 3));
  EXPECT_THAT(AssignConsecutiveShares(byte_counts, 2), ElementsAre(0, 0, 1, 1));
}

}  // namespace
}  // namespace buftree
