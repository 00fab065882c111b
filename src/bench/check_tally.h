#pragma once

#include <array>
#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "bench/workload.h"

namespace buftree::bench {

enum class Mismatch {
  // A row that a sequential run returns did not arrive.
  kMissing,
  // A sequential run returns no row with this key here.
  kExtra,
  // The row is an earlier version of the expected record.
  kStale,
  // The row has the expected key and any other wrong value, including a later version.
  kAltered,
  // The key of an exported row is not above the previous one.
  kUnordered,
};
inline constexpr std::array<std::string_view, 5> kMismatchNames = {"missing", "extra", "stale",
                                                                   "altered", "unordered"};

// What a check has seen. Not thread-safe: each thread keeps its own and merges it.
struct CheckTally {
  uint64_t lookup_row_count = 0;
  uint64_t range_row_count = 0;
  uint64_t exported_row_count = 0;
  // Result rows that arrived again. They are checked like the others.
  uint64_t repeated_row_count = 0;
  std::array<uint64_t, kMismatchNames.size()> mismatch_counts{};
  // Describes the first few mismatches.
  std::vector<std::string> examples;

  void AddMismatch(Mismatch mismatch, const std::string& context, uint64_t row_count = 1);
  void Merge(const CheckTally& other);
  [[nodiscard]] uint64_t CountMismatches() const;
};

// Compares `record` with record `index` of the stream before `position`. Returns nothing if that
// record is present and equal.
std::optional<Mismatch> CompareRecord(const Record& record, uint64_t index, StreamStep position);

}  // namespace buftree::bench
