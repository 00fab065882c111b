#pragma once

#include <condition_variable>
#include <functional>
#include <memory>
#include <mutex>
#include <thread>
#include <vector>

#include "base/status.h"
#include "os/local_file.h"

namespace buftree {

// Commits the files of one directory on a thread of its own, all waiting files together, so that
// their writers do not wait for the disk. Destruction discards the waiting files. Thread-safe.
class FileCommitter {
 public:
  // Blocks while many files are waiting. Calls `handle_commit` once the file is durable. Returns
  // the first error so far, after which nothing is committed.
  Status AddFile(std::unique_ptr<AtomicFile> file, std::function<void()> handle_commit = nullptr);

  // Waits for every file added so far, and returns the first error.
  Status WaitForCommits();

 private:
  void CommitFiles(const std::stop_token& stop);

  std::mutex mutex_;
  std::condition_variable_any state_changed_;
  std::vector<std::unique_ptr<AtomicFile>> files_;
  std::vector<std::function<void()>> handlers_;
  bool is_committing_ = false;
  Status error_;
  std::jthread thread_{[this](const std::stop_token& stop) { CommitFiles(stop); }};
};

}  // namespace buftree
