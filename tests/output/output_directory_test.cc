#include "output/output_directory.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "os/temporary_directory.h"
#include "output/manifest.h"

namespace buftree {
namespace {

using testing::ElementsAre;

class OutputDirectoryTest : public testing::Test {
 protected:
  void WriteOutput(const std::string& contents) const {
    directory_.WriteFile(part_name_, contents);
    directory_.WriteFile(kManifestName, contents);
  }

  void ExpectOnlyReplacedOutput(const std::string& contents) const {
    EXPECT_THAT(*ListDirectory(directory_.path()), ElementsAre(kReplacedName));
    EXPECT_EQ(ReadWholeFile(replaced_path_ / part_name_).ValueOr(""), contents);
    EXPECT_EQ(ReadWholeFile(replaced_path_ / kManifestName).ValueOr(""), contents);
  }

  const TemporaryDirectory directory_;
  const std::string part_name_ = FormatPartName(0, 0);
  const std::filesystem::path replaced_path_ = directory_.path() / kReplacedName;
};

TEST_F(OutputDirectoryTest, OverwrittenOutputOutlastsFailedReplacements) {
  WriteOutput("first");
  ASSERT_TRUE(ClaimOutputDirectory(directory_.path(), true).ok());
  directory_.WriteFile(part_name_, "unfinished");
  ASSERT_TRUE(ClaimOutputDirectory(directory_.path(), true).ok());
  ExpectOnlyReplacedOutput("first");

  WriteOutput("second");
  ASSERT_TRUE(ClaimOutputDirectory(directory_.path(), true).ok());
  ExpectOnlyReplacedOutput("second");
}

TEST_F(OutputDirectoryTest, InterruptedMoveIsFinished) {
  WriteOutput("first");
  const std::filesystem::path target = directory_.path() / "_replacing";
  std::filesystem::create_directory(target);
  std::filesystem::rename(directory_.path() / kManifestName, target / kManifestName);
  ASSERT_TRUE(ClaimOutputDirectory(directory_.path(), false).ok());
  ExpectOnlyReplacedOutput("first");
}

}  // namespace
}  // namespace buftree
