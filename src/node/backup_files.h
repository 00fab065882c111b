#pragma once

#include <cstddef>
#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

#include "base/status.h"
#include "control/state.pb.h"
#include "io/file_system.h"

namespace buftree {

// A node's copy of the control backup: opaque bytes in checksummed records. Two files take turns,
// so the stored backup stays whole until its replacement is durable. Both are allocated ahead,
// because a full disk gets space back only through a checkpoint, which waits for the backup.
// Calls block. A copy of this object describes the same files.
class BackupFiles {
 public:
  // The records of one file.
  struct Backup {
    uint64_t id = 0;
    uint64_t cluster_id = 0;
    // The higher one of the two files is the newer.
    uint64_t generation = 0;
    // Of the last record. Index 0 if that does not end a complete backup.
    wire::LogPosition position;
    uint64_t data_bytes = 0;
    uint64_t file_bytes = 0;
    // Set by Open if the record after the last position is lost.
    bool lacks_end_marker = false;
  };

  struct Part {
    uint64_t backup_id = 0;
    uint64_t cluster_id = 0;
    uint64_t offset = 0;
    std::string_view data;
    // Index 0 unless `data` ends a complete backup.
    wire::LogPosition position;
  };

  struct Record {
    std::string data;
    uint64_t end_offset = 0;
  };

  static constexpr size_t kMaxPartBytes = kMaxIoRequestBytes;

  // Finds the newest complete backup. A torn, damaged or unreadable record ends its file.
  static Result<BackupFiles> Open(FileSystem& file_system);

  // The newest complete backup. Its position has index 0 if there is none.
  const Backup& stored() const { return stored_; }

  // Set if Open found traces of a later backup, which is torn or damaged, and none has replaced it.
  // The index is the highest possible one if a file was unreadable, and 0 if only the end marker is
  // lost.
  const std::optional<wire::LogPosition>& damaged_position() const { return damaged_position_; }

  // Returns whether a part may directly follow the stored backup.
  bool CanExtendStoredBackup() const {
    return extended_ && extended_->data_bytes == stored_.data_bytes;
  }

  bool HasPart(const Part& part) const;

  // Starts a backup at offset 0, or continues it or the stored one. A part with a position is
  // synced, and its backup becomes the stored one. Returns a corruption error if a sync fails.
  Status WritePart(const Part& part);

  // Returns the verified record of the stored backup that starts at `file_offset`.
  Result<Record> ReadRecord(uint64_t file_offset) const;

 private:
  explicit BackupFiles(FileSystem& file_system) : file_system_(&file_system) {}

  Status CreateFiles() const;
  void AllocateFiles(uint64_t first_backup_bytes) const;

  FileSystem* file_system_;
  Backup stored_;
  std::optional<wire::LogPosition> damaged_position_;
  // The stored backup with the parts after its last position, if this process has written it.
  std::optional<Backup> extended_;
  // Its replacement, until that has a position.
  std::optional<Backup> incoming_;
};

}  // namespace buftree
