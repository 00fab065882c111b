#include "os/local_file.h"

#include <fcntl.h>
#include <sys/inotify.h>
#include <sys/ioctl.h>
#include <unistd.h>

#include <filesystem>

#include "base/status_matchers.h"
#include "os/temporary_directory.h"

namespace buftree {
namespace {

TEST(AnonymousFileTest, NeverHasANameIfTheFileSystemAllowsThat) {
  const TemporaryDirectory directory;
  const int probe = open(directory.path().c_str(), O_TMPFILE | O_RDWR | O_CLOEXEC, 0600);
  const bool supports_unnamed_files = probe >= 0;
  if (supports_unnamed_files) close(probe);

  const int watcher = inotify_init1(IN_CLOEXEC);
  ASSERT_GE(inotify_add_watch(watcher, directory.path().c_str(), IN_CREATE), 0);
  EXPECT_THAT(AnonymousFile::Create(directory.path()), IsOk());
  int event_bytes = 0;
  EXPECT_EQ(ioctl(watcher, FIONREAD, &event_bytes), 0);
  close(watcher);
  EXPECT_EQ(event_bytes == 0, supports_unnamed_files);
  EXPECT_TRUE(std::filesystem::is_empty(directory.path()));
}

}  // namespace
}  // namespace buftree
