// Input is read whole and exactly, or refused.

#include <filesystem>
#include <format>
#include <fstream>

#include <arrow/api.h>
#include <arrow/io/api.h>
#include <arrow/ipc/writer.h>
#include <gtest/gtest-spi.h>
#include <parquet/arrow/writer.h>

#include "base/bytes.h"
#include "base/status_matchers.h"
#include "input/operation_reader.h"
#include "os/temporary_directory.h"

namespace buftree {
namespace {

constexpr std::string_view kSchema = R"json({"key": ["id"], "columns": [
    {"name": "id", "type": "int64"}, {"name": "name", "type": "string"},
    {"name": "cents", "type": "int64"}]})json";

class WholeInputTest : public testing::Test {
 protected:
  InputFile OpenFile(std::string_view contents) {
    return InputFile::Open(directory_.WriteFile("input", contents)).ValueOrDie();
  }

  Result<std::shared_ptr<arrow::Table>> ReadTable(const InputFile& file) {
    ARROW_ASSIGN_OR_RAISE(const auto reader, OpenOperationReader(file, table_));
    return reader->ToTable();
  }

  Result<std::shared_ptr<arrow::Table>> ReadTable(std::string_view contents) {
    return ReadTable(OpenFile(contents));
  }

  int64_t CountRows(std::string_view contents) {
    const auto rows = ReadTable(contents);
    EXPECT_THAT(rows, IsOk()) << contents;
    return rows.ok() ? (*rows)->num_rows() : -1;
  }

  TemporaryDirectory directory_;
  TableSchema table_ = TableSchema::Parse(kSchema).ValueOrDie();
};

std::string MakeLargeCsv() {
  std::string text = "id,name\n";
  while (text.size() < 4 * kMiB) text += std::format("1,{:1000}\n", "a");
  return text;
}

TEST_F(WholeInputTest, RefusesQuotesThatMayBePartOfUnquotedValues) {
  for (const char* rows :
       {"1,\"Corner Cafe,3\n2,shop,4\n3,Pizza 12\" large,5\n", "1,\"Blue\" bar,3\n",
        "1,\"the \\\"Blue\\\" bar\",3\n", "\"1\"2,a,3\n"}) {
    EXPECT_THAT(ReadTable(std::string("id,name,cents\n0,\"a\n\"\"\",1\n") + rows),
                IsInvalidWith("row 1 has text after the closing quote"));
  }
  EXPECT_THAT(ReadTable("id,name,cents\n1,\"Cafe,3\n2,a,4\n\n3,b,5\n4,Pizza 12\",6\n"),
              IsInvalidWith("row 0 has a quoted value whose lines"));
  EXPECT_THAT(ReadTable("id\tname\n1\ta\n2\t\"\n3\t\"\n"), IsInvalidWith("row 1 has a quoted"));
}

TEST_F(WholeInputTest, RefusesStrayQuotesInEveryLayoutOfLines) {
  for (const auto& [key, line_end] :
       {std::pair("1,", "\r"), {"1,", ",\n"}, {"1,", "\n,\n"}, {"", "\n"}}) {
    std::string text = std::format("{}name\n", *key == '\0' ? "" : "id,");
    for (int row = 0; row < 12; ++row) {
      text += std::format("{}{}a{}{}", key, row == 0 ? "\"" : "", row == 11 ? "\"" : "", line_end);
    }
    EXPECT_THAT(ReadTable(text), IsInvalidWith("has a quoted value whose lines")) << text;
  }
}

TEST_F(WholeInputTest, RefusesStrayQuotesOnNearbyLinesUnlessTheFileHasQuotedValues) {
  for (const std::string rows :
       {"1,\"Cafe,3\n2,Pizza 12\",4\n", "1,\"Cafe,3\n2,a,4\n3,Pizza 12\",5\n"}) {
    EXPECT_THAT(ReadTable("id,name,cents\n0,a,1\n" + rows),
                IsInvalidWith("row 1 has a quoted value whose lines"));
    EXPECT_EQ(CountRows("id,name,cents\n" + rows + "7,\"a,b\",1\n"), 2);
    EXPECT_EQ(CountRows("id,name,cents\n" + rows + "7,\"a\nb\",1\n"), 2);
  }
  EXPECT_THAT(ReadTable("id,name\n1,\"a\n2,b\n3,c\"\n4,d\n"), IsInvalidWith("row 0 has a quoted"));
  EXPECT_EQ(CountRows("id,name,cents\n1,\"5, Main St\nBerlin, DE\",4\n"), 1);
  EXPECT_EQ(CountRows("id,name\n1,\"a\nb,c\"\n"), 1);
}

