#include "input/schema_inference.h"

#include <format>

#include "base/status_matchers.h"
#include "os/temporary_directory.h"

namespace buftree {
namespace {

using testing::ElementsAre;

class SchemaInferenceTest : public testing::Test {
 protected:
  Result<TableSchema> InferAndCheck(std::string_view contents, const std::vector<std::string>& key,
                                    uint64_t max_hash_count = 1'000'000) {
    ARROW_ASSIGN_OR_RAISE(const auto file, InputFile::Open(directory_.WriteFile("in", contents)));
    ARROW_ASSIGN_OR_RAISE(TableSchema schema, InferTableSchema(file, key));
    ARROW_RETURN_NOT_OK(CheckKeysAreUnique(file, schema, max_hash_count));
    return schema;
  }

  std::string InferLastType(std::string_view contents, const std::string& key = "id") {
    const auto schema = InferAndCheck(contents, {key});
    return schema.ok() ? FormatTypeName(*schema->GetArrowSchema()->fields().back()->type())
                       : schema.status().message();
  }

  TemporaryDirectory directory_;
};

TEST_F(SchemaInferenceTest, WarnsOfTextAmongNumbersAndDates) {
  const auto get_warning = [&](const std::string& values, const InputOptions& options = {}) {
    const auto file = InputFile::Open(directory_.WriteFile("in", "id\n" + values), options);
    Status warning;
    EXPECT_THAT(InferTableSchema(*file, {"id"}, [&](const Status& status) { warning = status; }),
                IsOk());
    return warning;
  };
  EXPECT_THAT(get_warning("10\n9\nTotal\n"), IsInvalidWith("row 2, column 'id': value 'Total'"));
  EXPECT_THAT(get_warning("$1.50\n\u20ac2.00\n"), IsInvalidWith("--text-column"));
  EXPECT_THAT(get_warning("1.50\n#REF!\n"), IsInvalidWith("value '#REF!'"));
  EXPECT_THAT(get_warning("USD 1.50\n15%\n1 234\n"), IsInvalidWith("value 'USD 1.50'"));
  EXPECT_THAT(InferAndCheck("id\n1/31/24\n12/1/23\n", {"id"}), IsInvalidWith("value '1/31/24'"));
  EXPECT_THAT(get_warning("10\n9\nTotal\n", {.text_columns = {"ID"}}), IsOk());
  for (const char* values : {"76\nShell\nEsso\n", "12345\n00501\n", "10:15:00\n", "10.0.0.1\n"}) {
    EXPECT_THAT(get_warning(values), IsOk()) << values;
  }
}

TEST_F(SchemaInferenceTest, ChoosesATypeThatLosesNothing) {
  const std::vector<std::array<std::string, 3>> cases = {
      {"1", "-2", "int64"},
      {"1", "NA", "int64"},
      {"371226440126102", "4992346398065154184", "uint64"},
      {"-1", "9992346398065154184", "decimal(38,0)"},
      {"1234", "01234", "string"},
      {"1", "+4412345", "string"},
      {"1", "12e45", "string"},
      {"-3", "+12", "int64"},
      {"$2.5", "($1,300.00)", "decimal(18,2)"},
      {"2.5", "300.00", "decimal(18,2)"},
      {"2,5", "1.300,75", "decimal(18,2)"},
      {"2.5", "39.450497999999996", "decimal(38,15)"},
      {"2.5", "1.5e-07", "float64"},
      {"0.10000000000000001", "NaN", "float64"},
      {"9007199254740993", "NaN", "string"},
      {"1", std::string(39, '7'), "string"},
      {"TRUE", "false", "bool"},
      {"yes", "no", "string"},
      {"2020-01-02", "21 Jun 2020", "date32"},
      {"2020-01-02", "2020-01-02T03:04:05Z", "timestamp[us]"},
      {"2020-01-02", "2020-01-02 03:04:05.1234567", "timestamp[ns]"},
      {"2020-01-02", "0000-00-00", "string"},
      {"01/02/2020", "soon", "string"},
      {"", "None", "string"}};
  for (const auto& [first, second, expected] : cases) {
    EXPECT_EQ(InferLastType(std::format("id;v\n1;{}\n2;{}\n", first, second)), expected) << second;
  }
  EXPECT_THAT(InferLastType("id,v\n1,01/02/2020\n"), testing::HasSubstr("--date-order"));
  EXPECT_THAT(InferLastType("id,v\n"), testing::HasSubstr("no rows"));
  EXPECT_EQ(InferLastType("id\n1\nNA\n"), "string");
  EXPECT_EQ(InferLastType("id\n1.5e+3\n"), "string");
  EXPECT_EQ(InferLastType(R"({"id": 1, "v": "123"})"), "string");
  EXPECT_EQ(InferLastType(R"({"id": 1, "v": 9992346398065154184})"), "uint64");
}

TEST_F(SchemaInferenceTest, ReadsAmountsWithAnyFractions) {
  for (const char* text : {"id,v\n1,\"12,50\"\n2,\"3,99\"\n", "id,v\n1,12.5\n2,3.90\n"}) {
    EXPECT_EQ(InferLastType(text), "decimal(18,2)") << text;
  }
}

TEST_F(SchemaInferenceTest, TheLastRowOfALargeFileCounts) {
  std::string csv = "id,v\n";
  std::string json;
  for (int row = 0; row < 200'000; ++row) {
    csv += std::format("{},12345\n", row);
    json += std::format("{{\"id\":{}}}\n", row);
  }
  EXPECT_EQ(InferLastType(csv + "-1,00501\n"), "string");
  EXPECT_EQ(InferLastType(json + R"({"id":-1,"late":0.5})"), "decimal(18,1)");
}

TEST_F(SchemaInferenceTest, NamesColumnsAndOmitsOperationColumns) {
  const auto schema = InferAndCheck(
      "Report\n, Txn Id ,op,limit,end_Txn Id,v,\n0,1,insert,,,a,\n1,1,range,5,9,,\n", {"txn_id"});
  ASSERT_THAT(schema, IsOk());
  EXPECT_THAT(schema->GetArrowSchema()->field_names(), ElementsAre("Unnamed: 0", "Txn Id", "v"));
  EXPECT_THAT(schema->GetKeyIndices(), ElementsAre(1));
  EXPECT_THAT(InferAndCheck("id,limit\n1,2\n", {"id"}), IsInvalidWith("'limit' is reserved"));
  EXPECT_THAT(InferAndCheck("id,op\n1,Ann\n", {"id"}), IsInvalidWith("--rename op="));
  EXPECT_THAT(InferAndCheck("id,v\n1,2\n", {"id", "w"}), IsInvalidWith("key column 'w'"));
}

TEST_F(SchemaInferenceTest, RefusesNullAndRepeatedKeys) {
  EXPECT_THAT(InferAndCheck("a,b\n1,x\n2,\n", {"a", "b"}), IsInvalidWith("row 1, column 'b'"));
  EXPECT_THAT(InferAndCheck("a,b\n1.0,x\n1,y\n1.00,x\n", {"a", "b"}),
              IsInvalidWith("rows 0 and 2 both insert a = '1.00', b = 'x'"));
  std::string csv = "id\n";
  for (int row = 0; row < 1000; ++row) csv += std::format("{}\n", row);
  EXPECT_THAT(InferAndCheck(csv, {"id"}, /*max_hash_count=*/100), IsOk());
  EXPECT_THAT(InferAndCheck(csv + "700\n", {"id"}, /*max_hash_count=*/100),
              IsInvalidWith("rows 700 and 1000"));
}

}  // namespace
}  // namespace buftree
