#include "record/batch_encoder.h"

#include <array>
#include <format>
#include <map>

#include <xxhash.h>

#include "record/arrow_helpers.h"
#include "record/operation_rows.h"
#include "record/record_decoder.h"

namespace buftree {
namespace {

constexpr uint32_t kTableId = 0xFF;

using Columns = std::vector<std::pair<std::string, ArrayPointer>>;

std::shared_ptr<arrow::RecordBatch> MakeRows(const Columns& columns) {
  arrow::FieldVector fields;
  arrow::ArrayVector arrays;
  for (const auto& [name, column] : columns) {
    fields.push_back(arrow::field(name, column->type()));
    arrays.push_back(column);
  }
  return arrow::RecordBatch::Make(arrow::schema(fields), arrays.front()->length(), arrays);
}

struct EncodedBatch {
  PackedOperations packed;
  uint64_t digest = 0;
  bool has_queries = false;
};

Result<EncodedBatch> EncodeBatch(const TableSchema& table, const arrow::RecordBatch& rows,
                                 size_t step_bytes = BatchEncoder::kMaxStepBytes) {
  ARROW_RETURN_NOT_OK(ValidateBatchSchema(table, *rows.schema()));
  ARROW_RETURN_NOT_OK(ValidateLayout(rows));
  BatchEncoder encoder(kTableId, std::make_shared<TableSchema>(table), step_bytes);
  EncodedBatch batch;
  for (int64_t row = 0; row < rows.num_rows();) {
    PackedOperations step;
    ARROW_ASSIGN_OR_RAISE(const int64_t next_row, encoder.EncodeRows(rows, row, step));
    EXPECT_LE(step.updates.size() + step.queries.size(),
              next_row == row + 1 ? BatchEncoder::kMaxStepBytes : step_bytes);
    batch.packed.updates += step.updates;
    batch.packed.queries += step.queries;
    row = next_row;
  }
  ARROW_RETURN_NOT_OK(ValidateEntries(batch.packed.updates + batch.packed.queries));
  batch.digest = encoder.ComputeDigest();
  batch.has_queries = encoder.HasQueries();
  return batch;
}

EncodedRecords SplitEntries(std::string_view packed) {
  EncodedRecords records;
  for (const Entry entry : EntryRange(packed)) {
    records.keys.push_back(entry.key);
    records.values.push_back(entry.value);
  }
  return records;
}

std::shared_ptr<arrow::RecordBatch> GenerateEveryType(int64_t row_count, std::mt19937_64& random) {
  Columns columns;
  std::vector<std::string> names = GetKeyTypeNames();
  names.insert(names.end(), {"float32", "float64"});
  for (const std::string& name : names) {
    columns.emplace_back(name, GenerateColumn(*ParseTypeName(name), row_count, true, random));
  }
  columns.emplace_back("k1", GenerateColumn(arrow::binary(), row_count, false, random));
  columns.emplace_back("k0", GenerateColumn(arrow::int32(), row_count, false, random));
  return MakeRows(columns);
}

TEST(BatchEncoderTest, RoundTripsEveryTypeAtAnyStepSize) {
  std::mt19937_64 random(1);
  const auto rows = GenerateEveryType(3'000, random);
  const TableSchema table = *TableSchema::Infer(*rows->schema(), {"k0", "k1"});
  const EncodedBatch batch = *EncodeBatch(table, *rows);
  EXPECT_FALSE(batch.has_queries);
  const arrow::ArrayVector columns = *DecodeRecords(table, SplitEntries(batch.packed.updates));
  for (int index = 0; index < rows->num_columns(); ++index) {
    EXPECT_TRUE(columns[index]->ValidateFull().ok());
    // Floats are compared by their bits.
    const TypePointer type = columns[index]->type();
    const TypePointer bits =
        arrow::is_floating(type->id()) ? arrow::fixed_size_binary(type->byte_width()) : type;
    EXPECT_TRUE((*columns[index]->View(bits))->Equals(*rows->column(index)->View(bits))) << *type;
  }
  EXPECT_EQ(EncodeBatch(table, *rows, 5'000)->digest, batch.digest);
  EXPECT_NE(EncodeBatch(table, *rows->Slice(1))->digest, batch.digest);
}

TEST(BatchEncoderTest, DamagedRecordsDecodeOrAreCorrupt) {
  std::mt19937_64 random(2);
  const auto rows = GenerateEveryType(1, random);
  const TableSchema table = *TableSchema::Infer(*rows->schema(), {"k0", "k1"});
  const std::string packed = EncodeBatch(table, *rows)->packed.updates;
  const Entry entry = ReadEntry(packed.data());
  const auto decode = [&](std::string_view key, std::string_view value) {
    // Exact allocations let the address sanitizer see an overrun.
    const std::vector<char> key_copy(key.begin(), key.end());
    const std::vector<char> value_copy(value.begin(), value.end());
    return DecodeRecords(table, {{std::string_view(key_copy)}, {std::string_view(value_copy)}})
        .status();
  };
  for (size_t size = 0; size < entry.key.size(); ++size) {
    EXPECT_TRUE(IsCorruption(decode(entry.key.substr(0, size), entry.value)));
  }
  for (size_t size = 0; size < entry.value.size(); ++size) {
    EXPECT_TRUE(IsCorruption(decode(entry.key, entry.value.substr(0, size))));
  }
  for (int iteration = 0; iteration < 2'000; ++iteration) {
    const Status status =
        decode(GenerateBytes(entry.key.size(), random), GenerateBytes(entry.value.size(), random));
    EXPECT_TRUE(status.ok() || IsCorruption(status));
  }
}

TEST(BatchEncoderTest, AddedColumnsExtendTheEarlierEncoding) {
  const std::string created = R"({"columns": [{"name": "id", "type": "int8"},
                                              {"name": "note", "type": "string"}], "key": ["id"]})";
  const std::string extended = created + TableSchema::FormatAddedColumn("count", *arrow::int16()) +
                               TableSchema::FormatAddedColumn("label", *arrow::utf8());
  const TableSchema earlier = *TableSchema::Parse(created);
  const TableSchema later = *TableSchema::Parse(extended);
  const auto rows = MakeRows({{"id", ParseArray(arrow::int8(), "[1, 2, 3]")},
                              {"note", ParseArray(arrow::utf8(), R"(["a", "b", "c"])")},
                              {"count", ParseArray(arrow::int16(), "[null, 258, null]")},
                              {"label", ParseArray(arrow::utf8(), R"([null, null, ""])")}});
  const std::string packed = EncodeBatch(later, *rows)->packed.updates;
  EncodedRecords records;
  for (const Entry entry : EntryRange(packed)) {
    records.keys.push_back(entry.key);
    records.values.push_back(entry.value);
  }
  using std::string_view_literals::operator""sv;
  EXPECT_THAT(records.values, testing::ElementsAre("\0\1a"sv, "\0\1b\2\2\1"sv, "\0\1c\0\1\1"sv));
  for (const TableSchema& table : {earlier, later}) {
    const arrow::ArrayVector columns = *DecodeRecords(table, records);
    ASSERT_EQ(columns.size(), table.GetArrowSchema()->fields().size());
    for (size_t index = 0; index < columns.size(); ++index) {
      EXPECT_TRUE(columns[index]->Equals(rows->columns()[index]));
    }
    const EncodedRecords truncated = {{records.keys[1]}, {records.values[1].substr(0, 5)}};
    EXPECT_TRUE(IsCorruption(DecodeRecords(table, truncated).status()));
  }
  EXPECT_TRUE(IsCorruption(DecodeRecords(later, {{records.keys[1]}, {"\0\1b\1\2"sv}}).status()));
}

class OperationTest : public testing::Test {
 protected:
  // `rows` is a JSON array of objects.
  Result<EncodedBatch> EncodeJson(std::string_view rows) const {
    const TypePointer type = arrow::struct_({{"op", arrow::utf8()},
                                             {"a", arrow::int64()},
                                             {"b", arrow::utf8()},
                                             {"c", arrow::int64()},
                                             {"end_a", arrow::int64()},
                                             {"end_b", arrow::utf8()},
                                             {"end_c", arrow::int64()},
                                             {"limit", arrow::int64()},
                                             {"v", arrow::utf8()}});
    return EncodeBatch(table_, **arrow::RecordBatch::FromStructArray(ParseArray(type, rows)));
  }

