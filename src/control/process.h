#pragma once

#include <cstddef>
#include <cstdint>
#include <functional>
#include <map>
#include <string>
#include <vector>

#include "base/bytes.h"
#include "io/resource_usage.h"

namespace buftree {

// What every process role is started with.
struct ProcessOptions {
  // Unique among the processes of one role. Node ids are small and dense, starting at 0.
  uint32_t id = 0;
  // The failure domain.
  std::string host;
  // See ProcessInfo.
  uint64_t machine_id = 0;
  // The transport addresses of all coordinators, in id order.
  std::vector<std::string> coordinator_addresses;
  size_t memory_bytes = 256 * kMiB;

  // Shown by `status`.
  int64_t pid = 0;
  std::string data_directory;
  std::function<ResourceUsage()> measure_usage = [] { return ResourceUsage{}; };
  // Further counters by name. Each is read on the event loop for every report.
  std::map<std::string, std::function<uint64_t()>> counter_readers;
};

}  // namespace buftree
