#include "input/operation_reader.h"

#include <format>
#include <random>

#include <arrow/api.h>
#include <arrow/io/api.h>
#include <arrow/ipc/writer.h>
#include <arrow/util/compression.h>
#include <parquet/arrow/writer.h>

#include "base/bytes.h"
#include "base/status_matchers.h"
#include "os/temporary_directory.h"

namespace buftree {
namespace {

using namespace std::string_view_literals;
using testing::ElementsAre;

constexpr std::string_view kSchema = R"json({"key": ["id"], "columns": [
    {"name": "id", "type": "uint64"}, {"name": "shop name", "type": "string"},
    {"name": "ts", "type": "timestamp[us]"}, {"name": "amount", "type": "decimal(12,2)"}]})json";

constexpr std::string_view kCleanCsv =
    "id,shop name,ts,amount\n"
    "9992346398065154184,\"a,\n\"\"b\"\"\",2020-06-21 13:04:05,1234.50\n"
    "7,,2020-01-31 00:00:00,-0.25\n";

class OperationReaderTest : public testing::Test {
 protected:
  Result<std::shared_ptr<arrow::Table>> ReadTable(std::string_view contents,
                                                  InputOptions options = {}) {
    ARROW_ASSIGN_OR_RAISE(const auto file,
                          InputFile::Open(directory_.WriteFile("input", contents), options));
    ARROW_ASSIGN_OR_RAISE(const auto reader, OpenOperationReader(file, table_));
    return reader->ToTable();
  }

  std::vector<std::string> ReadColumn(std::string_view contents, const std::string& name,
                                      InputOptions options = {}) {
    const auto table = ReadTable(contents, options);
    if (!table.ok()) return {table.status().ToString()};
    std::vector<std::string> values;
    values.reserve((*table)->num_rows());
    for (int64_t row = 0; row < (*table)->num_rows(); ++row) {
      values.push_back((*table)->GetColumnByName(name)->GetScalar(row).ValueOrDie()->ToString());
    }
    return values;
  }

  void ExpectCleanResult(std::string_view contents) {
    for (const std::string& name : table_.GetArrowSchema()->field_names()) {
      EXPECT_EQ(ReadColumn(contents, name), ReadColumn(kCleanCsv, name)) << contents;
    }
  }

  TemporaryDirectory directory_;
  TableSchema table_ = TableSchema::Parse(kSchema).ValueOrDie();
};

std::string Compress(std::string_view text, arrow::Compression::type type) {
  const auto codec = arrow::util::Codec::Create(type).ValueOrDie();
  const auto sink = arrow::io::BufferOutputStream::Create().ValueOrDie();
  const auto stream = arrow::io::CompressedOutputStream::Make(codec.get(), sink).ValueOrDie();
  EXPECT_THAT(stream->Write(text) & stream->Flush(), IsOk());
  EXPECT_THAT(stream->Close(), IsOk());
  return sink->Finish().ValueOrDie()->ToString();
}

std::string WriteParquet(const arrow::Table& table, bool uses_int96 = false,
                         int64_t group_row_count = 1) {
  const auto sink = arrow::io::BufferOutputStream::Create().ValueOrDie();
  parquet::ArrowWriterProperties::Builder properties;
  if (uses_int96) properties.enable_deprecated_int96_timestamps();
  EXPECT_THAT(parquet::arrow::WriteTable(table, arrow::default_memory_pool(), sink, group_row_count,
                                         parquet::default_writer_properties(), properties.build()),
              IsOk());
  return sink->Finish().ValueOrDie()->ToString();
}

std::string WriteIpc(const arrow::Table& table, bool is_stream) {
  const auto sink = arrow::io::BufferOutputStream::Create().ValueOrDie();
  const auto writer = (is_stream ? arrow::ipc::MakeStreamWriter(sink, table.schema())
                                 : arrow::ipc::MakeFileWriter(sink, table.schema()))
                          .ValueOrDie();
  EXPECT_THAT(writer->WriteTable(table), IsOk());
  EXPECT_THAT(writer->Close(), IsOk());
  return sink->Finish().ValueOrDie()->ToString();
}

