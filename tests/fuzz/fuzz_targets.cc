#include "fuzz/fuzz_targets.h"

#include <algorithm>
#include <cstring>
#include <format>
#include <fstream>
#include <iterator>

#include <xxhash.h>

#include "base/check.h"
#include "block/block.h"
#include "log/log_file.h"
#include "net/frame_format.h"
#include "record/payment_entries.h"
#include "record/segment.h"
#include "sim_runtime/random.h"
#include "sim_runtime/simulated_file_system.h"
#include "tree/storage/manifest.h"

namespace buftree {
namespace {

using Seeds = std::vector<std::string>;

constexpr char kManifestName[] = "tree-manifest";

// Covers the block encodings: constant, increasing and random bytes, of equal and varying sizes.
Seeds MakePackedEntries() {
  SeededRandom random(1);
  Seeds seeds = {MakePayments(20), MakePayments(200), MakeNumberQueries(100)};
  for (const size_t entry_count : {1, 9, 300}) {
    for (const size_t max_extra_bytes : {0, 20}) {
      std::string updates;
      std::string queries;
      for (Stamp stamp = 0; stamp < entry_count; ++stamp) {
        const std::string extra = random.GenerateString(random.GenerateBelow(max_extra_bytes + 1));
        const std::string key = std::format("key{:06}{}", 3 * stamp, extra);
        const std::string value =
            std::format("{}{:4}....{}", random.GenerateString(2), stamp % 7, extra);
        const bool is_delete = max_extra_bytes > 0 && stamp % 5 == 4;
        AppendEntry(is_delete ? Entry{key, "", stamp, EntryKind::kDelete}
                              : Entry{key, value, stamp, EntryKind::kInsert},
                    updates);
        AppendEntry(stamp % 2 == 0 ? Entry{key, "", stamp, EntryKind::kLookup}
                                   : Entry{key, value, stamp, EntryKind::kRange},
                    queries);
      }
      seeds.insert(seeds.end(), {updates, queries});
    }
  }
  return seeds;
}

// Reads every key and range bound.
void UseEntries(std::string_view packed) {
  TouchesRanges(packed, RangeSet(KeyRange{"\xff\xfe", "\xff\xff"}));
}

Status ParseEntries(std::string_view packed) {
  ARROW_RETURN_NOT_OK(ValidateEntries(packed));
  UseEntries(packed);
  return Status::OK();
}

Seeds MakeFrames() {
  Seeds seeds;
  for (const Frame& frame :
       {Frame{},
        Frame{"header", {MakeBytes("a"), MakeBytes(""), MakeBytes(std::string(200, 'b'))}}}) {
    std::string& seed = seeds.emplace_back();
    for (const Bytes& part : EncodeFrame(frame)) seed += ViewBytes(part);
  }
  return seeds;
}

Status ParseFrame(std::string_view input) {
  FramePrefix prefix{};
  input.remove_prefix(input.copy(reinterpret_cast<char*>(&prefix), sizeof prefix));
  ARROW_RETURN_NOT_OK(ValidateFramePrefix(prefix, Channel::kBulk));
  if (input.size() < prefix.body_size) return MakeCorruption("truncated frame");
  ARROW_ASSIGN_OR_RAISE(
      const Frame frame,
      DecodeFrame(prefix, MakeBytes(std::string(input.substr(0, prefix.body_size)))));
  BUFTREE_CHECK(IsWithinFrameLimits(frame));
  BUFTREE_CHECK(CountEncodedBytes(frame) == sizeof prefix + prefix.body_size);
  return Status::OK();
}

Seeds MakeBlocks() {
  Seeds seeds;
  for (const std::string& packed : MakePackedEntries()) {
    BlockEncoder().EncodeBlock(ListEntries(packed), seeds.emplace_back());
  }
  // Each fixture is a segment of one block, which needs the constant checksum here.
  for (const char* name : {"payments", "three_payments", "queries"}) {
    constexpr size_t kSegmentHeaderBytes = 16;
    std::ifstream file(std::format("{}/version1_{}.segment", FIXTURE_DIRECTORY, name));
    const std::string segment(std::istreambuf_iterator<char>(file), {});
    std::string& block = seeds.emplace_back(segment.substr(kSegmentHeaderBytes));
    StoreUnaligned(&block[block.size() - sizeof(uint64_t)], XXH3_64bits(nullptr, 0));
  }
  return seeds;
}

// A run is a sequence of blocks, which one decoder reads.
Status ParseBlocks(std::string_view input) {
  BlockDecoder decoder;
  while (!input.empty()) {
    ARROW_ASSIGN_OR_RAISE(const size_t size, GetBlockSize(input));
    ARROW_RETURN_NOT_OK(decoder.Decode(input.substr(0, size)));
    std::string packed;
    decoder.AppendEntries(packed);
    BUFTREE_CHECK(packed.size() <= kMaxBlockPackedBytes);
    UseEntries(packed);
    input.remove_prefix(size);
  }
  return Status::OK();
}

Seeds MakeSegments() {
  Seeds seeds;
  for (const std::string& packed : MakePackedEntries()) {
    seeds.emplace_back(ViewBytes(BuildSegment(packed, 0).contents));
  }
  return seeds;
}

Status ParseSegment(std::string_view input) {
  std::string packed;
  const Status status = DecodeSegment(input, 7, packed);
  UseEntries(packed);
  return status;
}

// Omits the zeros at the end of each page, so that mutations hit the contents. A page is its 2-byte
// size and that many bytes.
std::string ReadCompactFile(FileSystem& file_system, const std::string& name, size_t size) {
  const AlignedBuffer buffer(size);
  BUFTREE_CHECK((*file_system.OpenFile(name))->Read(0, buffer.span(), IoPriority::kLog).ok());
  std::string compact;
  for (size_t offset = 0; offset < buffer.size(); offset += kIoAlignment) {
    const std::string_view page(buffer.data() + offset, kIoAlignment);
    const uint16_t used_bytes = page.find_last_not_of('\0') + 1;
    compact.append(reinterpret_cast<const char*>(&used_bytes), sizeof used_bytes);
    compact += page.substr(0, used_bytes);
  }
  return compact;
}

Status WriteCompactFile(FileSystem& file_system, const std::string& name,
                        std::string_view compact) {
  constexpr size_t kMaxFileBytes = 16 * kIoAlignment;
  ARROW_ASSIGN_OR_RAISE(const auto file, file_system.CreateFile(name));
  for (size_t offset = 0; !compact.empty() && offset < kMaxFileBytes; offset += kIoAlignment) {
    uint16_t size = 0;
    compact.remove_prefix(compact.copy(reinterpret_cast<char*>(&size), sizeof size));
    const AlignedBuffer page(kIoAlignment);
    std::ranges::fill(page.span(), '\0');
    compact.remove_prefix(compact.copy(page.data(), std::min<size_t>(size, kIoAlignment)));
    ARROW_RETURN_NOT_OK(file->Write(offset, page.span(), IoPriority::kLog));
  }
  return Status::OK();
}

Seeds MakeLogFiles() {
  SimulatedFileSystem file_system;
  const auto file =
      *LogFile::Create(file_system, /*holds_queries=*/false, /*cluster_id=*/1, /*salt=*/1);
  const std::vector<LogFile::Segment> group = {{{1, 0}, MakeBytes("first")},
                                               {{1, 1}, MakeBytes("second")}};
  BUFTREE_CHECK(file->AppendGroup(group, {.cluster_id = 1}, kGiB).ok() &&
                file->AppendGroup(group, {.cluster_id = 1}, kGiB).ok());
  return {ReadCompactFile(file_system, file->name(), file->GetSyncedBytes())};
}

Status ParseLogFile(std::string_view input) {
  SimulatedFileSystem file_system;
  const std::string name =
      (*LogFile::Create(file_system, /*holds_queries=*/false, /*cluster_id=*/1, /*salt=*/1))
          ->name();
  ARROW_RETURN_NOT_OK(WriteCompactFile(file_system, name, input));
  ARROW_ASSIGN_OR_RAISE(const auto file, LogFile::Open(file_system, name));
  ReadWindow window(IoPriority::kLog);
  const std::vector<LogFile::Record> records = file->RecoverRecords(window).records;
  for (const LogFile::Record& record : records) {
    ARROW_ASSIGN_OR_RAISE(const Bytes contents, file->ReadRecord(record, window));
    BUFTREE_CHECK(contents->size() == record.size);
  }
  return records.empty() ? MakeCorruption("no record") : Status::OK();
}

Seeds MakeManifests() {
  SimulatedFileSystem file_system;
  tree::Manifest manifest(file_system);
  const auto data_file = manifest.Recover()->data_file;
  const auto make_extent = [&](const std::string& prefix) {
    return std::make_shared<const tree::Extent>(
        tree::ExtentIndex{.range = {prefix + "a", prefix + "z"},
                          .summary = {300, 30, 3, 1, 90},
                          .granules = {{5, 100, 0, 0}, {6, 200, 2, 1}, {7, 300, 4, 0}},
                          .keys = prefix + "g" + prefix + "p"},
        data_file, data_file->Allocate(300));
  };
  const std::vector<tree::RunEdit> edits = {
      {.target_id = 1, .added_extents = {make_extent("a"), make_extent("b")}},
      {.range = {"ah", "bh"}, .source_ids = {1}, .generation_end_stamp = 9},
      {.range = {"ah", "bh"}, .source_ids = {1}, .added_extents = {make_extent("c")}},
      {.range = {"am", "ar"}, .removes_generations = true},
      {.range = {"ch", "cq"}, .source_ids = {0, 1}}};
  BUFTREE_CHECK(manifest.Append(edits, {"state", Horizon(4)}).ok());
  return {ReadCompactFile(file_system, kManifestName, manifest.GetSize())};
}

Status ParseManifest(std::string_view input) {
  SimulatedFileSystem file_system;
  ARROW_RETURN_NOT_OK(file_system.CreateFile("tree-data"));
  ARROW_RETURN_NOT_OK(WriteCompactFile(file_system, kManifestName, input));
  ARROW_ASSIGN_OR_RAISE(auto contents, tree::Manifest(file_system).Recover());
  for (auto& [id, run] : contents.runs) {
    for (const KeyRange& range : {KeyRange{"ab", "b"}, KeyRange{"bq", "cc"}}) {
      run.Summarize(range);
      run.Remove(range);
    }
  }
  return Status::OK();
}

}  // namespace

const std::vector<FuzzTarget>& GetFuzzTargets() {
  static const std::vector<FuzzTarget> targets = {
      {"frame", MakeFrames, ParseFrame},
      {"entries", MakePackedEntries, ParseEntries},
      {"blocks", MakeBlocks, ParseBlocks},
      {"segment", MakeSegments, ParseSegment},
      {"log", MakeLogFiles, ParseLogFile},
      {"manifest", MakeManifests, ParseManifest},
      {"upload", MakeUploadSeeds, ParseUpload},
      {"upload_layouts", MakeUploadLayoutSeeds, ParseUpload}};
  return targets;
}

}  // namespace buftree
