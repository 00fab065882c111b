#pragma once

#include <cstddef>
#include <cstdint>
#include <filesystem>

namespace buftree {

// Returns how many cores the calling thread may run on, which `taskset` limits.
size_t GetCoreCount();

// Returns the machine's memory in bytes, or the lowest limit of this process's cgroup and its
// ancestors if that is lower. /proc and /sys are read below `root_directory`.
uint64_t GetMemoryLimit(const std::filesystem::path& root_directory = "/");

// Returns a hash of etc/machine-id below `root_directory`, or 0 if that file has no id.
uint64_t ReadMachineId(const std::filesystem::path& root_directory = "/");

// Returns the elapsed time per CPU time of a busy loop on the calling thread: 1 if it has a core to
// itself, and about N if N threads share one. Takes 15 ms of CPU time, or about 300 ms if less.
double MeasureCpuSlowdown();

// Raises the soft limit on open files to the hard limit.
void RaiseOpenFileLimit();

}  // namespace buftree
