// Prints the CPU time of a tree's passes over the flood's records, without I/O.

#include <algorithm>
#include <memory>
#include <print>
#include <random>
#include <string>
#include <vector>

#include <arrow/compute/initialize.h>

#include "base/check.h"
#include "record/block_samples.h"
#include "record/cpu_timer.h"
#include "tree/passes/query_join.h"
#include "tree/passes/version_writer.h"

namespace buftree::tree {
namespace {

constexpr size_t kRunCount = 32;
constexpr size_t kQueryRunCount = 8;
constexpr size_t kStreamCount = 4;
constexpr size_t kRangeRowCount = 100;
constexpr Stamp kFirstQueryStamp = uint64_t{1} << 32;

struct PassInputs {
  std::vector<ExtentList> runs;
  ExtentList leaves;
  QueryBatch queries;
  size_t update_count = 0;
  size_t record_count = 0;
};

// There is about one update, and one query, per two records. Updates are to new keys.
PassInputs GenerateInputs(std::string_view packed_leaves, const TreeLimits& limits) {
  std::vector<Entry> records;
  for (const Entry record : EntryRange(packed_leaves)) records.push_back(record);
  PassInputs inputs{.leaves = BuildResidentExtents(packed_leaves, limits.leaf_block_bytes),
                    .record_count = records.size()};
  std::vector<std::string> runs(kRunCount);
  std::vector<std::string> query_runs(kQueryRunCount);
  std::mt19937_64 random(1);  // NOLINT(*-msc51-cpp,*-msc32-c,bugprone-random-generator-seed)
  for (size_t index = 0; index + kRangeRowCount < records.size(); ++index) {
    if (random() % 2 == 0) {
      std::string key(records[index].key);
      ++key.back();
      const size_t run = random() % kRunCount;
      AppendEntry({key, records[index].value, (run << 20) + index + 1}, runs[run]);
      ++inputs.update_count;
    }
    if (random() % 2 == 0) continue;
    const bool is_range = random() % 50 == 0;
    const StoredQuery query{records[index].key,
                            kFirstQueryStamp + random() % 1'000'000,
                            is_range,
                            {random() % kStreamCount, 1},
                            {kNoLimit, kNoLimit},
                            records[index + kRangeRowCount / 2].key};
    query.AppendTo(query_runs[random() % kQueryRunCount]);
    ++inputs.queries.query_count;
  }
  for (const std::string& run : runs) {
    inputs.runs.push_back(BuildResidentExtents(run, limits.run_block_bytes));
  }
  for (const std::string& run : query_runs) {
    inputs.queries.sources.push_back(BuildResidentExtents(run, limits.run_block_bytes));
  }
  inputs.queries.dropped_ranges.resize(kQueryRunCount);
  inputs.queries.min_stamp = kFirstQueryStamp;
  return inputs;
}

void RunMerge(const std::vector<ExtentList>& sources, size_t block_bytes,
              const TreeLimits& limits) {
  MergingCursor versions(sources, {}, limits.pass_read_bytes, limits);
  VersionWriter writer({block_bytes, 0, limits.extent_bytes}, 0, 0);
  while (writer.CopyVersions(versions)) writer.TakeExtents();
  BUFTREE_CHECK(versions.status().ok());
}

void RunSweep(const std::vector<ExtentList>& sources, const QueryBatch& queries, bool merges,
              const TreeLimits& limits) {
  MergingCursor versions(sources, {}, limits.pass_read_bytes, limits);
  VersionWriter writer({limits.leaf_block_bytes, 0, limits.extent_bytes}, kFirstQueryStamp,
                       kFirstQueryStamp);
  QueryJoin join(queries, limits.pass_read_bytes, {0, kMaxStamp}, limits);
  while (versions.IsValid()) {
    if (!join.MatchVersion(versions)) {
      join.TakeOutput();
    } else if (merges) {
      if (!versions.IsPlaceholder()) writer.AddVersion(versions);
      versions.Next();
      if (writer.HasExtents()) writer.TakeExtents();
    } else {
      join.SkipVersions(versions);
    }
  }
  BUFTREE_CHECK(versions.status().ok());
}

void RunBenchmark() {
  BUFTREE_CHECK(arrow::compute::Initialize().ok());
  const TreeLimits limits({.memory_bytes = 121 * kMiB,
                           .disk_bytes_per_second = 32 * kMiB,
                           .disk_requests_per_second = 200});
  const PassInputs inputs =
      GenerateInputs(GenerateFloodLeaves(2'000'000).ValueOrDie().front(), limits);
  std::vector<ExtentList> all_sources = inputs.runs;
  all_sources.push_back(inputs.leaves);
  const size_t entry_count = inputs.record_count + inputs.update_count;
  const auto print_time = [](std::string_view name, size_t count, auto function) {
    std::print("{} {:.1f}; ", name, MeasureNanoseconds(function) / count);
  };
  std::print("ns per input version: ");
  print_time("flush", inputs.update_count,
             [&] { RunMerge(inputs.runs, limits.run_block_bytes, limits); });
  print_time("merge", entry_count, [&] { RunMerge(all_sources, limits.leaf_block_bytes, limits); });
  print_time("sweep", entry_count, [&] { RunSweep(all_sources, inputs.queries, false, limits); });
  print_time("both", entry_count, [&] { RunSweep(all_sources, inputs.queries, true, limits); });
  std::println("");
}

}  // namespace
}  // namespace buftree::tree

int main() { buftree::tree::RunBenchmark(); }  // NOLINT(bugprone-exception-escape)
