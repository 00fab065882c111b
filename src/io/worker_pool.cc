#include "io/worker_pool.h"

#include <utility>

namespace buftree {

void WorkerPool::Submit(Job job) {
  std::unique_lock lock(mutex_);
  if (is_joining_) return;
  if (idle_workers_.empty()) {
    lock.unlock();
    Worker& worker = workers_.emplace_back();
    worker.job = std::move(job);
    worker.thread = std::thread([this, &worker] { RunJobs(worker); });
    return;
  }
  Worker& worker = *idle_workers_.back();
  idle_workers_.pop_back();
  worker.job = std::move(job);
  lock.unlock();
  worker.job_assigned.notify_one();
}

void WorkerPool::Join() {
  std::unique_lock lock(mutex_);
  is_joining_ = true;
  lock.unlock();
  for (Worker& worker : workers_) worker.job_assigned.notify_one();
  for (Worker& worker : workers_) worker.thread.join();
  idle_workers_.clear();
  workers_.clear();
}

void WorkerPool::RunJobs(Worker& worker) {
  std::unique_lock lock(mutex_);
  while (true) {
    worker.job_assigned.wait(lock, [&] { return is_joining_ || worker.job != nullptr; });
    if (is_joining_) return;
    Job job = std::exchange(worker.job, nullptr);
    lock.unlock();
    Callback report_end = std::exchange(job, nullptr)();
    lock.lock();
    idle_workers_.push_back(&worker);
    lock.unlock();
    std::exchange(report_end, nullptr)();
    lock.lock();
  }
}

}  // namespace buftree
