#include "log/log_file.h"

#include <algorithm>
#include <bit>
#include <charconv>
#include <cstring>
#include <format>
#include <optional>
#include <ranges>
#include <utility>

// Inlining compiles the hash for this build's vector instructions.
#define XXH_INLINE_ALL
#include <xxhash.h>

namespace buftree {
namespace {

constexpr int kFormatVersion = 2;
constexpr size_t kFieldDigitCount = 16;
// The record that ends each group from version 2 on. Its contents are a SegmentOrigin.
constexpr SegmentId kOriginId = {UINT64_MAX, UINT32_MAX};
static_assert(sizeof(SegmentOrigin) == 32);
// The record that ends a full file. Its contents are an IndexEntry for each segment, zeros up to
// the end of a page, and an IndexTrailer.
constexpr SegmentId kIndexId = {UINT64_MAX, UINT32_MAX - 1};
constexpr uint64_t kRecordAlignment = 8;
// Recovery reads all unused space, so little is allocated ahead.
constexpr uint64_t kAllocationStepBytes = kMiB;
// A step takes at most this fraction of the free space, which admission has promised to flushes.
constexpr uint64_t kAllocationStepDivisor = 64;
// Recovery skips the rest of a file after this many unreadable pages, each of which may take the
// disk seconds.
constexpr int kMaxUnreadablePages = 64;

// Stored as it is in memory, which is little-endian and without padding.
struct RecordHeader {
  // Covers the remaining fields, the file's salt and the header's offset. Never zero.
  uint64_t checksum;
  uint64_t contents_checksum;
  // The start of this record's group. All earlier bytes were synced before it was written.
  uint64_t group_offset;
  uint64_t upload_id;
  uint32_t index;
  uint32_t size;
};
static_assert(sizeof(RecordHeader) == 40);

struct IndexEntry {
  uint64_t offset;
  uint64_t contents_checksum;
  uint64_t upload_id;
  uint32_t index;
  uint32_t size;
};
static_assert(sizeof(IndexEntry) == 32);

struct IndexTrailer {
  SegmentOrigin origin;
  uint64_t entry_count = 0;
  // Of the index's header.
  uint64_t offset = 0;
};
static_assert(sizeof(IndexTrailer) == 48);

uint64_t RoundUp(uint64_t value, uint64_t step) { return (value + step - 1) / step * step; }

uint64_t CountRecordBytes(uint64_t contents_size) {
  return RoundUp(sizeof(RecordHeader) + contents_size, kRecordAlignment);
}

struct NameFields {
  // 0 in version 1.
  uint64_t cluster_id = 0;
  uint64_t salt = 0;
};

std::string FormatName(int version, bool holds_queries, const NameFields& fields) {
  return std::format("{}v{}-{}-{}{:016x}", LogFile::kNamePrefix, version,
                     holds_queries ? "queries" : "updates",
                     version == 1 ? "" : std::format("{:016x}-", fields.cluster_id), fields.salt);
}

Result<NameFields> ParseName(const std::string& name) {
  // Parses the hexadecimal field that starts `distance` characters before the end.
  const auto parse_field = [&](size_t distance) {
    uint64_t value = 0;
    const char* const end = name.data() + name.size();
    std::from_chars(end - std::min(name.size(), distance), end, value, 16);
    return value;
  };
  const int version = name.starts_with(LogFile::kVersion1NamePrefix) ? 1 : kFormatVersion;
  const NameFields fields{version == 1 ? 0 : parse_field((2 * kFieldDigitCount) + 1),
                          parse_field(kFieldDigitCount)};
  if (name == FormatName(version, false, fields) || name == FormatName(version, true, fields)) {
    return fields;
  }
  return Status::NotImplemented("file ", name, " is not a log file of format version 1 or ",
                                kFormatVersion);
}

uint64_t ComputeHeaderChecksum(const RecordHeader& header, uint64_t salt, uint64_t offset) {
  RecordHeader covered = header;
  covered.checksum = offset;
  return XXH3_64bits_withSeed(&covered, sizeof(covered), salt) | 1;
}

// REQUIRES: `bytes` has at least the size of a header.
std::optional<RecordHeader> ParseHeader(std::string_view bytes, uint64_t salt, uint64_t offset) {
  RecordHeader header{};
  std::memcpy(&header, bytes.data(), sizeof(header));
  if (header.checksum == 0 || header.checksum != ComputeHeaderChecksum(header, salt, offset)) {
    return std::nullopt;
  }
  return header;
}

// Returns the next offset after `offset` at which a header may start.
uint64_t FindNextHeaderOffset(ReadWindow& window, const ReadWindow::Source& source,
                              uint64_t offset) {
  static constexpr char kZeros[kIoAlignment] = {};
  const size_t size = kIoAlignment - offset % kIoAlignment;
  const std::string_view rest_of_page = window.Read(source, offset, size).ValueOr("");
  return offset + (rest_of_page == std::string_view(kZeros, size) ? size : kRecordAlignment);
}

// Writes a known number of consecutive bytes in requests of the largest size.
class GroupWriter {
 public:
  GroupWriter(File& file, uint64_t offset, uint64_t total_bytes)
      : file_(file), offset_(offset), buffer_(std::min(total_bytes, kMaxIoRequestBytes)) {}

