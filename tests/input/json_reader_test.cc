#include "input/json_reader.h"

#include <format>

#include <arrow/api.h>
#include <arrow/io/memory.h>

#include "base/status_matchers.h"
#include "input/operation_reader.h"
#include "os/temporary_directory.h"

namespace buftree {
namespace {

TEST(JsonReaderTest, BuildsNoColumnForANestedMember) {
  std::string lines;
  for (int row = 0; row < 100; ++row) lines += std::format("{{\"items\":{{\"sku{}\":1}}}}\n", row);
  const auto reader = OpenJsonReader(arrow::io::BufferReader::FromString(lines));
  const std::vector<FileBlock> blocks = reader->ReadChunk().ValueOrDie()(0).ValueOrDie();
  EXPECT_EQ(blocks.at(0).columns.at(0).values->num_fields(), 0);
}

TEST(JsonReaderTest, ValuesOfDifferentKindsShareABlock) {
  const auto table = TableSchema::Parse(R"json({"key": ["code"], "columns": [
      {"name": "code", "type": "string"}, {"name": "amount", "type": "decimal(9,3)"}]})json");
  const TemporaryDirectory directory;
  const auto file = InputFile::Open(directory.WriteFile("input", R"({"code": 10115, "amount": "1,5"}
      {"code": "SW1A \"1\":", "amount" : 2.125}
      {"amount": null, "code": true}
      {"code": 1.50, "amount": "2.125"}
      )"));
  const auto reader = OpenOperationReader(*file, *table).ValueOrDie();
  const auto rows = reader->Next().ValueOrDie();
  std::vector<std::string> values;
  for (int64_t row = 0; row < rows->num_rows(); ++row) {
    for (const int column : {0, 1}) {
      values.push_back(rows->column(column)->GetScalar(row).ValueOrDie()->ToString());
    }
  }
  EXPECT_THAT(values, testing::ElementsAre("10115", "1.500", "SW1A \"1\":", "2.125", "true", "null",
                                           "1.50", "2125.000"));
}

}  // namespace
}  // namespace buftree
