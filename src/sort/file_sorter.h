#pragma once

#include <cstddef>
#include <cstdint>
#include <filesystem>
#include <functional>
#include <memory>
#include <string>

#include <arrow/util/type_fwd.h>

#include "base/bytes.h"
#include "base/status.h"
#include "os/cleanup_guard.h"
#include "output/manifest.h"
#include "sort/block_store.h"
#include "sort/sort_input.h"
#include "sort/sort_limits.h"

namespace buftree {

struct SortProgress {
  uint64_t read_row_count = 0;
  uint64_t read_bytes = 0;
  uint64_t written_row_count = 0;
};

struct SortOptions {
  std::filesystem::path directory;
  // "parquet" or "csv".
  std::string extension = "parquet";
  // Of Parquet.
  arrow::Compression::type compression = arrow::Compression::ZSTD;
  // The most that a part of several rows holds before compression.
  uint64_t part_bytes = 512 * kMiB;
  // Called at most once, on any thread, when the runs exceed SortLimits::unspilled_input_bytes.
  std::function<Result<std::unique_ptr<BlockStore>>()> open_store;
  // Each part's temporary file is created under it, so none appears once it has cleaned up.
  CleanupGuard* guard = nullptr;
  // Called on several threads at once.
  std::function<void(const SortProgress& progress)> report_progress;
};

// Writes the rows of `input` as durable parts whose name order is key order, with equal keys in
// input order, and returns their manifest. The caller writes that, or removes the parts after an
// error.
Result<Manifest> SortFiles(const SortInput& input, const SortLimits& limits,
                           const SortOptions& options);

}  // namespace buftree
