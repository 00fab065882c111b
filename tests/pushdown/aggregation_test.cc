#include <algorithm>
#include <cmath>
#include <random>
#include <set>
#include <string>
#include <vector>

#include <gtest/gtest.h>

#include "base/work_counters.h"
#include "pushdown/partial_combiner.h"
#include "pushdown/raw_bytes.h"
#include "pushdown/window_aggregator.h"

namespace buftree {
namespace {

using enum AggregateFunction;

constexpr uint64_t kSequence = 7;
constexpr Stamp kFirstStamp = 100;

template <typename Number>
std::string MakeCell(Encoding encoding, Number number) {
  std::string bytes;
  AppendRaw(number, bytes);
  std::string cell;
  AppendCell(encoding, bytes, cell);
  return cell;
}

std::shared_ptr<const Pushdown> MakePushdown() {
  return std::make_shared<Pushdown>(
      Pushdown{.aggregated_columns = {{.encoding = Encoding::kSigned, .width = 8}},
               .aggregates = {{kCount}, {kSum, 0}, {kCountDistinct, 0}, {kMax, 0}}});
}

void AddRow(RowBuffer::Readers readers, int64_t number, RowBuffer& rows) {
  rows.AddRow(readers, "",
              [&](size_t, std::string& cells) { cells += MakeCell(Encoding::kSigned, number); });
}

// Returns the columns of an encoded row of MakePushdown. A null is 0.
std::vector<int64_t> DecodeRow(std::string_view value) {
  std::vector<int64_t> numbers;
  for (value.remove_prefix(1); !value.empty();) numbers.push_back(TakeRaw<int64_t>(value));
  return numbers;
}

double SumFloats(const std::vector<double>& terms) {
  const ColumnReader column{.encoding = Encoding::kFloat, .width = 8};
  ExactSum total(column);
  for (const double term : terms) {
    ExactSum part(column);
    part.AddCell(MakeCell(Encoding::kFloat, term), 1);
    std::string serialized;
    part.Serialize(serialized);
    std::string_view input = serialized;
    total.AddSerialized(input);
  }
  std::string result;
  EXPECT_TRUE(total.AppendResult(result));
  std::string_view input = result;
  return TakeRaw<double>(input);
}

TEST(ExactSumTest, FloatsAreRoundedOnce) {
  EXPECT_EQ(SumFloats({1, 0x1p-53}), 1);
  EXPECT_EQ(SumFloats({1, 0x1p-53, 0x1p-1074}), 1 + 0x1p-52);
  EXPECT_EQ(SumFloats({-1 - 0x1p-52, -0x1p-53}), -1 - 0x1p-51);
  EXPECT_EQ(SumFloats({1e308, 1e308, 0x1p-1074, -1e308, -1e308}), 0x1p-1074);
  EXPECT_EQ(SumFloats({1e308, 1e308}), HUGE_VAL);
  EXPECT_EQ(SumFloats({1, -HUGE_VAL}), -HUGE_VAL);
  EXPECT_TRUE(std::isnan(SumFloats({HUGE_VAL, -HUGE_VAL})));
}

TEST(WindowAggregatorTest, RandomWindowsMatchAScan) {
  std::mt19937 random(1);
  const auto pushdown = MakePushdown();
  RowBuffer rows(1);
  std::vector<int64_t> numbers(300);
  for (int64_t& number : numbers) {
    number = static_cast<int64_t>(random() % 40) - 20;
    const Stamp stamp = random() % 30;
    AddRow({stamp, stamp + 1 + (random() % 30)}, number, rows);
  }
  WindowAggregator aggregator(*pushdown, rows, 10, 39);
  for (int count = 0; count < 2000; ++count) {
    const auto [begin, end] =
        std::minmax<uint32_t>({uint32_t(random() % 301), uint32_t(random() % 301)});
    const Stamp stamp = 10 + (random() % 30);
    std::vector<int64_t> expected(4);
    std::set<int64_t> distinct;
    for (uint32_t row = begin; row < end; ++row) {
      if (!rows.GetReaders(row).Contains(stamp)) continue;
      distinct.insert(numbers[row]);
      expected = {expected[0] + 1, expected[1] + numbers[row], std::ssize(distinct),
                  *distinct.rbegin()};
    }
    aggregator.MoveToWindow({begin, end, stamp});
    std::string value;
    ASSERT_FALSE(AppendAggregateRow(*pushdown, aggregator.states(), value));
    ASSERT_EQ(DecodeRow(value), expected);
  }
}

// Each row is inserted just before the queries of its own windows.
TEST(WindowAggregatorTest, SlidingWindowsShareTheirWork) {
  constexpr uint32_t kRowCount = 100'000;
  const auto pushdown = MakePushdown();
  RowBuffer rows(1);
  std::vector<RowWindow> windows;
  for (uint32_t row = 0; row < kRowCount; ++row) {
    AddRow({.stamp = Stamp{2} * row}, row, rows);
    windows.push_back({row - std::min(row, kRowCount / 2), row, (Stamp{2} * row) + 1});
  }
  std::ranges::sort(windows, {},
                    [](const RowWindow& window) { return GetWindowOrder(window, 316); });
  WindowAggregator aggregator(*pushdown, rows, 1, Stamp{2} * kRowCount);
  const uint64_t& step_count = thread_work_counts[std::to_underlying(Work::kAggregatedRows)];
  const uint64_t first_step_count = step_count;
  for (const RowWindow& window : windows) {
    aggregator.MoveToWindow(window);
    ASSERT_EQ(aggregator.states()[2].count, window.end - window.begin);
  }
  EXPECT_LT(step_count - first_step_count, 6 * kRowCount);
}

TEST(DistinctCellsTest, CountsDoNotDependOnTheMemory) {
  constexpr uint32_t kRowCount = 60'000;
  std::mt19937 random(1);
  RowBuffer rows(1);
  for (uint32_t row = 0; row < kRowCount; ++row) {
    AddRow({.stamp = random() % 20}, static_cast<int64_t>(random() % 9000), rows);
  }
  std::vector<RowWindow> windows;
  std::vector<uint32_t> expected;
  for (Stamp stamp = 0; stamp < 25; ++stamp) {
    const auto [begin, end] =
        std::minmax<uint32_t>({uint32_t(random() % kRowCount), uint32_t(random() % kRowCount)});
    windows.push_back({begin, end, stamp});
    std::set<std::string_view> cells;
    for (uint32_t row = begin; row < end; ++row) {
      if (rows.GetReaders(row).Contains(stamp)) cells.insert(rows.GetCell(row, 0));
    }
    expected.push_back(cells.size());
  }
  std::string packed;
  AppendSharedCells(0, rows, 0, windows, packed);
  std::vector<std::vector<CellWindow>> queries(windows.size());
  for (const Entry entry : EntryRange(packed)) {
    const auto cells =
        std::make_shared<SharedCells>(SharedCells::Parse(entry.value.substr(1), windows));
    for (const RowWindow& window : windows) queries[window.stamp].push_back({cells, window});
  }
  const std::vector<std::span<const CellWindow>> spans(std::from_range, queries);
  for (const size_t memory_bytes : {64 * kKiB, 4 * kMiB}) {
    EXPECT_EQ(CountDistinctCells(spans, 0, memory_bytes), expected);
  }
}

// The record with the key 'a' + n has the number n.
class PartialCombinerTest : public testing::Test {
 protected:
  PartialCombinerTest() {
    for (int number = 0; number < 26; ++number) AddRow({}, number, rows_);
    combiner_.OpenBatch(kSequence, kFirstStamp, 1000);
  }