TEST_F(WholeInputTest, RefusesStrayQuotesAroundLinesOfEqualForm) {
  for (const char* text :
       {"id,name\n1,\"Cafe\n2,Pizza 12\"\n", "name,id\n\"Cafe,1\n\nPizza 12\",2\n",
        "id,name,cents\n1,\"Cafe,\n2,a,5\n3,Pizza 12\",NA\n", "id,name\n1,\"a,\n2,b\",\n",
        "id,name\nA1,\"Cafe\nA2,Pizza 12\"\n"}) {
    EXPECT_THAT(ReadTable(text), IsInvalidWith("has a quoted value whose lines")) << text;
  }
  for (const char* text :
       {"id,name\n1,\"Refund\n12,50 EUR\"\n", "id,name\n1,\"Ann\n5, Main St\"\n",
        "id,name\n1,\"Ann\n5\"\n", "\"id\",\"name\"\n\"1\",\"Ann\n5,a\"\n",
        "id,name\n1,\"1,2\n3,4\"\n", "id,name,cents\n1,\"5, Main St\n7, High St\",4\n"}) {
    EXPECT_EQ(CountRows(text), 1) << text;
  }
}

TEST_F(WholeInputTest, SkipsLabelledValuesAboveAnyRows) {
  EXPECT_EQ(CountRows("Report date,2024-01-31\n\nname,cents,id\nAnn,5,1\n"), 1);
  EXPECT_EQ(CountRows("Currency;EUR\n\nname;id;cents\nAnn;1;5\n"), 1);
  EXPECT_EQ(CountRows("Currency,EUR\n\nname,cents,id\n"), 0);
  std::string titles;
  for (int index = 0; index < 20; ++index) titles += "Currency,EUR\n";
  EXPECT_EQ(CountRows(titles + "\nid,name,cents\n1,a,2\n"), 1);
}

TEST_F(WholeInputTest, RefusesAFileWhoseEveryRowMayBeShifted) {
  for (const char* text :
       {"id,name,cents\n1,Smith, Jones,\n", "id,name,cents\r\n1,Acme, Inc,\r\n\r\n2,a, b,",
        "id;name;cents;\n1;a; b;;\n"}) {
    EXPECT_THAT(ReadTable(text), IsInvalidWith("a value may contain the delimiter")) << text;
  }
  for (const char* text :
       {"id,cents,name\n1001,25,Ann,\n1002,310,Bob,\n", "id,name,cents\n1,Ann,  5,\n2,Bob, 17,\n",
        "id,cents,name,\n1,6,50,\n2,7,25,\n", "id,cents,name\n1,6,50,\n2,7,a,\n",
        "id, name, cents\n1, a, 5,\n2, b, 6,\n", "id;cents;name\n1;6;50;\n2;7;25;\n",
        "id,name,cents\n1,\"a, b\",50,\n2,\"c, d\",60,\n"}) {
    EXPECT_EQ(CountRows(text), 2) << text;
  }
}

TEST_F(WholeInputTest, ReadsARepeatedFileAsEarlierReleasesDid) {
  for (const char* text : {"id,name\n1,\"Cafe\n2,Pizza 12\"\n", "{\"id\":1,\"name\":\"a\"}\n"}) {
    for (const bool is_repeated : {false, true}) {
      const auto file =
          InputFile::Open(directory_.WriteFile("input", text), {.is_repeated = is_repeated});
      const auto reader = OpenOperationReader(*file, table_, {.update_columns = {"name"}});
      EXPECT_EQ(reader.ok() && (*reader)->ToTable().ok(), is_repeated) << text;
    }
  }
}

TEST_F(WholeInputTest, ReadsOrdinaryQuotes) {
  EXPECT_EQ(CountRows("id\tname\n1\t\"Error\n\tat a\n\tat b\n\tat c\"\n\"2\"\t\"a\nb\tc\"\n"), 2);
  EXPECT_EQ(CountRows("id,name\n1,12\" pizza\n2,a \"b\" c\n3,\"a\" \r\n4,\"\"\"\"\n5,\"\""), 5);
  EXPECT_EQ(CountRows("id,name\n1,\"Ann\n5, Main St\nBerlin, DE\"\n2,\"a,b\nc,d\ne,f\ng,h\"\n"), 2);
}

