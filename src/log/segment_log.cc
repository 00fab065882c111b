#include "log/segment_log.h"

#include <algorithm>
#include <array>
#include <chrono>
#include <deque>
#include <map>
#include <ranges>
#include <set>
#include <string>
#include <utility>

#include <spdlog/spdlog.h>

#include "log/log_file.h"
#include "log/log_index.h"
#include "log/log_reader.h"

namespace buftree {
namespace {

// Bounds how long the first segment of a group waits for the others, and what recovery verifies.
constexpr size_t kMaxGroupBytes = 4 * kMiB;
// An empty active file is kept this long, so that light load does not create a file per segment.
constexpr Duration kEmptyFileRetention = std::chrono::seconds(1);

class GroupCommitLog final : public SegmentLog {
 public:
  // Does not call `runtime`, so Open may run on any thread.
  GroupCommitLog(Runtime& runtime, FileSystem& file_system, RecoveredLog recovered)
      : runtime_(runtime),
        file_system_(file_system),
        index_(std::move(recovered.index)),
        recovered_origins_(std::move(recovered.origins)),
        unreadable_files_(std::move(recovered.unreadable_files)),
        damage_count_(unreadable_files_.size()) {
    for (const auto& [id, location] : index_) AddReference(location.file);
    for (const FilePointer& file : unreadable_files_) AddReference(file);
    for (Stream& stream : streams_) scope_.Spawn(RunWriteLoop(stream));
    scope_.Spawn(RunDeleteLoop());
  }

  void SetOrigin(const SegmentOrigin& origin) override { origin_ = origin; }

  const std::vector<SegmentOrigin>& GetRecoveredOrigins() const override {
    return recovered_origins_;
  }

  Task<Status> AppendSegment(SegmentId id, bool holds_queries, Bytes contents) override {
    if (std::cmp_greater(contents->size(), LogFile::kMaxContentsBytes)) {
      co_return Status::Invalid("a segment of ", contents->size(), " bytes exceeds the limit of ",
                                LogFile::kMaxContentsBytes);
    }
    if (HasOtherContents(id, *contents)) {
      co_return Status::Invalid("segment ", id.upload_id, ".", id.index,
                                " is already stored with other contents");
    }
    if (index_.contains(id)) co_return Status::OK();
    if (!pending_appends_.contains(id)) {
      pending_appends_[id] = std::make_shared<PendingAppend>(Notifier(runtime_), contents);
      queued_bytes_ += contents->size();
      Stream& stream = streams_[holds_queries ? 1 : 0];
      stream.queue.push_back({id, std::move(contents)});
      stream.segment_added.NotifyAll();
    }
    const std::shared_ptr<PendingAppend> append = pending_appends_.at(id);
    co_await append->finished.Wait();
    co_return append->status;
  }

  Task<Result<Bytes>> ReadSegment(SegmentId id, IoPriority priority) override {
    BUFTREE_CO_ASSIGN(const SegmentLocation location, FindLocation(id));
    co_return CheckRead(location,
                        co_await readers_[std::to_underlying(priority)].ReadSegment(location));
  }

  Task<Result<Bytes>> VerifySegment(SegmentId id) override {
    BUFTREE_CO_ASSIGN(const SegmentLocation location, FindLocation(id));
    const auto read = [&]() -> Result<Bytes> {
      // A file that was removed from outside stays readable, but a restart would not find it.
      ARROW_RETURN_NOT_OK(file_system_.OpenFile(location.file->name()));
      ReadWindow window(IoPriority::kBackground, IoPurpose::kScrub);
      return location.file->ReadRecord(location.record, window);
    };
    co_return CheckRead(location, co_await Offload(runtime_, read));
  }

  void RemoveSegment(SegmentId id) override {
    EraseLocation(index_, id);
    EraseLocation(damaged_index_, id);
  }

