#include "console/command.h"

#include <vector>

#include "base/bytes.h"
#include "base/status_matchers.h"

namespace buftree {
namespace {

int RunExample(const Status& outcome, std::vector<const char*> arguments) {
  CLI::App app;
  uint64_t bytes = 0;
  CLI::App& command = AddCommand(app, "run", "", "buftree run", [&] { return outcome; });
  AddSizeOption(command, "--memory", bytes, "");
  arguments.insert(arguments.begin(), {"buftree", "run"});
  return RunCommandLine(app, static_cast<int>(arguments.size()), arguments.data());
}

TEST(CommandTest, MapsOutcomesToExitCodes) {
  EXPECT_EQ(RunExample(Status::OK(), {}), 0);
  EXPECT_EQ(RunExample(Status::IOError("x"), {}), 1);
  EXPECT_EQ(RunExample(Status::Invalid("x"), {}), 2);
  EXPECT_EQ(RunExample(MakeRefusal("x"), {}), 3);
  EXPECT_EQ(RunExample(MakeUnknownOutcome("x"), {}), 4);
}

TEST(CommandTest, UsageErrorsAndHelpDoNotRunTheAction) {
  EXPECT_EQ(RunExample(MakeRefusal("x"), {"--memory", "much"}), 2);
  EXPECT_EQ(RunExample(MakeRefusal("x"), {"--unknown"}), 2);
  EXPECT_EQ(RunExample(MakeRefusal("x"), {"--help"}), 0);
}

TEST(CommandTest, ParsesSizesAndDurations) {
  EXPECT_EQ(ParseByteSize("256MiB").ValueOrDie(), 256 * kMiB);
  EXPECT_EQ(ParseByteSize("1.5 gib").ValueOrDie(), 3 * kGiB / 2);
  EXPECT_EQ(ParseByteSize("10MB").ValueOrDie(), 10'000'000U);
  EXPECT_EQ(ParseDuration("250ms").ValueOrDie(), std::chrono::milliseconds(250));
  EXPECT_EQ(ParseDuration("90").ValueOrDie(), std::chrono::seconds(90));
  for (const char* text : {"", "-1", "MiB", "1XB", "nan", "inf", "99999999999TiB"}) {
    EXPECT_THAT(ParseByteSize(text), IsInvalidWith("is not a size")) << text;
  }
}

}  // namespace
}  // namespace buftree