TEST_F(WholeInputTest, ReadsAnAddressWhoseLinesEndWithCommas) {
  for (const char* row : {"1,\"Flat 1,\n2 High Street,\nHeadingley,\nLeeds, LS1\"",
                          "1,\"Ann,\r\n2 High Street,\r\nHeadingley,\r\nLeeds, LS1\"",
                          "1,\"Flat 1,\n2,\nHigh Street, Headingley,\nLeeds,\nLS1,\""}) {
    EXPECT_EQ(CountRows(std::format("id,name\n{}\n2,none\n", row)), 2) << row;
  }
}

TEST_F(WholeInputTest, RefusesStrayQuotesAroundRowsThatEndWithCommas) {
  for (const char* rows :
       {"1,\"a,\n2,b,\n3,c,\n4,d\",\n", "1,\"a\n2,\n3,\n4,d\"\n", "1,\"a,\n2,b,\n3,c\n4,d\"\n",
        "a,\"a\nb,\nc,\nd,d\"\n", "1,\"a,\n2,\n3,\n4,\n5,\n6,\n7,\n8,\n9,\n10,d\"\n"}) {
    EXPECT_THAT(ReadTable(std::string("id,name\n") + rows),
                IsInvalidWith("has a quoted value whose lines"))
        << rows;
  }
}

TEST_F(WholeInputTest, RefusesAQuotedValueWhoseLinesAllHaveTheFieldCountOfTheHeader) {
  for (const char* text : {"id,name,cents\n1,bolt,\"a\nA2,nut,\nA3,nut,\nA4,pipe,12\"\n",
                           "id,name\n1,\"Ann\r\n2 High Street,\r\nHeadingley,\r\nLeeds, LS1\"\n"}) {
    EXPECT_THAT(ReadTable(text), IsInvalidWith("has a quoted value whose lines")) << text;
  }
}

TEST_F(WholeInputTest, QuotedEmptyStringHasOneMeaningInTheWholeFile) {
  constexpr int64_t kRowCount = 300'000;
  std::string text = R"("id","name")";
  for (int64_t row = 0; row < kRowCount; ++row) text += "\n\"1\",\"\"";
  const auto count_nulls = [&](const std::string& contents) {
    return ReadTable(contents).ValueOrDie()->GetColumnByName("name")->null_count();
  };
  EXPECT_EQ(count_nulls(text), kRowCount);
  EXPECT_EQ(count_nulls(text + "\n\"2\",\n"), 1);
  EXPECT_EQ(count_nulls(text.insert(text.find('\n'), "\n\"2\",")), 1);
}

TEST_F(WholeInputTest, RefusesATableAboveAWiderHeader) {
  for (const char* first_table :
       {"op,id\ndelete,1\n", "op,id\ndelete,1\n\n", "op;id\ndelete;1\n", "id\n1\n2\n",
        "id,other\n1,2\n", "id\n1\n\n", "id\na\nb\n\n", "id,other\n1,2\n\n"}) {
    EXPECT_THAT(ReadTable(std::string(first_table) + "op,id,cents\ninsert,7,5\n"),
                IsInvalidWith("rows above the header"))
        << first_table;
  }
  EXPECT_EQ(CountRows("Name;Ann\nPeriod;2024\n\nid;name;cents\n1;a;2\n"), 1);
  EXPECT_EQ(CountRows("Name;Ann;\nPeriod;2024;\n;;\nid;name;cents\n1;a;2\n"), 1);
}

TEST_F(WholeInputTest, RefusesATableWithoutKeyNameAboveTheHeader) {
  const std::string table = "op,id,name,cents\ninsert,7,a,5\n";
  for (const char* first_table : {"txn,name\n1,a\n2,b\n", "txn,cents\na,-5\n",
                                  "name,cents\na,\"\"\nb,c\n", "txn,name,other\na,b,c\n"}) {
    EXPECT_THAT(ReadTable(first_table + table), IsInvalidWith("rows above the header"))
        << first_table;
  }
}

