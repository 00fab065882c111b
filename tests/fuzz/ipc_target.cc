#include <algorithm>
#include <format>
#include <memory>

#include <arrow/api.h>
#include <arrow/io/memory.h>
#include <arrow/ipc/api.h>
#include <arrow/json/from_string.h>

#include "base/check.h"
#include "flight/flight_data.h"
#include "fuzz/fuzz_targets.h"
#include "record/batch_encoder.h"
#include "record/operation_rows.h"

namespace buftree {
namespace {

constexpr char kTableSchema[] = R"json({"key": ["id", "name"], "columns": [
    {"name": "id", "type": "int32"}, {"name": "name", "type": "string"},
    {"name": "time", "type": "timestamp[us]"}, {"name": "amount", "type": "decimal(12,2)"},
    {"name": "code", "type": "fixed_binary(2)"}, {"name": "flag", "type": "bool"}]})json";

struct Column {
  std::string name;
  std::shared_ptr<arrow::DataType> type;
  std::string values;
  // The name and the metadata of an extension type whose storage is `type`.
  std::pair<std::string, std::string> extension = {};
};

void AppendSized(std::string_view bytes, std::string& output) {
  const auto size = static_cast<uint32_t>(bytes.size());
  output.append(reinterpret_cast<const char*>(&size), sizeof size).append(bytes);
}

std::string TakeSized(std::string_view& input) {
  uint32_t size = 0;
  input.remove_prefix(input.copy(reinterpret_cast<char*>(&size), sizeof size));
  const std::string bytes(input.substr(0, size));
  input.remove_prefix(bytes.size());
  return bytes;
}

std::shared_ptr<arrow::RecordBatch> MakeRows(const std::vector<Column>& columns) {
  arrow::FieldVector fields;
  arrow::ArrayVector arrays;
  for (const Column& column : columns) {
    const auto metadata = arrow::key_value_metadata({"k"}, {"v"});
    if (!column.extension.first.empty()) {
      metadata->Append("ARROW:extension:name", column.extension.first);
      metadata->Append("ARROW:extension:metadata", column.extension.second);
    }
    fields.push_back(arrow::field(column.name, column.type, metadata));
    arrays.push_back(*arrow::json::ArrayFromJSONString(column.type, column.values));
  }
  return arrow::RecordBatch::Make(arrow::schema(fields), arrays[0]->length(), arrays);
}

std::string SerializeUpload(const arrow::RecordBatchVector& batches) {
  const auto stream = *arrow::io::BufferOutputStream::Create();
  arrow::ipc::IpcWriteOptions options;
  options.emit_dictionary_deltas = true;
  BUFTREE_CHECK(arrow::ipc::WriteRecordBatchStream(batches, options, stream.get()).ok());
  const auto reader =
      arrow::ipc::MessageReader::Open(std::make_shared<arrow::io::BufferReader>(*stream->Finish()));
  std::string upload;
  while (const auto message = *reader->ReadNextMessage()) {
    AppendSized(ViewBytes(message->metadata()), upload);
    AppendSized(ViewBytes(message->body()), upload);
  }
  return upload;
}

std::string MakeUpload(const std::vector<Column>& columns) {
  return SerializeUpload({MakeRows(columns)});
}

// Returns uploads of `column` beside the key: plain, and as a dictionary that a delta extends.
std::vector<std::string> MakeLayoutSeeds(const Column& column) {
  const auto rows = MakeRows(
      {{"id", arrow::int32(), "[1, 2, 3]"}, {"name", arrow::utf8(), R"(["", "", ""])"}, column});
  if (arrow::is_nested(column.type->id())) return {SerializeUpload({rows})};
  const auto encode = [&](int64_t value_count, const char* indices) {
    const auto array = *arrow::DictionaryArray::FromArrays(
        *arrow::json::ArrayFromJSONString(arrow::uint16(), indices),
        rows->column(2)->Slice(0, value_count));
    return *rows->SetColumn(2, rows->schema()->field(2)->WithType(array->type()), array);
  };
  return {SerializeUpload({rows}),
          SerializeUpload({encode(2, "[0, null, 1]"), encode(3, "[2, null, 0]")})};
}

