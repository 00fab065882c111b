#include "tree/storage/manifest.h"

#include <xxhash.h>

#include <algorithm>
#include <array>
#include <cstring>
#include <functional>
#include <ranges>
#include <utility>

#include "base/bytes.h"
#include "tree/storage/manifest.pb.h"

namespace buftree::tree {
namespace {

constexpr const char* kManifestName = "tree-manifest";
constexpr const char* kTemporaryName = "tree-manifest.tmp";
constexpr const char* kDataName = "tree-data";

constexpr std::array<char, 8> kMagic = {'B', 'U', 'F', 'T', 'R', 'E', 'E', 'M'};
// Version 2 added generations, write numbers and runs that are set aside, version 3 frozen
// snapshots, version 4 range tombstones, version 5 edits that keep those, and version 6 their
// masks. The records of a version may follow those of earlier ones in one file.
constexpr uint64_t kMinFormatVersion = 1;
constexpr uint64_t kFormatVersion = 6;
constexpr size_t kFrameBytes = 256 * kKiB;
constexpr size_t kExtentsPerSnapshotRecord = 64;

// The first page. Rewriting it commits the frames up to `committed_size`, so a bad frame before
// that offset is corruption and never a torn write.
struct FileHeader {
  std::array<char, 8> magic;
  uint64_t version;
  uint64_t committed_size;
  uint64_t checksum;

