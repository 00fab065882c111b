#pragma once

#include <chrono>
#include <cstddef>
#include <cstdint>
#include <filesystem>
#include <functional>
#include <optional>
#include <string>

#include "base/bytes.h"
#include "base/status.h"
#include "client/client.h"
#include "client/table_export.h"

namespace buftree {

// The key ranges whose index modulo `count` is `index`.
struct ExportShare {
  size_t index = 0;
  size_t count = 1;
};

struct ExportOptions {
  std::filesystem::path directory;
  // By default the latest acknowledged batch.
  std::optional<uint64_t> sequence;
  // An export that is continued must have an equal one.
  ExportSelection selection;
  // Whether a complete export in `directory` is replaced.
  bool overwrites = false;
  // Whether an export in `directory`, running, interrupted or complete, is continued.
  bool resumes = false;
  // How long the cluster keeps the sequence number of an export without writers.
  Duration resume_timeout = std::chrono::hours(1);
  // Whether to stop once the sequence number is pinned and the plan is written.
  bool is_plan_only = false;
  // If set, only this share of an existing plan is written, and no manifest. Implies `resumes`.
  std::optional<ExportShare> share;
  // A part ends once it holds this much before compression.
  uint64_t part_bytes = 512 * kMiB;
  // How many key ranges are read and written at once.
  size_t thread_count = 32;
  // Called on several threads at once with the rows so far and the share of finished key ranges.
  std::function<void(uint64_t row_count, double fraction)> report_progress;
};

struct ExportSummary {
  uint64_t sequence = 0;
  uint64_t row_count = 0;
  size_t part_count = 0;
};

// Writes a table as Parquet parts whose name order is key order, and then _manifest.json. Any
// number of calls with `resumes`, on any machines that share the directory, divide the work, take
// over from each other, and return once the export is complete. After an error the directory has no
// manifest, and keeps the finished parts. See ClaimOutputDirectory for what it may hold at first.
Result<ExportSummary> ExportToDirectory(const Client& client, const std::string& table,
                                        const ExportOptions& options);

}  // namespace buftree