TEST_F(OperationReaderTest, ReadsCleanCsvExactly) {
  EXPECT_THAT(ReadColumn(kCleanCsv, "id"), ElementsAre("9992346398065154184", "7"));
  EXPECT_THAT(ReadColumn(kCleanCsv, "shop name"), ElementsAre("a,\n\"b\"", "null"));
  EXPECT_THAT(ReadColumn(kCleanCsv, "ts"),
              ElementsAre("2020-06-21 13:04:05.000000Z", "2020-01-31 00:00:00.000000Z"));
  EXPECT_THAT(ReadColumn(kCleanCsv, "amount"), ElementsAre("1234.50", "-0.25"));
  EXPECT_THAT(ReadColumn("id,shop name\n1,\"\"\n2, NULL\n", "shop name"), ElementsAre("", " NULL"));
}

TEST_F(OperationReaderTest, SpreadsheetVariantsGiveTheCleanResult) {
  ExpectCleanResult(
      "\xef\xbb\xbfPayments, June;;;;\r\n\r\n AMOUNT ;Id;Shop_Name;TS;\r\n"
      "1.234,50;9992346398065154184;\"a,\n\"\"b\"\"\";21.06.2020 13:04:05;\r\n;;;;\r\n  \r\n"
      "-0,25; 7 ;;31-Jan-2020;");
  ExpectCleanResult(
      "id\tshop name\tts\tamount\n"
      "9992346398065154184\t\"a,\n\"\"b\"\"\"\t6/21/2020 1:04:05 PM\t1,234.5\n"
      "7.0\t\tJanuary 31, 2020\t-.25\n\n");
  ExpectCleanResult(
      R"({"id": 9992346398065154184, "shop name": "a,\n\"b\"", "ts": "2020-06-21T15:04:05+02:00",)"
      R"( "amount": 1234.5})"
      "\n\n"
      R"({"amount": "-0.25", "id": 7, "ts": "2020/01/31"})");
}

TEST_F(OperationReaderTest, QuotingEveryFieldOrPaddingDelimitersChangesNoValue) {
  EXPECT_THAT(ReadColumn("\"id\",\"shop name\"\n\"1\",\"\"\n", "shop name"), ElementsAre("null"));
  EXPECT_THAT(ReadColumn("id,shop name\n\"1\",\"\"\n", "shop name"), ElementsAre(""));
  EXPECT_THAT(ReadColumn("id, shop name\n1, a\n2, \n", "shop name"), ElementsAre("a", "null"));
  EXPECT_THAT(ReadTable("id, shop name\n1, \"a\"\n"), IsInvalidWith("space before its opening"));
}

TEST_F(OperationReaderTest, EveryFormatGivesTheCleanResult) {
  const auto table = ReadTable(kCleanCsv).ValueOrDie();
  ExpectCleanResult(WriteParquet(*table));
  ExpectCleanResult(WriteIpc(*table, /*is_stream=*/true));
  ExpectCleanResult(WriteIpc(*table, /*is_stream=*/false));
  ExpectCleanResult(Compress(kCleanCsv, arrow::Compression::GZIP));
  ExpectCleanResult(Compress(kCleanCsv, arrow::Compression::ZSTD));
  ExpectCleanResult(Compress(kCleanCsv, arrow::Compression::LZ4_FRAME));
  ExpectCleanResult(Compress(kCleanCsv, arrow::Compression::BZ2));
}

TEST_F(OperationReaderTest, Int96TimestampsBeyondTheNanosecondRangeDoNotOverflow) {
  const auto table = ReadTable("id,ts\n1,9999-12-31 01:02:03.000004\n").ValueOrDie();
  EXPECT_THAT(ReadColumn(WriteParquet(*table, /*uses_int96=*/true), "ts"),
              ElementsAre("9999-12-31 01:02:03.000004Z"));
}

TEST_F(OperationReaderTest, LongValuesOfAParquetDictionaryAreReadInSmallBlocks) {
  constexpr int64_t kRowCount = 1000;
  const auto table = arrow::Table::Make(
      arrow::schema({{"id", arrow::uint64()}, {"shop name", arrow::utf8()}}),
      {*arrow::MakeArrayFromScalar(arrow::UInt64Scalar(1), kRowCount),
       *arrow::MakeArrayFromScalar(arrow::StringScalar(std::string(16 * kKiB, 'a')), kRowCount)});
  const auto rows = ReadTable(WriteParquet(*table, /*uses_int96=*/false, kRowCount)).ValueOrDie();
  EXPECT_EQ(rows->num_rows(), kRowCount);
  for (const auto& block : rows->column(0)->chunks()) EXPECT_LE(block->length(), 64);
}

