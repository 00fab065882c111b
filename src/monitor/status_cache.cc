#include "monitor/status_cache.h"

#include <utility>

namespace buftree {
namespace {

constexpr std::chrono::milliseconds kLifetime(500);
constexpr std::chrono::seconds kFetchTimeout(7);

}  // namespace

Result<nlohmann::json> StatusCache::GetStatus() {
  std::unique_lock lock(mutex_);
  if (Clock::now() < expiry_time_) return status_;
  if (!fetch_deadline_) {
    fetch_deadline_ = Clock::now() + kFetchTimeout;
    changed_.notify_all();
  }
  const Clock::time_point deadline = *fetch_deadline_;
  if (changed_.wait_until(lock, deadline,
                          [this, count = fetch_count_] { return fetch_count_ != count; })) {
    return status_;
  }
  return Status::IOError("the cluster has not answered for ",
                         (Clock::now() - deadline + kFetchTimeout) / std::chrono::seconds(1),
                         " s: no gateway is reachable, or no coordinator is active");
}

void StatusCache::FetchDocuments(const std::stop_token& stop) {
  std::unique_lock lock(mutex_);
  while (changed_.wait(lock, stop, [this] { return fetch_deadline_.has_value(); })) {
    lock.unlock();
    Result<nlohmann::json> status = fetch_status_();
    const Clock::time_point now = Clock::now();
    if (status.ok()) {
      (*status)["monitor_seconds"] = std::chrono::duration<double>(now.time_since_epoch()).count();
    }
    lock.lock();
    status_ = std::move(status);
    expiry_time_ = now + kLifetime;
    fetch_deadline_.reset();
    ++fetch_count_;
    changed_.notify_all();
  }
}

}  // namespace buftree
