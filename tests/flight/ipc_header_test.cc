#include "flight/ipc_header.h"

#include <cstring>
#include <format>
#include <map>

#include <arrow/ipc/api.h>

#include "flight/flight_data.h"
#include "flight/flight_fixture.h"

namespace buftree {
namespace {

constexpr uint32_t kElementCount = 2003;
constexpr size_t kLongTextBytes = 100 * kKiB;

uint32_t LoadWord(const std::string& header, size_t offset) {
  uint32_t word = 0;
  std::memcpy(&word, &header[offset], sizeof word);
  return word;
}

// Makes every element of the vector that has kElementCount elements refer to its first one.
std::string ShareFirstElement(std::string header) {
  size_t first = 0;
  while (LoadWord(header, first) != kElementCount) first += sizeof(uint32_t);
  first += sizeof(uint32_t);
  for (uint32_t index = 1; index < kElementCount; ++index) {
    const uint32_t distance = LoadWord(header, first) - index * sizeof(uint32_t);
    std::memcpy(&header[first + index * sizeof(uint32_t)], &distance, sizeof distance);
  }
  return header;
}

std::shared_ptr<arrow::KeyValueMetadata> MakeMetadata() {
  auto metadata = arrow::key_value_metadata({"long"}, {std::string(kLongTextBytes, 'x')});
  while (metadata->size() < kElementCount) metadata->Append("short", "");
  return metadata;
}

std::string MakeSchemaHeader(const std::shared_ptr<arrow::Field>& first_field, size_t field_count,
                             std::shared_ptr<arrow::KeyValueMetadata> metadata = nullptr) {
  arrow::FieldVector fields(field_count, arrow::field("short", arrow::int8()));
  fields[0] = first_field;
  const arrow::Schema schema(fields, std::move(metadata));
  arrow::ipc::IpcPayload payload;
  CheckOk(GetSchemaPayload(schema, {}, arrow::ipc::DictionaryFieldMapper(schema), &payload));
  return payload.metadata->ToString();
}

std::string MakeBatchHeader(const arrow::RecordBatch& rows,
                            const std::shared_ptr<arrow::KeyValueMetadata>& metadata) {
  arrow::ipc::IpcPayload payload;
  CheckOk(arrow::ipc::GetRecordBatchPayload(rows, metadata, {}, &payload));
  return payload.metadata->ToString();
}

TEST(IpcHeaderTest, RejectsHeadersThatExpandThroughSharedObjects) {
  const std::string long_text(kLongTextBytes, 'x');
  const auto plain_field = arrow::field("id", arrow::int8());
  for (const std::string& header :
       {MakeSchemaHeader(plain_field->WithName(long_text), kElementCount),
        MakeSchemaHeader(arrow::field("time", arrow::timestamp(arrow::TimeUnit::SECOND, long_text)),
                         kElementCount),
        MakeSchemaHeader(arrow::field("list", arrow::list(plain_field->WithName(long_text))),
                         kElementCount),
        MakeSchemaHeader(plain_field->WithMetadata(MakeMetadata()), 1),
        MakeSchemaHeader(plain_field, 1, MakeMetadata()),
        MakeBatchHeader(*MakeNotes(0, 1), MakeMetadata())}) {
    ASSERT_LT(header.size(), 512 * kKiB);
    EXPECT_GT(*MeasureIpcHeader(header), kLongTextBytes);
    const FlightData data{.ipc_header = ShareFirstElement(header), .ipc_body = MakeBytes("")};
    EXPECT_THAT(IpcParser().ParseMessage(data).status(),
                IsGatewayError("unreadable", "bytes of memory"));
  }
}

TEST(IpcHeaderTest, RejectsMoreViewBuffersThanTheMessageHas) {
  constexpr uint64_t kBufferCount = 37;
  const auto views = *arrow::MakeEmptyArray(arrow::utf8_view());
  views->data()->buffers.resize(2 + kBufferCount, MakeBytes(""));
  std::string header = MakeBatchHeader(
      *arrow::RecordBatch::Make(arrow::schema({{"text", views->type()}}), 0, {views}), nullptr);
  ASSERT_TRUE(MeasureIpcHeader(header).ok());
  header[header.find(std::string_view(reinterpret_cast<const char*>(&kBufferCount), 8)) + 3] = 0x7f;
  EXPECT_THAT(MeasureIpcHeader(header).status(), IsGatewayError("a column declares", "of its 39"));
}

Result<std::shared_ptr<arrow::DataType>> ParseFieldType(
    const std::shared_ptr<arrow::Field>& field) {
  IpcParser parser;
  ARROW_RETURN_NOT_OK(
      parser.ParseMessage({.ipc_header = MakeSchemaHeader(field, 1), .ipc_body = MakeBytes("")}));
  return parser.GetSchema()->field(0)->type();
}

TEST(IpcHeaderTest, IgnoresTheMetadataOfExtensionTypes) {
  const auto storage = arrow::fixed_size_list(arrow::int8(), 1);
  for (const auto& [name, metadata] : std::map<std::string, std::string>{
           {"arrow.opaque", std::string(400'000, '[')},
           {"arrow.fixed_shape_tensor", R"({"shape":[1],"dim_names":[7]})"}}) {
    const auto field =
        arrow::field("v", storage,
                     arrow::key_value_metadata({"ARROW:extension:name", "ARROW:extension:metadata"},
                                               {name, metadata}));
    EXPECT_TRUE((*ParseFieldType(field))->Equals(storage));
    EXPECT_TRUE((*ParseFieldType(arrow::field("v", arrow::list(field))))
                    ->Equals(arrow::list(arrow::field("v", storage))));
  }
}

TEST(IpcHeaderTest, LeavesTheUtf8OfViewsToTheConversion) {
  EXPECT_TRUE(
      (*ParseFieldType(arrow::field("v", arrow::dictionary(arrow::int8(), arrow::utf8_view()))))
          ->Equals(arrow::dictionary(arrow::int8(), arrow::binary_view())));
}

TEST(IpcHeaderTest, RejectsDictionariesWithoutABoundOnTheirMemory) {
  const auto encode = [](const auto& type) { return arrow::dictionary(arrow::int8(), type); };
  for (const auto& type : {arrow::list(encode(arrow::utf8())), encode(arrow::list(arrow::utf8())),
                           encode(arrow::fixed_size_binary(0))}) {
    EXPECT_THAT(ParseFieldType(arrow::field("__index_level_0__", type)).status(),
                IsGatewayError("unreadable", "is not supported"));
  }
  EXPECT_TRUE(ParseFieldType(arrow::field("v", encode(arrow::null()))).ok());
}

TEST(IpcHeaderTest, RejectsBuffersThatOverlap) {
  constexpr uint64_t kBufferBytes = 7000;
  const auto column = *arrow::MakeArrayFromScalar(arrow::Int8Scalar(1), kBufferBytes);
  std::string header = MakeBatchHeader(
      *arrow::RecordBatch::Make(arrow::schema({{"a", arrow::int8()}, {"b", arrow::int8()}}),
                                kBufferBytes, {column, column}),
      nullptr);
  ASSERT_TRUE(MeasureIpcHeader(header).ok());
  const uint64_t body_bytes = 2 * kBufferBytes;
  const size_t offset =
      header.find(std::string_view(reinterpret_cast<const char*>(&body_bytes), 8));
  std::memcpy(&header[offset], &kBufferBytes, sizeof kBufferBytes);
  EXPECT_THAT(MeasureIpcHeader(header).status(), IsGatewayError("its buffers", "overlap"));
}

using ParserMemoryTest = FlightFixture;

TEST_F(ParserMemoryTest, OpenUploadsWithLargeSchemasAreRefusedBeyondTheirBudget) {
  const auto rows = MakeNotes(0, 1)->ReplaceSchemaMetadata(
      arrow::key_value_metadata({"long"}, {std::string(400 * kKiB, 'x')}));
  ASSERT_TRUE(Submit({rows}).ok());
  std::vector<Upload> uploads;
  uploads.reserve(10);
  for (int index = 0; index < 10; ++index) {
    uploads.push_back(*BeginUpload(R"({"table": "notes"})", rows->schema()));
  }
  // The budget is 2 MiB.
  WaitUntil([&] { return gateway_.aborted.size() == 5; });
  int refusal_count = 0;
  for (const Upload& upload : uploads) {
    std::ignore = WriteMarker(upload);
    refusal_count +=
        ReadAcknowledgement(upload).status().message().starts_with("refused: ") ? 1 : 0;
  }
  EXPECT_EQ(refusal_count, 5);
  EXPECT_TRUE(Submit({rows}).ok());
}

}  // namespace
}  // namespace buftree
