#pragma once

#include <cstdint>
#include <filesystem>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include <nlohmann/json.hpp>

#include "base/status.h"

// _manifest.json, which completes the output of `export` and `sort`. See docs/export.md.

namespace buftree {

inline constexpr const char* kManifestName = "_manifest.json";

struct PartDescription {
  std::string file;
  uint64_t row_count = 0;
  uint64_t byte_count = 0;
  std::string sha256;
  // One string or null for each key column. Null if the part has no rows.
  nlohmann::ordered_json first_key;
  nlohmann::ordered_json last_key;
};

// The defaults let a manifest without checksums be read.
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(PartDescription, file, row_count, byte_count,
                                                sha256, first_key, last_key)

struct Manifest {
  // Empty and 0 in the output of `sort`.
  std::string table;
  uint64_t sequence = 0;
  nlohmann::ordered_json schema;
  // In key order.
  std::vector<PartDescription> parts;
  // Empty unless this is an export of some columns or keys; see ExportSelection.
  nlohmann::json::object_t selection;
  // TableDescription::id and ExportPlan::id. Empty from `sort`, and from versions before 0.3.0.
  std::string table_id;
  std::string export_id;
  // See TableExport::lineage.
  std::string lineage;
  // Of the snapshot, if the parts have the changes since one.
  std::optional<uint64_t> since_sequence;
  // The GetSnapshotId of an export of that snapshot. Empty from versions up to 0.7.0.
  std::string since_snapshot_id;

  // Identifies the batches up to `sequence`, also among copies of a cluster. May be empty.
  std::string GetSnapshotId() const { return lineage.substr(0, lineage.find('/')); }
  uint64_t CountRows() const;
};

// Returns Invalid if `directory` has no valid manifest.
Result<Manifest> ReadManifest(const std::filesystem::path& directory);

// Leaves no manifest after an error.
Status WriteManifest(const std::filesystem::path& directory, const Manifest& manifest);

// Returns Invalid if the file in `directory` has another size, or with `reads_contents` another
// checksum, than `part` states.
Status VerifyPart(const std::filesystem::path& directory, const PartDescription& part,
                  bool reads_contents);

// Parses `text` as a `Value`. Returns Invalid, naming `path`, if it is none.
template <typename Value>
Result<Value> ParseJsonFile(std::string_view text, const std::filesystem::path& path) {
  try {
    return nlohmann::ordered_json::parse(text).get<Value>();
  } catch (const nlohmann::json::exception& error) {
    return Status::Invalid("'", path.string(), "' is malformed: ", error.what());
  }
}

}  // namespace buftree
