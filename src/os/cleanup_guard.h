#pragma once

#include <functional>
#include <mutex>
#include <thread>
#include <vector>

#include "base/status.h"

namespace buftree {

// Runs cleanup actions, last added first, on destruction or when the process receives SIGINT,
// SIGTERM or a SIGHUP that it does not ignore. After a signal the process then exits with 128 plus
// its number, and a second signal of the same kind kills it at once. At most one guard may exist at
// a time.
class CleanupGuard {
 public:
  CleanupGuard();
  ~CleanupGuard();

  CleanupGuard(const CleanupGuard&) = delete;
  CleanupGuard& operator=(const CleanupGuard&) = delete;

  // Calls `acquire`, and adds `release` even if that fails. A signal is handled only afterwards.
  // `release` may run on another thread while the resource is in use. Its error is printed.
  Status Acquire(const std::function<Status()>& acquire, std::function<Status()> release);

  // Calls `action` unless a signal is being handled, and handles one only afterwards.
  Status RunUninterrupted(const std::function<Status()>& action);

 private:
  // REQUIRES: mutex_ is held.
  void RunActions();

  std::mutex mutex_;
  std::vector<std::function<Status()>> actions_;
  std::thread signal_thread_;
};

}  // namespace buftree
