#include "io/resource_usage.h"

#include <fcntl.h>
#include <unistd.h>

#include <array>
#include <cstdlib>
#include <ctime>
#include <fstream>
#include <string>
#include <tuple>

#include "base/bytes.h"

namespace buftree {

uint64_t MeasureResidentFileBytes() {
  // Opening the file takes several times as long as reading it.
  static const int descriptor = open("/proc/self/statm", O_RDONLY | O_CLOEXEC);
  std::array<char, 128> text{};
  std::ignore = pread(descriptor, text.data(), text.size() - 1, 0);
  char* position = text.data();
  uint64_t page_count = 0;
  // The fields are the mapped, the resident and the file-backed pages.
  for (int field = 0; field < 3; ++field) page_count = std::strtoull(position, &position, 10);
  return page_count * getpagesize();
}

ResourceUsage MeasureResourceUsage() {
  timespec cpu_time{};
  clock_gettime(CLOCK_PROCESS_CPUTIME_ID, &cpu_time);
  ResourceUsage usage;
  usage.cpu_microseconds = cpu_time.tv_sec * 1'000'000 + cpu_time.tv_nsec / 1'000;

  // The peak from getrusage would include the memory of the parent process before exec.
  std::ifstream status("/proc/self/status");
  for (std::string line; std::getline(status, line);) {
    const auto parse_bytes = [&] { return std::stoull(line.substr(line.find(':') + 1)) * kKiB; };
    if (line.starts_with("VmRSS:")) usage.memory_bytes = parse_bytes();
    if (line.starts_with("VmHWM:")) usage.peak_memory_bytes = parse_bytes();
  }
  return usage;
}

}  // namespace buftree