  Status AddPart(char lower, char upper, uint64_t op_index = 0, bool is_whole = false) {
    const Stamp stamp = kFirstStamp + op_index;
    WindowAggregator aggregator(*pushdown_, rows_, stamp, stamp);
    aggregator.MoveToWindow({uint32_t(lower - 'a'), uint32_t(upper - 'a'), stamp});
    std::string packed;
    if (!is_whole || !aggregator.AppendFinalEntry(packed)) {
      const std::string bounds = StartInterval(AggregateTag::kBounds, "a", "k");
      AppendResult(stamp, bounds, packed);
      aggregator.AppendPartialEntries({&lower, 1}, {&upper, 1}, packed);
      aggregator.AppendSharedEntries(packed);
    }
    return combiner_.AddEntries(packed, output_);
  }

  void AddParts(std::initializer_list<std::string_view> intervals) {
    for (const std::string_view keys : intervals) ASSERT_TRUE(AddPart(keys[0], keys[1]).ok());
  }

  Result<bool> TryFinishBatch(uint64_t query_count) {
    combiner_.EndBatch(kSequence,
                       {query_count, [](const KeyRange& keys) { return RangeSet(keys); }});
    ARROW_RETURN_NOT_OK(combiner_.TakeResults(SIZE_MAX, output_));
    return combiner_.FinishBatch(kSequence);
  }
  bool FinishBatch(uint64_t query_count = 1) { return TryFinishBatch(query_count).ValueOrDie(); }

  // Expects one row for each of `query_count` queries, which aggregates the keys from 'a' to 'j'.
  void ExpectRows(size_t query_count) {
    std::multiset<Stamp> stamps;
    for (const Entry entry : EntryRange(output_)) {
      EXPECT_EQ(stamps.count(*stamps.insert(entry.stamp)), 1);
      EXPECT_EQ(DecodeRow(entry.value), (std::vector<int64_t>{10, 45, 10, 9}));
    }
    EXPECT_EQ(stamps.size(), query_count);
    EXPECT_EQ(memory_.used_bytes, 0);
  }

