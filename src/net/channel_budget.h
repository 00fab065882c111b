#pragma once

#include <cstddef>
#include <deque>
#include <functional>
#include <utility>

namespace buftree {

// The memory limits of all connections of one channel.
struct ChannelLimits {
  size_t send_bytes_per_peer;
  size_t send_bytes;
  // For frames that are partly received. One frame at a time may exceed it.
  size_t receive_bytes;
};

// Accounts for the memory of one channel.
class ChannelBudget {
 public:
  explicit ChannelBudget(const ChannelLimits& limits) : limits_(limits) {}

  // Returns false if `size` more bytes would exceed a limit.
  bool TryReserveSend(size_t size, size_t peer_queued_bytes) {
    if (peer_queued_bytes + size > limits_.send_bytes_per_peer) return false;
    if (send_bytes_ + size > limits_.send_bytes) return false;
    send_bytes_ += size;
    return true;
  }

  void ReleaseSend(size_t size) { send_bytes_ -= size; }

  // Calls `on_granted`, possibly at once, when `size` bytes are free. Requests are granted in
  // order. `on_granted` returns false to decline the bytes, and must not call this object.
  void ReserveReceive(size_t size, std::function<bool()> on_granted) {
    waiters_.push_back({size, std::move(on_granted)});
    GrantReservations();
  }

  void ReleaseReceive(size_t size) {
    receive_bytes_ -= size;
    GrantReservations();
  }

 private:
  struct Waiter {
    size_t size;
    std::function<bool()> on_granted;
  };

  void GrantReservations() {
    for (; !waiters_.empty(); waiters_.pop_front()) {
      const Waiter& waiter = waiters_.front();
      if (receive_bytes_ > 0 && receive_bytes_ + waiter.size > limits_.receive_bytes) return;
      if (waiter.on_granted()) receive_bytes_ += waiter.size;
    }
  }

  const ChannelLimits limits_;
  size_t send_bytes_ = 0;
  size_t receive_bytes_ = 0;
  std::deque<Waiter> waiters_;
};

}  // namespace buftree