  uint64_t ComputeChecksum() const { return XXH3_64bits(this, offsetof(FileHeader, checksum)); }
};

// Starts on a page. Followed by records, each of which has a 4-byte size.
struct FrameHeader {
  uint64_t checksum;  // Of the records, seeded with the frame's offset.
  uint64_t size;
};

template <typename T>
std::string_view ViewObject(const T& object) {
  return {reinterpret_cast<const char*>(&object), sizeof object};
}

Status WritePages(File& file, uint64_t offset, std::string_view header, std::string_view body) {
  const AlignedBuffer buffer(header.size() + body.size());
  char* end = std::ranges::copy(body, std::ranges::copy(header, buffer.data()).out).out;
  std::fill(end, buffer.data() + buffer.size(), '\0');
  return file.Write(offset, buffer.span(), IoPriority::kForeground);
}

template <typename Header>
Result<Header> ReadHeader(File& file, uint64_t offset) {
  const AlignedBuffer page(kIoAlignment);
  ARROW_RETURN_NOT_OK(ReadStoredBytes(file, offset, page.span(), IoPriority::kForeground));
  Header header;
  std::memcpy(&header, page.data(), sizeof header);
  return header;
}

void StoreStamps(StampInterval stamps, stored::StampInterval& output) {
  output.set_first(stamps.first);
  output.set_end(stamps.end);
}

void StoreExtent(const Extent& extent, stored::Extent& output) {
  const ExtentIndex& index = extent.index();
  output.set_offset(extent.offset());
  output.set_lower(index.range.lower);
  output.set_upper(index.range.upper);
  output.set_entry_count(index.summary.entry_count);
  output.set_obsolete_count(index.summary.obsolete_count);
  output.set_min_stamp(index.summary.min_stamp);
  output.set_max_stamp(index.summary.max_stamp);
  output.set_granules(std::string_view(reinterpret_cast<const char*>(index.granules.data()),
                                       index.granules.size() * sizeof(Granule)));
  output.set_keys(index.keys);
  output.set_write_number(index.write_number);
  output.set_first_table_id(index.tables.first);
  output.set_last_table_id(index.tables.last);
  output.mutable_filters()->assign(index.filters.begin(), index.filters.end());
  if (extent.file().checksum_migration() != ChecksumMigration::kComplete) return;
  for (const uint32_t checksum : index.GetGranuleChecksums())
    output.add_granule_checksums(checksum);
}

Result<ExtentPtr> LoadExtent(const stored::Extent& input, std::shared_ptr<DataFile> data_file) {
  ExtentIndex index{.range = {input.lower(), input.upper()},
                    .summary = {0, input.entry_count(), input.obsolete_count(), input.min_stamp(),
                                input.max_stamp()},
                    .granules = std::vector<Granule>(input.granules().size() / sizeof(Granule)),
                    .keys = input.keys(),
                    .write_number = input.write_number(),
                    .filters = {input.filters().begin(), input.filters().end()}};
  if (input.has_last_table_id()) index.tables = {input.first_table_id(), input.last_table_id()};
  input.granules().copy(reinterpret_cast<char*>(index.granules.data()),
                        index.granules.size() * sizeof(Granule));
  index.summary.bytes = index.GetBeginOffset(index.granules.size());
  if (!index.IsValid() || input.offset() > INT64_MAX) {
    return MakeCorruption(kManifestName, " has an invalid extent at offset ", input.offset());
  }
  if (index.write_number == 0) {
    const auto checksums =
        std::make_shared<std::vector<std::atomic<uint32_t>>>(index.granules.size());
    index.granule_checksums = {checksums, checksums->data()};
    for (auto [checksum, stored] : std::views::zip(*checksums, input.granule_checksums())) {
      checksum = stored;
    }
  }
  data_file->RaiseWriteNumber(index.write_number);
  return std::make_shared<const Extent>(std::move(index), std::move(data_file), input.offset());
}

void StoreRanges(const RangeSet& ranges, stored::KeyRanges& output) {
  for (const KeyRange& range : ranges) {
    stored::KeyRanges::Range& stored_range = *output.add_ranges();
    stored_range.set_lower(range.lower);
    stored_range.set_upper(range.upper);
  }
}

RangeSet LoadRanges(const stored::KeyRanges& input) {
  RangeSet ranges;
  for (const auto& range : input.ranges()) ranges.Add(KeyRange{range.lower(), range.upper()});
  return ranges;
}

void StoreTombstones(const TombstoneList& tombstones, stored::RunEdit& output) {
  KeyMask mask;
  for (const RangeTombstone& tombstone : tombstones) {
    if (tombstone.mask == nullptr) {
      tombstone.AppendTo(*output.mutable_added_tombstones());
      continue;
    }
    if (std::exchange(mask, tombstone.mask) != tombstone.mask) {
      StoreRanges(*mask, *output.add_masked_tombstones()->mutable_mask());
    }
    tombstone.AppendTo(*output.mutable_masked_tombstones()->rbegin()->mutable_tombstones());
  }
}

// Appends to `tombstones`.
Status LoadTombstones(std::string_view packed, const KeyMask& mask, TombstoneList& tombstones) {
  ARROW_RETURN_NOT_OK(ValidateEntries(packed));
  for (const Entry entry : EntryRange(packed)) {
    if (entry.kind != EntryKind::kDeleteRange) {
      return MakeCorruption(kManifestName, " has an invalid range tombstone");
    }
    tombstones.emplace_back(RangeTombstone::FromEntry(entry)).mask = mask;
  }
  return Status::OK();
}

Status ApplyRecord(const stored::ManifestRecord& record, Manifest::Contents& contents) {
  if (record.has_checkpoint()) {
    std::vector<RangeHorizon> exceptions;
    for (const stored::RangeHorizon& input : record.checkpoint().range_horizons()) {
      exceptions.push_back({{input.lower(), input.upper()}, input.stamp()});
    }
    contents.checkpoint = {record.checkpoint().state(),
                           Horizon(record.checkpoint().horizon(), std::move(exceptions)),
                           record.checkpoint().needs_verification()};
    if (record.checkpoint().has_outdated_granule_offset()) {
      contents.checkpoint.outdated_granule_offset = record.checkpoint().outdated_granule_offset();
    }
    if (record.checkpoint().has_uncompared()) {
      contents.checkpoint.uncompared_ranges = LoadRanges(record.checkpoint().uncompared());
    }
    contents.generations.Expire(contents.checkpoint.horizon);
    return Status::OK();
  }
  const stored::RunEdit& input = record.edit();
  RunEdit edit{.range = {input.lower(), input.upper()},
               .source_ids = {input.source_ids().begin(), input.source_ids().end()},
               .target_id = input.target_id(),
               .removes_generations = input.removes_generations(),
               .generation_end_stamp = input.generation_end_stamp(),
               .sets_sources_aside = input.sets_sources_aside(),
               .releases_set_aside_runs = input.releases_set_aside_runs(),
               .frozen_stamps = {input.frozen_stamps().first(), input.frozen_stamps().end()},
               .released_stamps = {input.released_stamps().first(), input.released_stamps().end()}};
  if (input.has_tombstone_end_stamp()) edit.tombstone_end_stamp = input.tombstone_end_stamp();
  if (edit.generation_end_stamp != 0 &&
      (edit.range.IsEmpty() ||
       edit.generation_end_stamp < contents.generations.GetEndStamp(edit.range))) {
    return MakeCorruption(kManifestName, " has an invalid generation with end stamp ",
                          edit.generation_end_stamp);
  }
  for (const stored::Extent& extent : input.added_extents()) {
    ARROW_ASSIGN_OR_RAISE(edit.added_extents.emplace_back(),
                          LoadExtent(extent, contents.data_file));
  }
  edit.compacted_stamps = {input.compacted_stamps().first(), input.compacted_stamps().end()};
  for (const stored::Extent& extent : input.compacted_extents()) {
    ARROW_ASSIGN_OR_RAISE(edit.compacted_extents.emplace_back(),
                          LoadExtent(extent, contents.data_file));
  }
  if (!Run().CanInsert(edit.compacted_extents)) {
    return MakeCorruption(kManifestName, " has overlapping extents in a frozen snapshot");
  }
  const ExtentList added_extents = std::exchange(edit.added_extents, {});
  contents.set_aside_runs.ApplyEdit(edit, contents.runs);
  contents.frozen_snapshots.ApplyEdit(edit, contents.runs, contents.generations);
  ApplyEdit(edit, contents.runs, contents.generations);
  if (!GetRun(contents.runs, edit.target_id).CanInsert(added_extents)) {
    return MakeCorruption(kManifestName, " has overlapping extents in run ", edit.target_id);
  }
  RunEdit addition{.target_id = edit.target_id, .added_extents = added_extents};
  ARROW_RETURN_NOT_OK(LoadTombstones(input.added_tombstones(), nullptr, addition.added_tombstones));
  for (const stored::MaskedTombstones& masked : input.masked_tombstones()) {
    const auto mask = std::make_shared<const RangeSet>(LoadRanges(masked.mask()));
    ARROW_RETURN_NOT_OK(LoadTombstones(masked.tombstones(), mask, addition.added_tombstones));
  }
  ApplyEdit(addition, contents.runs);
  return Status::OK();
}

Status ApplyFrame(std::string_view records, Manifest::Contents& contents) {
  while (!records.empty()) {
    uint32_t size = 0;
    records.remove_prefix(records.copy(reinterpret_cast<char*>(&size), sizeof size));
    stored::ManifestRecord record;
    if (size > records.size() || !record.ParseFromString(records.substr(0, size))) {
      return MakeCorruption(kManifestName, " has a malformed record");
    }
    records.remove_prefix(size);
    ARROW_RETURN_NOT_OK(ApplyRecord(record, contents));
  }
  return Status::OK();
}

// Passes the verified records of each committed frame to `visit`, and returns the committed size.
Result<uint64_t> ReadFrames(File& file, const std::function<Status(std::string_view)>& visit) {
  ARROW_ASSIGN_OR_RAISE(const auto header, ReadHeader<FileHeader>(file, 0));
  ARROW_ASSIGN_OR_RAISE(const uint64_t file_size, file.GetSize());
  if (header.magic != kMagic || header.checksum != header.ComputeChecksum() ||
      header.committed_size > file_size) {
    return MakeCorruption(kManifestName, " has an invalid header or is truncated");
  }
  if (header.version < kMinFormatVersion || header.version > kFormatVersion) {
    return Status::NotImplemented(kManifestName, " has format version ", header.version,
                                  "; this build reads versions ", kMinFormatVersion, " to ",
                                  kFormatVersion);
  }
  const uint64_t end_offset = header.committed_size;
  // Frames are small, so they are read through a window that spans many.
  AlignedBuffer window;
  uint64_t window_offset = 0;
  const auto read_bytes = [&](uint64_t offset, uint64_t size) -> Result<std::string_view> {
    if (size > end_offset - offset) return MakeCorruption(kManifestName, " has a truncated frame");
    if (offset + size > window_offset + window.size()) {
      window = AlignedBuffer(
          std::max(size, std::min<uint64_t>(kMaxIoRequestBytes, end_offset - offset)));
      window_offset = offset;
      ARROW_RETURN_NOT_OK(ReadStoredBytes(file, offset, window.span(), IoPriority::kForeground));
    }
    return std::string_view(window.data() + (offset - window_offset), size);
  };
  for (uint64_t offset = kIoAlignment; offset < end_offset;) {
    FrameHeader frame;
    ARROW_ASSIGN_OR_RAISE(std::string_view bytes, read_bytes(offset, sizeof frame));
    bytes.copy(reinterpret_cast<char*>(&frame), sizeof frame);
    ARROW_ASSIGN_OR_RAISE(bytes,
                          read_bytes(offset, sizeof frame + std::min(frame.size, end_offset)));
    const std::string_view records = bytes.substr(sizeof frame);
    if (frame.checksum != XXH3_64bits_withSeed(records.data(), records.size(), offset)) {
      return MakeCorruption(kManifestName, " has a checksum mismatch at offset ", offset);
    }
    ARROW_RETURN_NOT_OK(visit(records));
    offset += RoundUpToIoAlignment(bytes.size());
  }
  return end_offset;
}

// Writes the frames of one commit.
class CommitWriter {
 public:
  CommitWriter(File& file, uint64_t offset) : file_(file), offset_(offset) {}

