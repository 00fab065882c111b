#include "flight/ipc_header.h"

#include <algorithm>
#include <cstdint>
#include <cstring>
#include <map>

#include "base/bytes.h"

namespace buftree {
namespace {

// Enough for the widest table, with an `end_` column for each of its columns.
constexpr size_t kMaxDecodedBytes = 2 * kMiB;
// What Arrow allocates for each field, metadata entry or buffer, apart from its strings.
constexpr size_t kObjectBytes = 256;
constexpr int kMaxFieldDepth = 16;

// Field indices and union tags from Arrow's Message.fbs and Schema.fbs.
constexpr size_t kMessageHeaderType = 1;
constexpr size_t kMessageHeader = 2;
constexpr size_t kMessageBodyLength = 3;
constexpr size_t kMessageMetadata = 4;
constexpr size_t kSchemaFields = 1;
constexpr size_t kSchemaMetadata = 2;
constexpr size_t kFieldName = 0;
constexpr size_t kFieldTypeTag = 2;
constexpr size_t kFieldType = 3;
constexpr size_t kFieldChildren = 5;
constexpr size_t kFieldMetadata = 6;
constexpr size_t kTimestampZone = 1;
constexpr size_t kEntryKey = 0;
constexpr size_t kEntryValue = 1;
constexpr size_t kDictionaryData = 1;
constexpr size_t kBatchBuffers = 2;
constexpr size_t kBatchCompression = 3;
constexpr size_t kBatchVariadicCounts = 4;
constexpr uint8_t kSchemaTag = 1;
constexpr uint8_t kDictionaryTag = 2;
constexpr uint8_t kBatchTag = 3;
constexpr uint8_t kTimestampTag = 10;
constexpr uint8_t kBinaryViewTag = 23;
constexpr uint8_t kStringViewTag = 24;

constexpr std::string_view kExtensionNameKey = "ARROW:extension:name";

// Objects are named by their offsets, and 0 is an absent one. A read outside the header yields 0,
// and leaves the rejection to Arrow's verifier.
class HeaderWalker {
 public:
  explicit HeaderWalker(std::string_view header) : header_(header) {}

  Result<size_t> MeasureMessage() {
    const size_t message = Load<uint32_t>(0);
    if (message == 0) return Status::Invalid("its header is malformed");
    AddMetadata(FindObject(message, kMessageMetadata));
    const size_t contents = FindObject(message, kMessageHeader);
    const size_t body_length_field = FindField(message, kMessageBodyLength);
    const uint64_t body_bytes = body_length_field == 0 ? 0 : Load<uint64_t>(body_length_field);
    switch (LoadTag(message, kMessageHeaderType)) {
      case kSchemaTag:
        AddMetadata(FindObject(contents, kSchemaMetadata));
        ARROW_RETURN_NOT_OK(AddFields(FindObject(contents, kSchemaFields), /*depth=*/0));
        break;
      case kDictionaryTag:
        ARROW_RETURN_NOT_OK(AddBatch(FindObject(contents, kDictionaryData), body_bytes));
        break;
      case kBatchTag:
        ARROW_RETURN_NOT_OK(AddBatch(contents, body_bytes));
        break;
      default:
        return Status::Invalid("it is not a schema, a dictionary or a record batch");
    }
    if (!IsWithinLimit()) {
      return Status::CapacityError("its fields, buffers and metadata would take more than ",
                                   kMaxDecodedBytes, " bytes of memory");
    }
    return decoded_bytes_;
  }

  // The new bytes, by offset, that MeasureMessage has found for SimplifyIpcTypes.
  const std::map<size_t, char>& GetReplacements() const { return replacements_; }

 private:
  template <typename Integer>
  Integer Load(size_t offset) const {
    Integer value = 0;
    if (offset < header_.size() && sizeof value <= header_.size() - offset) {
      std::memcpy(&value, header_.data() + offset, sizeof value);
    }
    return value;
  }

  // Returns where `table` stores its field `index`.
  size_t FindField(size_t table, size_t index) const {
    if (table == 0) return 0;
    const size_t vtable = table - Load<int32_t>(table);
    const size_t entry = (2 + index) * sizeof(uint16_t);
    const size_t offset = entry < Load<uint16_t>(vtable) ? Load<uint16_t>(vtable + entry) : 0;
    return offset == 0 ? 0 : table + offset;
  }

  uint8_t LoadTag(size_t table, size_t index) const {
    const size_t field = FindField(table, index);
    return field == 0 ? 0 : Load<uint8_t>(field);
  }

