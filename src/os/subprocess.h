#pragma once

#include <chrono>
#include <filesystem>
#include <optional>
#include <string>
#include <vector>

#include "base/runtime.h"
#include "base/status.h"
#include "os/files.h"

namespace buftree {

struct SpawnOptions {
  std::filesystem::path executable;
  // Without the program name.
  std::vector<std::string> arguments;
  // "NAME=value" entries. By default those of the caller.
  std::optional<std::vector<std::string>> environment;
  // Standard output and error are appended to this file. By default both go to the caller's
  // standard error. No other descriptor is inherited.
  std::filesystem::path log_path;
  // The process receives SIGKILL when the calling thread ends.
  bool dies_with_parent = false;
};

// A handle to one process, which no later process with the same pid can be mistaken for.
// Destroying the handle does not end the process.
class ProcessHandle {
 public:
  // Starts a process in a session of its own, so that terminal signals do not reach it.
  static Result<ProcessHandle> Spawn(const SpawnOptions& options);

  // Returns nothing if no process has this pid.
  static std::optional<ProcessHandle> Open(int pid);

  int pid() const { return pid_; }

  // Has no effect once the process has exited.
  void SendSignal(int signal_number) const;

  // Returns whether all threads have exited within `timeout`. Reaps a child of the caller.
  bool WaitForExit(Duration timeout) const;
  bool HasExited() const { return WaitForExit(Duration::zero()); }

  // Sends SIGKILL and waits for the exit.
  void Kill() const;

 private:
  ProcessHandle(int pid, Descriptor descriptor) : pid_(pid), descriptor_(std::move(descriptor)) {}

  int pid_;
  Descriptor descriptor_;
};

// Returns the path of the running binary.
Result<std::filesystem::path> GetOwnExecutable();

}  // namespace buftree
