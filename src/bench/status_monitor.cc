#include "bench/status_monitor.h"

#include <chrono>
#include <stop_token>

#include "bench/clock.h"

namespace buftree::bench {

Result<std::unique_ptr<StatusMonitor>> StatusMonitor::Start(const Client& client) {
  auto monitor = std::make_unique<StatusMonitor>(client);
  ARROW_RETURN_NOT_OK(monitor->TakeSample());
  monitor->thread_ = std::jthread([monitor = monitor.get()](const std::stop_token& stop_token) {
    while (!stop_token.stop_requested()) {
      std::ignore = monitor->TakeSample();
      std::this_thread::sleep_for(std::chrono::milliseconds(500));
    }
  });
  return monitor;
}

Status StatusMonitor::TakeSample() {
  ARROW_ASSIGN_OR_RAISE(const nlohmann::json status, client_.GetStatus());
  const std::scoped_lock lock(mutex_);
  ARROW_RETURN_NOT_OK(accumulator_.AddStatus(status, GetTime()));
  samples_.push_back(accumulator_.snapshot().sample);
  return Status::OK();
}

ClusterSnapshot StatusMonitor::GetSnapshot() const {
  const std::scoped_lock lock(mutex_);
  return accumulator_.snapshot();
}

std::vector<ClusterSample> StatusMonitor::CopySamples() const {
  const std::scoped_lock lock(mutex_);
  return samples_;
}

}  // namespace buftree::bench
