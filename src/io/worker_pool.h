#pragma once

#include <condition_variable>
#include <cstddef>
#include <deque>
#include <mutex>
#include <thread>
#include <vector>

#include "base/runtime.h"

namespace buftree {

// Runs every job at once: on an idle thread if there is one, otherwise on a new thread.
// Submit and Join are called from one thread at a time.
class WorkerPool {
 public:
  ~WorkerPool() { Join(); }

  // Drops `job` after Join.
  void Submit(Callback job);

  // Waits for the running jobs, and drops those that have not started.
  void Join();

 private:
  void RunJobs();

  std::vector<std::thread> threads_;
  std::mutex mutex_;
  std::condition_variable job_added_;
  // Guarded by `mutex_`.
  std::deque<Callback> jobs_;
  size_t busy_thread_count_ = 0;
  bool is_joining_ = false;
};

}  // namespace buftree
