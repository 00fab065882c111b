#include "flight/flight_data.h"

#include <algorithm>
#include <cstring>
#include <set>
#include <utility>

#include <arrow/array/data.h>
#include <arrow/ipc/dictionary.h>
#include <arrow/ipc/message.h>
#include <arrow/ipc/writer.h>
#include <arrow/record_batch.h>
#include <arrow/util/key_value_metadata.h>
#include <google/protobuf/io/coded_stream.h>

#include "flight/ipc_header.h"
#include "record/batch_encoder.h"

namespace buftree {
namespace {

using google::protobuf::io::CodedInputStream;
using google::protobuf::io::CodedOutputStream;

// Field numbers from Flight.proto. Every field is length-delimited.
constexpr uint32_t kReplyBodyField = 1;
constexpr uint32_t kDescriptorField = 1;
constexpr uint32_t kIpcHeaderField = 2;
constexpr uint32_t kAppMetadataField = 3;
constexpr uint32_t kIpcBodyField = 1000;
constexpr uint32_t kLengthDelimited = 2;

constexpr size_t kMaxHeaderBytes = 512 * kKiB;
constexpr size_t kIpcAlignment = 8;

void AppendFieldPrefix(uint32_t field, size_t size, std::string& output) {
  uint8_t buffer[16];
  uint8_t* end = CodedOutputStream::WriteTagToArray(field << 3 | kLengthDelimited, buffer);
  output.append(buffer, CodedOutputStream::WriteVarint64ToArray(size, end));
}

void AppendField(uint32_t field, std::string_view value, std::string& output) {
  if (value.empty()) return;
  AppendFieldPrefix(field, value.size(), output);
  output += value;
}

std::vector<Bytes> SerializePayload(const arrow::ipc::IpcPayload& payload,
                                    std::string_view app_metadata) {
  static constexpr uint8_t kZeros[kIpcAlignment] = {};
  std::string head;
  AppendField(kIpcHeaderField, ViewBytes(payload.metadata), head);
  AppendField(kAppMetadataField, app_metadata, head);
  if (payload.type != arrow::ipc::MessageType::SCHEMA) {
    AppendFieldPrefix(kIpcBodyField, payload.body_length, head);
  }
  std::vector<Bytes> parts = {MakeBytes(std::move(head))};
  for (const Bytes& buffer : payload.body_buffers) {
    if (buffer == nullptr) continue;
    parts.push_back(buffer);
    if (const size_t excess = buffer->size() % kIpcAlignment; excess > 0) {
      parts.push_back(std::make_shared<arrow::Buffer>(kZeros, kIpcAlignment - excess));
    }
  }
  return parts;
}

// A slice keeps the whole message alive from which it was cut.
size_t CountRetainedBytes(const arrow::ArrayData& array) {
  std::set<const arrow::Buffer*> owners;
  size_t size = 0;
  for (Bytes buffer : array.buffers) {
    size += sizeof(arrow::Buffer);
    while (buffer != nullptr && buffer->parent() != nullptr) buffer = buffer->parent();
    if (buffer != nullptr && owners.insert(buffer.get()).second) size += buffer->size();
  }
  return size;
}

// Returns whether `type` has a dictionary whose memory CountRetainedBytes would miss, or whose
// values take no space in a message but do once Arrow appends a delta. A column that the table
// ignores can have any other type.
bool HasUnboundedDictionary(const arrow::DataType& type, bool is_nested) {
  if (type.id() == arrow::Type::DICTIONARY) {
    const arrow::DataType& values = *static_cast<const arrow::DictionaryType&>(type).value_type();
    return is_nested || arrow::is_nested(values.id()) || values.bit_width() == 0;
  }
  return std::ranges::any_of(type.fields(), [](const auto& field) {
    return HasUnboundedDictionary(*field->type(), /*is_nested=*/true);
  });
}

arrow::ipc::IpcReadOptions GetReadOptions() {
  arrow::ipc::IpcReadOptions options;
  options.use_threads = false;
  options.ensure_native_endian = false;
  return options;
}

}  // namespace

Result<FlightData> ParseFlightData(const Bytes& message) {
  FlightData data;
  std::string_view body;
  CodedInputStream input(message->data(), static_cast<int>(message->size()));
  while (input.CurrentPosition() < message->size()) {
    const uint32_t tag = input.ReadTag();
    int size = 0;
    if ((tag & 7) != kLengthDelimited || !input.ReadVarintSizeAsInt(&size) || !input.Skip(size)) {
      return Status::Invalid("malformed FlightData message");
    }
    const std::string_view value = ViewBytes(message).substr(input.CurrentPosition() - size, size);
    const uint32_t field = tag >> 3;
    // IpcParser checks the header, by which time the descriptor has named the session to abort.
    if (field != kIpcBodyField && field != kIpcHeaderField && value.size() > kMaxHeaderBytes) {
      return Status::Invalid("FlightData field ", field, " has ", size, " bytes; the limit is ",
                             kMaxHeaderBytes);
    }
    if (field == kDescriptorField) data.descriptor = value;
    if (field == kIpcHeaderField) data.ipc_header = value;
    if (field == kAppMetadataField) data.app_metadata = value;
    if (field == kIpcBodyField) body = value;
  }
  if (!body.empty()) std::memmove(message->mutable_data(), body.data(), body.size());
  data.ipc_body = arrow::SliceBuffer(message, 0, body.size());
  return data;
}

Result<std::vector<Bytes>> SerializeSchema(const arrow::Schema& schema) {
  arrow::ipc::IpcPayload payload;
  ARROW_RETURN_NOT_OK(arrow::ipc::GetSchemaPayload(
      schema, arrow::ipc::IpcWriteOptions(), arrow::ipc::DictionaryFieldMapper(schema), &payload));
  return SerializePayload(payload, {});
}

Result<std::vector<Bytes>> SerializeRows(const arrow::RecordBatch& rows,
                                         std::string_view app_metadata) {
  arrow::ipc::IpcPayload payload;
  ARROW_RETURN_NOT_OK(
      arrow::ipc::GetRecordBatchPayload(rows, arrow::ipc::IpcWriteOptions(), &payload));
  return SerializePayload(payload, app_metadata);
}

std::vector<Bytes> SerializeReply(std::string_view body) {
  std::string message;
  AppendField(kReplyBodyField, body, message);
  return {MakeBytes(std::move(message))};
}

IpcParser::IpcParser()
    : listener_(std::make_shared<arrow::ipc::CollectListener>()),
      decoder_(listener_, GetReadOptions()) {}

Result<std::shared_ptr<arrow::RecordBatch>> IpcParser::ParseMessage(const FlightData& data) {
  Result<std::shared_ptr<arrow::RecordBatch>> rows = DecodeMessage(data);
  if (rows.ok()) return rows;
  if (rows.status().IsCapacityError() && GetSchema() == nullptr) {
    return Status::Invalid(
        "unreadable Arrow IPC message: the batch's schema is too large: ", rows.status().message(),
        ". It has the names and metadata of all columns, in an atomic batch "
        "those of all tables; send fewer of them");
  }
  return Status::Invalid("unreadable Arrow IPC message: ", rows.status().message());
}

Result<std::shared_ptr<arrow::RecordBatch>> IpcParser::DecodeMessage(const FlightData& data) {
  if (data.ipc_header.size() > kMaxHeaderBytes) {
    return Status::CapacityError("its header has ", data.ipc_header.size(), " bytes; the limit is ",
                                 kMaxHeaderBytes);
  }
  ARROW_ASSIGN_OR_RAISE(const Bytes header, SimplifyIpcTypes(data.ipc_header).Map(MakeBytes));
  ARROW_ASSIGN_OR_RAISE(const size_t decoded_header_bytes, MeasureIpcHeader(ViewBytes(header)));
  ARROW_ASSIGN_OR_RAISE(const auto message, arrow::ipc::Message::Open(header, data.ipc_body));
  // Metadata version 4 declares compression here.
  if (message->custom_metadata() &&
      message->custom_metadata()->Contains("ARROW:experimental_compression")) {
    return Status::Invalid(kCompressedIpcMessage);
  }
  if (message->body_length() < 0 || message->body_length() > data.ipc_body->size()) {
    return Status::Invalid("its body has ", data.ipc_body->size(), " bytes; expected ",
                           message->body_length());
  }

  const int32_t stream_prefix[] = {-1, static_cast<int32_t>(header->size())};
  ARROW_RETURN_NOT_OK(
      decoder_.Consume(reinterpret_cast<const uint8_t*>(stream_prefix), sizeof stream_prefix));
  ARROW_RETURN_NOT_OK(decoder_.Consume(header));
  if (message->body_length() > 0) {
    ARROW_RETURN_NOT_OK(
        decoder_.Consume(arrow::SliceBuffer(data.ipc_body, 0, message->body_length())));
  }
  if (GetSchema() == nullptr || !GetSchema()->is_native_endian()) {
    return Status::Invalid("the stream must start with a little-endian schema");
  }
  if (message->type() == arrow::ipc::MessageType::SCHEMA) {
    for (const auto& field : GetSchema()->fields()) {
      if (!HasUnboundedDictionary(*field->type(), /*is_nested=*/false)) continue;
      return Status::Invalid("column '", field->name(), "': Arrow type ", field->type()->ToString(),
                             " is not supported");
    }
    schema_bytes_ = decoded_header_bytes;
    return nullptr;
  }
  if (listener_->num_record_batches() == 0) {
    dictionary_bytes_ += decoded_header_bytes + data.ipc_body->parent()->size();
    return nullptr;
  }

  std::shared_ptr<arrow::RecordBatch> rows = listener_->PopRecordBatch();
  ARROW_RETURN_NOT_OK(ValidateLayout(*rows));
  dictionary_bytes_ = 0;
  for (const auto& column : rows->column_data()) {
    if (column->dictionary) dictionary_bytes_ += CountRetainedBytes(*column->dictionary);
  }
  return rows;
}

}  // namespace buftree
