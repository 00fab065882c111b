#pragma once

#include <cstddef>
#include <cstdint>
#include <filesystem>
#include <functional>
#include <optional>
#include <string>

#include "base/bytes.h"
#include "base/status.h"
#include "client/client.h"

namespace buftree {

struct ExportOptions {
  std::filesystem::path directory;
  // By default the latest acknowledged batch.
  std::optional<uint64_t> sequence;
  // Whether an earlier export in `directory` is replaced.
  bool overwrites = false;
  // A part ends once it holds this much before compression.
  uint64_t part_bytes = 512 * kMiB;
  // How many endpoints are read and written at once.
  size_t thread_count = 8;
  // Called on several threads at once with the rows so far and the share of finished endpoints.
  std::function<void(uint64_t row_count, double fraction)> report_progress;
};

struct ExportSummary {
  uint64_t sequence = 0;
  uint64_t row_count = 0;
  size_t part_count = 0;
};

// Writes a table as Parquet parts whose name order is key order, and then _manifest.json. After an
// error the directory has neither a manifest nor a part of this export. Returns Invalid, and
// changes nothing, if the directory holds other files, or a complete export that is not to be
// overwritten. Parts without a manifest are left by a killed export, and are replaced.
Result<ExportSummary> ExportToDirectory(const Client& client, const std::string& table,
                                        const ExportOptions& options);

}  // namespace buftree