  // Returns the table, string or vector to which a field refers.
  size_t FindObject(size_t table, size_t index) const {
    const size_t field = FindField(table, index);
    return field == 0 ? 0 : field + Load<uint32_t>(field);
  }

  // Of a string or a vector.
  size_t GetLength(size_t object) const { return object == 0 ? 0 : Load<uint32_t>(object); }

  std::string_view GetString(size_t object) const {
    return header_.substr(std::min(object + sizeof(uint32_t), header_.size()), GetLength(object));
  }

  size_t GetTable(size_t vector, size_t index) const {
    const size_t element = vector + (1 + index) * sizeof(uint32_t);
    return element + Load<uint32_t>(element);
  }

  // Each step of a loop adds kObjectBytes, so this also bounds the time.
  bool IsWithinLimit() const { return decoded_bytes_ <= kMaxDecodedBytes; }

  void AddMetadata(size_t entries) {
    for (size_t index = 0; index < GetLength(entries) && IsWithinLimit(); ++index) {
      const size_t entry = GetTable(entries, index);
      const size_t key = FindObject(entry, kEntryKey);
      decoded_bytes_ += kObjectBytes + GetLength(key) + GetLength(FindObject(entry, kEntryValue));
      if (GetString(key) == kExtensionNameKey) replacements_[key + sizeof(uint32_t)] = '_';
    }
  }

  Status AddFields(size_t fields, int depth) {
    if (depth > kMaxFieldDepth) return Status::Invalid("nested types are not supported");
    for (size_t index = 0; index < GetLength(fields) && IsWithinLimit(); ++index) {
      const size_t field = GetTable(fields, index);
      decoded_bytes_ += kObjectBytes + GetLength(FindObject(field, kFieldName));
      if (LoadTag(field, kFieldTypeTag) == kTimestampTag) {
        decoded_bytes_ += GetLength(FindObject(FindObject(field, kFieldType), kTimestampZone));
      }
      if (LoadTag(field, kFieldTypeTag) == kStringViewTag) {
        replacements_[FindField(field, kFieldTypeTag)] = kBinaryViewTag;
      }
      AddMetadata(FindObject(field, kFieldMetadata));
      ARROW_RETURN_NOT_OK(AddFields(FindObject(field, kFieldChildren), depth + 1));
    }
    return Status::OK();
  }

  Status AddBatch(size_t batch, uint64_t body_bytes) {
    if (FindField(batch, kBatchCompression) != 0) {
      return Status::Invalid(kCompressedIpcMessage);
    }
    const size_t buffers = FindObject(batch, kBatchBuffers);
    const size_t buffer_count = GetLength(buffers);
    decoded_bytes_ += buffer_count * (kObjectBytes / 2);
    // Bytes that many columns share would be validated once for each of them.
    for (size_t index = 0; index < buffer_count && IsWithinLimit(); ++index) {
      // A buffer is an offset and a length.
      const auto length =
          Load<uint64_t>(buffers + sizeof(uint32_t) + (2 * index + 1) * sizeof(uint64_t));
      if (length > body_bytes) return Status::Invalid("its buffers overlap or exceed its body");
      body_bytes -= length;
    }
    const size_t counts = FindObject(batch, kBatchVariadicCounts);
    for (size_t index = 0; index < GetLength(counts) && IsWithinLimit(); ++index) {
      decoded_bytes_ += kObjectBytes;
      const auto count = Load<uint64_t>(counts + sizeof(uint32_t) + index * sizeof(uint64_t));
      if (count > buffer_count) {
        return Status::Invalid("a column declares ", count, " of its ", buffer_count, " buffers");
      }
    }
    return Status::OK();
  }

  const std::string_view header_;
  size_t decoded_bytes_ = 0;
  std::map<size_t, char> replacements_;
};

}  // namespace

Result<size_t> MeasureIpcHeader(std::string_view header) {
  return HeaderWalker(header).MeasureMessage();
}

Result<std::string> SimplifyIpcTypes(std::string_view header) {
  HeaderWalker walker(header);
  ARROW_RETURN_NOT_OK(walker.MeasureMessage());
  std::string simplified(header);
  for (const auto& [offset, byte] : walker.GetReplacements()) simplified[offset] = byte;
  // Objects can overlap, so a replacement may have changed others.
  HeaderWalker verifier(simplified);
  ARROW_RETURN_NOT_OK(verifier.MeasureMessage());
  if (!verifier.GetReplacements().empty()) return Status::Invalid("its header is malformed");
  return simplified;
}

}  // namespace buftree
