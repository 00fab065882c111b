#include <algorithm>
#include <filesystem>
#include <fstream>
#include <random>
#include <tuple>

#include <arrow/io/file.h>
#include <gmock/gmock.h>
#include <gtest/gtest.h>
#include <parquet/arrow/writer.h>
#include <nlohmann/json.hpp>

#include "bench/batch_checker.h"
#include "bench/export_checker.h"
#include "bench/map_model.h"

namespace buftree::bench {
namespace {

using ::testing::ElementsAre;
using ::testing::IsEmpty;
using ::testing::Pair;

CheckTally CheckResult(const BatchPlan& plan, const std::vector<ResultRow>& rows) {
  BatchChecker checker(plan);
  CheckTally tally;
  for (const ResultRow& row : rows) checker.CheckRow(row.op_index, row.record, tally);
  checker.CheckCompleteness(tally);
  return tally;
}

CheckTally CheckExport(const Workload& workload, const std::vector<Record>& records) {
  ExportChecker checker(workload);
  checker.CheckRows(records);
  return checker.Finish();
}

std::map<std::string_view, uint64_t> GetMismatches(const CheckTally& tally) {
  std::map<std::string_view, uint64_t> mismatches;
  for (size_t index = 0; index < kMismatchNames.size(); ++index) {
    const uint64_t count = tally.mismatch_counts[index];
    if (count > 0) mismatches[kMismatchNames[index]] = count;
  }
  return mismatches;
}

class ModelTest : public ::testing::TestWithParam<std::tuple<Mix, HotMode, uint32_t, bool>> {};

// The tables are small, so records are overwritten, deleted and read within one batch, and the
// loaded records are all deleted several times over.
TEST_P(ModelTest, AcceptsExactlyTheResultsOfASequentialRun) {
  const auto [mix, hot_mode, client_count, shares_merchants] = GetParam();
  const uint64_t record_count = hot_mode == HotMode::kMoving ? 17'500 : 2'100;
  Workload workload = Workload::Create({7, mix, hot_mode, record_count * client_count, client_count,
                                        false, shares_merchants})
                          .ValueOrDie();
  MapModel model(workload);
  EXPECT_EQ(model.GetRecords().size(), record_count * client_count);
  std::mt19937_64 random(1);
  for (uint64_t batch_index = 0; batch_index < 16; ++batch_index) {
    const BatchPlan plan =
        workload.PlanBatch(random() % client_count, 1 + random() % 9000, batch_index / 6);
    std::vector<ResultRow> rows = model.ApplyBatch(MakeFloodSource(plan));
    const size_t row_count = rows.size();
    for (size_t index = 0; index < row_count; index += 10) rows.push_back(rows[index]);
    std::ranges::shuffle(rows, random);

    const CheckTally tally = CheckResult(plan, rows);
    ASSERT_THAT(tally.examples, IsEmpty());
    EXPECT_EQ(tally.lookup_row_count + tally.range_row_count, row_count);
    EXPECT_EQ(tally.repeated_row_count, rows.size() - row_count);
  }
  const CheckTally tally = CheckExport(workload, model.GetRecords());
  EXPECT_THAT(tally.examples, IsEmpty());
  EXPECT_EQ(tally.exported_row_count, workload.CountRecords());
  EXPECT_FALSE(model.operation_counts.contains("blind_delete"));
}

INSTANTIATE_TEST_SUITE_P(AllWorkloads, ModelTest,
                         ::testing::Combine(::testing::Values(Mix::kSteady, Mix::kGrowth),
                                            ::testing::Values(HotMode::kNone, HotMode::kAppend,
                                                              HotMode::kFixed, HotMode::kMoving,
                                                              HotMode::kReads, HotMode::kKey),
                                            ::testing::Values(1, 2), ::testing::Bool()));

class DetectionTest : public ::testing::TestWithParam<OperationKind> {
 protected:
  // Returns the index in rows_ of the first row of the tested kind that satisfies `predicate`.
  template <typename Predicate>
  size_t FindRow(Predicate predicate) const {
    for (size_t index = 0; index < rows_.size(); ++index) {
      const auto [stream, step] = plan_.LocateRow(rows_[index].op_index);
      if (stream->GetKind(step) == GetParam() && predicate(rows_[index].record)) return index;
    }
    throw std::logic_error("no row satisfies the predicate");
  }

  size_t FindAnyRow() const {
    return FindRow([](const Record&) { return true; });
  }

  // Finds a row whose record was overwritten earlier in the same batch.
  size_t FindOverwrittenRow() const {
    return FindRow([&](const Record& record) {
      return loaded_values_.contains(record.key) && loaded_values_.at(record.key) != record.value;
    });
  }

