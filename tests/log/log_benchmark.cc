// Measures the segment log and the I/O scheduler on a real disk. See docs/internals/log.md.

#include <algorithm>
#include <filesystem>
#include <format>
#include <iostream>
#include <thread>

#include "base/check.h"
#include "io/asio_runtime.h"
#include "io/direct_file_system.h"
#include "log/segment_log.h"

namespace buftree {
namespace {

using namespace std::chrono_literals;

constexpr IoLimits kHdd{32 * kMiB, 200};
constexpr IoLimits kSsd{64 * kMiB, 4000};
// Measurement starts once the burst allowance is spent.
constexpr Duration kWarmUp = 500ms;

struct Scenario {
  std::string name;
  IoLimits limits;
  size_t segment_bytes;
  int client_count;
  // Threads that write 1 MiB at a time with foreground priority.
  int merge_thread_count = 0;
  Duration duration = 8s;
};

double ToSeconds(Duration duration) { return std::chrono::duration<double>(duration).count(); }

Task<> AppendForever(Runtime& runtime, SegmentLog& log, size_t segment_bytes,
                     std::vector<Duration>& latencies) {
  const Bytes contents = MakeBytes(std::string(segment_bytes, 'x'));
  for (SegmentId id{runtime.GenerateRandom()};; ++id.index) {
    const Time start_time = runtime.GetTime();
    const Status status = co_await log.AppendSegment(id, false, contents);
    BUFTREE_CHECK(status.ok());
    latencies.push_back(runtime.GetTime() - start_time);
  }
}

void WriteUntilStopped(const std::stop_token& stop, const std::shared_ptr<File>& file) {
  const AlignedBuffer buffer(kMiB);
  std::ranges::fill(buffer.span(), 'x');
  for (uint64_t offset = 0; !stop.stop_requested(); offset += kMiB) {
    BUFTREE_CHECK(file->Write(offset, buffer.span(), IoPriority::kForeground).ok());
  }
}

void MeasureAppends(const Scenario& scenario, FileSystem& disk) {
  AsioRuntime runtime;
  const auto log = SegmentLog::Open(runtime, disk).ValueOrDie();
  std::vector<std::jthread> merge_threads(scenario.merge_thread_count);
  for (size_t index = 0; index < merge_threads.size(); ++index) {
    merge_threads[index] = std::jthread(WriteUntilStopped, *disk.CreateFile(std::to_string(index)));
  }
  std::vector<Duration> latencies;
  TaskScope scope(runtime);
  for (int index = 0; index < scenario.client_count; ++index) {
    scope.Spawn(AppendForever(runtime, *log, scenario.segment_bytes, latencies));
  }
  IoCounters start;
  IoCounters end;
  runtime.Schedule(kWarmUp, [&] {
    latencies.clear();
    start = disk.GetCounters();
  });
  runtime.Schedule(kWarmUp + scenario.duration, [&] {
    end = disk.GetCounters();
    runtime.Stop();
  });
  runtime.Run();

  std::ranges::sort(latencies);
  const double seconds = ToSeconds(scenario.duration);
  std::cout << std::format(
      "{}: {:.1f} segments/s, p50 {:.1f} ms, p99 {:.1f} ms, disk {:.2f} MiB/s and {:.1f} IOPS",
      scenario.name, latencies.size() / seconds,
      1000 * ToSeconds(latencies.at(latencies.size() / 2)),
      1000 * ToSeconds(latencies.at(latencies.size() * 99 / 100)),
      (end.written_bytes - start.written_bytes) / seconds / kMiB,
      (end.write_count - start.write_count) / seconds);
}

void MeasureRecovery(FileSystem& disk) {
  AsioRuntime runtime;
  const Time start_time = runtime.GetTime();
  const auto log = SegmentLog::Open(runtime, disk).ValueOrDie();
  std::cout << std::format(", recovered {} MiB in {:.2f} s\n", log->GetDiskBytes() / kMiB,
                           ToSeconds(runtime.GetTime() - start_time));
}

void RunScenarios(const std::string& parent_directory) {
  for (const Scenario& scenario : std::vector<Scenario>{
           {"hdd, 100 B, 1 client", kHdd, 100, 1},
           {"hdd, 100 B, 1000 clients", kHdd, 100, 1000},
           {"hdd, 3 MiB, 4 clients", kHdd, 3 * kMiB, 4},
           {"hdd, 100 B, 1 client, 8 merges", kHdd, 100, 1, 8},
           {"hdd, 3 MiB, 1 client, 8 merges", kHdd, 3 * kMiB, 1, 8},
           {"ssd, 3 MiB, 4 clients", kSsd, 3 * kMiB, 4},
           {"no cap, 100 B, 1 client", {}, 100, 1, 0, 2s},
           {"no cap, 3 MiB, 4 clients", {}, 3 * kMiB, 4, 0, 2s},
       }) {
    std::string directory = parent_directory + "/log-benchmark-XXXXXX";
    BUFTREE_CHECK(mkdtemp(directory.data()) != nullptr);
    const auto disk =
        OpenDirectFileSystem(directory, {scenario.limits, scenario.limits}).ValueOrDie();
    MeasureAppends(scenario, *disk);
    MeasureRecovery(*disk);
    std::filesystem::remove_all(directory);
  }
}

}  // namespace
}  // namespace buftree

int main(int argument_count, char** arguments) {
  buftree::RunScenarios(argument_count > 1 ? arguments[1] : ".");
}
