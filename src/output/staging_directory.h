#pragma once

#include <filesystem>
#include <memory>

#include "base/status.h"
#include "os/files.h"

namespace buftree {

// A hidden subdirectory for the unfinished files of one process, which readers of PARENT/* do not
// see. Destruction removes it.
class StagingDirectory {
 public:
  // Also removes those that killed processes have left in `parent`.
  static Result<std::unique_ptr<StagingDirectory>> Create(const std::filesystem::path& parent);

  StagingDirectory(const StagingDirectory&) = delete;
  StagingDirectory& operator=(const StagingDirectory&) = delete;
  ~StagingDirectory();

  const std::filesystem::path& path() const { return path_; }

 private:
  StagingDirectory() = default;

  std::filesystem::path path_;
  Descriptor lock_;
};

}  // namespace buftree