TEST_F(OperationReaderTest, ReadsOperationColumns) {
  constexpr std::string_view kQueries = "OP,id,End ID,limit\n Range ,1,5,10\nlookup,2,,\n";
  EXPECT_THAT(ReadColumn(kQueries, "op"), ElementsAre("range", "lookup"));
  EXPECT_THAT(ReadColumn(kQueries, "end_id"), ElementsAre("5", "null"));
  EXPECT_THAT(ReadColumn(kQueries, "limit"), ElementsAre("10", "null"));
  EXPECT_THAT(ReadColumn("{\"id\":1}\n{\"id\":2,\"op\":\"delete\"}", "op"),
              ElementsAre("insert", "delete"));
}

TEST_F(OperationReaderTest, AmbiguousValuesNeedAnOption) {
  EXPECT_THAT(ReadTable("id,ts\n1,13/02/2024\n2,01/02/2024\n"),
              IsInvalidWith("row 1, column 'ts': value '01/02/2024' is ambiguous; pass --date"));
  EXPECT_THAT(ReadColumn("id,ts\n1,01/02/2024\n", "ts", {.date_order = DateOrder::kDayFirst}),
              ElementsAre("2024-02-01 00:00:00.000000Z"));
  EXPECT_THAT(ReadColumn("id,ts\n1,01/02/2024\n", "ts", {.date_order = DateOrder::kMonthFirst}),
              ElementsAre("2024-01-02 00:00:00.000000Z"));
  EXPECT_THAT(ReadTable("id;amount\n1;1,230\n"), IsInvalidWith("--decimal-separator"));
  EXPECT_THAT(ReadTable("id;amount\n1;1.230\n"), IsInvalidWith("--decimal-separator"));
  EXPECT_THAT(ReadColumn("id;amount\n1;1.230\n2;0,5\n", "amount"), ElementsAre("1230.00", "0.50"));
  EXPECT_THAT(ReadColumn("id;amount\n1;1.230\n2;1,230\n", "amount",
                         {.decimal_separator = DecimalSeparator::kComma}),
              ElementsAre("1230.00", "1.23"));
}

TEST_F(OperationReaderTest, RenamesAndIgnoresColumns) {
  constexpr std::string_view kFile = "number,extra\n4,x\n";
  EXPECT_THAT(ReadTable(kFile, {.renamed_columns = {{"number", "id"}}}),
              IsInvalidWith("column 'extra' is not in the table"));
  EXPECT_THAT(ReadColumn(kFile, "id",
                         {.renamed_columns = {{"number", "id"}}, .ignored_columns = {"extra"}}),
              ElementsAre("4"));
}

TEST_F(OperationReaderTest, ErrorsNameTheCause) {
  const std::string gzip = Compress(kCleanCsv, arrow::Compression::GZIP);
  const std::string stream = WriteIpc(*ReadTable(kCleanCsv).ValueOrDie(), /*is_stream=*/true);
  const std::vector<std::pair<std::string, std::string>> cases = {
      {"id,amount\n1,2\n,\n2,0.125\n", "row 1, column 'amount': value '0.125'"},
      {"id,amount\n-1,2\n", "row 0, column 'id': value '-1'"},
      {"id,shop name\n1,caf\xe9\n", "is not valid UTF-8"},
      {"id,ts\n1,2023-02-29\n", "row 0, column 'ts': value '2023-02-29'"},
      {"id,amount\n1,2\n3\n", "row 1 has 1 fields, but the header has 2"},
      {"amount,id\n1,2,\n,\n\n , , ,\n2,3\n3,4,5\n", "row 2 has 3 fields, but the header has 2"},
      {"id,shop name\n1,a\n2,\"b\n3,c\n", "row 1 has a quote that is not closed"},
      {"id,ID\n1,2\n", "column 'id' twice"},
      {"id,amount,\n1,2,3\n", "column 'Unnamed: 2' is not in the table"},
      {"1,2\n3,4\n", "no header line"},
      {"1,2\nid,amount\n3,4\n", "rows above the header"},
      {"{\"id\":1}\n{\"id\":2,}\n", "row 1 is not one JSON object"},
      {"{\"id\":1,\"amount\":[2]}\n", "column 'amount'"},
      {"[{\"id\":1}]", "JSON array"},
      {"\xff\xfei", "UTF-16"},
      {"PK\x03\x04", "spreadsheet"},
      {"PAR1 truncated", "Parquet"},
      {gzip.substr(0, gzip.size() - 12), "Truncated"},
      {stream + stream, "data follows the end"},
      {" \n", "empty"}};
  for (const auto& [contents, message] : cases) {
    EXPECT_THAT(ReadTable(contents), IsInvalidWith(message)) << contents;
  }
}

