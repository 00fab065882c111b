#include "flight/json_request.h"

#include <ctime>

#include <gtest/gtest.h>

#include "base/status_matchers.h"

namespace buftree {
namespace {

// Returns the CPU time that a request of the largest size takes to parse.
std::clock_t MeasureParsing(const std::string& element) {
  std::string text = R"({"x": [)" + element;
  for (int count = 0; count < 170'000; ++count) text += "," + element;
  const std::clock_t start_time = std::clock();
  EXPECT_THAT(JsonRequest::Parse(text + "]}").status(), IsOk());
  return std::clock() - start_time;
}

// The ratio is about 1, and several hundred if the time for objects is quadratic.
TEST(JsonRequestTest, ParsesObjectsInLinearTime) {
  EXPECT_LT(MeasureParsing("{}"), 50 * MeasureParsing("[]"));
}

TEST(JsonRequestTest, LimitsTheDepthOutsideStrings) {
  const auto nest = [](size_t depth) { return std::string(depth, '[') + std::string(depth, ']'); };
  EXPECT_THAT(JsonRequest::Parse(R"({"x": )" + nest(7) + "}").status(), IsOk());
  EXPECT_THAT(JsonRequest::Parse(R"({"x": "\")" + nest(20) + "\"}").status(), IsOk());
  EXPECT_THAT(JsonRequest::Parse(R"({"x": "\\", "y": )" + nest(8) + "}"), IsInvalidWith("depth"));
}

}  // namespace
}  // namespace buftree
