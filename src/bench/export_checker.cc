#include "bench/export_checker.h"
#include "os/parallel.h"

#include <algorithm>
#include <fstream>
#include <string>
#include <vector>

#include <arrow/api.h>
#include <arrow/util/parallel.h>
#include <parquet/arrow/reader.h>
#include <nlohmann/json.hpp>

namespace buftree::bench {
namespace {

constexpr size_t kEndpointThreadCount = 4;

Status CheckPart(const std::filesystem::path& path, ExportChecker& checker) {
  parquet::ArrowReaderProperties properties;
  properties.set_pre_buffer(false);
  properties.set_batch_size(8192);
  parquet::arrow::FileReaderBuilder builder;
  ARROW_RETURN_NOT_OK(builder.OpenFile(path));
  ARROW_ASSIGN_OR_RAISE(auto file, builder.properties(properties)->Build());
  ARROW_ASSIGN_OR_RAISE(auto reader, file->GetRecordBatchReader());
  for (const auto& batch : *reader) {
    ARROW_RETURN_NOT_OK(batch);
    ARROW_ASSIGN_OR_RAISE(const std::vector<Record> records, ConvertColumnsToRecords(**batch));
    checker.CheckRows(records);
  }
  return Status::OK();
}

struct Manifest {
  uint64_t row_count = 0;
  std::vector<std::string> part_names;
};

Result<Manifest> ReadManifest(const std::filesystem::path& path) {
  try {
    const nlohmann::json json = nlohmann::json::parse(std::ifstream(path));
    Manifest manifest{.row_count = json.at("row_count")};
    for (const nlohmann::json& part : json.at("parts")) {
      manifest.part_names.push_back(part.at("file"));
    }
    // Name order must be key order.
    std::ranges::sort(manifest.part_names);
    return manifest;
  } catch (const nlohmann::json::exception& error) {
    return Status::IOError("cannot read ", path.string(), ": ", error.what());
  }
}

}  // namespace

bool ExportChecker::CheckOrder(const Key& key) {
  if (!part_.first_key) part_.first_key = key;
  if (!part_.last_key || *part_.last_key < key) return true;
  part_.tally.AddMismatch(Mismatch::kUnordered, "exported key " + FormatKey(key) + " follows " +
                                                    FormatKey(*part_.last_key));
  return false;
}

void ExportChecker::CheckRows(std::span<const Record> records) {
  const std::vector<StreamStep>& final_steps = workload_->GetNextSteps();
  for (const Record& record : records) {
    const bool is_ordered = CheckOrder(record.key);
    part_.last_key = record.key;
    const auto id = RecordStream::DecodeRecordId(workload_->options().seed, record.key);
    const std::optional<Mismatch> mismatch =
        id.stream_id < final_steps.size()
            ? CompareRecord(record, id.index, final_steps[id.stream_id])
            : Mismatch::kExtra;
    if (mismatch) part_.tally.AddMismatch(*mismatch, "exported key " + FormatKey(record.key));
    if (is_ordered && mismatch != Mismatch::kExtra) ++part_.tally.exported_row_count;
  }
}

void ExportChecker::Append(const CheckedExportPart& successor) {
  if (!successor.first_key) return;
  CheckOrder(*successor.first_key);
  part_.last_key = successor.last_key;
  part_.tally.Merge(successor.tally);
}

CheckTally ExportChecker::Finish() const {
  CheckTally tally = part_.tally;
  const uint64_t expected_count = workload_->CountRecords();
  // More rows than expected include a duplicate, which was counted as unordered.
  if (tally.exported_row_count < expected_count) {
    tally.AddMismatch(Mismatch::kMissing, "the export", expected_count - tally.exported_row_count);
  }
  return tally;
}

Result<CheckTally> CheckExportDirectory(const Workload& workload,
                                        const std::filesystem::path& directory) {
  ARROW_ASSIGN_OR_RAISE(const Manifest manifest, ReadManifest(directory / "_manifest.json"));
  std::vector<ExportChecker> parts(manifest.part_names.size(), ExportChecker(workload));
  ARROW_RETURN_NOT_OK(arrow::internal::ParallelFor(static_cast<int>(parts.size()), [&](int index) {
    return CheckPart(directory / manifest.part_names[index], parts[index]);
  }));
  ExportChecker checker(workload);
  for (const ExportChecker& part : parts) checker.Append(part.part());
  CheckTally tally = checker.Finish();
  if (tally.CountMismatches() == 0 && manifest.row_count != tally.exported_row_count) {
    return Status::IOError("the export's manifest states row_count ", manifest.row_count,
                           ", but its parts hold ", tally.exported_row_count, " rows");
  }
  return tally;
}

Result<CheckedExportPart> CheckExportEndpoints(const Workload& workload,
                                               const TableExport& table_export,
                                               std::vector<TimeWindow>& endpoint_windows) {
  const std::vector<std::string>& tickets = table_export.pin().tickets;
  std::vector<ExportChecker> parts(tickets.size(), ExportChecker(workload));
  endpoint_windows.assign(tickets.size(), {});
  ARROW_RETURN_NOT_OK(RunInParallel(tickets.size(), kEndpointThreadCount, [&](size_t index) {
    const double begin = GetTime();
    const Status status =
        table_export.ReadRows(tickets[index], [&](const auto& rows, const auto&) -> Status {
          ARROW_ASSIGN_OR_RAISE(const std::vector<Record> records, ConvertColumnsToRecords(*rows));
          parts[index].CheckRows(records);
          return Status::OK();
        });
    endpoint_windows[index] = {begin, GetTime()};
    return status;
  }));
  ExportChecker checker(workload);
  for (const ExportChecker& part : parts) checker.Append(part.part());
  return checker.part();
}

}  // namespace buftree::bench