  Status AppendBytes(std::string_view bytes) {
    while (!bytes.empty()) {
      const size_t size = bytes.copy(buffer_.data() + used_bytes_, buffer_.size() - used_bytes_);
      bytes.remove_prefix(size);
      used_bytes_ += size;
      if (used_bytes_ == buffer_.size()) ARROW_RETURN_NOT_OK(Flush());
    }
    return Status::OK();
  }

  void PadTo(uint64_t alignment) {
    const size_t padded_bytes = RoundUp(used_bytes_, alignment);
    std::fill(buffer_.data() + used_bytes_, buffer_.data() + padded_bytes, '\0');
    used_bytes_ = padded_bytes;
  }

  // Writes the buffered bytes, padded to a page.
  Status Flush() {
    PadTo(kIoAlignment);
    ARROW_RETURN_NOT_OK(file_.Write(offset_, buffer_.span().first(used_bytes_),
                                    {IoPriority::kLog, IoPurpose::kLog}));
    offset_ += std::exchange(used_bytes_, 0);
    return Status::OK();
  }

  uint64_t GetOffset() const { return offset_ + used_bytes_; }

 private:
  File& file_;
  uint64_t offset_;
  const AlignedBuffer buffer_;
  size_t used_bytes_ = 0;
};

// Appends a record to the group at `group_offset`.
Result<LogFile::Record> WriteRecord(SegmentId id, std::string_view contents, uint64_t group_offset,
                                    uint64_t salt, GroupWriter& writer) {
  RecordHeader header{.contents_checksum = LogFile::ComputeChecksum(contents),
                      .group_offset = group_offset,
                      .upload_id = id.upload_id,
                      .index = id.index,
                      .size = static_cast<uint32_t>(contents.size())};
  const LogFile::Record record{id, writer.GetOffset(), header.size, header.contents_checksum};
  header.checksum = ComputeHeaderChecksum(header, salt, record.offset);
  ARROW_RETURN_NOT_OK(writer.AppendBytes({reinterpret_cast<char*>(&header), sizeof(header)}));
  ARROW_RETURN_NOT_OK(writer.AppendBytes(contents));
  writer.PadTo(kRecordAlignment);
  return record;
}

// A part of an AlignedBuffer that owns all of it.
class AlignedBufferSlice final : public arrow::Buffer {
 public:
  AlignedBufferSlice(AlignedBuffer buffer, size_t offset, size_t size)
      : Buffer(std::string_view(buffer.data() + offset, size)), buffer_(std::move(buffer)) {}

