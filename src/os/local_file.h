#pragma once

#include <cstdint>
#include <filesystem>
#include <memory>
#include <span>

#include <arrow/io/file.h>

#include "base/status.h"

namespace buftree {

// Durably creates `directory` and its parents if necessary, and checks that it is writable. Returns
// Invalid otherwise.
Status PrepareOutputDirectory(const std::filesystem::path& directory);

// A file without a name, which disappears when both of its handles are destroyed.
struct AnonymousFile {
  static Result<AnonymousFile> Create(const std::filesystem::path& directory);

  std::shared_ptr<arrow::io::FileOutputStream> output;
  // Only ReadAt may be used, because both handles share one file position.
  std::shared_ptr<arrow::io::ReadableFile> input;
};

// A file that is either complete or absent: it has a hidden temporary name until Commit, and is
// removed if it is destroyed before. Not thread-safe.
class AtomicFile {
 public:
  static Result<std::unique_ptr<AtomicFile>> Create(const std::filesystem::path& path);

  AtomicFile(const AtomicFile&) = delete;
  AtomicFile& operator=(const AtomicFile&) = delete;
  ~AtomicFile();

  const std::shared_ptr<arrow::io::FileOutputStream>& output() const { return output_; }

  // Replaces the path that a commit gives the file by another on the same file system.
  void SetPath(const std::filesystem::path& path) { path_ = std::filesystem::absolute(path); }

  // Syncs and closes the file, renames it over `path`, and syncs the directory.
  Status Commit();

  // As Commit, but returns false instead of replacing a file, also one that another machine has
  // just created.
  Result<bool> CommitIfAbsent();

  // Commits files of one directory, which is synced once.
  static Status CommitAll(std::span<const std::unique_ptr<AtomicFile>> files);

  // Starts writing the contents to disk without waiting, which shortens a later commit.
  void StartWriteback() const;

 private:
  AtomicFile() = default;

  Status SyncContents();
  Status Rename();

  std::filesystem::path path_;
  std::filesystem::path temporary_path_;
  std::shared_ptr<arrow::io::FileOutputStream> output_;
};

}  // namespace buftree
