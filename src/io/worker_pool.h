#pragma once

#include <condition_variable>
#include <functional>
#include <list>
#include <mutex>
#include <thread>
#include <vector>

#include "base/runtime.h"

namespace buftree {

// Runs every job at once: on an idle thread if there is one, otherwise on a new thread. It prefers
// the thread that has been idle for the shortest time, whose caches are still warm.
// Submit and Join are called from one thread at a time.
class WorkerPool {
 public:
  // Returns a callback that reports its end. The thread counts as idle during that, because the
  // receiver often preempts it and submits another job, which should not start another thread.
  using Job = std::move_only_function<Callback()>;

  ~WorkerPool() { Join(); }

  // Drops `job` after Join.
  void Submit(Job job);

  // Waits for the running jobs, and drops those that have not started.
  void Join();

 private:
  struct Worker {
    std::thread thread;
    std::condition_variable job_assigned;
    Job job;  // Guarded by `mutex_`.
  };

  void RunJobs(Worker& worker);

  std::list<Worker> workers_;
  std::mutex mutex_;
  // Guarded by `mutex_`.
  std::vector<Worker*> idle_workers_;
  bool is_joining_ = false;
};

}  // namespace buftree
