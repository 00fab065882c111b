#pragma once

#include <cstdint>
#include <filesystem>
#include <optional>
#include <span>

#include "base/status.h"
#include "bench/check_tally.h"
#include "bench/workload.h"

namespace buftree::bench {

// Checks consecutive rows of an export that was taken after all planned batches of a workload.
// Rows that are all correct, in strictly increasing key order and as many as the table has records
// are exactly the table. Not thread-safe.
class ExportChecker {
 public:
  // `workload` must outlive the checker and plan no further batch.
  explicit ExportChecker(const Workload& workload) : workload_(&workload) {}

  void CheckRows(std::span<const Record> records);

  // Continues with the rows that `successor` has checked.
  void Append(const ExportChecker& successor);

  // Counts the missing records and returns the tally. REQUIRES: the whole export was checked.
  [[nodiscard]] CheckTally Finish() const;

 private:
  // Returns false, and counts a mismatch, unless `key` is above the previous one.
  bool CheckOrder(const Key& key);

  const Workload* workload_;
  std::optional<Key> first_key_;
  std::optional<Key> last_key_;
  CheckTally tally_;
};

// Checks the manifest and every row of the Parquet export in `directory`, reading parts in
// parallel. Fails only if a file cannot be read as an export of the workload's table.
Result<CheckTally> CheckExportDirectory(const Workload& workload,
                                        const std::filesystem::path& directory);

}  // namespace buftree::bench
