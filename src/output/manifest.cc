#include "output/manifest.h"

#include "os/files.h"
#include "os/local_file.h"
#include "output/checksum.h"
#include "output/output_directory.h"

namespace buftree {
namespace {

constexpr int kManifestVersion = 1;
// A client that does not know "since" would restore the changes as a whole table.
constexpr int kChangesManifestVersion = 2;

struct StoredManifest {
  int version = kManifestVersion;
  std::string table;
  std::string table_id;
  std::string export_id;
  std::string lineage;
  uint64_t sequence = 0;
  uint64_t since_sequence = 0;
  std::string since_snapshot;
  uint64_t row_count = 0;
  nlohmann::ordered_json schema;
  nlohmann::ordered_json selection = nlohmann::ordered_json::object();
  std::vector<PartDescription> parts;
};

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(StoredManifest, version, table, table_id, export_id,
                                                lineage, sequence, since_sequence, since_snapshot,
                                                row_count, schema, selection, parts)

}  // namespace

uint64_t Manifest::CountRows() const {
  uint64_t row_count = 0;
  for (const PartDescription& part : parts) row_count += part.row_count;
  return row_count;
}

Result<Manifest> ReadManifest(const std::filesystem::path& directory) {
  const std::filesystem::path path = directory / kManifestName;
  const Result<std::string> text = ReadWholeFile(path);
  if (!text.ok()) {
    return Status::Invalid("'", directory.string(),
                           "' is not a complete export: ", text.status().message(),
                           DescribeReplacedOutput(directory));
  }
  ARROW_ASSIGN_OR_RAISE(auto stored, ParseJsonFile<StoredManifest>(*text, path));
  if (stored.version != kManifestVersion && stored.version != kChangesManifestVersion) {
    return Status::Invalid("'", path.string(), "' has the unsupported version ", stored.version);
  }
  if (!stored.selection.is_object()) {
    return Status::Invalid("the selection in '", path.string(), "' is not an object");
  }
  Manifest manifest{std::move(stored.table),          stored.sequence,
                    std::move(stored.schema),         std::move(stored.parts),
                    nlohmann::json(stored.selection), std::move(stored.table_id),
                    std::move(stored.export_id),      std::move(stored.lineage)};
  if (manifest.selection.contains("since")) manifest.since_sequence = stored.since_sequence;
  manifest.since_snapshot_id = std::move(stored.since_snapshot);
  if (manifest.parts.empty() || manifest.CountRows() != stored.row_count) {
    return Status::Invalid("the parts in '", path.string(), "' do not add up to its row_count");
  }
  for (const PartDescription& part : manifest.parts) {
    if (part.file.empty() || part.file.contains('/')) {
      return Status::Invalid("'", path.string(), "' lists '", part.file,
                             "', which is not a file name");
    }
  }
  return manifest;
}

Status WriteManifest(const std::filesystem::path& directory, const Manifest& manifest) {
  nlohmann::ordered_json document = StoredManifest{
      .version = manifest.since_sequence ? kChangesManifestVersion : kManifestVersion,
      .table = manifest.table,
      .table_id = manifest.table_id,
      .export_id = manifest.export_id,
      .lineage = manifest.lineage,
      .sequence = manifest.sequence,
      .since_sequence = manifest.since_sequence.value_or(0),
      .since_snapshot = manifest.since_snapshot_id,
      .row_count = manifest.CountRows(),
      .schema = manifest.schema,
      .selection = nlohmann::json(manifest.selection),
      .parts = manifest.parts};
  if (!manifest.since_sequence) {
    document.erase("since_sequence");
    document.erase("since_snapshot");
  }
  ARROW_ASSIGN_OR_RAISE(const auto file, AtomicFile::Create(directory / kManifestName));
  ARROW_RETURN_NOT_OK(file->output()->Write(document.dump(2) + '\n'));
  Status status = file->Commit();
  // The sync of the directory may have failed after the rename.
  if (!status.ok()) ARROW_UNUSED(RemovePath(directory / kManifestName));
  return status;
}

Status VerifyPart(const std::filesystem::path& directory, const PartDescription& part,
                  bool reads_contents) {
  const std::filesystem::path path = directory / part.file;
  std::error_code error;
  const uint64_t byte_count = std::filesystem::file_size(path, error);
  if (error) return Status::Invalid("cannot read '", path.string(), "': ", error.message());
  if (part.sha256.empty()) return Status::OK();
  if (byte_count != part.byte_count) {
    return Status::Invalid("'", path.string(), "' has ", byte_count,
                           " bytes, but was written with ", part.byte_count);
  }
  if (!reads_contents) return Status::OK();
  ARROW_ASSIGN_OR_RAISE(const std::string sha256, ComputeFileChecksum(path));
  if (sha256 == part.sha256) return Status::OK();
  return Status::Invalid("'", path.string(), "' is damaged: its SHA-256 is ", sha256,
                         ", but the manifest has ", part.sha256);
}

}  // namespace buftree
