#include "record/schema.h"

#include <algorithm>
#include <charconv>
#include <format>
#include <ranges>
#include <set>
#include <utility>

#include <arrow/extension_type.h>
#include <arrow/type_traits.h>
#include <nlohmann/json.hpp>

namespace buftree {
namespace {

using Json = nlohmann::json;
using TypePointer = std::shared_ptr<arrow::DataType>;

// Precedes each added column, as in the JSON text sequences of RFC 7464. No JSON text has it.
constexpr char kRecordSeparator = '\x1e';

const std::vector<std::pair<std::string_view, TypePointer>>& GetPlainTypes() {
  static const std::vector<std::pair<std::string_view, TypePointer>> types = {
      {"int8", arrow::int8()},
      {"int16", arrow::int16()},
      {"int32", arrow::int32()},
      {"int64", arrow::int64()},
      {"uint8", arrow::uint8()},
      {"uint16", arrow::uint16()},
      {"uint32", arrow::uint32()},
      {"uint64", arrow::uint64()},
      {"float32", arrow::float32()},
      {"float64", arrow::float64()},
      {"bool", arrow::boolean()},
      {"date32", arrow::date32()},
      {"timestamp[s]", arrow::timestamp(arrow::TimeUnit::SECOND, "UTC")},
      {"timestamp[ms]", arrow::timestamp(arrow::TimeUnit::MILLI, "UTC")},
      {"timestamp[us]", arrow::timestamp(arrow::TimeUnit::MICRO, "UTC")},
      {"timestamp[ns]", arrow::timestamp(arrow::TimeUnit::NANO, "UTC")},
      {"string", arrow::utf8()},
      {"binary", arrow::binary()}};
  return types;
}

// Parses `function`(a, b, ...) with integer arguments. Returns no arguments for any other text.
std::vector<int> ParseTypeArguments(std::string_view text, std::string_view function) {
  if (!text.starts_with(std::string(function) + '(') || !text.ends_with(')')) return {};
  std::vector<int> arguments;
  for (const char* position = text.data() + function.size() + 1;;) {
    while (*position == ' ') ++position;
    const auto [end, error] = std::from_chars(position, &text.back(), arguments.emplace_back());
    if (error != std::errc()) return {};
    if (end == &text.back()) return arguments;
    if (*end != ',') return {};
    position = end + 1;
  }
}

Result<TypePointer> MakeDecimalType(int precision, int scale) {
  if (precision < 1 || precision > arrow::Decimal256Type::kMaxPrecision || scale < 0 ||
      scale > precision) {
    return Status::Invalid("decimal(", precision, ",", scale,
                           ") needs a precision from 1 to 76 and a scale from 0 to the precision");
  }
  return precision <= arrow::Decimal128Type::kMaxPrecision ? arrow::decimal128(precision, scale)
                                                           : arrow::decimal256(precision, scale);
}

Result<TypePointer> MakeFixedBinaryType(int width) {
  if (width < 1 || std::cmp_greater(width, kMaxRecordBytes)) {
    return Status::Invalid("fixed_binary(", width, ") needs a width from 1 to ", kMaxRecordBytes);
  }
  return arrow::fixed_size_binary(width);
}

Status PrefixColumnName(const Status& status, const std::string& name) {
  return status.WithMessage("column '", name, "': ", status.message());
}

Status ValidateColumnName(const std::string& name, const std::vector<std::string>& key_names) {
  if (name.empty() || name.size() > kMaxColumnNameBytes) {
    return Status::Invalid("a column name has ", name.size(), " bytes; it must have 1 to ",
                           kMaxColumnNameBytes);
  }
  // The two handlers differ only on invalid UTF-8.
  if (Json(name).dump(-1, ' ', false, Json::error_handler_t::replace) !=
      Json(name).dump(-1, ' ', false, Json::error_handler_t::ignore)) {
    return Status::Invalid("a column name is not valid UTF-8");
  }
  const bool is_end_column = name.starts_with(kEndColumnPrefix) &&
                             std::ranges::contains(key_names, name.substr(kEndColumnPrefix.size()));
  if (is_end_column || name == kOpColumn || name == kLimitColumn || name == kOpIndexColumn ||
      name == kSequenceColumn) {
    return Status::Invalid("column name '", name, "' is reserved; rename the column");
  }
  return Status::OK();
}

Result<std::vector<int>> FindKeyIndices(const arrow::Schema& schema,
                                        const std::vector<std::string>& key_names) {
  if (key_names.empty()) return Status::Invalid("the key must have at least one column");
  std::vector<int> indices;
  for (const std::string& name : key_names) {
    const int index = schema.GetFieldIndex(name);
    if (index < 0) return Status::Invalid("key column '", name, "' is not among the columns");
    if (std::ranges::contains(indices, index)) {
      return Status::Invalid("key column '", name, "' appears twice in the key");
    }
    if (arrow::is_floating(schema.field(index)->type()->id())) {
      return Status::Invalid("key column '", name,
                             "' has a floating-point type; use an integer or a decimal");
    }
    indices.push_back(index);
  }
  return indices;
}

size_t SumFixedWidths(const arrow::Schema& schema, const std::vector<int>& indices) {
  size_t sum = 0;
  for (const int index : indices) sum += GetFixedWidth(*schema.field(index)->type());
  return sum;
}

// Returns whether `object` has exactly the members `first` and `second`, both of type `type`.
bool HasMembers(const Json& object, const char* first, const char* second, Json::value_t type) {
  return object.is_object() && object.size() == 2 && object.contains(first) &&
         object.contains(second) && object[first].type() == type && object[second].type() == type;
}

}  // namespace

Result<TypePointer> ParseTypeName(std::string_view name) {
  for (const auto& [plain_name, type] : GetPlainTypes()) {
    if (name == plain_name) return type;
  }
  if (const auto arguments = ParseTypeArguments(name, "decimal"); arguments.size() == 2) {
    return MakeDecimalType(arguments[0], arguments[1]);
  }
  if (const auto arguments = ParseTypeArguments(name, "fixed_binary"); arguments.size() == 1) {
    return MakeFixedBinaryType(arguments[0]);
  }
  return Status::Invalid("unknown type '", name,
                         "'; the types are int8 to int64, uint8 to uint64, float32, float64, bool, "
                         "date32, timestamp[s|ms|us|ns], decimal(p,s), string, binary and "
                         "fixed_binary(n)");
}

std::string FormatTypeName(const arrow::DataType& type) {
  for (const auto& [name, plain_type] : GetPlainTypes()) {
    if (type.Equals(*plain_type)) return std::string(name);
  }
  if (!arrow::is_decimal(type.id())) return std::format("fixed_binary({})", type.byte_width());
  const auto& decimal = static_cast<const arrow::DecimalType&>(type);
  return std::format("decimal({},{})", decimal.precision(), decimal.scale());
}

Result<TypePointer> InferTableType(const TypePointer& type) {
  if (arrow::is_integer(type->id())) return type;
  if (arrow::is_decimal(type->id())) {
    const auto& decimal = static_cast<const arrow::DecimalType&>(*type);
    return MakeDecimalType(decimal.precision(), decimal.scale());
  }
  switch (type->id()) {
    case arrow::Type::BOOL:
    case arrow::Type::DOUBLE:
      return type;
    case arrow::Type::HALF_FLOAT:
    case arrow::Type::FLOAT:
      return arrow::float32();
    case arrow::Type::DATE32:
    case arrow::Type::DATE64:
      return arrow::date32();
    case arrow::Type::TIMESTAMP:
      return arrow::timestamp(static_cast<const arrow::TimestampType&>(*type).unit(), "UTC");
    case arrow::Type::NA:
    case arrow::Type::STRING:
    case arrow::Type::LARGE_STRING:
    case arrow::Type::STRING_VIEW:
      return arrow::utf8();
    case arrow::Type::BINARY:
    case arrow::Type::LARGE_BINARY:
    case arrow::Type::BINARY_VIEW:
      return arrow::binary();
    case arrow::Type::FIXED_SIZE_BINARY:
      return MakeFixedBinaryType(type->byte_width());
    case arrow::Type::DICTIONARY:
      return InferTableType(static_cast<const arrow::DictionaryType&>(*type).value_type());
    case arrow::Type::EXTENSION:
      return InferTableType(static_cast<const arrow::ExtensionType&>(*type).storage_type());
    default:
      return Status::Invalid("Arrow type ", type->ToString(), " is not supported");
  }
}

size_t GetFixedWidth(const arrow::DataType& type) {
  if (arrow::is_binary_like(type.id())) return 0;
  if (type.id() == arrow::Type::BOOL) return 1;
  if (arrow::is_decimal(type.id()) && static_cast<const arrow::DecimalType&>(type).precision() <=
                                          arrow::Decimal64Type::kMaxPrecision) {
    return sizeof(int64_t);
  }
  return type.byte_width();
}

Result<TableSchema> TableSchema::Parse(std::string_view text) {
  const size_t creation_size = std::min(text.find(kRecordSeparator), text.size());
  Json document;
  std::vector<Json> added_columns;
  try {
    document = Json::parse(text.substr(0, creation_size));
    for (const auto column :
         text.substr(creation_size) | std::views::split(kRecordSeparator) | std::views::drop(1)) {
      added_columns.push_back(Json::parse(std::string_view(column)));
    }
  } catch (const Json::exception& error) {
    return Status::Invalid("the schema is not valid JSON: ", error.what());
  }
  if (!HasMembers(document, "columns", "key", Json::value_t::array)) {
    return Status::Invalid(R"(a schema must have exactly the arrays "columns" and "key")");
  }
  for (const Json& column : added_columns) document["columns"].push_back(column);
  arrow::FieldVector fields;
  for (const Json& column : document["columns"]) {
    if (!HasMembers(column, "name", "type", Json::value_t::string)) {
      return Status::Invalid("columns[", fields.size(),
                             R"(] must have exactly the strings "name" and "type")");
    }
    const auto name = column["name"].get<std::string>();
    const Result<TypePointer> type = ParseTypeName(column["type"].get<std::string>());
    if (!type.ok()) return PrefixColumnName(type.status(), name);
    fields.push_back(arrow::field(name, *type));
  }
  std::vector<std::string> key_names;
  for (const Json& name : document["key"]) {
    if (!name.is_string()) return Status::Invalid("key[", key_names.size(), "] must be a string");
    key_names.push_back(name.get<std::string>());
  }
  ARROW_ASSIGN_OR_RAISE(TableSchema table, Infer(arrow::Schema(std::move(fields)), key_names));
  table.added_column_count_ = added_columns.size();
  return table;
}

std::string TableSchema::FormatAddedColumn(const std::string& name, const arrow::DataType& type) {
  return kRecordSeparator + Json{{"name", name}, {"type", FormatTypeName(type)}}.dump();
}

Result<TableSchema> TableSchema::Infer(const arrow::Schema& schema,
                                       const std::vector<std::string>& key_names) {
  if (schema.fields().size() > kMaxColumnCount) {
    return Status::Invalid("the schema has ", schema.num_fields(), " columns; the limit is ",
                           kMaxColumnCount);
  }
  TableSchema table;
  arrow::FieldVector fields;
  std::set<std::string_view> names;
  for (const auto& field : schema.fields()) {
    const std::string& name = field->name();
    ARROW_RETURN_NOT_OK(ValidateColumnName(name, key_names));
    if (!names.insert(name).second) return Status::Invalid("column '", name, "' appears twice");
    const Result<TypePointer> type = InferTableType(field->type());
    if (!type.ok()) return PrefixColumnName(type.status(), name);
    const bool is_value = !std::ranges::contains(key_names, name);
    if (is_value) table.value_indices_.push_back(static_cast<int>(fields.size()));
    fields.push_back(arrow::field(name, *type, /*nullable=*/is_value));
  }
  table.arrow_schema_ = arrow::schema(std::move(fields));
  ARROW_ASSIGN_OR_RAISE(table.key_indices_, FindKeyIndices(*table.arrow_schema_, key_names));

  const size_t key_bytes = SumFixedWidths(*table.arrow_schema_, table.key_indices_);
  if (key_bytes > kMaxKeyBytes) {
    return Status::Invalid("the key has at least ", key_bytes, " bytes; the limit is ",
                           kMaxKeyBytes);
  }
  const size_t record_bytes =
      key_bytes + SumFixedWidths(*table.arrow_schema_, table.value_indices_);
  if (record_bytes > kMaxRecordBytes) {
    return Status::Invalid("a record has at least ", record_bytes, " bytes; the limit is ",
                           kMaxRecordBytes);
  }
  return table;
}

std::string TableSchema::Serialize() const {
  Json document;
  for (const auto& field : arrow_schema_->fields()) {
    document["columns"].push_back(
        {{"name", field->name()}, {"type", FormatTypeName(*field->type())}});
  }
  for (const int index : key_indices_) {
    document["key"].push_back(arrow_schema_->field(index)->name());
  }
  return document.dump();
}

}  // namespace buftree