  auto CheckRows() const { return GetMismatches(CheckResult(plan_, rows_)); }

  static std::map<Key, Value> IndexRecords(const std::vector<Record>& records) {
    std::map<Key, Value> values;
    for (const Record& record : records) values[record.key] = record.value;
    return values;
  }

  Workload workload_ = Workload::Create({.seed = 3, .record_count = 5000}).ValueOrDie();
  MapModel model_{workload_};
  const std::map<Key, Value> loaded_values_ = IndexRecords(model_.GetRecords());
  const BatchPlan plan_ = workload_.PlanBatch(0, 4000, 0);
  std::vector<ResultRow> rows_ = model_.ApplyBatch(MakeFloodSource(plan_));
};

TEST_P(DetectionTest, DetectsMissingRow) {
  rows_.erase(rows_.begin() + FindAnyRow());
  EXPECT_THAT(CheckRows(), ElementsAre(Pair("missing", 1)));
}

TEST_P(DetectionTest, DetectsEmptyResult) {
  const size_t row_count = std::exchange(rows_, {}).size();
  EXPECT_THAT(CheckRows(), ElementsAre(Pair("missing", row_count)));
}

TEST_P(DetectionTest, RepeatedRowDoesNotReplaceMissingRow) {
  const size_t index = FindAnyRow();
  rows_[index] = rows_[index + 1];
  EXPECT_THAT(CheckRows(), ElementsAre(Pair("missing", 1)));
}

TEST_P(DetectionTest, DetectsCorrectRecordOutsideTheQuery) {
  const ResultRow row = rows_[FindAnyRow()];
  const Record other = rows_[FindRow([&](const Record& record) {
                         return record.key.merchant_id != row.record.key.merchant_id;
                       })].record;
  rows_.insert(rows_.begin(), {row.op_index, other});
  rows_.push_back({row.op_index, other});
  EXPECT_THAT(CheckRows(), ElementsAre(Pair("extra", 2)));
}

TEST_P(DetectionTest, DetectsRowOfAnUpdateOrBeyondTheBatch) {
  uint64_t op_index = 0;
  while (plan_.base.stream->GetKind(op_index) != OperationKind::kInsert) ++op_index;
  const Record record = rows_[FindAnyRow()].record;
  rows_.push_back({op_index, record});
  rows_.push_back({plan_.row_count, record});
  EXPECT_THAT(CheckRows(), ElementsAre(Pair("extra", 2)));
}

TEST_P(DetectionTest, DetectsRecordsThatWereDeletedEarlierInTheBatch) {
  const RecordStream& stream = *plan_.base.stream;
  std::map<Key, Value> deleted_values;
  uint64_t added_count = 0;
  for (uint64_t step = 0; step < plan_.row_count; ++step) {
    if (stream.GetKind(step) == OperationKind::kDelete) {
      const Key key = stream.MakeDeletedKey(step);
      deleted_values[key] = model_.previous_values.at(key);
    }
    if (stream.GetKind(step) != GetParam()) continue;
    const Key lookup_key = stream.MakeLookupKey(step);
    const RangeQuery range = stream.MakeRangeQuery(step);
    for (const auto& [key, value] : deleted_values) {
      if (GetParam() == OperationKind::kLookup ? key != lookup_key : !range.Contains(key)) continue;
      rows_.push_back({step, {key, value}});
      ++added_count;
    }
  }
  EXPECT_THAT(CheckRows(), ElementsAre(Pair("extra", added_count)));
}

TEST_P(DetectionTest, DetectsStaleRow) {
  Record& record = rows_[FindOverwrittenRow()].record;
  record.value = loaded_values_.at(record.key);
  EXPECT_THAT(CheckRows(), ElementsAre(Pair("stale", 1)));
}

TEST_P(DetectionTest, DetectsStaleRepeat) {
  ResultRow row = rows_[FindOverwrittenRow()];
  row.record.value = loaded_values_.at(row.record.key);
  rows_.push_back(row);
  EXPECT_THAT(CheckRows(), ElementsAre(Pair("stale", 1)));
}

TEST_P(DetectionTest, DetectsVersionFromALaterRow) {
  const std::map<Key, Value> final_values = IndexRecords(model_.GetRecords());
  Record& record =
      rows_[FindRow([&](const Record& record) {
        return final_values.contains(record.key) && final_values.at(record.key) != record.value;
      })].record;
  record.value = final_values.at(record.key);
  EXPECT_THAT(CheckRows(), ElementsAre(Pair("altered", 1)));
}

TEST_P(DetectionTest, DetectsAFlippedBitInAnyByte) {
  const ResultRow row = rows_[FindAnyRow()];
  for (size_t offset = 0; offset < sizeof(Record); ++offset) {
    Record record = row.record;
    reinterpret_cast<uint8_t*>(&record)[offset] ^= 1 << (offset % 8);
    CheckTally tally;
    BatchChecker(plan_).CheckRow(row.op_index, record, tally);
    EXPECT_THAT(GetMismatches(tally),
                ElementsAre(Pair(offset < sizeof(Key) ? "extra" : "altered", 1)));
  }
}

TEST_P(DetectionTest, ChecksRowsThatArriveAfterCompletion) {
  BatchChecker checker(plan_);
  CheckTally tally;
  for (const ResultRow& row : rows_) checker.CheckRow(row.op_index, row.record, tally);
  checker.CheckCompleteness(tally);
  ResultRow row = rows_[FindAnyRow()];
  checker.CheckRow(row.op_index, row.record, tally);
  EXPECT_EQ(tally.repeated_row_count, 1);
  ++row.record.value.amount;
  checker.CheckRow(row.op_index, row.record, tally);
  EXPECT_THAT(GetMismatches(tally), ElementsAre(Pair("altered", 1)));
}

INSTANTIATE_TEST_SUITE_P(Queries, DetectionTest,
                         ::testing::Values(OperationKind::kLookup, OperationKind::kRange));

class ExportTest : public ::testing::Test {
 protected:
  ExportTest() {
    model_.ApplyBatch(MakeFloodSource(workload_.PlanBatch(0, 2000, 0)));
    records_ = model_.GetRecords();
  }
  ~ExportTest() override { std::filesystem::remove_all(directory_); }

