#include "os/cleanup_guard.h"

#include <semaphore.h>
#include <unistd.h>

#include <array>
#include <atomic>
#include <csignal>
#include <cstdlib>
#include <print>

namespace buftree {
namespace {

constexpr std::array kSignals = {SIGINT, SIGTERM, SIGHUP};

// A handler is used instead of sigwait(), because child processes would inherit a signal mask.
sem_t wake_semaphore;
std::atomic<int> received_signal = 0;

void HandleSignal(int signal_number) {
  received_signal = signal_number;
  sem_post(&wake_semaphore);
}

void SetSignalHandlers(void (*handler)(int)) {
  struct sigaction action{};
  action.sa_handler = handler;
  action.sa_flags = SA_RESETHAND | SA_RESTART;
  for (const int signal_number : kSignals) {
    struct sigaction current{};
    sigaction(signal_number, nullptr, &current);
    // nohup ignores SIGHUP so that the process survives its terminal.
    if (signal_number == SIGHUP && current.sa_handler == SIG_IGN) continue;
    sigaction(signal_number, &action, nullptr);
  }
}

// Never returns after a signal, because the signal thread then ends the process. The mutex alone
// would let the caller proceed until that thread is scheduled.
std::unique_lock<std::mutex> LockUnlessSignaled(std::mutex& mutex) {
  std::unique_lock lock(mutex);
  if (received_signal == 0) return lock;
  lock.unlock();
  while (true) pause();
}

}  // namespace

CleanupGuard::CleanupGuard() {
  sem_init(&wake_semaphore, 0, 0);
  SetSignalHandlers(HandleSignal);
  signal_thread_ = std::thread([this] {
    while (sem_wait(&wake_semaphore) != 0) continue;
    if (received_signal == 0) return;
    // The lock is never released, so the interrupted thread cannot exit in mid-cleanup.
    mutex_.lock();
    RunActions();
    std::_Exit(128 + received_signal);
  });
}

CleanupGuard::~CleanupGuard() {
  {
    const std::scoped_lock lock(mutex_);
    RunActions();
  }
  SetSignalHandlers(SIG_DFL);
  sem_post(&wake_semaphore);
  signal_thread_.join();
}

Status CleanupGuard::Acquire(const std::function<Status()>& acquire,
                             std::function<Status()> release) {
  const auto lock = LockUnlessSignaled(mutex_);
  actions_.push_back(std::move(release));
  return acquire();
}

Status CleanupGuard::RunUninterrupted(const std::function<Status()>& action) {
  const auto lock = LockUnlessSignaled(mutex_);
  return action();
}

void CleanupGuard::RunActions() {
  for (; !actions_.empty(); actions_.pop_back()) {
    const Status status = actions_.back()();
    if (!status.ok()) std::println(stderr, "cleanup failed: {}", status.message());
  }
}

}  // namespace buftree
