#pragma once

#include <cstdlib>
#include <filesystem>
#include <fstream>
#include <string>
#include <string_view>

#include <gmock/gmock.h>

#include "base/check.h"
#include "base/status.h"

namespace buftree {

class TemporaryDirectory {
 public:
  TemporaryDirectory() {
    std::string pattern = std::filesystem::temp_directory_path() / "buftree-client-test-XXXXXX";
    BUFTREE_CHECK(mkdtemp(pattern.data()) != nullptr);
    path_ = pattern;
  }
  TemporaryDirectory(const TemporaryDirectory&) = delete;
  TemporaryDirectory& operator=(const TemporaryDirectory&) = delete;
  ~TemporaryDirectory() { std::filesystem::remove_all(path_); }

  // Returns the file's path.
  std::string WriteFile(const std::string& name, std::string_view contents) const {
    std::ofstream(path_ / name, std::ios::binary) << contents;
    return path_ / name;
  }

  const std::filesystem::path& path() const { return path_; }

 private:
  std::filesystem::path path_;
};

MATCHER(IsOk, "") {
  const Status status = arrow::ToStatus(arg);
  *result_listener << status.ToString();
  return status.ok();
}

MATCHER_P(IsInvalidWith, text, "") {
  const Status status = arrow::ToStatus(arg);
  *result_listener << status.ToString();
  return status.IsInvalid() && status.message().contains(text);
}

}  // namespace buftree
