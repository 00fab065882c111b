#include "os/machine.h"

#include <sched.h>
#include <sys/resource.h>
#include <unistd.h>

#include <algorithm>
#include <ctime>
#include <fstream>
#include <string>

#include <xxhash.h>

namespace buftree {

size_t GetCoreCount() {
  cpu_set_t cores;
  return sched_getaffinity(0, sizeof cores, &cores) == 0 ? CPU_COUNT(&cores) : CPU_SETSIZE;
}

uint64_t GetMemoryLimit(const std::filesystem::path& root_directory) {
  uint64_t limit_bytes = sysconf(_SC_PHYS_PAGES) * sysconf(_SC_PAGESIZE);
  std::ifstream cgroups(root_directory / "proc/self/cgroup");
  // Each line is ID:CONTROLLERS:PATH. The hierarchy of cgroup v2 names no controller.
  for (std::string id, controllers, path; std::getline(cgroups, id, ':') &&
                                          std::getline(cgroups, controllers, ':') &&
                                          std::getline(cgroups, path);) {
    if (!controllers.empty() && !controllers.contains("memory")) continue;
    const char* file_name = controllers.empty() ? "memory.max" : "memory.limit_in_bytes";
    // In a container the mount may be the cgroup itself, and then only the first directory exists.
    std::filesystem::path directory = root_directory / "sys/fs/cgroup" / controllers;
    for (const std::filesystem::path& name : std::filesystem::path(path)) {
      directory /= name.relative_path();
      if (uint64_t bytes = 0; std::ifstream(directory / file_name) >> bytes) {
        limit_bytes = std::min(limit_bytes, bytes);
      }
    }
  }
  return limit_bytes;
}

uint64_t ReadMachineId(const std::filesystem::path& root_directory) {
  constexpr size_t kIdLength = 32;
  std::string id;
  std::ifstream(root_directory / "etc/machine-id") >> id;
  // machine-id(5) asks programs not to publish the id itself.
  return id.size() == kIdLength ? XXH3_64bits(id.data(), id.size()) : 0;
}

double MeasureCpuSlowdown() {
  constexpr double kMaxCpuSeconds = 0.015;
  constexpr double kMaxElapsedSeconds = 0.3;
  const auto read_seconds = [](clockid_t clock) {
    timespec time{};
    clock_gettime(clock, &time);
    return static_cast<double>(time.tv_sec) + (static_cast<double>(time.tv_nsec) / 1e9);
  };
  const double start_seconds = read_seconds(CLOCK_MONOTONIC);
  const double start_cpu_seconds = read_seconds(CLOCK_THREAD_CPUTIME_ID);
  while (true) {
    const double cpu_seconds = read_seconds(CLOCK_THREAD_CPUTIME_ID) - start_cpu_seconds;
    const double elapsed_seconds = read_seconds(CLOCK_MONOTONIC) - start_seconds;
    if (cpu_seconds >= kMaxCpuSeconds || elapsed_seconds >= kMaxElapsedSeconds) {
      // The lower bound is a time slice of the scheduler.
      return std::max(elapsed_seconds / std::max(cpu_seconds, 0.001), 1.0);
    }
  }
}

void RaiseOpenFileLimit() {
  rlimit limit{};
  if (getrlimit(RLIMIT_NOFILE, &limit) != 0) return;
  limit.rlim_cur = limit.rlim_max;
  setrlimit(RLIMIT_NOFILE, &limit);
}

}  // namespace buftree