  Status EncodeSecondRow(std::string_view row) const {
    return EncodeJson(std::format(R"([{{"op": "range"}}, {}])", row)).status();
  }

  const TableSchema table_ = *TableSchema::Infer(
      arrow::Schema({arrow::field("a", arrow::uint8()), arrow::field("b", arrow::utf8()),
                     arrow::field("c", arrow::uint8()), arrow::field("v", arrow::utf8())}),
      {"a", "b", "c"});
};

TEST_F(OperationTest, SeparatesUpdatesFromQueries) {
  using namespace std::string_literals;
  const EncodedBatch batch = *EncodeJson(R"([
      {"op": "Insert", "a": 1, "b": "x", "c": 2, "v": "hi"},
      {"op": "range", "a": 1, "limit": 0},
      {"op": "LOOKUP", "a": 1, "b": "x", "c": 2},
      {"op": "range", "a": 255, "limit": 7},
      {"op": "delete", "a": 1, "b": "x", "c": 2, "v": "unused"},
      {"op": "insert", "a": 1, "b": "x", "c": 2}])");
  const std::string key = "\0\0\0\xff\x01x\0\x02"s;
  PackedOperations expected;
  AppendEntry({key, "\0\x02hi"s, 0, EntryKind::kInsert}, expected.updates);
  AppendEntry({key, "", 4, EntryKind::kDelete}, expected.updates);
  AppendEntry({key, "\x01\0"s, 5, EntryKind::kInsert}, expected.updates);
  AppendEntry({"\0\0\0\xff\x01"s, EncodeRangeValue({"\0\0\0\xff\x01\0"s, 0}), 1, EntryKind::kRange},
              expected.queries);
  AppendEntry({key, "", 2, EntryKind::kLookup}, expected.queries);
  AppendEntry({"\0\0\0\xff\xff"s, EncodeRangeValue({"\0\0\x01"s, 7}), 3, EntryKind::kRange},
              expected.queries);
  EXPECT_EQ(batch.packed.updates, expected.updates);
  EXPECT_EQ(batch.packed.queries, expected.queries);