  Status AddEdit(const RunEdit& edit) {
    stored::ManifestRecord record;
    stored::RunEdit& output = *record.mutable_edit();
    output.set_lower(edit.range.lower);
    output.set_upper(edit.range.upper);
    output.mutable_source_ids()->Assign(edit.source_ids.begin(), edit.source_ids.end());
    output.set_target_id(edit.target_id);
    output.set_removes_generations(edit.removes_generations);
    output.set_generation_end_stamp(edit.generation_end_stamp);
    output.set_sets_sources_aside(edit.sets_sources_aside);
    output.set_releases_set_aside_runs(edit.releases_set_aside_runs);
    if (edit.tombstone_end_stamp != RangeTombstones::kAllStamps) {
      output.set_tombstone_end_stamp(edit.tombstone_end_stamp);
    }
    if (!edit.frozen_stamps.IsEmpty()) {
      StoreStamps(edit.frozen_stamps, *output.mutable_frozen_stamps());
    }
    if (!edit.released_stamps.IsEmpty()) {
      StoreStamps(edit.released_stamps, *output.mutable_released_stamps());
    }
    if (!edit.compacted_stamps.IsEmpty()) {
      StoreStamps(edit.compacted_stamps, *output.mutable_compacted_stamps());
    }
    for (const ExtentPtr& extent : edit.compacted_extents) {
      StoreExtent(*extent, *output.add_compacted_extents());
    }
    StoreTombstones(edit.added_tombstones, output);
    for (const ExtentPtr& extent : edit.added_extents) {
      StoreExtent(*extent, *output.add_added_extents());
    }
    AddRecord(record);
    return records_.size() >= kFrameBytes ? WriteFrame() : Status::OK();
  }