  Task<> PurgeSegments(std::vector<SegmentId> ids) override {
    std::map<std::string, Purge> purges_by_name;
    for (const SegmentId id : ids) {
      const Result<SegmentLocation> location = FindLocation(id);
      // An unreadable file may have needed segments that no index lists.
      if (location.ok() && !std::ranges::contains(unreadable_files_, location->file)) {
        Purge& purge = purges_by_name[location->file->name()];
        purge.file = location->file;
        purge.removed_records.push_back(location->record);
      }
      RemoveSegment(id);
    }
    for (const LogIndex* index : {&index_, &damaged_index_}) {
      for (const SegmentLocation& location : std::views::values(*index)) {
        const auto purge = purges_by_name.find(location.file->name());
        if (purge != purges_by_name.end())
          purge->second.kept_offsets.insert(location.record.offset);
      }
    }
    // A file without a reference is deleted instead.
    std::erase_if(purges_by_name, [this](const auto& entry) {
      return !reference_counts_.contains(entry.second.file);
    });
    // An index that is being written may list the removed records.
    co_await index_written_.WaitUntil(
        [this] { return std::ranges::none_of(streams_, &Stream::is_indexing); });
    for (Purge& purge : std::views::values(purges_by_name)) {
      const Status status = co_await Offload(runtime_, [&] {
        return purge.file->FreeRecords(std::move(purge.removed_records), purge.kept_offsets);
      });
      if (!status.ok() && !IsDiskFull(status)) {
        runtime_.Crash(status);
        co_return;
      }
    }
  }

  Task<> WaitForDeletionOfUpdates() override {
    streams_[0].file_to_seal = streams_[0].active_file;
    std::vector<std::weak_ptr<LogFile>> files(std::from_range,
                                              reference_counts_ | std::views::keys);
    std::erase_if(files, [](const auto& file) { return file.lock()->HoldsQueries(); });
    // The files without a reference are being deleted.
    const uint64_t end_bytes = deleted_bytes_ + deleting_bytes_;
    while (deleted_bytes_ < end_bytes ||
           !std::ranges::all_of(files, &std::weak_ptr<LogFile>::expired)) {
      co_await Sleep(runtime_, kEmptyFileRetention / 5);
    }
  }

  void ReleaseUnreadableFiles() override {
    for (const FilePointer& file : std::exchange(unreadable_files_, {})) ReleaseReference(file);
  }

  std::vector<SegmentId> ListDamagedSegments() const override {
    return std::ranges::to<std::vector>(std::views::keys(damaged_index_));
  }

  uint64_t GetDamageCount() const override { return damage_count_; }

  bool HasSegment(SegmentId id) const override { return index_.contains(id); }

  std::vector<SegmentId> ListSegments() const override {
    return std::ranges::to<std::vector>(std::views::keys(index_));
  }

  size_t GetQueuedBytes() const override { return queued_bytes_; }

  uint64_t GetDiskBytes() const override {
    uint64_t disk_bytes = deleting_bytes_;
    for (const auto& [file, count] : reference_counts_) disk_bytes += file->GetAllocatedBytes();
    return disk_bytes;
  }

 private:
  using FilePointer = std::shared_ptr<LogFile>;
  using Group = std::vector<LogFile::Segment>;

  struct PendingAppend {
    Notifier finished;
    Bytes contents;
    Status status;
  };

  struct Purge {
    FilePointer file;
    std::vector<LogFile::Record> removed_records;
    std::set<uint64_t> kept_offsets;
  };

  // The updates or the queries.
  struct Stream {
    bool holds_queries;
    Notifier segment_added;
    std::deque<LogFile::Segment> queue;
    FilePointer active_file;
    uint64_t started_group_count = 0;
    // Of the latest group.
    SegmentOrigin origin;
    bool is_writing = false;
    bool is_indexing = false;
    // A segment of `active_file` is damaged.
    bool is_damaged = false;
    // It takes no further group.
    std::weak_ptr<LogFile> file_to_seal;
  };

  bool HasOtherContents(SegmentId id, const arrow::Buffer& contents) const {
    if (const auto stored = index_.find(id); stored != index_.end()) {
      return stored->second.record.checksum != LogFile::ComputeChecksum(std::string_view(contents));
    }
    const auto pending = pending_appends_.find(id);
    return pending != pending_appends_.end() && !pending->second->contents->Equals(contents);
  }

