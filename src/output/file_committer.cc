#include "output/file_committer.h"

#include <utility>

namespace buftree {
namespace {

// Each holds a file descriptor.
constexpr size_t kMaxWaitingFileCount = 128;

}  // namespace

Status FileCommitter::AddFile(std::unique_ptr<AtomicFile> file,
                              std::function<void()> handle_commit) {
  std::unique_lock lock(mutex_);
  state_changed_.wait(lock, [&] { return files_.size() < kMaxWaitingFileCount || !error_.ok(); });
  ARROW_RETURN_NOT_OK(error_);
  files_.push_back(std::move(file));
  if (handle_commit) handlers_.push_back(std::move(handle_commit));
  state_changed_.notify_all();
  return Status::OK();
}

Status FileCommitter::WaitForCommits() {
  std::unique_lock lock(mutex_);
  state_changed_.wait(lock, [&] { return (files_.empty() && !is_committing_) || !error_.ok(); });
  return error_;
}

void FileCommitter::CommitFiles(const std::stop_token& stop) {
  std::unique_lock lock(mutex_);
  while (error_.ok() && state_changed_.wait(lock, stop, [&] { return !files_.empty(); }) &&
         !stop.stop_requested()) {
    const auto files = std::exchange(files_, {});
    const auto handlers = std::exchange(handlers_, {});
    is_committing_ = true;
    state_changed_.notify_all();
    lock.unlock();
    const Status status = AtomicFile::CommitAll(files);
    if (status.ok()) {
      for (const auto& handle_commit : handlers) handle_commit();
    }
    lock.lock();
    error_ = status;
    is_committing_ = false;
    state_changed_.notify_all();
  }
}

}  // namespace buftree
