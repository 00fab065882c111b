#include "output/result_sorter.h"

#include <algorithm>
#include <map>
#include <optional>
#include <random>
#include <set>
#include <span>
#include <tuple>

#include <arrow/api.h>

#include "base/status_matchers.h"
#include "os/temporary_directory.h"

namespace buftree {
namespace {

// The table's columns are (number, text, payload), and its key is (text, number).
struct RawRow {
  uint64_t sequence;
  uint64_t op_index;
  std::string text;
  int32_t number;

  auto operator<=>(const RawRow&) const = default;
};

std::optional<uint64_t> GetLimit(uint64_t op_index) {
  return op_index % 2 == 0 ? std::nullopt : std::optional<uint64_t>(op_index % 7);
}

std::string GetPayload(const RawRow& row) { return row.text + std::to_string(row.number); }

std::shared_ptr<arrow::RecordBatch> BuildRawRows(std::span<const RawRow> rows) {
  const auto schema = arrow::schema({{"sequence", arrow::uint64()},
                                     {"op_index", arrow::uint64()},
                                     {"limit", arrow::uint64()},
                                     {"number", arrow::int32()},
                                     {"text", arrow::utf8()},
                                     {"payload", arrow::utf8()}});
  const auto builder =
      arrow::RecordBatchBuilder::Make(schema, arrow::default_memory_pool(), 0).ValueOrDie();
  for (const RawRow& row : rows) {
    const auto limit = GetLimit(row.op_index);
    auto* limits = builder->GetFieldAs<arrow::UInt64Builder>(2);
    BUFTREE_CHECK((builder->GetFieldAs<arrow::UInt64Builder>(0)->Append(row.sequence) &
                   builder->GetFieldAs<arrow::UInt64Builder>(1)->Append(row.op_index) &
                   (limit ? limits->Append(*limit) : limits->AppendNull()) &
                   builder->GetFieldAs<arrow::Int32Builder>(3)->Append(row.number) &
                   builder->GetFieldAs<arrow::StringBuilder>(4)->Append(row.text) &
                   builder->GetFieldAs<arrow::StringBuilder>(5)->Append(GetPayload(row)))
                      .ok());
  }
  return builder->Flush().ValueOrDie();
}

std::vector<RawRow> FinishBatch(ResultSorter& sorter, uint64_t sequence) {
  std::vector<RawRow> result;
  const auto append_rows = [&](const std::shared_ptr<arrow::RecordBatch>& rows) {
    EXPECT_THAT(rows->schema()->field_names(),
                testing::ElementsAre("op_index", "number", "text", "payload"));
    const arrow::UInt64Array op_indices(rows->column_data(0));
    const arrow::Int32Array numbers(rows->column_data(1));
    const arrow::StringArray texts(rows->column_data(2));
    const arrow::StringArray payloads(rows->column_data(3));
    for (int64_t row = 0; row < rows->num_rows(); ++row) {
      result.push_back({sequence, op_indices.Value(row), texts.GetString(row), numbers.Value(row)});
      EXPECT_EQ(payloads.GetView(row), GetPayload(result.back()));
    }
    return Status::OK();
  };
  EXPECT_THAT(sorter.FinishBatch(sequence, append_rows), IsOk());
  return result;
}

std::vector<RawRow> ComputeExpectedRows(const std::set<RawRow>& distinct_rows) {
  std::vector<RawRow> expected;
  std::map<uint64_t, uint64_t> row_counts;
  for (const RawRow& row : distinct_rows) {
    if (row_counts[row.op_index]++ < GetLimit(row.op_index).value_or(UINT64_MAX)) {
      expected.push_back(row);
    }
  }
  return expected;
}

// The parameters are the memory budget and the number of batches.
class ResultSorterTest : public testing::TestWithParam<std::tuple<size_t, uint64_t>> {};

TEST_P(ResultSorterTest, MatchesASetOfRows) {
  const auto [memory_bytes, batch_count] = GetParam();
  const TemporaryDirectory directory;
  const auto sorter = ResultSorter::Make({1, 0}, {directory.path(), memory_bytes});
  std::mt19937 random(memory_bytes + batch_count);
  std::map<uint64_t, std::set<RawRow>> model;
  constexpr int kMessageCount = 200;
  // Half of the batches finish midway, and rows for them keep arriving.
  for (const uint64_t parity : {0, 1}) {
    for (int message = 0; message < kMessageCount / 2; ++message) {
      std::vector<RawRow> rows(1 + random() % 100);
      for (RawRow& row : rows) {
        row = {random() % batch_count, random() % 20 * 129,
               std::string(random() % 3, "a\0z"[random() % 3]),
               static_cast<int>(random() % 40) - 20};
        model[row.sequence].insert(row);
      }
      ASSERT_THAT(sorter->AddRows(BuildRawRows(rows)), IsOk());
    }
    for (uint64_t sequence = parity; sequence < batch_count; sequence += 2) {
      ASSERT_EQ(FinishBatch(*sorter, sequence), ComputeExpectedRows(model[sequence]));
    }
  }
  EXPECT_TRUE(FinishBatch(*sorter, 0).empty());
  EXPECT_TRUE(std::filesystem::is_empty(directory.path()));
}

// A budget of 1 byte gives more runs than one merge takes.
INSTANTIATE_TEST_SUITE_P(Budgets, ResultSorterTest,
                         testing::Combine(testing::Values(1, 100 * kKiB, 64 * kMiB),
                                          testing::Values(2, 2000)));

TEST(ResultSorterMemoryTest, StaysWithinItsBudget) {
  const TemporaryDirectory directory;
  constexpr size_t kBudget = 2 * kMiB;
  constexpr int kRowCount = 20'000;
  const auto sorter = ResultSorter::Make({0}, {directory.path(), kBudget});
  const int64_t initial_bytes = arrow::default_memory_pool()->bytes_allocated();
  const auto expect_bounded_memory = [&] {
    EXPECT_LT(arrow::default_memory_pool()->bytes_allocated() - initial_bytes, 2 * kBudget);
  };
  for (int number = 0; number < kRowCount;) {
    std::vector<RawRow> rows(100);
    for (RawRow& row : rows) row = {1, 0, std::string(500, 'x'), number++ * 7919 % kRowCount};
    ASSERT_THAT(sorter->AddRows(BuildRawRows(rows)), IsOk());
    expect_bounded_memory();
  }
  int64_t row_count = 0;
  const auto count_rows = [&](const auto& rows) {
    row_count += rows->num_rows();
    expect_bounded_memory();
    return Status::OK();
  };
  EXPECT_THAT(sorter->FinishBatch(1, count_rows), IsOk());
  EXPECT_EQ(row_count, kRowCount);
}

}  // namespace
}  // namespace buftree