TEST_F(WholeInputTest, RefusesAWiderRowIfTheLastColumnCanBeEmpty) {
  std::string rows;
  while (rows.size() < 4 * kMiB) rows += std::format("{:1000},1\n", "a");
  const std::vector<std::string> texts = {"id,name\n2,b\n3,4,\n",
                                          "id,name\n2,,\n3,4,,\n",
                                          "id,name\n3,4,,\n2,b,\n",
                                          MakeLargeCsv() + "3,4,\n",
                                          "name,id\nb,\n" + rows + "3,4,\n",
                                          "name,id\n3,4,\n" + rows + "b,\n"};
  for (const std::string& text : texts) {
    EXPECT_THAT(ReadTable(text), IsInvalidWith("is ambiguous"));
    EXPECT_THAT(ReadTable(text), IsInvalidWith("3,4,"));
  }
  EXPECT_EQ(CountRows("id,name\n2,,\n3,a,\n"), 2);
  EXPECT_EQ(CountRows("name,id\na,2,\nb,3\n"), 2);
}

TEST_F(WholeInputTest, RefusesEveryCombinationOfTrailingDelimitersThatCanHideAShift) {
  const auto make_line = [](std::string_view values, size_t delimiter_count) {
    return std::string(values) + std::string(delimiter_count, ',') + '\n';
  };
  struct Case {
    std::string_view header;
    std::string_view row;
    // Has an unquoted comma in its name, and an empty last value.
    std::string_view shifted_row;
  };
  for (const auto& [header, row, shifted_row] :
       {Case{"id,name,cents", "1,a,5", "2,b,7,"}, Case{"name,id,end_id", "a,1,", "b,7,2,"},
        Case{"op,name,id", "insert,a,1", "range,,7,"}}) {
    for (const size_t header_count : {0, 1, 2, 3}) {
      for (const size_t row_count : {0, 1, 2, 3}) {
        const std::string first_line = make_line(header, header_count);
        const std::string valid = make_line(row, row_count);
        const std::string shifted = make_line(shifted_row, row_count);
        EXPECT_EQ(CountRows(first_line + valid + valid), 2);
        for (const std::string& rows : {valid + shifted, shifted + valid}) {
          EXPECT_THAT(ReadTable(first_line + rows), IsInvalidWith("is ambiguous"))
              << first_line << rows;
        }
      }
    }
  }
}

TEST_F(WholeInputTest, FailsIfTheFileIsModifiedDuringARead) {
  for (const auto mode : {std::ios::trunc, std::ios::app}) {
    const InputFile file = OpenFile(MakeLargeCsv());
    const auto reader = OpenOperationReader(file, table_).ValueOrDie();
    std::ofstream(file.path(), mode) << "2,b\n";
    EXPECT_THAT(reader->ToTable(), IsInvalidWith("modified or replaced"));
  }
}

// File times advance in ticks of some milliseconds.
void WaitForNextFileTime(const TemporaryDirectory& directory, const std::string& path) {
  while (std::filesystem::last_write_time(directory.WriteFile("clock", "a")) <=
         std::filesystem::last_write_time(path)) {
  }
}

TEST_F(WholeInputTest, FailsIfARewriteKeepsTheSizeAndTheModificationTime) {
  const InputFile file = OpenFile(MakeLargeCsv());
  const auto reader = OpenOperationReader(file, table_).ValueOrDie();
  WaitForNextFileTime(directory_, file.path());
  const auto modification_time = std::filesystem::last_write_time(file.path());
  std::fstream(file.path()).seekp(-2, std::ios::end) << "b";
  std::filesystem::last_write_time(file.path(), modification_time);
  EXPECT_THAT(reader->ToTable(), IsInvalidWith("modified or replaced"));
}

TEST_F(WholeInputTest, FailsIfAFileIsRewrittenAndMovedOrLinked) {
  for (const bool is_moved : {true, false}) {
    const InputFile file = OpenFile(MakeLargeCsv());
    const auto reader = OpenOperationReader(file, table_).ValueOrDie();
    const auto modification_time = std::filesystem::last_write_time(file.path());
    WaitForNextFileTime(directory_, file.path());
    // The reader has the first row of the old version, and would get the last one of the new.
    std::fstream(file.path()).seekp(MakeLargeCsv().find('\n') + 1) << "2";
    std::fstream(file.path()).seekp(-2, std::ios::end) << "b";
    std::filesystem::last_write_time(file.path(), modification_time);
    if (is_moved) {
      std::filesystem::rename(file.path(), file.path() + ".moved");
    } else {
      std::filesystem::create_hard_link(file.path(), file.path() + ".link");
    }
    EXPECT_THAT(reader->ToTable(), IsInvalidWith("modified or replaced"));
  }
}