  std::shared_ptr<const Pushdown> pushdown_ = MakePushdown();
  RowBuffer rows_{1};
  CombinerMemory memory_{.limit_bytes = 64 * kKiB};
  PartialCombiner combiner_{pushdown_, std::vector<std::string>(4), memory_};
  std::string output_;
};

TEST_F(PartialCombinerTest, RepetitionWithOtherCutsCountsOnce) {
  AddParts({"ac", "cf", "ac", "hk", "ad", "dh", "hi"});
  EXPECT_TRUE(FinishBatch());
  ExpectRows(1);
}

TEST_F(PartialCombinerTest, PartOfAnAnsweredQueryIsIgnored) {
  AddParts({"ac"});
  ASSERT_TRUE(AddPart('a', 'k', 0, /*is_whole=*/true).ok());
  ASSERT_TRUE(AddPart('a', 'k', 0, /*is_whole=*/true).ok());
  AddParts({"cd"});
  EXPECT_TRUE(FinishBatch());
  ExpectRows(1);
}

TEST_F(PartialCombinerTest, OverlapWithoutAnExactCoverIsRepeated) {
  AddParts({"af", "dk"});
  EXPECT_FALSE(FinishBatch());
  ExpectRows(0);
  AddParts({"af", "ad", "dk"});
  EXPECT_TRUE(FinishBatch());
  ExpectRows(1);
}

TEST_F(PartialCombinerTest, GapInTheKeysIsRepeated) {
  AddParts({"ac", "dk"});
  EXPECT_FALSE(FinishBatch());
  AddParts({"ck"});
  EXPECT_FALSE(FinishBatch());
  AddParts({"aj"});
  EXPECT_FALSE(FinishBatch());
  ExpectRows(0);
  AddParts({"aj", "jk"});
  EXPECT_TRUE(FinishBatch());
  ExpectRows(1);
}

TEST_F(PartialCombinerTest, QueryWithoutEntriesIsRepeated) {
  ASSERT_TRUE(AddPart('a', 'k', 0, /*is_whole=*/true).ok());
  EXPECT_FALSE(FinishBatch(2));
  for (const uint64_t op_index : {0, 5}) ASSERT_TRUE(AddPart('a', 'k', op_index, true).ok());
  EXPECT_TRUE(FinishBatch(2));
  ExpectRows(2);
}

TEST_F(PartialCombinerTest, LastingGapFailsTheStream) {
  Result<bool> is_complete = false;
  for (int pass_count = 0; pass_count < 20 && is_complete.ok(); ++pass_count) {
    ASSERT_FALSE(*is_complete);
    AddParts({"aj"});
    is_complete = TryFinishBatch(1);
  }
  EXPECT_TRUE(IsRefusal(is_complete.status()));
  ExpectRows(0);
}

TEST_F(PartialCombinerTest, ResultsAreTakenInPieces) {
  for (uint64_t op_index = 0; op_index < 20; ++op_index)
    ASSERT_TRUE(AddPart('a', 'k', op_index).ok());
  combiner_.EndBatch(kSequence, {20, [](const KeyRange& keys) { return RangeSet(keys); }});
  while (combiner_.HasResults()) {
    std::string piece;
    ASSERT_TRUE(combiner_.TakeResults(100, piece).ok());
    EXPECT_LE(piece.size(), 100 + combiner_.GetMaxResultBytes());
    output_ += piece;
  }
  EXPECT_TRUE(*combiner_.FinishBatch(kSequence));
  ExpectRows(20);
}

TEST_F(PartialCombinerTest, BatchBeyondTheMemoryTakesSeveralPasses) {
  int pass_count = 0;
  do {
    ASSERT_LT(++pass_count, 20);
    for (const std::string_view keys : {"af", "fk"}) {
      for (uint64_t op_index = 0; op_index < 1000; ++op_index) {
        ASSERT_TRUE(AddPart(keys[0], keys[1], op_index).ok());
        ASSERT_LE(memory_.used_bytes, memory_.limit_bytes);
      }
    }
  } while (!FinishBatch(1000));
  EXPECT_GT(pass_count, 1);
  ExpectRows(1000);
}

TEST_F(PartialCombinerTest, RepeatedCellsOfOneQueryTakeNoMemory) {
  memory_.limit_bytes = 4 * kKiB;
  for (int count = 0; count < 20; ++count) AddParts({"ak"});
  EXPECT_TRUE(FinishBatch());
  ExpectRows(1);
}

TEST_F(PartialCombinerTest, QueryBeyondTheMemoryFails) {
  memory_.limit_bytes = 100;
  EXPECT_TRUE(AddPart('a', 'k').IsInvalid());
}

}  // namespace
}  // namespace buftree