  Status AddRuns(const RunMap& runs) {
    for (const auto& [id, run] : runs) {
      if (!run.tombstones().IsEmpty()) {
        ARROW_RETURN_NOT_OK(
            AddEdit({.target_id = id, .added_tombstones = run.tombstones().Select({})}));
      }
      for (const auto extents : run.extents() | std::views::chunk(kExtentsPerSnapshotRecord)) {
        ARROW_RETURN_NOT_OK(
            AddEdit({.target_id = id, .added_extents = {std::from_range, extents}}));
      }
    }
    return Status::OK();
  }

  // Adds the generation's runs, keeps them, and removes them. REQUIRES: there are no other runs.
  Status AddGeneration(const Generation& generation) {
    ARROW_RETURN_NOT_OK(AddRuns(generation.runs));
    const std::vector<RunId> ids(std::from_range, generation.runs | std::views::keys);
    ARROW_RETURN_NOT_OK(AddEdit({.range = generation.range,
                                 .source_ids = ids,
                                 .generation_end_stamp = generation.end_stamp}));
    return AddEdit({.range = generation.range, .source_ids = ids});
  }

  // As AddGeneration. REQUIRES: there are no other runs, and no generations.
  Status AddFrozenSnapshot(const FrozenSnapshot& snapshot) {
    ARROW_RETURN_NOT_OK(AddRuns(snapshot.runs));
    return AddEdit({.range = snapshot.range,
                    .source_ids = {std::from_range, snapshot.runs | std::views::keys},
                    .frozen_stamps = snapshot.stamps});
  }