TEST_F(WholeInputTest, ReadsAFileThatIsMovedOrLinkedDuringTheRead) {
  for (const bool is_moved : {true, false}) {
    const InputFile file = OpenFile(MakeLargeCsv());
    const auto contents = file.OpenReader({"id"}).ValueOrDie();
    WaitForNextFileTime(directory_, file.path());
    if (is_moved) {
      std::filesystem::rename(file.path(), file.path() + ".moved");
    } else {
      std::filesystem::create_hard_link(file.path(), file.path() + ".link");
    }
    EXPECT_THAT(ReadTable(file), IsOk());
  }
}

TEST_F(WholeInputTest, NeverReadsTwoVersionsOfAReplacedFile) {
  const std::string text = MakeLargeCsv();
  const int64_t row_count = CountRows(text);
  const InputFile file = OpenFile(text);
  auto reader = OpenOperationReader(file, table_).ValueOrDie();
  std::filesystem::rename(directory_.WriteFile("new", "id\n1\n"), file.path());
  EXPECT_EQ(ReadTable(file).ValueOrDie()->num_rows(), row_count);
  EXPECT_EQ(reader->ToTable().ValueOrDie()->num_rows(), row_count);
  reader = nullptr;
  EXPECT_THAT(ReadTable(file), IsInvalidWith("modified or replaced"));
}

TEST_F(WholeInputTest, RefusesEveryPrefixOfAnIpcStream) {
  const auto rows = ReadTable("id\n1\n2\n").ValueOrDie();
  const auto sink = arrow::io::BufferOutputStream::Create().ValueOrDie();
  const auto writer = arrow::ipc::MakeStreamWriter(sink, rows->schema()).ValueOrDie();
  ASSERT_THAT(writer->WriteTable(*rows, /*max_chunksize=*/1), IsOk());
  ASSERT_THAT(writer->Close(), IsOk());
  const std::string stream = sink->Finish().ValueOrDie()->ToString();
  EXPECT_EQ(CountRows(stream), 2);
  for (size_t size = 0; size < stream.size(); ++size) {
    EXPECT_TRUE(ReadTable(stream.substr(0, size)).status().IsInvalid()) << size;
  }
}

TEST_F(WholeInputTest, RefusesAConcatenationWhoseLastFileHasUnreferencedBytes) {
  const auto sink = arrow::io::BufferOutputStream::Create().ValueOrDie();
  ASSERT_THAT(parquet::arrow::WriteTable(*ReadTable("id\n1\n").ValueOrDie(),
                                         arrow::default_memory_pool(), sink),
              IsOk());
  const std::string file = sink->Finish().ValueOrDie()->ToString();
  uint32_t footer_bytes = 0;
  file.copy(reinterpret_cast<char*>(&footer_bytes), sizeof footer_bytes, file.size() - 8);
  const std::string padded_file =
      std::string(file).insert(file.size() - 8 - footer_bytes, 3 * kMiB, '\0');
  EXPECT_EQ(CountRows(padded_file), 1);
  EXPECT_THAT(ReadTable(file + padded_file), IsInvalidWith("concatenation of files"));
}

TEST_F(WholeInputTest, ReadsADictionaryWithoutSizeStatisticsInSmallBlocks) {
  constexpr int64_t kRowCount = 400;
  const auto rows = arrow::Table::Make(
      arrow::schema({{"name", arrow::utf8()}}),
      {*arrow::MakeArrayFromScalar(arrow::StringScalar(std::string(256 * kKiB, 'a')), kRowCount)});
  const auto sink = arrow::io::BufferOutputStream::Create().ValueOrDie();
  parquet::WriterProperties::Builder properties;
  properties.set_size_statistics_level(parquet::SizeStatisticsLevel::None);
  ASSERT_THAT(parquet::arrow::WriteTable(*rows, arrow::default_memory_pool(), sink, kRowCount,
                                         properties.build()),
              IsOk());
  const auto blocks = ReadTable(sink->Finish().ValueOrDie()->ToString()).ValueOrDie();
  EXPECT_EQ(blocks->num_rows(), kRowCount);
  for (const auto& block : blocks->column(0)->chunks()) EXPECT_LE(block->length(), 64);
}

}  // namespace
}  // namespace buftree
