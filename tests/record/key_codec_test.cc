#include "record/key_codec.h"

#include <arrow/compute/api.h>
#include <arrow/compute/initialize.h>

#include "record/arrow_helpers.h"

namespace buftree {
namespace {

constexpr int64_t kRowCount = 600;

// Compares with Arrow's stable sort.
void ExpectOrderIsPreserved(const arrow::ArrayVector& columns) {
  ASSERT_TRUE(arrow::compute::Initialize().ok());
  arrow::FieldVector fields;
  arrow::DataTypeVector types;
  std::vector<arrow::compute::SortKey> sort_keys;
  for (const ArrayPointer& column : columns) {
    sort_keys.emplace_back(arrow::FieldRef(static_cast<int>(fields.size())));
    fields.push_back(arrow::field("", column->type()));
    types.push_back(column->type());
  }
  const ArrayPointer expected_order = *arrow::compute::SortIndices(
      arrow::RecordBatch::Make(arrow::schema(fields), kRowCount, columns),
      arrow::compute::SortOptions(sort_keys));
  const auto keys = *EncodeKeys(columns);
  EXPECT_TRUE((*arrow::compute::SortIndices(*keys))->Equals(expected_order));

  std::vector<std::string_view> views;
  for (const auto key : *keys) views.push_back(*key);
  const arrow::ArrayDataVector decoded = *DecodeKeys(types, views);
  for (size_t index = 0; index < columns.size(); ++index) {
    EXPECT_TRUE(arrow::MakeArray(decoded[index])->Equals(columns[index]));
  }
}

TEST(KeyCodecTest, PreservesTheOrderOfEveryPairOfTypes) {
  std::mt19937_64 random(1);
  for (const std::string& first : GetKeyTypeNames()) {
    for (const std::string& second : GetKeyTypeNames()) {
      SCOPED_TRACE(first + ", " + second);
      ExpectOrderIsPreserved({GenerateColumn(*ParseTypeName(first), kRowCount, false, random),
                              GenerateColumn(*ParseTypeName(second), kRowCount, false, random)});
    }
  }
}

TEST(KeyCodecTest, MatchesTheDocumentedFormat) {
  using std::string_view_literals::operator""sv;
  const auto keys = *EncodeKeys(
      {ParseArray(arrow::int16(), "[-2]"), ParseArray(arrow::utf8(), R"(["a\u0000\u0001"])"),
       ParseArray(arrow::decimal128(5, 2), R"(["2.58"])"), ParseArray(arrow::boolean(), "[true]")});
  EXPECT_EQ(keys->GetView(0),
            "\x7f\xfe"
            "a\x01\x01\x01\x02\x00"
            "\x80\0\0\0\0\0\x01\x02"
            "\x01"sv);
  EXPECT_EQ(GetPrefixEnd("a\xff\xff"), "b");
  EXPECT_TRUE(EncodeKeys({ParseArray(arrow::int8(), "[null]")}).status().IsInvalid());
}

}  // namespace
}  // namespace buftree
