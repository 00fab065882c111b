#pragma once

#include <atomic>
#include <stop_token>
#include <thread>

#include "etcd/etcd_control_store.h"

namespace buftree {

// Reads the head of the control log every second, from a thread of its own. A standby would
// otherwise first contact an external etcd when it has to take over.
class StoreProbe {
 public:
  explicit StoreProbe(EtcdStoreOptions options);

  // Returns whether the latest read has found a log. Thread-safe.
  bool HasReadLog() const { return has_read_log_; }

 private:
  void ProbeStore(const std::stop_token& stop_token, EtcdStoreOptions options);

  std::atomic<bool> has_read_log_ = false;
  std::jthread thread_;
};

}  // namespace buftree
