#pragma once

#include <chrono>
#include <condition_variable>
#include <functional>
#include <mutex>
#include <optional>
#include <thread>

#include <nlohmann/json.hpp>

#include "base/status.h"

namespace buftree {

// Shares status documents among requests, so that any number of viewers cause at most two per
// second. A thread of its own fetches them, because that takes 20 s in an outage. Thread-safe.
class StatusCache {
 public:
  using Fetcher = std::function<Result<nlohmann::json>()>;

  explicit StatusCache(Fetcher fetch_status) : fetch_status_(std::move(fetch_status)) {}

  // Returns a recent document with the further field "monitor_seconds", the time of its arrival. If
  // there is none, returns an error well before Prometheus's default timeout of 10 s.
  Result<nlohmann::json> GetStatus();

 private:
  using Clock = std::chrono::steady_clock;

  void FetchDocuments(const std::stop_token& stop);

  const Fetcher fetch_status_;
  std::mutex mutex_;
  std::condition_variable_any changed_;
  Result<nlohmann::json> status_ = nlohmann::json();
  Clock::time_point expiry_time_;
  // Set while a fetch is requested or running: until when requests wait for it.
  std::optional<Clock::time_point> fetch_deadline_;
  uint64_t fetch_count_ = 0;
  std::jthread thread_{[this](const std::stop_token& stop) { FetchDocuments(stop); }};
};

}  // namespace buftree
