#include "io/worker_pool.h"

#include <utility>

namespace buftree {

void WorkerPool::Submit(Callback job) {
  std::unique_lock lock(mutex_);
  if (is_joining_) return;
  jobs_.push_back(std::move(job));
  const bool needs_thread = busy_thread_count_ + jobs_.size() > threads_.size();
  lock.unlock();
  if (needs_thread) threads_.emplace_back([this] { RunJobs(); });
  job_added_.notify_one();
}

void WorkerPool::Join() {
  std::unique_lock lock(mutex_);
  is_joining_ = true;
  const auto dropped_jobs = std::exchange(jobs_, {});
  lock.unlock();
  job_added_.notify_all();
  for (std::thread& thread : std::exchange(threads_, {})) thread.join();
}

void WorkerPool::RunJobs() {
  std::unique_lock lock(mutex_);
  while (true) {
    job_added_.wait(lock, [this] { return is_joining_ || !jobs_.empty(); });
    if (is_joining_) return;
    Callback job = std::move(jobs_.front());
    jobs_.pop_front();
    ++busy_thread_count_;
    lock.unlock();
    std::exchange(job, nullptr)();
    lock.lock();
    --busy_thread_count_;
  }
}

}  // namespace buftree