  Result<SegmentLocation> FindLocation(SegmentId id) const {
    for (const LogIndex* index : {&index_, &damaged_index_}) {
      if (const auto entry = index->find(id); entry != index->end()) return entry->second;
    }
    return Status::KeyError("segment ", id.upload_id, ".", id.index, " is not in the log");
  }

  void EraseLocation(LogIndex& index, SegmentId id) {
    if (const auto entry = index.extract(id)) ReleaseReference(entry.mapped().file);
  }

  // Marks the segment as damaged if `contents` is an error.
  Result<Bytes> CheckRead(const SegmentLocation& location, Result<Bytes> contents) {
    if (contents.ok()) return contents;
    // During the read, the segment may have been removed and stored again.
    const auto current = index_.find(location.record.id);
    if (current != index_.end() && current->second.file == location.file &&
        current->second.record.offset == location.record.offset) {
      spdlog::error("{}; the segment will be copied again", contents.status().message());
      damaged_index_.insert(index_.extract(current));
      ++damage_count_;
      // The new copy should not share the fault of this file.
      for (Stream& stream : streams_) stream.is_damaged |= stream.active_file == location.file;
    }
    return MakeCorruption(contents.status().message());
  }

  Task<> RunWriteLoop(Stream& stream) {
    while (true) {
      co_await stream.segment_added.WaitUntil([&] { return !stream.queue.empty(); });
      ++stream.started_group_count;
      const Group group = TakeGroup(stream);
      if (stream.is_damaged || stream.active_file == stream.file_to_seal.lock()) {
        SealActiveFile(stream);
      }
      stream.is_writing = true;
      const Status status = co_await WriteGroup(stream, group);
      stream.is_writing = false;
      if (!status.ok() && !IsDiskFull(status)) {
        runtime_.Crash(status);
        co_return;
      }
      // A failed write may leave a torn group, and only the last group of a file may be torn.
      if (!status.ok()) SealActiveFile(stream);
      for (const LogFile::Segment& segment : group) FinishAppend(segment, status);
      if (status.ok() && stream.active_file->GetSyncedBytes() >= LogFile::kFullBytes) {
        co_await SealFullFile(stream);
      }
    }
  }

  Task<> SealFullFile(Stream& stream) {
    const FilePointer file = stream.active_file;
    std::vector<LogFile::Record> records;
    for (const LogIndex* index : {&index_, &damaged_index_}) {
      for (const SegmentLocation& location : std::views::values(*index)) {
        if (location.file == file) records.push_back(location.record);
      }
    }
    std::ranges::sort(records, {}, &LogFile::Record::offset);
    stream.is_writing = stream.is_indexing = true;
    const Status status =
        co_await Offload(runtime_, [&] { return file->AppendIndex(records, stream.origin); });
    stream.is_writing = stream.is_indexing = false;
    index_written_.NotifyAll();
    SealActiveFile(stream);
    if (!status.ok() && !IsDiskFull(status)) runtime_.Crash(status);
  }

  static Group TakeGroup(Stream& stream) {
    Group group;
    for (size_t group_bytes = 0; !stream.queue.empty(); stream.queue.pop_front()) {
      group_bytes += stream.queue.front().contents->size();
      if (!group.empty() && group_bytes > kMaxGroupBytes) break;
      group.push_back(std::move(stream.queue.front()));
    }
    return group;
  }

  Task<Status> WriteGroup(Stream& stream, const Group& group) {
    const SegmentOrigin origin = stream.origin = origin_;
    if (!stream.active_file) {
      const uint64_t salt = runtime_.GenerateRandom();
      const auto create = [&] {
        return LogFile::Create(file_system_, stream.holds_queries, origin.cluster_id, salt);
      };
      BUFTREE_CO_ASSIGN(stream.active_file, co_await Offload(runtime_, create));
      AddReference(stream.active_file);
    }
    const auto append = [&] {
      const DiskSpace space = file_system_.GetDiskSpace().ValueOr(DiskSpace());
      return stream.active_file->AppendGroup(group, origin, space.available_bytes);
    };
    BUFTREE_CO_ASSIGN(const auto records, co_await Offload(runtime_, append));
    for (const LogFile::Record& record : records) {
      index_[record.id] = {stream.active_file, record};
      AddReference(stream.active_file);
      EraseLocation(damaged_index_, record.id);
    }
    co_return Status::OK();
  }

