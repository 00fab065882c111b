#pragma once

#include <cstdint>
#include <functional>

#include "base/task.h"
#include "control/calls.pb.h"
#include "io/file_system.h"

namespace buftree {

// Finds out that the whole disk has failed, while the process still runs.
//
// The disk is hung while one call of the file system has been running for several seconds. Waiting
// for the disk caps does not count. It is unreadable if, after damage has been found, a page that
// has just been written cannot be read back.
class DiskMonitor {
 public:
  // `count_damage` returns a number that grows with each finding of damage. `changed` is notified
  // when fault() changes.
  DiskMonitor(Runtime& runtime, FileSystem& file_system, std::function<uint64_t()> count_damage,
              Notifier& changed);

  wire::DiskFault fault() const;

 private:
  Task<> WatchCalls();
  Task<> WatchDamage();

  Runtime& runtime_;
  FileSystem& file_system_;
  const std::function<uint64_t()> count_damage_;
  Notifier& changed_;
  bool is_hung_ = false;
  bool is_unreadable_ = false;
  TaskScope scope_;
};

}  // namespace buftree
