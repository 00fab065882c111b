#include "record/schema.h"

#include "record/arrow_helpers.h"

namespace buftree {
namespace {

using testing::ElementsAre;

Status ParseWithValueColumn(const std::string& name, const std::string& type) {
  return TableSchema::Parse(R"({"key": ["k"], "columns": [{"name": "k", "type": "int8"},
                                {"name": ")" +
                            name + R"(", "type": ")" + type + "\"}]}")
      .status();
}

TEST(SchemaTest, TypeNamesRoundTrip) {
  for (const std::string& name : GetKeyTypeNames()) {
    const TypePointer type = *ParseTypeName(name);
    EXPECT_EQ(FormatTypeName(*type), name);
    EXPECT_TRUE((*InferTableType(type))->Equals(type));
  }
  for (const char* name : {"int", "", "decimal()", "decimal(1)", "decimal(0,0)", "decimal(77,0)",
                           "decimal(5,6)", "decimal(5,-1)", "decimal(5,2", "decimal(5,2,)",
                           "fixed_binary(0)", "fixed_binary(99999999999)", "timestamp[h]"}) {
    EXPECT_TRUE(ParseTypeName(name).status().IsInvalid()) << name;
  }
}

TEST(SchemaTest, SerializesCanonically) {
  const TableSchema schema = *TableSchema::Parse(R"json({"key": ["b", "a"], "columns": [
      {"type": "bool", "name": "a"}, {"name": "v", "type": "decimal(12, 2)"},
      {"name": "b", "type": "string"}]})json");
  EXPECT_THAT(schema.GetKeyIndices(), ElementsAre(2, 0));
  EXPECT_THAT(schema.GetValueIndices(), ElementsAre(1));
  EXPECT_EQ(schema.GetArrowSchema()->ToString(),
            "a: bool not null\nv: decimal128(12, 2)\nb: string not null");
  EXPECT_EQ(schema.Serialize(),
            R"json({"columns":[{"name":"a","type":"bool"},{"name":"v","type":"decimal(12,2)"},)json"
            R"json({"name":"b","type":"string"}],"key":["b","a"]})json");
}

TEST(SchemaTest, RejectsInvalidColumns) {
  for (const std::string name : {"op", "limit", "op_index", "sequence", "end_k"}) {
    EXPECT_THAT(ParseWithValueColumn(name, "int8"), IsInvalidWith("'" + name + "' is reserved"));
  }
  EXPECT_TRUE(ParseWithValueColumn("end_date", "float32").ok());
  EXPECT_THAT(ParseWithValueColumn("k", "int8"), IsInvalidWith("'k' appears twice"));
  EXPECT_THAT(ParseWithValueColumn("", "int8"), IsInvalidWith("0 bytes"));
  EXPECT_THAT(ParseWithValueColumn("v", "text"), IsInvalidWith("column 'v': unknown type 'text'"));
  EXPECT_THAT(ParseWithValueColumn("v", "fixed_binary(1048576)"), IsInvalidWith("1048577 bytes"));
  for (const char* json :
       {"", "[]", "{}", R"({"columns": [1], "key": []})", R"({"columns": [], "key": [1]})",
        R"({"columns": [], "key": [], "x": 1})"}) {
    EXPECT_TRUE(TableSchema::Parse(json).status().IsInvalid()) << json;
  }
}

TEST(SchemaTest, InfersTypesAndRejectsInvalidKeys) {
  const arrow::Schema fields(
      {arrow::field("name", arrow::dictionary(arrow::int8(), arrow::large_utf8())),
       arrow::field("time", arrow::timestamp(arrow::TimeUnit::MILLI, "Europe/Paris")),
       arrow::field("score", arrow::float16()),
       arrow::field("blob", arrow::fixed_size_binary(1025))});
  EXPECT_EQ(TableSchema::Infer(fields, {"name"})->GetArrowSchema()->ToString(),
            "name: string not null\ntime: timestamp[ms, tz=UTC]\nscore: float\n"
            "blob: fixed_size_binary[1025]");
  EXPECT_THAT(TableSchema::Infer(fields, {}).status(), IsInvalidWith("at least one"));
  EXPECT_THAT(TableSchema::Infer(fields, {"id"}).status(), IsInvalidWith("'id' is not among"));
  EXPECT_THAT(TableSchema::Infer(fields, {"time", "time"}).status(), IsInvalidWith("twice"));
  EXPECT_THAT(TableSchema::Infer(fields, {"score"}).status(), IsInvalidWith("floating-point"));
  EXPECT_THAT(TableSchema::Infer(fields, {"blob"}).status(), IsInvalidWith("1025 bytes"));
  EXPECT_THAT(
      TableSchema::Infer(arrow::Schema({arrow::field("a", arrow::list(arrow::int8()))}), {"a"})
          .status(),
      IsInvalidWith("column 'a': Arrow type list"));
  EXPECT_THAT(
      TableSchema::Infer(arrow::Schema({arrow::field("\xff", arrow::int8())}), {"\xff"}).status(),
      IsInvalidWith("UTF-8"));
}

}  // namespace
}  // namespace buftree