  auto CheckRecords() const { return GetMismatches(CheckExport(workload_, records_)); }

  Result<CheckTally> WriteAndCheck(const std::vector<std::span<const Record>>& parts,
                                   uint64_t row_count) const {
    std::filesystem::create_directories(directory_);
    nlohmann::json manifest = {{"row_count", row_count}};
    for (const std::span<const Record> part : parts) {
      const std::string name = "part" + std::to_string(manifest["parts"].size());
      manifest["parts"].push_back({{"file", name}});
      ARROW_ASSIGN_OR_RAISE(auto columns, ConvertRecordsToColumns(part, nullptr, nullptr));
      ARROW_ASSIGN_OR_RAISE(auto file, arrow::io::FileOutputStream::Open(directory_ / name));
      ARROW_RETURN_NOT_OK(
          parquet::arrow::WriteTable(*arrow::Table::Make(arrow::schema(GetTableFields()), columns),
                                     arrow::default_memory_pool(), file, 500));
    }
    std::ofstream(directory_ / "_manifest.json") << manifest;
    return CheckExportDirectory(workload_, directory_);
  }

  Workload workload_ = Workload::Create({.seed = 5, .record_count = 3000}).ValueOrDie();
  MapModel model_{workload_};
  std::vector<Record> records_;
  std::filesystem::path directory_ = std::filesystem::path(::testing::TempDir()) /
                                     ("export_checker_" + std::to_string(std::random_device()()));
};

TEST_F(ExportTest, DetectsMissingRecord) {
  records_.erase(records_.begin() + 100);
  EXPECT_THAT(CheckRecords(), ElementsAre(Pair("missing", 1)));
}

TEST_F(ExportTest, DetectsDuplicateInPlaceOfMissingRecord) {
  records_[101] = records_[100];
  EXPECT_THAT(CheckRecords(), ElementsAre(Pair("missing", 1), Pair("unordered", 1)));
}

TEST_F(ExportTest, DetectsDeletedAndStaleRecords) {
  std::map<Key, Value> values = model_.previous_values;
  for (const Record& record : records_) values.insert({record.key, record.value});
  const uint64_t deleted_count = values.size() - records_.size();
  records_.clear();
  for (const auto& [key, value] : values) records_.push_back({key, value});
  EXPECT_THAT(CheckRecords(),
              ElementsAre(Pair("extra", deleted_count),
                          Pair("stale", model_.previous_values.size() - deleted_count)));
}

TEST_F(ExportTest, ChecksParquetPartsAndTheirOrder) {
  const std::span<const Record> all = records_;
  const auto first = all.first(1000);
  const auto second = all.subspan(1000);
  const CheckTally tally = WriteAndCheck({first, {}, second}, all.size()).ValueOrDie();
  EXPECT_THAT(GetMismatches(tally), IsEmpty());
  EXPECT_EQ(tally.exported_row_count, all.size());
  EXPECT_THAT(GetMismatches(WriteAndCheck({second, first}, all.size()).ValueOrDie()),
              ElementsAre(Pair("unordered", 1)));
  EXPECT_FALSE(WriteAndCheck({first, second}, all.size() + 1).ok());
}

}  // namespace
}  // namespace buftree::bench
