#include "node/disk_monitor.h"

#include <algorithm>
#include <chrono>
#include <memory>
#include <optional>
#include <string>
#include <tuple>
#include <utility>

#include <spdlog/spdlog.h>

namespace buftree {
namespace {

constexpr Duration kSampleInterval = std::chrono::milliseconds(250);
// Samples are counted, not time, so that a pause of the process is not taken for a hang.
constexpr int kHungSampleCount = 20;
constexpr Duration kProbeInterval = std::chrono::seconds(1);
// An unreadable disk is used again after this many probes in a row have succeeded.
constexpr int kRecoveryProbeCount = 5;

// Returns whether a new page of `filler` bytes can be read back, or nothing if it cannot be
// written, as on a full disk. Direct I/O reads the device even without a sync.
std::optional<bool> ProbeDisk(FileSystem& file_system, char filler) {
  const std::string name = "probe";
  const Result<std::shared_ptr<File>> file = file_system.CreateFile(name);
  if (!file.ok()) return std::nullopt;
  // The next probe replaces a file that is left.
  std::ignore = file_system.RemoveFile(name);
  const AlignedBuffer page(kIoAlignment);
  std::ranges::fill(page.span(), filler);
  if (!(*file)->Write(0, page.span(), IoPriority::kLog).ok()) return std::nullopt;
  std::ranges::fill(page.span(), static_cast<char>(~filler));
  return (*file)->Read(0, page.span(), IoPriority::kLog).ok() &&
         std::ranges::all_of(page.span(), [filler](char byte) { return byte == filler; });
}

}  // namespace

DiskMonitor::DiskMonitor(Runtime& runtime, FileSystem& file_system,
                         std::function<uint64_t()> count_damage, Notifier& changed)
    : runtime_(runtime),
      file_system_(file_system),
      count_damage_(std::move(count_damage)),
      changed_(changed),
      scope_(runtime) {
  scope_.Spawn(WatchCalls());
  scope_.Spawn(WatchDamage());
}

wire::DiskFault DiskMonitor::fault() const {
  if (is_hung_) return wire::DISK_FAULT_HUNG;
  return is_unreadable_ ? wire::DISK_FAULT_UNREADABLE : wire::DISK_FAULT_NONE;
}

Task<> DiskMonitor::WatchCalls() {
  int sample_count = 0;
  for (uint64_t previous_id = 0;;) {
    co_await Sleep(runtime_, kSampleInterval);
    const uint64_t id = file_system_.GetCounters().oldest_call_id;
    const bool is_same_call = std::exchange(previous_id, id) == id && id != 0;
    sample_count = is_same_call ? std::min(sample_count + 1, kHungSampleCount) : 0;
    const bool is_hung = sample_count == kHungSampleCount;
    if (std::exchange(is_hung_, is_hung) == is_hung) continue;
    if (is_hung) {
      spdlog::error("a disk request has not completed for {} s",
                    kHungSampleCount * kSampleInterval / std::chrono::seconds(1));
    } else {
      spdlog::info("the disk completes requests again");
    }
    changed_.NotifyAll();
  }
}

Task<> DiskMonitor::WatchDamage() {
  int success_count = 0;
  // The first probe is at once, so that a node that starts on an unreadable disk is never up.
  for (uint64_t probed_count = 0;; co_await Sleep(runtime_, kProbeInterval)) {
    const uint64_t damage_count = count_damage_();
    if (!is_unreadable_ && damage_count == probed_count) continue;
    const auto filler = static_cast<char>(runtime_.GenerateRandom() | 1);
    const std::optional<bool> is_readable =
        co_await Offload(runtime_, [&] { return ProbeDisk(file_system_, filler); });
    if (!is_readable) continue;
    probed_count = damage_count;
    success_count = *is_readable ? std::min(success_count + 1, kRecoveryProbeCount) : 0;
    const bool is_unreadable =
        !*is_readable || (is_unreadable_ && success_count < kRecoveryProbeCount);
    if (std::exchange(is_unreadable_, is_unreadable) == is_unreadable) continue;
    if (is_unreadable) {
      spdlog::error("the disk cannot read what it has just written");
    } else {
      spdlog::info("the disk is readable again");
    }
    changed_.NotifyAll();
  }
}

}  // namespace buftree
