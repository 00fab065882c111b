#include "record/block_samples.h"

#include <algorithm>
#include <functional>
#include <memory>
#include <utility>

#include <arrow/record_batch.h>
#include <nlohmann/json.hpp>

#include "bench/batch_builder.h"
#include "block/entry_sort.h"
#include "input/operation_reader.h"
#include "input/schema_inference.h"
#include "record/batch_encoder.h"

namespace buftree {
namespace {

using TablePtr = std::shared_ptr<const TableSchema>;

constexpr uint32_t kTableId = 1;
constexpr uint64_t kBatchRowCount = 100'000;
constexpr size_t kLogBatchCount = 4;
constexpr size_t kSegmentBytes = 4 * kMiB;
// The operations of the whole cluster during one node's flush, and during one spill of its queries.
constexpr size_t kRunBatchCount = 90;
constexpr size_t kSpillBatchCount = 60;
constexpr size_t kWindowCount = 64;
constexpr size_t kWindowEntryCount = 4000;

// Calls `handle_step` whenever `operations` has grown.
Status EncodeBatch(const TablePtr& table, arrow::RecordBatchReader& reader,
                   PackedOperations& operations, const std::function<void()>& handle_step) {
  BatchEncoder encoder(kTableId, table, kSegmentBytes / 4);
  for (const auto& next : reader) {
    ARROW_ASSIGN_OR_RAISE(const auto rows, next);
    for (int64_t row = 0; row < rows->num_rows(); handle_step()) {
      ARROW_ASSIGN_OR_RAISE(row, encoder.EncodeRows(*rows, row, operations));
    }
  }
  return Status::OK();
}

std::string SortEntries(std::string_view packed, bool clears_stamps = false) {
  std::string sorted;
  for (const uint32_t offset : SortEntryOffsets(packed)) {
    Entry entry = ReadEntry(&packed[offset]);
    if (clears_stamps) entry.stamp = 0;
    AppendEntry(entry, sorted);
  }
  return sorted;
}

SortedRuns SampleWindows(std::string_view packed) {
  const std::vector<uint32_t> offsets = SortEntryOffsets(packed);
  std::string sample;
  for (size_t rank = 0; rank < offsets.size(); ++rank) {
    if (rank % (offsets.size() / kWindowCount) >= kWindowEntryCount) continue;
    AppendEntry(ReadEntry(&packed[offsets[rank]]), sample);
  }
  return {sample};
}

void AppendStamped(std::string_view packed, Stamp first_stamp, std::string& output) {
  for (Entry entry : EntryRange(packed)) {
    entry.stamp += first_stamp;
    AppendEntry(entry, output);
  }
}

Status GenerateOperations(const TablePtr& table, bench::Workload& workload, FloodSamples& samples) {
  PackedOperations stamped;
  for (size_t batch = 0; batch < kRunBatchCount; ++batch) {
    const auto plan =
        workload.PlanBatch(batch % workload.options().client_count, kBatchRowCount, 0);
    ARROW_ASSIGN_OR_RAISE(const auto reader, bench::MakeFloodSource(plan)());
    const Stamp first_stamp = workload.options().record_count + (batch * kBatchRowCount);
    PackedOperations operations;
    const auto cut_segments = [&](size_t min_bytes) {
      if (operations.updates.size() >= min_bytes) {
        if (batch < kLogBatchCount) samples.log_updates.push_back(SortEntries(operations.updates));
        AppendStamped(std::exchange(operations.updates, {}), first_stamp, stamped.updates);
      }
      if (operations.queries.size() >= min_bytes) {
        if (batch < kLogBatchCount) samples.log_lookups.push_back(SortEntries(operations.queries));
        if (batch < kSpillBatchCount)
          AppendStamped(operations.queries, first_stamp, stamped.queries);
        operations.queries.clear();
      }
    };
    ARROW_RETURN_NOT_OK(
        EncodeBatch(table, *reader, operations, [&] { cut_segments(kSegmentBytes); }));
    cut_segments(1);
  }
  samples.run_updates = SampleWindows(stamped.updates);
  samples.spilled_lookups = SampleWindows(stamped.queries);
  return Status::OK();
}

void VisitKeys(const bench::Workload& workload, uint64_t stride,
               const std::function<void(const bench::Key&)>& visit_key) {
  for (const bench::LoadPlan& plan : workload.PlanLoad(stride * kBatchRowCount)) {
    for (const auto& [stream, indexes] : plan) {
      for (uint64_t index = indexes.begin; index < indexes.end; index += stride) {
        visit_key(stream->MakeKey(index));
      }
    }
  }
}

Result<SortedRuns> GenerateLeaves(const TablePtr& table, const bench::Workload& workload) {
  std::vector<bench::Key> keys;
  VisitKeys(workload, kWindowEntryCount / 4, [&](const bench::Key& key) { keys.push_back(key); });
  std::ranges::sort(keys);
  std::vector<bench::Key> bounds;  // The lower and the upper bound of each window.
  for (size_t window = 0; window < kWindowCount; ++window) {
    const size_t rank = window * keys.size() / kWindowCount;
    bounds.insert(bounds.end(), {keys[rank], keys[rank + 4]});
  }
  std::vector<bench::Record> records;
  VisitKeys(workload, 1, [&](const bench::Key& key) {
    if ((std::ranges::upper_bound(bounds, key) - bounds.begin()) % 2 == 0) return;
    records.push_back(bench::RecordStream::MakeRecord(key, bench::RecordStream::kFirstVersion));
  });
  ARROW_ASSIGN_OR_RAISE(const auto columns,
                        bench::ConvertRecordsToColumns(records, nullptr, nullptr));
  const auto rows =
      arrow::RecordBatch::Make(arrow::schema(bench::GetTableFields()), records.size(), columns);
  ARROW_ASSIGN_OR_RAISE(const auto reader, arrow::RecordBatchReader::Make({rows}));
  PackedOperations operations;
  ARROW_RETURN_NOT_OK(EncodeBatch(table, *reader, operations, [] {}));
  return SortedRuns{SortEntries(operations.updates, /*clears_stamps=*/true)};
}

TablePtr MakeFloodTable() {
  return std::make_shared<const TableSchema>(
      TableSchema::Parse(bench::MakeTableSchemaJson().dump()).ValueOrDie());
}

}  // namespace

Result<SortedRuns> GenerateFloodLeaves(uint64_t record_count) {
  ARROW_ASSIGN_OR_RAISE(
      const bench::Workload workload,
      bench::Workload::Create({.seed = 1, .record_count = record_count, .client_count = 1}));
  return GenerateLeaves(MakeFloodTable(), workload);
}

Result<FloodSamples> GenerateFloodSamples(uint64_t record_count, uint32_t client_count) {
  const TablePtr table = MakeFloodTable();
  ARROW_ASSIGN_OR_RAISE(
      bench::Workload workload,
      bench::Workload::Create(
          {.seed = 1, .record_count = record_count, .client_count = client_count}));
  FloodSamples samples;
  ARROW_ASSIGN_OR_RAISE(samples.leaves, GenerateLeaves(table, workload));
  ARROW_RETURN_NOT_OK(GenerateOperations(table, workload, samples));
  return samples;
}

Result<SortedRuns> ReadTableSample(const std::string& path,
                                   const std::vector<std::string>& key_names,
                                   const std::string& schema_json) {
  ARROW_ASSIGN_OR_RAISE(const InputFile file, InputFile::Open(path));
  ARROW_ASSIGN_OR_RAISE(TableSchema schema, schema_json.empty() ? InferTableSchema(file, key_names)
                                                                : TableSchema::Parse(schema_json));
  const auto table = std::make_shared<const TableSchema>(std::move(schema));
  ARROW_ASSIGN_OR_RAISE(const auto reader, OpenOperationReader(file, *table));
  PackedOperations operations;
  ARROW_RETURN_NOT_OK(EncodeBatch(table, *reader, operations, [] {}));
  return SortedRuns{SortEntries(operations.updates, /*clears_stamps=*/true)};
}

}  // namespace buftree
