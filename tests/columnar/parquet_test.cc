// The writer and the reader, each against those of the Parquet library.

#include <algorithm>
#include <array>
#include <random>
#include <ranges>
#include <string>
#include <vector>

#include <arrow/api.h>
#include <arrow/io/memory.h>
#include <arrow/json/from_string.h>
#include <gtest/gtest.h>
#include <parquet/arrow/writer.h>
#include <parquet/statistics.h>

#include "base/bytes.h"
#include "columnar/dictionary.h"
#include "columnar/parquet_reader.h"
#include "columnar/parquet_writer.h"

namespace buftree {
namespace {

using TablePointer = std::shared_ptr<arrow::Table>;

enum class Distribution : uint8_t { kRandom, kFewValues, kRuns, kEveryBitWidth };

uint64_t GenerateWord(Distribution distribution, size_t row, std::mt19937_64& random) {
  constexpr uint64_t kOddMultiplier = 0x9e3779b97f4a7c15;
  switch (distribution) {
    case Distribution::kRandom:
      return random();
    case Distribution::kFewValues:
      return random() % 70 * kOddMultiplier;
    case Distribution::kRuns:
      return (row / 100 % 3 == 0 ? random() % 4 : row / 37) * kOddMultiplier;
    case Distribution::kEveryBitWidth:
      return random() >> (63 - row / 64 % 64);
  }
  std::unreachable();
}

std::shared_ptr<arrow::Array> GenerateColumn(const std::shared_ptr<arrow::DataType>& type,
                                             size_t row_count, Distribution distribution,
                                             int null_percent) {
  std::mt19937_64 random(row_count);
  std::string values;
  std::vector<int32_t> offsets = {0};
  arrow::TypedBufferBuilder<bool> validity;
  for (size_t row = 0; row < row_count; ++row) {
    const auto word = static_cast<int64_t>(GenerateWord(distribution, row, random));
    std::array<int64_t, 2> words = {word, word};
    if (type->id() == arrow::Type::DECIMAL128) {
      words[0] %= type->Equals(arrow::decimal128(9, 2)) ? 1'000'000'000 : 1'000'000'000'000;
      words[1] = words[0] >> 63;
    }
    if (type->id() == arrow::Type::STRING) {
      values += word % 9 == 0 ? "" : "é" + std::to_string(word);
    } else {
      const int width = type->id() == arrow::Type::BINARY ? word & 15 : type->byte_width();
      values.append(reinterpret_cast<const char*>(words.data()), std::max(width, 1));
    }
    offsets.push_back(static_cast<int32_t>(values.size()));
    EXPECT_TRUE(validity.Append(std::cmp_greater_equal(random() % 100, null_percent)).ok());
  }
  // The copy is aligned.
  arrow::BufferVector buffers = {
      *validity.Finish(), *MakeBytes(values)->CopySlice(0, static_cast<int64_t>(values.size()))};
  if (arrow::is_binary_like(type->id())) {
    buffers.insert(buffers.begin() + 1, arrow::Buffer::FromVector(offsets));
  }
  return arrow::MakeArray(arrow::ArrayData::Make(type, row_count, std::move(buffers)));
}

TablePointer GenerateTable(size_t row_count, Distribution distribution, int null_percent) {
  arrow::FieldVector fields;
  arrow::ArrayVector columns;
  for (const auto& type :
       {arrow::boolean(), arrow::int8(), arrow::uint8(), arrow::int16(), arrow::uint16(),
        arrow::int32(), arrow::uint32(), arrow::int64(), arrow::uint64(), arrow::float32(),
        arrow::float64(), arrow::date32(), arrow::timestamp(arrow::TimeUnit::NANO, "UTC"),
        arrow::decimal128(9, 2), arrow::decimal128(12, 2), arrow::decimal128(38, 0),
        arrow::fixed_size_binary(5), arrow::utf8(), arrow::binary()}) {
    fields.push_back(arrow::field(std::to_string(fields.size()), type, null_percent != 0));
    // Slices have an offset that is no multiple of 8.
    columns.push_back(GenerateColumn(type, row_count + 3, distribution, null_percent)->Slice(3));
  }
  return arrow::Table::Make(arrow::schema(fields), columns);
}

Bytes WriteFile(const arrow::Table& rows, const ParquetOptions& options) {
  const auto output = *arrow::io::BufferOutputStream::Create();
  const auto writer = MakeParquetWriter(output, *rows.schema(), options).ValueOrDie();
  EXPECT_TRUE(writer->WriteTable(rows, /*max_chunksize=*/1001).ok());
  EXPECT_TRUE(writer->Close().ok());
  return *output->Finish();
}

Bytes WriteWithLibrary(const arrow::Table& rows, int64_t group_row_count,
                       parquet::WriterProperties::Builder* properties) {
  const auto output = *arrow::io::BufferOutputStream::Create();
  EXPECT_TRUE(parquet::arrow::WriteTable(rows, arrow::default_memory_pool(), output,
                                         group_row_count, properties->build())
                  .ok());
  return *output->Finish();
}

Result<std::unique_ptr<parquet::arrow::FileReader>> OpenFile(const Bytes& contents) {
  parquet::ReaderProperties properties;
  properties.set_page_checksum_verification(true);
  parquet::arrow::FileReaderBuilder builder;
  ARROW_RETURN_NOT_OK(
      builder.Open(std::make_shared<arrow::io::BufferReader>(contents), properties));
  parquet::ArrowReaderProperties arrow_properties;
  arrow_properties.set_batch_size(777);
  arrow_properties.set_pre_buffer(false);
  return builder.properties(arrow_properties)->Build();
}

TablePointer ReadWithLibrary(const Bytes& contents) {
  TablePointer rows;
  EXPECT_TRUE(OpenFile(contents).ValueOrDie()->ReadTable(&rows).ok());
  return rows;
}

Result<TablePointer> ReadFile(const Bytes& contents) {
  ARROW_ASSIGN_OR_RAISE(auto file, OpenFile(contents));
  const auto groups = std::ranges::to<std::vector>(std::views::iota(0, file->num_row_groups()));
  ARROW_ASSIGN_OR_RAISE(const auto reader, ReadRowGroups(std::move(file), groups));
  return reader->ToTable();
}

void ExpectEqualRows(const TablePointer& actual, const arrow::Table& expected) {
  ASSERT_NE(actual, nullptr);
  ASSERT_TRUE(actual->ValidateFull().ok());
  ASSERT_EQ(actual->schema()->ToString(), expected.schema()->ToString());
  for (int index = 0; index < expected.num_columns(); ++index) {
    EXPECT_TRUE(actual->column(index)->Equals(
        *expected.column(index), arrow::EqualOptions().nans_equal(true).signed_zeros_equal(false)))
        << expected.field(index)->ToString();
  }
}

// Leaves out the bounds of the columns that have NaN in `rows_with_nan`, if that is not null.
std::vector<std::string> ListStatistics(const Bytes& contents,
                                        const TablePointer& rows_with_nan = nullptr) {
  const auto file = OpenFile(contents).ValueOrDie();
  const auto row_group = file->parquet_reader()->metadata()->RowGroup(0);
  std::vector<std::string> texts;
  for (int index = 0; index < row_group->num_columns(); ++index) {
    const auto statistics = row_group->ColumnChunk(index)->statistics();
    texts.push_back(std::to_string(statistics->null_count()));
    if (!statistics->HasMinMax()) continue;
    // Only NaN differs from itself.
    if (rows_with_nan != nullptr) {
      const arrow::Array& column = *rows_with_nan->column(index)->chunk(0);
      if (!column.Equals(column)) continue;
    }
    texts.push_back(statistics->EncodeMin());
    texts.push_back(statistics->EncodeMax());
  }
  return texts;
}

class ParquetValuesTest : public testing::TestWithParam<Distribution> {};

TEST_P(ParquetValuesTest, LibraryReadsWrittenValuesAndBounds) {
  for (const size_t row_count : {1, 9, 129, 130, 4200}) {
    for (const int null_percent : {0, 30, 100}) {
      const TablePointer rows = GenerateTable(row_count, GetParam(), null_percent);
      for (const bool allows_deltas : {false, true}) {
        SCOPED_TRACE(testing::Message() << row_count << " rows, " << null_percent << "% nulls");
        const Bytes contents = WriteFile(*rows, {.allows_deltas = allows_deltas});
        ExpectEqualRows(ReadWithLibrary(contents), *rows);
        ExpectEqualRows(ReadFile(contents).ValueOrDie(), *rows);
        parquet::WriterProperties::Builder properties;
        if (allows_deltas) properties.enable_store_decimal_as_integer();
        EXPECT_EQ(ListStatistics(contents),
                  ListStatistics(WriteWithLibrary(*rows, 9999, &properties), rows));
      }
    }
  }
}

TEST_P(ParquetValuesTest, ReadsPagesAndRowGroupsOfLibrary) {
  for (const int null_percent : {0, 30, 100}) {
    const TablePointer rows = GenerateTable(4200, GetParam(), null_percent);
    for (const auto version :
         {parquet::ParquetDataPageVersion::V1, parquet::ParquetDataPageVersion::V2}) {
      parquet::WriterProperties::Builder properties;
      properties.data_page_version(version)
          ->data_pagesize(500)
          ->write_batch_size(100)
          ->dictionary_pagesize_limit(900);
      ExpectEqualRows(ReadFile(WriteWithLibrary(*rows, 1900, &properties)).ValueOrDie(), *rows);
    }
  }
}

INSTANTIATE_TEST_SUITE_P(Distributions, ParquetValuesTest,
                         testing::Values(Distribution::kRandom, Distribution::kFewValues,
                                         Distribution::kRuns, Distribution::kEveryBitWidth));

TEST(ParquetTest, DividesRowsIntoPagesAndRowGroups) {
  constexpr size_t kRowCount = 270'000;
  // The last column has pages without values.
  const arrow::ArrayVector columns = {
      GenerateColumn(arrow::int64(), kRowCount, Distribution::kEveryBitWidth, 10),
      GenerateColumn(arrow::binary(), kRowCount, Distribution::kRandom, 0),
      *arrow::Concatenate({GenerateColumn(arrow::int8(), 70'000, Distribution::kRuns, 100),
                           GenerateColumn(arrow::int8(), 200'000, Distribution::kRuns, 1)})};
  const auto rows = arrow::Table::Make(
      arrow::schema({{"a", arrow::int64()}, {"b", arrow::binary()}, {"c", arrow::int8()}}),
      columns);
  const Bytes contents = WriteFile(*rows, {arrow::Compression::SNAPPY, /*allows_deltas=*/true});
  EXPECT_EQ(OpenFile(contents).ValueOrDie()->num_row_groups(), 2);
  ExpectEqualRows(ReadWithLibrary(contents), *rows);
  ExpectEqualRows(ReadFile(contents).ValueOrDie(), *rows);
}

TEST(ParquetTest, DictionaryDistinguishesEveryByteOfEverySize) {
  std::vector<std::string> strings;
  for (size_t size = 0; size < 20; ++size) {
    strings.emplace_back(size, '\0');
    for (size_t index = 0; index < size; ++index) strings.emplace_back(size, '\0')[index] = '\xff';
  }
  for (const std::string& first : strings) {
    for (const std::string& second : strings) {
      EXPECT_EQ(DictionaryString(first) == DictionaryString(second), first == second);
    }
  }
}

TEST(ParquetTest, KeepsNestedColumnsBetweenFlatOnes) {
  const auto type =
      arrow::struct_({{"pair", arrow::struct_({{"x", arrow::int32()}, {"y", arrow::utf8()}})},
                      {"id", arrow::int64()},
                      {"items", arrow::list(arrow::field("element", arrow::int8()))},
                      {"name", arrow::utf8()}});
  const auto batch = arrow::RecordBatch::FromStructArray(*arrow::json::ArrayFromJSONString(
      type, R"([[[1, "a"], 7, [1, 2], null], [null, null, [], "b"]])"));
  const TablePointer rows = *arrow::Table::FromRecordBatches({*batch});
  ExpectEqualRows(ReadFile(WriteFile(*rows, {})).ValueOrDie(), *rows);
}

TEST(ParquetTest, DamagedFileGivesErrorOrValidArrays) {
  const TablePointer rows = *GenerateTable(40, Distribution::kRuns, 30)->SelectColumns({1, 7, 18});
  parquet::WriterProperties::Builder properties;
  const Bytes contents = WriteWithLibrary(*rows, 25, &properties);
  int error_count = 0;
  for (int64_t offset = 0; offset < contents->size(); ++offset) {
    std::string damaged = contents->ToString();
    damaged[offset] = static_cast<char>(damaged[offset] ^ 4);
    const Result<TablePointer> actual = ReadFile(MakeBytes(damaged));
    error_count += actual.ok() ? 0 : 1;
    EXPECT_TRUE(!actual.ok() || (*actual)->Validate().ok()) << offset;
  }
  EXPECT_GT(error_count, 100);
}

}  // namespace
}  // namespace buftree
