#include "flight/json_request.h"

#include <gtest/gtest.h>

#include "base/status_matchers.h"

namespace buftree {
namespace {

// In quadratic time, this would exceed the timeout of the test.
TEST(JsonRequestTest, ParsesALongArrayOfObjects) {
  std::string text = R"({"x": [{})";
  for (int count = 0; count < 2'000'000; ++count) text += ",{}";
  EXPECT_THAT(JsonRequest::Parse(text + "]}")->CheckFields({}), IsInvalidWith("unknown field"));
}

TEST(JsonRequestTest, LimitsTheDepthOutsideStrings) {
  const auto nest = [](size_t depth) { return std::string(depth, '[') + std::string(depth, ']'); };
  EXPECT_THAT(JsonRequest::Parse(R"({"x": )" + nest(7) + "}").status(), IsOk());
  EXPECT_THAT(JsonRequest::Parse(R"({"x": "\")" + nest(20) + "\"}").status(), IsOk());
  EXPECT_THAT(JsonRequest::Parse(R"({"x": "\\", "y": )" + nest(8) + "}"), IsInvalidWith("depth"));
}

}  // namespace
}  // namespace buftree
