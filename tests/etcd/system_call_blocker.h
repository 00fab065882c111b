#pragma once

#include <linux/filter.h>
#include <linux/seccomp.h>
#include <poll.h>
#include <sys/ioctl.h>
#include <sys/prctl.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <array>
#include <atomic>
#include <chrono>
#include <cstddef>
#include <cstdint>
#include <functional>
#include <thread>

#include "base/check.h"
#include "os/files.h"

namespace buftree {

// Simulates a hung disk: while it blocks, no call of `system_call` returns in the threads and
// processes that `start_children` has started.
class SystemCallBlocker {
 public:
  SystemCallBlocker(uint32_t system_call, const std::function<void()>& start_children) {
    // ThreadSanitizer has missed the synchronization of a std::latch here.
    std::atomic<bool> is_filter_installed = false;
    // Only the descendants of this thread inherit its filter.
    const std::jthread parent([&] {
      listener_ = InstallFilter(system_call);
      is_filter_installed = true;
      start_children();
    });
    while (!is_filter_installed) std::this_thread::yield();
    thread_ = std::jthread(std::bind_front(&SystemCallBlocker::ResumeCalls, this));
  }

  void SetBlocking(bool is_blocking) { is_blocking_ = is_blocking; }

 private:
  static Descriptor InstallFilter(uint32_t system_call) {
    std::array<sock_filter, 4> instructions = {
        {BPF_STMT(BPF_LD | BPF_W | BPF_ABS, offsetof(seccomp_data, nr)),
         BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, system_call, 0, 1),
         BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_USER_NOTIF),
         BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ALLOW)}};
    const sock_fprog program{instructions.size(), instructions.data()};
    BUFTREE_CHECK(prctl(PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0) == 0);
    const auto listener = static_cast<int>(
        syscall(SYS_seccomp, SECCOMP_SET_MODE_FILTER, SECCOMP_FILTER_FLAG_NEW_LISTENER, &program));
    BUFTREE_CHECK(listener >= 0);
    return Descriptor(listener);
  }

  void ResumeCalls(const std::stop_token& stop_token) const {
    while (!stop_token.stop_requested()) {
      std::this_thread::sleep_for(std::chrono::milliseconds(1));
      pollfd event{listener_.get(), POLLIN, 0};
      if (is_blocking_ || poll(&event, 1, 0) != 1 || event.revents != POLLIN) continue;
      // Both calls fail if a signal has interrupted the caller.
      seccomp_notif call{};
      if (ioctl(listener_.get(), SECCOMP_IOCTL_NOTIF_RECV, &call) != 0) continue;
      seccomp_notif_resp response{.id = call.id, .flags = SECCOMP_USER_NOTIF_FLAG_CONTINUE};
      ioctl(listener_.get(), SECCOMP_IOCTL_NOTIF_SEND, &response);
    }
  }

  Descriptor listener_;
  std::atomic<bool> is_blocking_ = false;
  std::jthread thread_;
};

}  // namespace buftree