  // REQUIRES: there are no other runs.
  Status AddSetAsideRun(const Run& run) {
    ARROW_RETURN_NOT_OK(AddRuns({{kLeafRunId, run}}));
    return AddEdit({.source_ids = {kLeafRunId}, .sets_sources_aside = true});
  }

  // Returns the committed size.
  Result<uint64_t> Commit(const Checkpoint& checkpoint) {
    stored::ManifestRecord record;
    record.mutable_checkpoint()->set_state(checkpoint.state);
    record.mutable_checkpoint()->set_needs_verification(checkpoint.needs_verification);
    if (checkpoint.outdated_granule_offset) {
      record.mutable_checkpoint()->set_outdated_granule_offset(*checkpoint.outdated_granule_offset);
    }
    if (checkpoint.uncompared_ranges) {
      StoreRanges(*checkpoint.uncompared_ranges,
                  *record.mutable_checkpoint()->mutable_uncompared());
    }
    record.mutable_checkpoint()->set_horizon(checkpoint.horizon.GetMaxStamp({}));
    for (const RangeHorizon& step : checkpoint.horizon.SelectSteps()) {
      if (step.stamp == record.checkpoint().horizon()) continue;
      stored::RangeHorizon& output = *record.mutable_checkpoint()->add_range_horizons();
      output.set_lower(step.range.lower);
      output.set_upper(step.range.upper);
      output.set_stamp(step.stamp);
    }
    AddRecord(record);
    ARROW_RETURN_NOT_OK(WriteFrame());
    ARROW_RETURN_NOT_OK(ForbidRetry(file_.Sync()));
    FileHeader header{kMagic, kFormatVersion, offset_};
    header.checksum = header.ComputeChecksum();
    ARROW_RETURN_NOT_OK(WritePages(file_, 0, ViewObject(header), {}));
    ARROW_RETURN_NOT_OK(ForbidRetry(file_.Sync()));
    return offset_;
  }

 private:
  void AddRecord(const stored::ManifestRecord& record) {
    records_ += ViewObject(static_cast<uint32_t>(record.ByteSizeLong()));
    records_ += record.SerializeAsString();
  }

  Status WriteFrame() {
    const FrameHeader header{XXH3_64bits_withSeed(records_.data(), records_.size(), offset_),
                             records_.size()};
    ARROW_RETURN_NOT_OK(WritePages(file_, offset_, ViewObject(header), records_));
    offset_ += RoundUpToIoAlignment(sizeof header + records_.size());
    records_.clear();
    return Status::OK();
  }

