#pragma once

#include <cstddef>
#include <filesystem>
#include <optional>
#include <string>
#include <vector>

#include <nlohmann/json.hpp>

#include "base/status.h"
#include "client/table_export.h"
#include "os/files.h"
#include "output/manifest.h"

// The files through which the writers of an unfinished export cooperate. See docs/export.md.

namespace buftree {

// What every writer of one export reads. It never changes.
struct ExportPlan {
  // Version 1 has no table_id, and its id is the pin's.
  int version = 2;
  // Random, because two clusters may give their pins the same ids.
  std::string id;
  std::string table;
  std::string table_id;
  nlohmann::ordered_json schema;
  ExportPin pin;
  ExportSelection selection;
  // See TableExport::lineage.
  std::string lineage;
  // See TableExport::range_bytes. All 0 in a plan from before 0.5.0.
  std::vector<uint64_t> range_bytes;
};

// Returns false, and changes nothing, if `directory` has a plan.
Result<bool> CreatePlan(const std::filesystem::path& directory, const ExportPlan& plan);

// A plan that no new export replaces while this object exists.
struct OpenedPlan {
  static Result<OpenedPlan> Open(const std::filesystem::path& directory);

  ExportPlan plan;
  Descriptor lock;
};

// The finished parts of one key range, and an exclusive claim on writing the others. The claim ends
// with this object or its process. Not thread-safe.
class RangeLog {
 public:
  // Returns nothing if another writer has the claim and `is_blocking` is false. Fails if the export
  // has been completed or replaced.
  static Result<std::optional<RangeLog>> Claim(const std::filesystem::path& directory,
                                               const ExportPlan& plan, size_t range_index,
                                               bool is_blocking);

  // Durably records committed parts, if any, and the ticket for the rows after them, which is empty
  // at the end of the range.
  Status Append(const std::vector<PartDescription>& parts, const std::string& ticket);

  const std::vector<PartDescription>& parts() const { return parts_; }
  const std::string& ticket() const { return ticket_; }
  bool IsComplete() const { return ticket_.empty(); }

 private:
  RangeLog() = default;

  Status ReadEntries(size_t range_index);

  std::filesystem::path path_;
  std::string export_id_;
  Descriptor file_;
  std::vector<PartDescription> parts_;
  std::string ticket_;
};

}  // namespace buftree
