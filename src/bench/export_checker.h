#pragma once

#include <cstdint>
#include <filesystem>
#include <optional>
#include <span>
#include <vector>

#include "base/status.h"
#include "bench/check_tally.h"
#include "bench/clock.h"
#include "bench/workload.h"
#include "client/table_export.h"

namespace buftree::bench {

// What a check of consecutive rows of an export has seen.
struct CheckedExportPart {
  std::optional<Key> first_key;
  std::optional<Key> last_key;
  CheckTally tally;
};

// Checks consecutive rows of an export that was taken after all planned batches of a workload.
// Rows that are all correct, in strictly increasing key order and as many as the table has records
// are exactly the table. Not thread-safe.
class ExportChecker {
 public:
  // `workload` must outlive the checker and plan no further batch.
  explicit ExportChecker(const Workload& workload) : workload_(&workload) {}

  void CheckRows(std::span<const Record> records);

  // Continues with the rows of `successor`.
  void Append(const CheckedExportPart& successor);

  [[nodiscard]] const CheckedExportPart& part() const { return part_; }

  // Counts the missing records and returns the tally. REQUIRES: the whole export was checked.
  [[nodiscard]] CheckTally Finish() const;

 private:
  // Returns false, and counts a mismatch, unless `key` is above the previous one.
  bool CheckOrder(const Key& key);

  const Workload* workload_;
  CheckedExportPart part_;
};

// Checks the manifest and every row of the Parquet export in `directory`, reading parts in
// parallel. Fails only if a file cannot be read as an export of the workload's table.
Result<CheckTally> CheckExportDirectory(const Workload& workload,
                                        const std::filesystem::path& directory);

// Checks the rows of all endpoints of `table_export` as they arrive. Sets `endpoint_windows` to the
// time in which each was read.
Result<CheckedExportPart> CheckExportEndpoints(const Workload& workload,
                                               const TableExport& table_export,
                                               std::vector<TimeWindow>& endpoint_windows);

}  // namespace buftree::bench
