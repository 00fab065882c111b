#include "gateway/export_divider.h"

#include <gtest/gtest.h>

namespace buftree {
namespace {

TEST(ExportDividerTest, EndpointSizeIsBoundedHoweverWideTheStriping) {
  EXPECT_EQ(ChooseEndpointBytes(1000 * kGiB, 1000, 1, 256 * kMiB), 128 * kMiB);
  EXPECT_EQ(ChooseEndpointBytes(1000 * kGiB, 1000, 280, 256 * kMiB), 256 * kMiB);
  EXPECT_EQ(ChooseEndpointBytes(1000 * kGiB, 4, 1, 64 * kGiB), 256 * kMiB);
}

TEST(ExportDividerTest, EndpointsOfAVeryLargeTableGrow) {
  EXPECT_EQ(ChooseEndpointBytes(32'768 * kGiB, 64, 1, 256 * kMiB), 4 * kGiB);
}

}  // namespace
}  // namespace buftree
