#include "node/backup_files.h"

#include <algorithm>
#include <cstring>
#include <format>
#include <limits>
#include <memory>
#include <tuple>
#include <utility>
#include <vector>

#include <google/protobuf/util/message_differencer.h>
#include <xxhash.h>

#include "control/backup_size.h"

namespace buftree {
namespace {

constexpr uint64_t kFileCount = 2;

// Stored as it is in memory, which is little-endian and without padding. The data follows, and then
// zeros up to the next multiple of kIoAlignment.
struct RecordHeader {
  // Covers the record's offset, the remaining fields and the data.
  uint64_t checksum;
  uint64_t backup_id;
  uint64_t cluster_id;
  uint64_t generation;
  uint64_t index;
  uint64_t term;
  uint32_t recovery_count;
  uint32_t data_bytes : 31;
  // Set for a record with a position, except by releases before 0.10.0, which wrote no end marker.
  uint32_t has_successor : 1;
};
static_assert(sizeof(RecordHeader) == 56);

struct ParsedRecord {
  RecordHeader header;
  std::string data;
};

// The name has the format version.
std::string GetFileName(uint64_t generation) {
  return std::format("control-backup-v1-{}", generation % kFileCount);
}

uint64_t CountRecordBytes(uint64_t data_bytes) {
  return RoundUpToIoAlignment(sizeof(RecordHeader) + data_bytes);
}

uint64_t ComputeChecksum(const char* record, uint64_t data_bytes, uint64_t file_offset) {
  constexpr size_t kChecksumBytes = sizeof(RecordHeader::checksum);
  return XXH3_64bits_withSeed(record + kChecksumBytes,
                              sizeof(RecordHeader) - kChecksumBytes + data_bytes, file_offset);
}

// Encodes `part` as the next record of `backup`, which is at `file_offset`.
void EncodeRecord(const BackupFiles::Backup& backup, const BackupFiles::Part& part,
                  uint64_t file_offset, char* record) {
  RecordHeader header{.checksum = 0,
                      .backup_id = backup.id,
                      .cluster_id = backup.cluster_id,
                      .generation = backup.generation,
                      .index = part.position.index(),
                      .term = part.position.term(),
                      .recovery_count = part.position.recovery_count(),
                      .data_bytes = static_cast<uint32_t>(part.data.size()),
                      .has_successor = part.position.index() != 0};
  std::memcpy(record, &header, sizeof(header));
  std::ranges::copy(part.data, record + sizeof(header));
  header.checksum = ComputeChecksum(record, part.data.size(), file_offset);
  std::memcpy(record, &header, sizeof(header));
}

// An empty record follows, which the next one overwrites. It proves that no later one is lost.
AlignedBuffer EncodeRecordWithEndMarker(const BackupFiles::Backup& backup,
                                        const BackupFiles::Part& part) {
  const uint64_t record_bytes = CountRecordBytes(part.data.size());
  AlignedBuffer records(record_bytes + CountRecordBytes(0));
  std::ranges::fill(records.span(), 0);
  EncodeRecord(backup, part, backup.file_bytes, records.data());
  EncodeRecord(backup, {}, backup.file_bytes + record_bytes, records.data() + record_bytes);
  return records;
}

Result<ParsedRecord> ParseRecord(File& file, uint64_t file_offset) {
  AlignedBuffer record(kIoAlignment);
  ARROW_RETURN_NOT_OK(file.Read(file_offset, record.span(), IoPriority::kForeground));
  RecordHeader header{};
  std::memcpy(&header, record.data(), sizeof(header));
  if (header.data_bytes <= BackupFiles::kMaxPartBytes) {
    if (CountRecordBytes(header.data_bytes) > record.size()) {
      record = AlignedBuffer(CountRecordBytes(header.data_bytes));
      ARROW_RETURN_NOT_OK(file.Read(file_offset, record.span(), IoPriority::kForeground));
    }
    if (header.checksum == ComputeChecksum(record.data(), header.data_bytes, file_offset)) {
      return ParsedRecord{header, std::string(record.data() + sizeof(header), header.data_bytes)};
    }
  }
  return MakeCorruption("the control backup is damaged at offset ", file_offset);
}

wire::LogPosition GetPosition(const RecordHeader& header) {
  wire::LogPosition position;
  position.set_index(header.index);
  position.set_term(header.term);
  position.set_recovery_count(header.recovery_count);
  return position;
}

// Returns the records of `file` up to the last one with a position.
BackupFiles::Backup ScanFile(File& file) {
  BackupFiles::Backup complete;
  for (BackupFiles::Backup backup;;) {
    const Result<ParsedRecord> record = ParseRecord(file, backup.file_bytes);
    // The records of an earlier backup may follow the last one.
    if (!record.ok() || (backup.file_bytes > 0 && record->header.backup_id != backup.id)) break;
    const RecordHeader& header = record->header;
    backup.id = header.backup_id;
    backup.cluster_id = header.cluster_id;
    backup.generation = header.generation;
    backup.position = GetPosition(header);
    backup.data_bytes += header.data_bytes;
    backup.file_bytes += CountRecordBytes(header.data_bytes);
    if (header.index != 0) complete = backup;
    complete.lacks_end_marker = header.has_successor != 0;
  }
  return complete;
}

// Raises `position` to that of each header in `file`, valid or not, that is not older than
// `stored`.
Status RaiseToWrittenPositions(File& file, const BackupFiles::Backup& stored,
                               wire::LogPosition& position) {
  ARROW_ASSIGN_OR_RAISE(const uint64_t file_bytes, file.GetSize());
  for (uint64_t offset = 0; offset + kIoAlignment <= file_bytes;) {
    const AlignedBuffer pages(std::min<uint64_t>(
        kMaxIoRequestBytes, (file_bytes - offset) / kIoAlignment * kIoAlignment));
    ARROW_RETURN_NOT_OK(file.Read(offset, pages.span(), IoPriority::kForeground));
    offset += pages.size();
    for (size_t page_offset = 0; page_offset < pages.size(); page_offset += kIoAlignment) {
      RecordHeader header{};
      std::memcpy(&header, pages.data() + page_offset, sizeof(header));
      // One of the two tests holds after damage to a single field.
      const bool is_header =
          stored.generation == 0 || header.backup_id == stored.id ||
          (header.cluster_id == stored.cluster_id && header.generation >= stored.generation);
      if (is_header && std::tuple(header.recovery_count, header.index) >
                           std::tuple(position.recovery_count(), position.index())) {
        position = GetPosition(header);
      }
    }
  }
  return Status::OK();
}

Status ReportAsCorruption(const Status& sync_status) {
  if (sync_status.ok()) return sync_status;
  return MakeCorruption("cannot sync the control backup: ", sync_status.message());
}

// Makes the records in the file of `generation` end at `file_offset`.
Status EraseRecord(FileSystem& file_system, uint64_t generation, uint64_t file_offset) {
  ARROW_ASSIGN_OR_RAISE(const auto file, file_system.OpenFile(GetFileName(generation)));
  const AlignedBuffer zeros(kIoAlignment);
  std::ranges::fill(zeros.span(), 0);
  ARROW_RETURN_NOT_OK(file->Write(file_offset, zeros.span(), IoPriority::kLog));
  return ReportAsCorruption(file->Sync());
}

}  // namespace

Result<BackupFiles> BackupFiles::Open(FileSystem& file_system) {
  BackupFiles files(file_system);
  ARROW_ASSIGN_OR_RAISE(const std::vector<std::string> names, file_system.ListFiles());
  std::vector<std::shared_ptr<File>> opened_files;
  for (uint64_t index = 0; index < kFileCount; ++index) {
    if (!std::ranges::contains(names, GetFileName(index))) continue;
    ARROW_ASSIGN_OR_RAISE(auto opened_file, file_system.OpenFile(GetFileName(index)));
    File& file = *opened_files.emplace_back(std::move(opened_file));
    Backup backup = ScanFile(file);
    if (backup.generation <= files.stored_.generation) continue;
    // A killed process may not have synced it, and the other file is overwritten next.
    ARROW_RETURN_NOT_OK(file.Sync());
    files.stored_ = std::move(backup);
  }
  wire::LogPosition position = files.stored_.position;
  for (const auto& file : opened_files) {
    if (!RaiseToWrittenPositions(*file, files.stored_, position).ok()) {
      position.set_recovery_count(std::numeric_limits<uint32_t>::max());
      position.set_index(std::numeric_limits<uint64_t>::max());
    }
  }
  if (position.index() != files.stored_.position.index()) {
    files.damaged_position_ = position;
  } else if (files.stored_.lacks_end_marker) {
    files.damaged_position_.emplace();
  }
  return files;
}

bool BackupFiles::HasPart(const Part& part) const {
  // Coordinators of two terms may send different extensions for one offset.
  if (part.position.index() != 0) {
    return stored_.id == part.backup_id &&
           google::protobuf::util::MessageDifferencer::Equals(stored_.position, part.position);
  }
  const auto has_part = [&](const std::optional<Backup>& backup) {
    return backup && backup->id == part.backup_id &&
           part.offset + part.data.size() <= backup->data_bytes;
  };
  return has_part(extended_) || has_part(incoming_);
}

Status BackupFiles::CreateFiles() const {
  ARROW_ASSIGN_OR_RAISE(const std::vector<std::string> names, file_system_->ListFiles());
  for (uint64_t index = 0; index < kFileCount; ++index) {
    if (std::ranges::contains(names, GetFileName(index))) continue;
    ARROW_RETURN_NOT_OK(file_system_->CreateFile(GetFileName(index)));
  }
  return ReportAsCorruption(file_system_->SyncDirectory());
}

void BackupFiles::AllocateFiles(uint64_t first_backup_bytes) const {
  for (uint64_t index = 0; index < kFileCount; ++index) {
    // Without the space, a later write fails and the coordinator chooses another node.
    if (const auto file = file_system_->OpenFile(GetFileName(index)); file.ok()) {
      std::ignore = (*file)->Allocate(GetMaxBackupBytes(first_backup_bytes) + CountRecordBytes(0));
    }
  }
}

Status BackupFiles::WritePart(const Part& part) {
  if (part.data.size() > kMaxPartBytes) {
    return Status::Invalid("a part of the control backup has ", part.data.size(), " bytes");
  }
  if (part.offset == 0) {
    ARROW_RETURN_NOT_OK(CreateFiles());
    incoming_ = {
        .id = part.backup_id, .cluster_id = part.cluster_id, .generation = stored_.generation + 1};
  }
  std::optional<Backup>& target =
      incoming_ && incoming_->id == part.backup_id ? incoming_ : extended_;
  if (!target || target->id != part.backup_id || target->data_bytes != part.offset) {
    return Status::Invalid("the control backup has no part that ends at offset ", part.offset);
  }
  Backup& backup = *target;
  ARROW_ASSIGN_OR_RAISE(const auto file, file_system_->OpenFile(GetFileName(backup.generation)));
  const AlignedBuffer records = EncodeRecordWithEndMarker(backup, part);
  ARROW_RETURN_NOT_OK(file->Write(backup.file_bytes, records.span(), IoPriority::kLog));
  if (part.position.index() != 0) ARROW_RETURN_NOT_OK(ReportAsCorruption(file->Sync()));
  if (part.position.index() != 0 && stored_.generation == 0) {
    // The other file may have been unreadable at Open, and have a higher generation.
    ARROW_RETURN_NOT_OK(EraseRecord(*file_system_, backup.generation + 1, 0));
  } else if (part.position.index() != 0 && stored_.generation != backup.generation) {
    // The replaced backup loses its end marker, so that it cannot pass for the latest one.
    const Status status = EraseRecord(*file_system_, stored_.generation, stored_.file_bytes);
    if (!IsDiskFull(status)) ARROW_RETURN_NOT_OK(status);
  }
  backup.position = part.position;
  backup.data_bytes += part.data.size();
  backup.file_bytes += CountRecordBytes(part.data.size());
  if (part.position.index() == 0) return Status::OK();
  const bool is_replacement = stored_.generation != backup.generation;
  stored_ = backup;
  damaged_position_.reset();
  if (is_replacement) {
    AllocateFiles(stored_.file_bytes);
    extended_ = std::exchange(incoming_, std::nullopt);
  }
  return Status::OK();
}

Result<BackupFiles::Record> BackupFiles::ReadRecord(uint64_t file_offset) const {
  if (file_offset % kIoAlignment != 0 || file_offset >= stored_.file_bytes) {
    return Status::Invalid("the control backup has no record at offset ", file_offset);
  }
  ARROW_ASSIGN_OR_RAISE(const auto file, file_system_->OpenFile(GetFileName(stored_.generation)));
  ARROW_ASSIGN_OR_RAISE(ParsedRecord record, ParseRecord(*file, file_offset));
  if (record.header.backup_id != stored_.id) {
    return MakeCorruption("the control backup has a stale record at offset ", file_offset);
  }
  return Record{std::move(record.data), file_offset + CountRecordBytes(record.header.data_bytes)};
}

}  // namespace buftree
