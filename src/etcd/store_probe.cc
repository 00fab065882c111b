#include "etcd/store_probe.h"

#include <chrono>
#include <condition_variable>
#include <functional>
#include <mutex>
#include <utility>

#include <spdlog/spdlog.h>

namespace buftree {
namespace {

constexpr std::chrono::seconds kProbeInterval(1);

}  // namespace

StoreProbe::StoreProbe(EtcdStoreOptions options)
    : thread_(std::bind_front(&StoreProbe::ProbeStore, this), std::move(options)) {}

void StoreProbe::ProbeStore(const std::stop_token& stop_token, EtcdStoreOptions options) {
  options.stop_token = stop_token;
  const auto store = CreateEtcdControlStore(options);
  std::mutex mutex;
  std::unique_lock lock(mutex);
  std::condition_variable_any never_notified;
  for (bool has_failed = false; !stop_token.stop_requested();) {
    const Result<LogHead> head = store->ReadHead();
    has_read_log_ = head.ok() && head->index > 0;
    if (!std::exchange(has_failed, !head.ok()) && !head.ok() && !stop_token.stop_requested()) {
      spdlog::warn("cannot read from --etcd-endpoints: {}", head.status().message());
    }
    never_notified.wait_for(lock, stop_token, kProbeInterval, [] { return false; });
  }
}

}  // namespace buftree