TEST_F(OperationReaderTest, RejectsConcatenatedParquetAndIpcFiles) {
  const auto table = ReadTable(kCleanCsv).ValueOrDie();
  for (const bool is_parquet : {true, false}) {
    const auto write_file = [&](int64_t row_count) {
      const auto rows = table->Slice(0, row_count);
      return is_parquet ? WriteParquet(*rows) : WriteIpc(*rows, /*is_stream=*/false);
    };
    for (const int64_t first_row_count : {0, 1, 2}) {
      EXPECT_THAT(ReadTable(write_file(first_row_count)), IsOk());
      for (const int64_t second_row_count : {0, 1, 2}) {
        EXPECT_THAT(ReadTable(write_file(first_row_count) + write_file(second_row_count)),
                    IsInvalidWith("concatenation of files"))
            << is_parquet << ' ' << first_row_count << ' ' << second_row_count;
      }
    }
  }
}

TEST_F(OperationReaderTest, ChunksParsedAheadSeeWhatEarlierChunksShow) {
  std::string filler;
  for (int row = 0; row < 3000; ++row) filler += "1;5;" + std::string(1000, 'x') + "\n";
  const auto make_csv = [&](std::string_view first, std::string_view second) {
    return std::format("id;amount;shop name\n{0}2;{1};\n{0}3;{2};\n", filler, first, second);
  };
  const auto amounts = ReadColumn(make_csv("0,5", "1.250"), "amount");
  EXPECT_EQ(amounts.size(), 6002);
  EXPECT_EQ(amounts.back(), "1250.00");
  EXPECT_EQ(ReadColumn(make_csv("1.250", "0,5"), "amount").at(3000), "1250.00");
  EXPECT_THAT(ReadTable(make_csv("1.25", "0,5")), IsInvalidWith("row 6001, column 'amount'"));
  EXPECT_THAT(ReadTable(make_csv("x", "1;2")), IsInvalidWith("row 3000, column 'amount'"));
}

TEST_F(OperationReaderTest, RowsSpanBlocksAndKeepTheirIndex) {
  const std::string long_text(kMiB - 100, 'x');
  std::string csv = "id,shop name\r\n";
  std::string json;
  constexpr int kRowCount = 150'000;
  for (int row = 0; row < kRowCount; ++row) {
    const std::string_view text = row % 50'000 < 2 ? std::string_view(long_text) : "y";
    csv += std::format("{},\"{}\n\"\r\n", row, text);
    json += std::format("{{\"id\":{},\"shop name\":\"{}\\n\"}}\n", row, text);
  }
  const auto csv_table = ReadTable(csv).ValueOrDie();
  const auto json_table = ReadTable(json).ValueOrDie();
  EXPECT_EQ(csv_table->num_rows(), kRowCount);
  EXPECT_TRUE(csv_table->column(0)->Equals(json_table->column(0)));
  EXPECT_TRUE(csv_table->column(1)->Equals(json_table->column(1)));
  EXPECT_THAT(ReadTable(csv + "x,y\n"), IsInvalidWith("row 150000, column 'id'"));
  EXPECT_THAT(ReadTable(json + "{\"id\":1.5}"), IsInvalidWith("row 150000, column 'id'"));
}

TEST_F(OperationReaderTest, CorruptedTextIsReadOrInvalid) {
  std::mt19937 random(1);
  constexpr std::string_view kCharacters = "\",;\n\r{}[]:.-/e 0\xff$(\x01\0"sv;
  for (int round = 0; round < 1000; ++round) {
    std::string text(round % 2 == 0 ? kCleanCsv : R"({"id":1,"ts":"2020-01-01","amount":2.5})");
    for (int count = 0; count < 3; ++count) {
      text[random() % text.size()] = kCharacters[random() % kCharacters.size()];
    }
    const auto table = ReadTable(text);
    EXPECT_TRUE(table.ok() ? (*table)->ValidateFull().ok() : table.status().IsInvalid()) << text;
  }
}

}  // namespace
}  // namespace buftree