  const EncodedBatch inverted = *EncodeJson(R"([{"op": "range", "a": 2, "end_a": 2}])");
  EXPECT_TRUE(inverted.has_queries);
  ASSERT_FALSE(inverted.packed.queries.empty());
  EXPECT_EQ(DecodeRangeValue(ReadEntry(inverted.packed.queries.data()).value).limit, 0);
  // Sessions of earlier releases have digests without such entries.
  const uint64_t empty_hash = XXH3_64bits("", 0);
  const std::array<uint64_t, 3> digest_parts = {empty_hash, empty_hash, 1};
  EXPECT_EQ(inverted.digest, XXH3_64bits(digest_parts.data(), sizeof digest_parts));
}

TEST_F(OperationTest, RangesMatchAModelOfTheirBounds) {
  // Column values in ascending order. The model compares vectors of their indices.
  const std::vector<std::vector<std::string>> values = {
      {"0", "1", "255"},
      {R"("")", R"("\u0000")", R"("\u0000\u0000")", R"("\u0001")", R"("a")"},
      {"0", "255"}};
  using Bound = std::vector<size_t>;
  std::vector<Bound> prefixes = {{}};
  for (size_t index = 0; prefixes[index].size() < values.size(); ++index) {
    for (size_t value = 0; value < values[prefixes[index].size()].size(); ++value) {
      prefixes.push_back(prefixes[index]);
      prefixes.back().push_back(value);
    }
  }
  const auto format_fields = [&](const Bound& bound, size_t begin, const char* name_prefix) {
    std::string fields;
    for (size_t index = begin; index < bound.size(); ++index) {
      fields +=
          std::format(R"(, "{}{}": {})", name_prefix, "abc"[index], values[index][bound[index]]);
    }
    return fields;
  };
  std::map<Bound, std::string> keys;
  for (const Bound& key : prefixes) {
    if (key.size() < values.size()) continue;
    const auto batch = EncodeJson(R"([{"op": "delete")" + format_fields(key, 0, "") + "}]");
    keys[key] = ReadEntry(batch->packed.updates.data()).key;
  }

  for (const Bound& lower : prefixes) {
    for (const Bound& upper : prefixes) {
      const size_t shared_count = std::ranges::mismatch(lower, upper).in1 - lower.begin();
      const size_t first_end = upper.empty() ? 0 : std::min(shared_count, upper.size() - 1);
      const std::string row = R"([{"op": "range")" + format_fields(lower, 0, "") +
                              format_fields(upper, first_end, "end_") + "}]";
      const std::string packed = EncodeJson(row)->packed.queries;
      KeyRange range{"", ""};
      for (const Entry entry : EntryRange(packed)) {
        const auto [upper_key, limit] = DecodeRangeValue(entry.value);
        if (limit != 0) range = {std::string(entry.key), std::string(upper_key)};
      }
      for (const auto& [key, encoded_key] : keys) {
        const bool is_expected = upper.empty() ? std::equal(lower.begin(), lower.end(), key.begin())
                                               : lower <= key && key < upper;
        ASSERT_EQ(range.Contains(encoded_key), is_expected) << row;
      }
    }
  }
}

TEST_F(OperationTest, NamesTheRowColumnAndValueOfEachViolation) {
  const auto make_text = [](size_t size) { return '"' + std::string(size, 'x') + '"'; };
  const std::string insert = R"({"op": "insert", "a": 1, "c": 1, "b": )";
  const std::vector<std::pair<std::string, std::string>> cases = {
      {R"({"op": "upsert"})", "'op': value 'upsert' is not insert"},
      {R"({"op": "rangee"})", "'op': value 'rangee' is not insert"},
      {R"({})", "'op': value null"},
      {R"({"op": "lookup", "a": 1, "b": ""})", "'c': value null"},
      {R"({"op": "range", "a": 256})", "'a': value 256"},
      {R"({"op": "range", "limit": -1})", "'limit': value -1"},
      {insert + R"("", "limit": 1})", "'limit': value 1 is allowed with op 'range' only"},
      {insert + R"("", "end_c": 2})",
       "'end_c': value 2 is allowed with op 'range', 'delete_range' or 'expire' only"},
      {R"({"op": "range", "v": "x"})", "'v': value 'x' is not allowed with op 'range'"},
      {R"({"op": "lookup", "a": 1, "b": "", "c": 1, "v": ""})",
       "'v': value '' is not allowed with op 'lookup'"},
      {R"({"op": "range", "a": 1, "c": 3})", "'c': value 3 follows a null in column 'b'"},
      {R"({"op": "range", "end_b": "x"})", "'end_b': value 'x' follows a null in column 'a'"},
      {R"({"op": "range", "a": 1, "b": "", "end_a": 2, "end_c": 3})",
       "'end_c': value 3 follows a null in column 'end_b'"},
      {insert + make_text(1023) + "}", "'b': value 'xxx"},
      {R"({"op": "range", "a": 1, "end_b": )" + make_text(1023) + "}", "'end_b': value 'xxx"},
      {insert + R"("", "v": )" + make_text(kMiB - 1) + "}", "'v': value 'xxx"}};
  for (const auto& [row, message] : cases) {
    EXPECT_THAT(EncodeSecondRow(row), IsInvalidWith("row 1, column " + message));
  }
  EXPECT_TRUE(
      EncodeSecondRow(insert + make_text(1022) + R"(, "v": )" + make_text(kMiB - 1024) + "}").ok());
}

TEST_F(OperationTest, RejectsUnknownDuplicateAndMissingColumns) {
  const ArrayPointer ones = ParseArray(arrow::int8(), "[1]");
  EXPECT_THAT(EncodeBatch(table_, *MakeRows({{"end_v", ones}})).status(),
              IsInvalidWith("unknown column 'end_v'"));
  EXPECT_THAT(EncodeBatch(table_, *MakeRows({{"a", ones}, {"a", ones}})).status(),
              IsInvalidWith("'a' appears twice"));
  EXPECT_THAT(EncodeBatch(table_, *MakeRows({{"a", ones}})).status(),
              IsInvalidWith("the batch has no such column"));
}

TEST_F(OperationTest, BoundsTheExpansionOfDictionaries) {
  constexpr int64_t kRowCount = 40;
  const ArrayPointer zeros = *arrow::MakeArrayFromScalar(arrow::Int8Scalar(0), kRowCount);
  const ArrayPointer text =
      *arrow::MakeArrayFromScalar(arrow::StringScalar(std::string(300'000, 'x')), 1);
  const auto rows = MakeRows({{"a", zeros},
                              {"b", zeros},
                              {"c", zeros},
                              {"v", *arrow::DictionaryArray::FromArrays(zeros, text)}});
  EXPECT_GT(EncodeBatch(table_, *rows)->packed.updates.size(), kRowCount * 300'000);

  const ArrayPointer huge =
      *arrow::MakeArrayFromScalar(arrow::StringScalar(std::string(21 * kMiB, 'x')), 1);
  EXPECT_THAT(EncodeBatch(table_, *MakeRows({{"v", huge}})).status(),
              IsInvalidWith("row 0 far exceeds"));
}

TEST_F(OperationTest, BoundsTheExpansionOfNullsInWideDictionaries) {
  constexpr int64_t kRowCount = 100;
  const ArrayPointer zeros = *arrow::MakeArrayFromScalar(arrow::Int8Scalar(0), kRowCount);
  const ArrayPointer nulls =
      *arrow::DictionaryArray::FromArrays(*arrow::MakeArrayOfNull(arrow::int8(), kRowCount),
                                          *arrow::MakeEmptyArray(arrow::fixed_size_binary(kMiB)));
  BatchEncoder encoder(1, std::make_shared<TableSchema>(table_));
  PackedOperations packed;
  const auto rows = MakeRows({{"a", zeros}, {"b", zeros}, {"c", zeros}, {"v", nulls}});
  EXPECT_EQ(*encoder.EncodeRows(*rows, 0, packed), 1);
}

}  // namespace
}  // namespace buftree