  void FinishAppend(const LogFile::Segment& segment, const Status& status) {
    queued_bytes_ -= segment.contents->size();
    const auto append = std::move(pending_appends_.extract(segment.id).mapped());
    append->status = status;
    append->finished.NotifyAll();
  }

  void SealActiveFile(Stream& stream) {
    stream.is_damaged = false;
    if (stream.active_file) ReleaseReference(std::exchange(stream.active_file, nullptr));
  }

  void AddReference(const FilePointer& file) { ++reference_counts_[file]; }

  void ReleaseReference(const FilePointer& file) {
    const size_t reference_count = --reference_counts_.at(file);
    if (reference_count == 0) {
      reference_counts_.erase(file);
      deleting_bytes_ += file->GetAllocatedBytes();
      obsolete_files_.push_back(file);
      file_obsoleted_.NotifyAll();
    }
    for (Stream& stream : streams_) {
      if (reference_count == 1 && stream.active_file == file && !stream.is_writing) {
        ScheduleSealIfIdle(stream);
      }
    }
  }

  // REQUIRES: the active file holds no segment, and no group is being written.
  void ScheduleSealIfIdle(Stream& stream) {
    runtime_.Schedule(kEmptyFileRetention, [this, &stream, count = stream.started_group_count] {
      if (stream.started_group_count == count) SealActiveFile(stream);
    });
  }

  Task<> RunDeleteLoop() {
    while (true) {
      co_await file_obsoleted_.WaitUntil([this] { return !obsolete_files_.empty(); });
      std::vector<FilePointer> files = std::exchange(obsolete_files_, {});
      const uint64_t file_bytes = deleting_bytes_;
      const Status status =
          co_await Offload(runtime_, [&] { return DeleteFiles(std::move(files)); });
      if (!status.ok()) {
        runtime_.Crash(status);
        co_return;
      }
      deleting_bytes_ -= file_bytes;
      deleted_bytes_ += file_bytes;
    }
  }

  // Blocks. It also closes the files, which is when the file system frees their space.
  Status DeleteFiles(std::vector<FilePointer> files) {
    for (const FilePointer& file : files)
      ARROW_RETURN_NOT_OK(file_system_.RemoveFile(file->name()));
    return file_system_.SyncDirectory();
  }

  Runtime& runtime_;
  FileSystem& file_system_;
  LogIndex index_;
  // Has no id of `index_`.
  LogIndex damaged_index_;
  const std::vector<SegmentOrigin> recovered_origins_;
  SegmentOrigin origin_;
  std::vector<FilePointer> unreadable_files_;
  uint64_t damage_count_;
  // One for each segment of either index in the file, and one while it is active or unreadable.
  std::map<FilePointer, size_t> reference_counts_;

  std::map<SegmentId, std::shared_ptr<PendingAppend>> pending_appends_;
  size_t queued_bytes_ = 0;
  std::array<Stream, 2> streams_{{{false, Notifier(runtime_)}, {true, Notifier(runtime_)}}};
  Notifier index_written_{runtime_};

  // Indexed by IoPriority.
  std::array<LogReader, 4> readers_{{{runtime_, IoPriority::kLog},
                                     {runtime_, IoPriority::kForeground},
                                     {runtime_, IoPriority::kBackground},
                                     {runtime_, IoPriority::kRepair}}};

  std::vector<FilePointer> obsolete_files_;
  uint64_t deleting_bytes_ = 0;
  uint64_t deleted_bytes_ = 0;
  Notifier file_obsoleted_{runtime_};

  TaskScope scope_{runtime_};
};

}  // namespace

Result<std::unique_ptr<SegmentLog>> SegmentLog::Open(Runtime& runtime, FileSystem& file_system) {
  ARROW_ASSIGN_OR_RAISE(RecoveredLog recovered, RecoverLog(file_system));
  return std::make_unique<GroupCommitLog>(runtime, file_system, std::move(recovered));
}

}  // namespace buftree