 private:
  const AlignedBuffer buffer_;
};

}  // namespace

Result<std::unique_ptr<LogFile>> LogFile::Create(FileSystem& file_system, bool holds_queries,
                                                 uint64_t cluster_id, uint64_t salt) {
  std::string name = FormatName(kFormatVersion, holds_queries, {cluster_id, salt});
  ARROW_ASSIGN_OR_RAISE(auto file, file_system.CreateFile(name));
  ARROW_RETURN_NOT_OK(file_system.SyncDirectory());
  return std::make_unique<LogFile>(std::move(name), cluster_id, salt, std::move(file), 0);
}

Result<std::unique_ptr<LogFile>> LogFile::Open(FileSystem& file_system, const std::string& name) {
  ARROW_ASSIGN_OR_RAISE(const NameFields fields, ParseName(name));
  ARROW_ASSIGN_OR_RAISE(auto file, file_system.OpenFile(name));
  ARROW_RETURN_NOT_OK(file->Sync());
  ARROW_ASSIGN_OR_RAISE(const uint64_t size, file->GetSize());
  return std::make_unique<LogFile>(name, fields.cluster_id, fields.salt, std::move(file),
                                   size - size % kIoAlignment);
}

LogFile::LogFile(std::string name, uint64_t cluster_id, uint64_t salt, std::shared_ptr<File> file,
                 uint64_t size)
    : name_(std::move(name)),
      cluster_id_(cluster_id),
      salt_(salt),
      file_(std::move(file)),
      synced_bytes_(size),
      allocated_bytes_(size) {}

uint64_t LogFile::ComputeChecksum(std::string_view contents) {
  return XXH3_64bits(contents.data(), contents.size());
}

Result<std::vector<LogFile::Record>> LogFile::AppendGroup(std::span<const Segment> segments,
                                                          const SegmentOrigin& origin,
                                                          uint64_t available_bytes) {
  std::vector<Segment> group(std::from_range, segments);
  group.push_back(
      {kOriginId, MakeBytes(std::string(reinterpret_cast<const char*>(&origin), sizeof origin))});
  const uint64_t group_offset = synced_bytes_;
  uint64_t group_bytes = 0;
  for (const Segment& segment : group) group_bytes += CountRecordBytes(segment.contents->size());
  ARROW_RETURN_NOT_OK(
      AllocateThrough(group_offset + RoundUpToIoAlignment(group_bytes), available_bytes));

  std::vector<Record> records;
  GroupWriter writer(*file_, group_offset, group_bytes);
  for (const Segment& segment : group) {
    ARROW_ASSIGN_OR_RAISE(
        records.emplace_back(),
        WriteRecord(segment.id, ViewBytes(segment.contents), group_offset, salt_, writer));
  }
  ARROW_RETURN_NOT_OK(writer.Flush());
  ARROW_RETURN_NOT_OK(file_->Sync());
  synced_bytes_ = writer.GetOffset();
  records.pop_back();
  return records;
}

Status LogFile::AppendIndex(std::span<const Record> records, const SegmentOrigin& origin) {
  const IndexTrailer trailer{origin, records.size(), synced_bytes_};
  const uint64_t record_bytes = RoundUpToIoAlignment(
      sizeof(RecordHeader) + (records.size() * sizeof(IndexEntry)) + sizeof trailer);
  std::string contents(record_bytes - sizeof(RecordHeader), '\0');
  for (size_t offset = 0; const Record& record : records) {
    const IndexEntry entry{record.offset, record.checksum, record.id.upload_id, record.id.index,
                           record.size};
    std::memcpy(&contents[offset], &entry, sizeof entry);
    offset += sizeof entry;
  }
  std::memcpy(&contents[contents.size() - sizeof trailer], &trailer, sizeof trailer);
  ARROW_RETURN_NOT_OK(AllocateThrough(trailer.offset + record_bytes, /*available_bytes=*/0));
  index_offset_ = trailer.offset;
  GroupWriter writer(*file_, trailer.offset, record_bytes);
  ARROW_RETURN_NOT_OK(WriteRecord(kIndexId, contents, trailer.offset, salt_, writer));
  return writer.Flush();
}

LogFile::Scan LogFile::RecoverRecords(ReadWindow& window) {
  Result<std::optional<Scan>> index = ReadIndex(window);
  is_index_unreadable_ = !index.ok();
  return index.ok() && *index ? **std::move(index) : ScanRecords(window);
}

Result<std::optional<LogFile::Scan>> LogFile::ReadIndex(ReadWindow& window) {
  const ReadWindow::Source source{salt_, *file_, synced_bytes_};
  if (source.size <= kFullBytes) return std::nullopt;
  IndexTrailer trailer;
  ARROW_ASSIGN_OR_RAISE(std::string_view bytes,
                        window.Read(source, source.size - sizeof trailer, sizeof trailer));
  std::memcpy(&trailer, bytes.data(), sizeof trailer);
  if (trailer.offset < kFullBytes || trailer.offset > source.size - kIoAlignment) {
    return std::nullopt;
  }
  ARROW_ASSIGN_OR_RAISE(bytes, window.Read(source, trailer.offset, sizeof(RecordHeader)));
  const std::optional<RecordHeader> header = ParseHeader(bytes, salt_, trailer.offset);
  if (!header || SegmentId{header->upload_id, header->index} != kIndexId ||
      trailer.offset + CountRecordBytes(header->size) != source.size) {
    return std::nullopt;
  }
  index_offset_ = trailer.offset;
  const Result<Bytes> contents = ReadRecord({kIndexId, trailer.offset, header->size}, window);
  if (!contents.ok()) return std::nullopt;
  Scan scan{.origin = trailer.origin};
  for (uint64_t index = 0; index < trailer.entry_count; ++index) {
    IndexEntry entry{};
    std::memcpy(&entry, (*contents)->data() + (index * sizeof entry), sizeof entry);
    scan.records.push_back(
        {{entry.upload_id, entry.index}, entry.offset, entry.size, entry.contents_checksum});
  }
  return scan;
}

LogFile::Scan LogFile::ScanRecords(ReadWindow& window) const {
  const ReadWindow::Source source{salt_, *file_, synced_bytes_};
  std::vector<Record> candidates;
  uint64_t last_group_offset = 0;
  int unreadable_count = 0;
  for (uint64_t offset = 0;
       offset + sizeof(RecordHeader) <= source.size && unreadable_count < kMaxUnreadablePages;) {
    const auto bytes = window.Read(source, offset, sizeof(RecordHeader));
    if (!bytes.ok()) {
      ++unreadable_count;
      offset = RoundUpToIoAlignment(offset + 1);
      continue;
    }
    const std::optional<RecordHeader> header = ParseHeader(*bytes, salt_, offset);
    // Padding, unused space and damage are all crossed by searching for the next valid header.
    if (!header || offset + CountRecordBytes(header->size) > source.size) {
      offset = FindNextHeaderOffset(window, source, offset);
      continue;
    }
    candidates.push_back(
        {{header->upload_id, header->index}, offset, header->size, header->contents_checksum});
    last_group_offset = header->group_offset;
    offset += CountRecordBytes(header->size);
  }

  Scan scan{.origin = ExtractOrigin(candidates, window), .has_read_error = unreadable_count > 0};
  for (const Record& record : candidates) {
    const bool may_be_torn = record.offset >= last_group_offset;
    const Status status = may_be_torn ? ReadRecord(record, window).status() : Status::OK();
    if (status.ok()) scan.records.push_back(record);
    scan.has_read_error |= !status.ok() && !IsCorruption(status);
  }
  return scan;
}

SegmentOrigin LogFile::ExtractOrigin(std::vector<Record>& records, ReadWindow& window) const {
  SegmentOrigin origin{.cluster_id = cluster_id_};
  for (const Record& record : records | std::views::reverse) {
    if (record.id != kOriginId || record.size != sizeof origin) continue;
    if (const Result<Bytes> contents = ReadRecord(record, window); contents.ok()) {
      std::memcpy(&origin, (*contents)->data(), sizeof origin);
      break;
    }
  }
  std::erase_if(records, [](const Record& record) {
    return record.id == kOriginId || record.id == kIndexId;
  });
  return origin;
}

Result<Bytes> LogFile::ReadRecord(const Record& record, ReadWindow& window) const {
  ARROW_ASSIGN_OR_RAISE(const Bytes bytes, ReadRecordBytes(record, window));
  const std::optional<RecordHeader> header = ParseHeader(ViewBytes(bytes), salt_, record.offset);
  Bytes contents = arrow::SliceBuffer(bytes, sizeof(RecordHeader));
  if (!header || header->contents_checksum != ComputeChecksum(ViewBytes(contents))) {
    return MakeCorruption("the record at offset ", record.offset, " of ", name_,
                          " fails its checksum");
  }
  return contents;
}

Status LogFile::FreeRecords(std::vector<Record> removed_records,
                            const std::set<uint64_t>& kept_offsets) {
  // Recovery would trust an index that lists the freed records.
  if (is_index_unreadable_) return Status::OK();
  if (const uint64_t offset = index_offset_; offset != 0) {
    ARROW_RETURN_NOT_OK(file_->PunchHole(offset, allocated_bytes_ - offset));
    ARROW_RETURN_NOT_OK(file_->Sync());
  }
  std::ranges::sort(removed_records, {}, &Record::offset);
  const auto are_adjacent = [&](const Record& left, const Record& right) {
    return kept_offsets.lower_bound(left.offset) == kept_offsets.lower_bound(right.offset);
  };
  for (const auto records : removed_records | std::views::chunk_by(are_adjacent)) {
    // A header that outlived its contents would look like damage, so the hole begins with one.
    const auto first = std::ranges::find_if(
        records, [](const Record& record) { return record.offset % kIoAlignment == 0; });
    if (first == records.end()) continue;
    // The file's last origin record follows, and so is kept.
    const uint64_t size =
        records.back().offset + CountRecordBytes(records.back().size) - first->offset;
    if (size < kIoAlignment) continue;
    has_holes_ = true;
    ARROW_RETURN_NOT_OK(file_->PunchHole(first->offset, size - size % kIoAlignment));
  }
  return Status::OK();
}

Status LogFile::AllocateThrough(uint64_t end_offset, uint64_t available_bytes) {
  if (end_offset <= allocated_bytes_) return Status::OK();
  if (has_holes_) {
    // File::Allocate would fill them again, so the write extends the file.
    allocated_bytes_ = end_offset;
    return Status::OK();
  }
  const uint64_t step_bytes = std::clamp<uint64_t>(
      std::bit_floor(available_bytes / kAllocationStepDivisor), kIoAlignment, kAllocationStepBytes);
  if (end_offset < kFullBytes) end_offset = RoundUp(end_offset, step_bytes);
  ARROW_RETURN_NOT_OK(file_->Allocate(end_offset));
  allocated_bytes_ = end_offset;
  return Status::OK();
}

Result<Bytes> LogFile::ReadRecordBytes(const Record& record, ReadWindow& window) const {
  const size_t size = sizeof(RecordHeader) + record.size;
  if (size < ReadWindow::kSeekEquivalentBytes) {
    ARROW_ASSIGN_OR_RAISE(const auto bytes,
                          window.Read({salt_, *file_, synced_bytes_}, record.offset, size));
    return MakeBytes(std::string(bytes));
  }
  const size_t page_offset = record.offset % kIoAlignment;
  AlignedBuffer buffer(page_offset + size);
  ARROW_RETURN_NOT_OK(file_->Read(record.offset - page_offset, buffer.span(), window.tag()));
  return std::make_shared<AlignedBufferSlice>(std::move(buffer), page_offset, size);
}

}  // namespace buftree