  File& file_;
  uint64_t offset_;
  std::string records_;
};

}  // namespace

Result<Manifest::Contents> Manifest::Recover() {
  ARROW_ASSIGN_OR_RAISE(const std::vector<std::string> names, file_system_.ListFiles());
  // The data file is created first, and stays empty until the manifest is durable.
  const bool has_data_file = std::ranges::contains(names, kDataName);
  const bool has_manifest = std::ranges::contains(names, kManifestName);
  if (has_manifest && !has_data_file) return MakeCorruption(kDataName, " is missing");
  ARROW_ASSIGN_OR_RAISE(std::shared_ptr<File> data, has_data_file
                                                        ? file_system_.OpenFile(kDataName)
                                                        : file_system_.CreateFile(kDataName));
  Contents contents{.data_file = std::make_shared<DataFile>(data)};
  // What a crashed process left must be durable before any space is reused on its authority.
  ARROW_RETURN_NOT_OK(file_system_.SyncDirectory());
  if (has_manifest) {
    ARROW_ASSIGN_OR_RAISE(file_, file_system_.OpenFile(kManifestName));
    ARROW_RETURN_NOT_OK(file_->Sync());
    const auto apply_frame = [&](std::string_view records) {
      return ApplyFrame(records, contents);
    };
    ARROW_ASSIGN_OR_RAISE(size_, ReadFrames(*file_, apply_frame));
    RecordCommit(contents.checkpoint);
    ARROW_ASSIGN_OR_RAISE(const std::optional<std::string> state, state_file_.Recover(commit_id_));
    if (state) contents.checkpoint.state = *state;
    if (std::ranges::contains(names, kTemporaryName)) {
      ARROW_RETURN_NOT_OK(file_system_.RemoveFile(kTemporaryName));
    }
  } else {
    ARROW_ASSIGN_OR_RAISE(const uint64_t data_size, data->GetSize());
    if (data_size != 0) return MakeCorruption(kManifestName, " is missing");
    ARROW_RETURN_NOT_OK(WriteSnapshot({}, {}, {}, {}, {}));
  }
  ARROW_RETURN_NOT_OK(contents.data_file->FinishRecovery());
  return contents;
}

void Manifest::RecordCommit(const Checkpoint& checkpoint) {
  commit_id_ = XXH3_64bits_withSeed(checkpoint.state.data(), checkpoint.state.size(), size_);
}

Status Manifest::Verify() const {
  ARROW_ASSIGN_OR_RAISE(const std::vector<std::string> names, file_system_.ListFiles());
  if (!std::ranges::contains(names, kDataName)) return Status::IOError(kDataName, " was removed");
  if (!std::ranges::contains(names, kManifestName)) {
    return MakeCorruption(kManifestName, " was removed");
  }
  ARROW_ASSIGN_OR_RAISE(const std::shared_ptr<File> file, file_system_.OpenFile(kManifestName));
  ARROW_ASSIGN_OR_RAISE(const uint64_t size,
                        ReadFrames(*file, [](std::string_view) { return Status::OK(); }));
  if (size == size_) return Status::OK();
  return MakeCorruption(kManifestName, " has the committed size ", size, ", not ", size_);
}

Status Manifest::Append(std::span<const RunEdit> edits, const Checkpoint& checkpoint) {
  CommitWriter writer(*file_, size_);
  for (const RunEdit& edit : edits) ARROW_RETURN_NOT_OK(writer.AddEdit(edit));
  ARROW_ASSIGN_OR_RAISE(size_, writer.Commit(checkpoint));
  RecordCommit(checkpoint);
  return Status::OK();
}

Status Manifest::WriteSnapshot(const RunMap& runs, const Generations& generations,
                               const SetAsideRuns& set_aside_runs,
                               const FrozenSnapshots& frozen_snapshots,
                               const Checkpoint& checkpoint) {
  ARROW_ASSIGN_OR_RAISE(std::shared_ptr<File> file, file_system_.CreateFile(kTemporaryName));
  const Result<uint64_t> size = [&]() -> Result<uint64_t> {
    CommitWriter writer(*file, kIoAlignment);
    for (const Run& run : set_aside_runs.runs()) ARROW_RETURN_NOT_OK(writer.AddSetAsideRun(run));
    for (const FrozenSnapshot* snapshot : frozen_snapshots.Select({})) {
      ARROW_RETURN_NOT_OK(writer.AddFrozenSnapshot(*snapshot));
    }
    for (const Generation* generation : generations.Select({})) {
      ARROW_RETURN_NOT_OK(writer.AddGeneration(*generation));
    }
    ARROW_RETURN_NOT_OK(writer.AddRuns(runs));
    return writer.Commit(checkpoint);
  }();
  // On a full disk, the caller needs the space of the partial snapshot for Append.
  if (IsDiskFull(size.status())) ARROW_RETURN_NOT_OK(file_system_.RemoveFile(kTemporaryName));
  ARROW_RETURN_NOT_OK(size.status());
  ARROW_RETURN_NOT_OK(file_system_.RenameFile(kTemporaryName, kManifestName));
  ARROW_RETURN_NOT_OK(ForbidRetry(file_system_.SyncDirectory()));
  file_ = std::move(file);
  size_ = *size;
  RecordCommit(checkpoint);
  return Status::OK();
}

}  // namespace buftree::tree