// Each has three rows, of which the second is null.
std::vector<Column> MakeColumnsOfEveryType() {
  using arrow::TimeUnit;
  const std::string index = "__index_level_0__";
  const std::string numbers = "[1, null, 0]";
  const std::string texts = R"(["000000000000001.25", null, "3"])";
  const std::string lists = "[[1], null, [2]]";
  std::vector<Column> columns = {
      {"flag", arrow::boolean(), "[true, null, false]"},
      {"flag", arrow::null(), "[null, null, null]"},
      {"flag", arrow::int8(), numbers, {"arrow.bool8", ""}},
      {"code", arrow::fixed_size_binary(2), R"(["ab", null, "cd"])"},
      {"amount", arrow::float16(), numbers},
      {"amount", arrow::utf8(), texts, {"arrow.json", ""}},
      {"amount", arrow::int64(), numbers, {"arrow.opaque", R"({"type_name":"","vendor_name":""})"}},
      {"time", arrow::date32(), numbers},
      {"time", arrow::date64(), "[86400000, null, 0]"},
      {"time", arrow::timestamp(TimeUnit::NANO, "+01:00"), "[1000, null, 0]"},
      {index, arrow::duration(TimeUnit::SECOND), numbers},
      {index, arrow::time32(TimeUnit::SECOND), numbers},
      {index, arrow::month_day_nano_interval(), "[[1, 2, 3], null, [4, 5, 6]]"},
      {index, arrow::list(arrow::utf8_view()), R"([["a name of many characters"], null, []])"},
      {index, arrow::large_list_view(arrow::int8()), lists},
      {index,
       arrow::fixed_size_list(arrow::int8(), 1),
       lists,
       {"arrow.fixed_shape_tensor", R"({"shape":[1],"dim_names":["x"],"permutation":[0]})"}},
      {index, arrow::map(arrow::utf8(), arrow::int8()), R"([[["a", 1]], null, []])"},
      {index, arrow::struct_({{"left", arrow::int8()}}), lists},
      {index, arrow::dense_union({arrow::field("a", arrow::int8())}), "[[0, 1], null, [0, 2]]"}};
  for (const auto& type : arrow::NumericTypes()) columns.push_back({"amount", type, numbers});
  for (const auto& type : {arrow::decimal32(5, 1), arrow::decimal64(12, 2),
                           arrow::decimal128(30, 5), arrow::decimal256(50, 2)}) {
    const std::string zeros(static_cast<const arrow::DecimalType&>(*type).scale(), '0');
    columns.push_back({"amount", type, std::format(R"(["1.{0}", null, "-2.{0}"])", zeros)});
  }
  for (const auto& type : {arrow::utf8(), arrow::large_utf8(), arrow::utf8_view(), arrow::binary(),
                           arrow::large_binary(), arrow::binary_view()}) {
    columns.push_back({"amount", type, texts});
  }
  return columns;
}

}  // namespace

std::vector<std::string> MakeUploadSeeds() {
  const auto encode = [](const auto& type) { return arrow::dictionary(arrow::int8(), type); };
  const Column ids{"id", arrow::int32(), "[1, 2]"};
  const Column names{"name", arrow::utf8(), R"(["a", "bc"])"};
  return {MakeUpload({ids, names}),
          MakeUpload({ids,
                      names,
                      {"time", arrow::timestamp(arrow::TimeUnit::MILLI, "UTC"), "[5, null]"},
                      {"amount", arrow::decimal128(5, 1), R"(["1.5", null])"},
                      {"code", encode(arrow::fixed_size_binary(2)), R"([null, null])"},
                      {"flag", arrow::boolean(), "[true, null]"}}),
          MakeUpload({{"id", arrow::float64(), "[1, 2]"},
                      {"name", arrow::utf8_view(), R"(["a", "a name of many characters"])"},
                      {"time", arrow::large_utf8(), R"(["2024-01-02T03:04:05Z", null])"},
                      {"amount", arrow::utf8(), R"(["1.25", "-3e2"])"},
                      {"code", arrow::fixed_size_binary(2), R"(["ab", null])"},
                      {"flag", arrow::null(), "[null, null]"}}),
          MakeUpload({ids,
                      names,
                      {"op", encode(arrow::utf8()), R"(["range", "delete"])"},
                      {"end_name", arrow::binary(), R"(["z", null])"},
                      {"limit", arrow::uint8(), "[3, null]"}})};
}

std::vector<std::string> MakeUploadLayoutSeeds() {
  std::vector<std::string> seeds;
  for (const Column& column : MakeColumnsOfEveryType()) {
    std::ranges::move(MakeLayoutSeeds(column), std::back_inserter(seeds));
  }
  return seeds;
}

Status ParseUpload(std::string_view input) {
  static const auto table = std::make_shared<const TableSchema>(*TableSchema::Parse(kTableSchema));
  IpcParser parser;
  BatchEncoder encoder(1, table);
  while (!input.empty()) {
    FlightData data{.ipc_header = TakeSized(input)};
    const Bytes body = MakeBytes(TakeSized(input));
    data.ipc_body = arrow::SliceBuffer(*body->CopySlice(0, body->size()), 0);
    ARROW_ASSIGN_OR_RAISE(const auto rows, parser.ParseMessage(data));
    ARROW_RETURN_NOT_OK(ValidateBatchSchema(*table, *parser.GetSchema()));
    for (int64_t row = 0; rows != nullptr && row < rows->num_rows();) {
      PackedOperations packed;
      ARROW_ASSIGN_OR_RAISE(row, encoder.EncodeRows(*rows, row, packed));
      BUFTREE_CHECK(ValidateEntries(packed.updates).ok() && ValidateEntries(packed.queries).ok());
    }
    // Arrow's allocator may be one that the sanitizers do not see.
    BUFTREE_CHECK(arrow::default_memory_pool()->max_memory() < int64_t{64 * kMiB});
  }
  return Status::OK();
}

}  // namespace buftree
