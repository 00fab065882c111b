#pragma once

#include <atomic>
#include <cstdint>
#include <map>
#include <memory>
#include <mutex>
#include <optional>
#include <string>
#include <vector>

#include "base/runtime.h"
#include "io/file_system.h"
#include "sim_runtime/file_image.h"
#include "sim_runtime/random.h"

namespace buftree {

// An in-memory disk that outlives the processes that use it, and must outlive its open files. It
// needs no Simulator, is thread-safe, and aborts on misaligned I/O.
class SimulatedFileSystem final : public FileSystem {
 public:
  using Snapshot = std::map<std::string, FileImage>;

  explicit SimulatedFileSystem(uint64_t seed = 0) : random_(seed) {}

  Result<std::shared_ptr<File>> CreateFile(const std::string& name) override;
  Result<std::shared_ptr<File>> OpenFile(const std::string& name) override;
  Status RenameFile(const std::string& old_name, const std::string& new_name) override;
  Status RemoveFile(const std::string& name) override;
  Result<std::vector<std::string>> ListFiles() override;
  Status SyncDirectory() override;
  Result<DiskSpace> GetDiskSpace() override;
  IoCounters GetCounters() const override;

  // Each of these four calls ends one life of the process: files opened before it fail from then
  // on, and an interruption or a pending sync failure is cleared.

  // Keeps unsynced changes, which a later power loss may still drop.
  void CrashProcess();
  // Keeps a random subset of the unsynced pages. Drops the unsynced directory operations: all of
  // them, or all from a random one on.
  void LosePower();
  // Returns the disk to `snapshot`, as if power had been lost when it was taken.
  void RestoreSnapshot(const Snapshot& snapshot);
  void Wipe() { RestoreSnapshot({}); }

  Snapshot TakeSnapshot() const;

  // Stops a process between two calls of one blocking work item: `operation_count` more mutating
  // calls succeed, the next one calls `on_interrupt`, and that and all later calls fail.
  // `on_interrupt` typically kills the runtime. It must not use the file system.
  void InterruptAfter(uint64_t operation_count, Callback on_interrupt = [] {});
  bool IsInterrupted() const;

  // The next File::Sync fails, and drops a random subset of that file's unsynced pages.
  void FailNextSync();

  // A write or allocation that would exceed `capacity_bytes` returns a disk-full error.
  void SetCapacity(uint64_t capacity_bytes);
  // Like SetCapacity, but GetDiskSpace does not show `quota_bytes`.
  void SetQuota(uint64_t quota_bytes);
  // CreateFile then removes the old file and returns a disk-full error, as on a full XFS.
  void RefuseNewFiles();
  uint64_t GetUsedBytes() const;
  uint64_t GetSyncCount() const;

  // REQUIRES: the file `name` has a byte at `offset`.
  void FlipBit(const std::string& name, uint64_t offset, int bit_index = 0);
  // Flips one bit of written data in a file whose name starts with `name_prefix`. Returns false if
  // there is no such data.
  bool FlipRandomBit(const std::string& name_prefix = "");

  // Makes reads of the file `name` return an I/O error. The fault follows the file through renames,
  // restarts and snapshots; a new file of that name is free of it. REQUIRES: the file exists.
  void FailReads(const std::string& name, const ReadFault& fault = {});
  // Fails `failure_count` reads of one page of written data, chosen as by FlipRandomBit, until
  // the page is written again.
  bool FailReadsOfRandomPage(const std::string& name_prefix = "",
                             uint64_t failure_count = ReadFault().failure_count);
  void ClearReadFaults();
  // While set, every read of every file fails, also after a restart.
  void SetUnreadable(bool is_unreadable) { is_unreadable_ = is_unreadable; }

  // While the disk is hung, blocking work that uses it does not complete, in every runtime that has
  // it as SimulatedRuntimeOptions::disk. Its writes may still take effect. A hang outlasts a
  // restart of the process, but calls made outside Runtime::RunBlocking, as at start-up, are not
  // delayed.
  void SetHung(bool is_hung);
  bool IsHung() const { return is_hung_; }
  // Counts the calls that may block: all but GetDiskSpace and GetCounters.
  uint64_t GetBlockingCallCount() const { return blocking_call_count_; }

 private:
  class Handle;
  using Directory = std::map<std::string, std::shared_ptr<FileImage>>;
  // Applied atomically. A null image removes the name.
  using DirectoryOperation = Directory;

  static void ApplyOperation(const DirectoryOperation& operation, Directory& directory);

  // These require `mutex_`.
  Status CheckNotInterrupted() const;
  Status BeginMutation();
  Status CheckFileExists(const std::string& name) const;
  Status CheckSpace(uint64_t size) const;
  uint64_t CountUsedBytes() const;
  void ChangeDirectory(DirectoryOperation operation);
  void EndProcess();
  void DropUnsyncedPages();
  // Returns null if no file whose name starts with `name_prefix` has written data.
  FileImage* PickFileWithData(const std::string& name_prefix);

  mutable std::mutex mutex_;
  SeededRandom random_;
  Directory directory_;
  Directory durable_directory_;
  std::vector<DirectoryOperation> unsynced_operations_;
  uint64_t process_generation_ = 0;
  uint64_t capacity_bytes_ = uint64_t{1} << 40;
  uint64_t quota_bytes_ = UINT64_MAX;
  bool refuses_new_files_ = false;
  std::optional<uint64_t> operations_until_interrupt_;
  Callback on_interrupt_;
  bool is_interrupted_ = false;
  bool fails_next_sync_ = false;
  uint64_t sync_count_ = 0;
  IoCounters counters_;
  std::atomic<bool> is_unreadable_ = false;
  std::atomic<bool> is_hung_ = false;
  // The value of `blocking_call_count_` when the hang began.
  std::atomic<uint64_t> completed_call_count_ = 0;
  mutable std::atomic<uint64_t> blocking_call_count_ = 0;
};

}  // namespace buftree
