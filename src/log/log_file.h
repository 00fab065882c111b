#pragma once

#include <atomic>
#include <cstddef>
#include <cstdint>
#include <memory>
#include <optional>
#include <set>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "base/bytes.h"
#include "io/file_system.h"
#include "log/read_window.h"
#include "log/segment_log.h"

namespace buftree {

// One append-only file of the segment log, in the format of docs/internals/log.md. Methods that
// return a Result block. One thread may append while others read.
class LogFile {
 public:
  static constexpr std::string_view kNamePrefix = "log-";
  // The files of format version 1 do not name their cluster.
  static constexpr std::string_view kVersion1NamePrefix = "log-v1-";
  // A file takes no further group once it has this size.
  static constexpr uint64_t kFullBytes = 16 * kMiB;
  static constexpr size_t kMaxContentsBytes = 64 * kMiB;

  struct Segment {
    SegmentId id;
    Bytes contents;
  };

  struct Record {
    SegmentId id;
    // Of the record's header.
    uint64_t offset;
    // Of the contents.
    uint32_t size;
    uint64_t checksum;
  };

  struct Scan {
    std::vector<Record> records;
    SegmentOrigin origin;
    // The file may hold further records, which a later process may be able to read.
    bool has_read_error = false;
  };

  // Creates a file and syncs the directory. `salt` is random. It is part of the name and seeds the
  // header checksums, so that bytes inside a segment never pass for a header.
  static Result<std::unique_ptr<LogFile>> Create(FileSystem& file_system, bool holds_queries,
                                                 uint64_t cluster_id, uint64_t salt);

  // Opens a file of an earlier process for reading, and syncs it.
  static Result<std::unique_ptr<LogFile>> Open(FileSystem& file_system, const std::string& name);

  LogFile(std::string name, uint64_t cluster_id, uint64_t salt, std::shared_ptr<File> file,
          uint64_t size);

  // Writes one group, starting at a new page, and syncs it. Returns a record for each segment.
  // `available_bytes` is the free space of the disk.
  // REQUIRES: the file comes from Create, and no earlier call has failed.
  Result<std::vector<Record>> AppendGroup(std::span<const Segment> segments,
                                          const SegmentOrigin& origin, uint64_t available_bytes);

  // Ends a full file with an index of `records`, so that recovery reads nothing else of it. The
  // index is not synced: a file without a valid one is scanned.
  // REQUIRES: the file has kFullBytes; no AppendGroup has failed; none of `records` is freed before
  // the call returns.
  Status AppendIndex(std::span<const Record> records, const SegmentOrigin& origin);

  // Returns the records of the file's index. Without one, returns those that have a valid header
  // and cannot be torn. Blocks.
  Scan RecoverRecords(ReadWindow& window);

  // Returns the verified contents, a corruption error, or the error of the read.
  Result<Bytes> ReadRecord(const Record& record, ReadWindow& window) const;

  // Frees pages of `removed_records`, such that recovery finds each of them whole or not at all.
  // `kept_offsets` are those of all records that are still needed. Blocks.
  Status FreeRecords(std::vector<Record> removed_records, const std::set<uint64_t>& kept_offsets);

  static uint64_t ComputeChecksum(std::string_view contents);

  const std::string& name() const { return name_; }
  bool HoldsQueries() const { return name_.contains("queries"); }
  uint64_t GetSyncedBytes() const { return synced_bytes_; }
  uint64_t GetAllocatedBytes() const { return allocated_bytes_; }

 private:
  // Returns nothing if the file has no valid index.
  Result<std::optional<Scan>> ReadIndex(ReadWindow& window);
  Scan ScanRecords(ReadWindow& window) const;
  Status AllocateThrough(uint64_t end_offset, uint64_t available_bytes);
  // Returns the origin in the last readable one of `records`, and keeps only the segments.
  SegmentOrigin ExtractOrigin(std::vector<Record>& records, ReadWindow& window) const;
  // Returns the header and the contents.
  Result<Bytes> ReadRecordBytes(const Record& record, ReadWindow& window) const;

  const std::string name_;
  const uint64_t cluster_id_;
  const uint64_t salt_;
  const std::shared_ptr<File> file_;
  std::atomic<uint64_t> synced_bytes_;
  std::atomic<uint64_t> allocated_bytes_;
  std::atomic<bool> has_holes_ = false;
  // 0 if the file has never had an index.
  std::atomic<uint64_t> index_offset_ = 0;
  // The file may have an index that FreeRecords cannot find.
  bool is_index_unreadable_ = false;
};

}  // namespace buftree
