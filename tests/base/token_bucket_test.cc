#include "base/token_bucket.h"

#include <chrono>

#include <gtest/gtest.h>

namespace buftree {
namespace {

using std::chrono::seconds;

TEST(TokenBucketTest, OverdraftIsRepaidAtTheRate) {
  TokenBucket credit;
  credit.SetRate(100, seconds(2), seconds(10));
  EXPECT_TRUE(credit.IsAvailable(seconds(10)));
  credit.Consume(300, seconds(50));
  EXPECT_FALSE(credit.IsAvailable(seconds(51)));
  EXPECT_TRUE(credit.IsAvailable(seconds(50) + credit.GetWaitTime(seconds(50))));
  credit.SetRate(0, seconds(2), seconds(60));
  EXPECT_FALSE(credit.IsAvailable(seconds(70)));
  credit.SetRate(kUnlimitedRate, seconds(2), seconds(70));
  EXPECT_TRUE(credit.IsAvailable(seconds(70)));
}

}  // namespace
}  // namespace buftree
