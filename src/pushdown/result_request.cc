#include "pushdown/result_request.h"

#include <algorithm>
#include <map>
#include <ranges>
#include <set>
#include <utility>

#include <arrow/api.h>
#include <arrow/util/base64.h>
#include <arrow/util/string.h>
#include <nlohmann/json.hpp>

#include "record/column_view.h"
#include "record/conversion.h"

namespace buftree {
namespace {

using Json = nlohmann::json;

std::string QuoteJson(const Json& value) {
  return QuoteBytes(value.dump(-1, ' ', false, Json::error_handler_t::replace));
}

const Json& GetField(const Json& object, const char* name) {
  static const Json absent;
  return object.contains(name) ? object[name] : absent;
}

// Returns the elements of an optional list, which are objects with only `field_names`.
Result<Json> GetObjects(const Json& request, const char* name,
                        const std::set<std::string>& field_names) {
  const Json& list = GetField(request, name);
  const auto is_valid = [&](const Json& element) {
    if (!element.is_object()) return false;
    return std::ranges::all_of(element.get_ref<const Json::object_t&>(), [&](const auto& field) {
      return field_names.contains(field.first);
    });
  };
  if (list.is_null() || (list.is_array() && std::ranges::all_of(list, is_valid))) return list;
  return Status::Invalid(
      "\"", name, "\" must be a list of objects with the fields ",
      arrow::internal::JoinStrings(std::vector<std::string>(std::from_range, field_names), ", "));
}

template <typename Value>
Result<Value> FindByName(const std::map<std::string, Value>& values, const Json& name,
                         std::string_view subject) {
  const auto entry = name.is_string() ? values.find(name.get<std::string>()) : values.end();
  if (entry != values.end()) return entry->second;
  return Status::Invalid(
      "the ", subject, " ",
      name.is_string() ? QuoteBytes(name.get<std::string>()) : QuoteJson(name), " is not one of: ",
      arrow::internal::JoinStrings(
          std::vector<std::string>(std::from_range, std::views::keys(values)), ", "));
}

Result<int> FindColumn(const TableSchema& table, const Json& name, std::string_view use) {
  const arrow::Schema& schema = *table.GetArrowSchema();
  const int index = name.is_string() ? schema.GetFieldIndex(name.get<std::string>()) : -1;
  if (index >= 0) return index;
  return Status::Invalid("cannot ", use, " column ",
                         name.is_string() ? QuoteBytes(name.get<std::string>()) : QuoteJson(name),
                         "; the columns are ",
                         arrow::internal::JoinStrings(schema.field_names(), ", "));
}

Encoding GetEncoding(arrow::Type::type id) {
  if (arrow::is_floating(id)) return Encoding::kFloat;
  if (arrow::is_decimal(id)) return Encoding::kDecimal;
  if (arrow::is_unsigned_integer(id) || id == arrow::Type::BOOL) return Encoding::kUnsigned;
  const bool is_bytes = arrow::is_base_binary_like(id) || id == arrow::Type::FIXED_SIZE_BINARY;
  return is_bytes ? Encoding::kBytes : Encoding::kSigned;
}

ColumnReader MakeColumnReader(const TableSchema& table, int field_index) {
  const arrow::Schema& schema = *table.GetArrowSchema();
  const int first_added_index = schema.num_fields() - static_cast<int>(table.GetAddedColumnCount());
  const auto get_stored_width = [&](int index) -> uint32_t {
    return index < first_added_index ? GetFixedWidth(*schema.field(index)->type()) : 0;
  };
  const arrow::DataType& type = *schema.field(field_index)->type();
  ColumnReader reader{.is_key = std::ranges::contains(table.GetKeyIndices(), field_index),
                      .encoding = GetEncoding(type.id()),
                      .width = static_cast<uint32_t>(GetFixedWidth(type)),
                      .is_added = field_index >= first_added_index};
  std::vector<int> stored_order = reader.is_key ? table.GetKeyIndices() : table.GetValueIndices();
  if (!reader.is_key) {
    reader.null_bit = std::ranges::find(stored_order, field_index) - stored_order.begin();
    reader.offset = (stored_order.size() - table.GetAddedColumnCount() + 7) / 8;
    std::ranges::stable_partition(stored_order, get_stored_width);
  }
  for (const int index : stored_order) {
    if (index == field_index) break;
    if (get_stored_width(index) != 0 && reader.skipped_widths.empty()) {
      reader.offset += get_stored_width(index);
    } else {
      reader.skipped_widths.push_back(get_stored_width(index));
    }
  }
  return reader;
}

Result<std::string> ParseOperand(const arrow::Field& field, Encoding encoding, const Json& value) {
  ARROW_ASSIGN_OR_RAISE(const auto literal, ParseLiteral(value));
  const auto column = literal != nullptr ? ConvertColumn(literal, field.type(), field.name())
                                         : Status::Invalid("no literal");
  if (!column.ok()) {
    return Status::Invalid(
        "the filter's value ",
        value.is_string() ? QuoteBytes(value.get<std::string>()) : QuoteJson(value),
        " is not a value of column '", field.name(), "', which has type ",
        FormatTypeName(*field.type()));
  }
  const ColumnView view(**column);
  std::string cell;
  AppendCell(encoding,
             view.GetWidth() > 0 ? std::string_view(view.GetFixed(0), view.GetWidth())
                                 : view.GetVariable(0),
             cell);
  return cell;
}

Status AddCondition(const TableSchema& table, const Json& filter, Pushdown& pushdown) {
  enum class Operand : uint8_t { kValue, kList, kNull };
  using Operator = std::pair<Comparison, Operand>;
  static const std::map<std::string, Operator> operators = {
      {"=", {Comparison::kIn, Operand::kValue}},
      {"!=", {Comparison::kNotIn, Operand::kValue}},
      {"<", {Comparison::kLess, Operand::kValue}},
      {"<=", {Comparison::kLessOrEqual, Operand::kValue}},
      {">", {Comparison::kGreater, Operand::kValue}},
      {">=", {Comparison::kGreaterOrEqual, Operand::kValue}},
      {"in", {Comparison::kIn, Operand::kList}},
      {"not in", {Comparison::kNotIn, Operand::kList}},
      {"is", {Comparison::kIsNull, Operand::kNull}},
      {"is not", {Comparison::kNotIn, Operand::kNull}}};
  ARROW_ASSIGN_OR_RAISE(const int index,
                        FindColumn(table, GetField(filter, "column"), "filter by"));
  const Json& name = GetField(filter, "operator");
  ARROW_ASSIGN_OR_RAISE(const Operator meaning, FindByName(operators, name, "filter's operator"));
  const auto [comparison, operand] = meaning;
  const Json& value = GetField(filter, "value");
  if (operand == Operand::kNull ? !value.is_null()
                                : value.is_array() != (operand == Operand::kList)) {
    const char* expected = operand == Operand::kList ? "a list" : "one value";
    return Status::Invalid("the filter's operator '", name.get<std::string>(), "' takes ",
                           operand == Operand::kNull ? "null" : expected, ", not ",
                           QuoteJson(value));
  }
  const Json values = operand == Operand::kValue ? Json::array({value}) : value;
  // Even a null is not in an empty list.
  if (comparison == Comparison::kNotIn && operand == Operand::kList && values.empty()) {
    return Status::OK();
  }
  Condition condition{MakeColumnReader(table, index), comparison};
  bool has_null = false;
  for (const Json& element : values) {
    has_null |= element.is_null();
    if (element.is_null()) continue;
    ARROW_ASSIGN_OR_RAISE(
        condition.operands.emplace_back(),
        ParseOperand(*table.GetArrowSchema()->field(index), condition.column.encoding, element));
  }
  // A comparison with null is never true.
  if (has_null && comparison != Comparison::kIn) condition = {condition.column, Comparison::kIn};
  std::ranges::sort(condition.operands);
  pushdown.conditions.push_back(std::move(condition));
  return Status::OK();
}

Result<std::shared_ptr<arrow::DataType>> GetSumType(const arrow::Field& field) {
  const arrow::Type::type id = field.type()->id();
  if (arrow::is_floating(id)) return arrow::float64();
  if (arrow::is_signed_integer(id)) return arrow::int64();
  if (arrow::is_unsigned_integer(id) || id == arrow::Type::BOOL) return arrow::uint64();
  if (!arrow::is_decimal(id)) {
    return Status::Invalid("cannot sum column '", field.name(), "', which has type ",
                           FormatTypeName(*field.type()));
  }
  const int scale = static_cast<const arrow::DecimalType&>(*field.type()).scale();
  return id == arrow::Type::DECIMAL128
             ? arrow::decimal128(arrow::Decimal128Type::kMaxPrecision, scale)
             : arrow::decimal256(arrow::Decimal256Type::kMaxPrecision, scale);
}

Result<std::string> ParseAggregateName(const Json& name, const arrow::FieldVector& earlier_fields) {
  const std::string text = name.is_string() ? name.get<std::string>() : "";
  if (text.empty() || text.size() > kMaxColumnNameBytes) {
    return Status::Invalid("an aggregate needs a \"name\" of 1 to ", kMaxColumnNameBytes, " bytes");
  }
  if (text == kSequenceColumn || text == kOpIndexColumn || text == kLimitColumn ||
      std::ranges::contains(earlier_fields, text, &arrow::Field::name)) {
    return Status::Invalid("the aggregate name '", text, "' is reserved or repeated");
  }
  return text;
}

// `column_indices` are the positions in `aggregated_columns` by field index.
Status AddAggregate(const TableSchema& table, const Json& description,
                    std::map<int, uint32_t>& column_indices, CompiledRequest& output) {
  static const std::map<std::string, AggregateFunction> functions = {
      {"count", AggregateFunction::kCount},
      {"sum", AggregateFunction::kSum},
      {"min", AggregateFunction::kMin},
      {"max", AggregateFunction::kMax},
      {"count_distinct", AggregateFunction::kCountDistinct}};
  ARROW_ASSIGN_OR_RAISE(const std::string name,
                        ParseAggregateName(GetField(description, "name"), output.aggregate_fields));
  Aggregate& aggregate = output.pushdown.aggregates.emplace_back();
  ARROW_ASSIGN_OR_RAISE(aggregate.function, FindByName(functions, GetField(description, "function"),
                                                       "aggregate function"));
  std::shared_ptr<arrow::DataType> type = arrow::int64();
  if (const Json& column = GetField(description, "column"); !column.is_null()) {
    ARROW_ASSIGN_OR_RAISE(const int index, FindColumn(table, column, "aggregate"));
    const auto [entry, is_new] = column_indices.try_emplace(index, column_indices.size());
    if (is_new) output.pushdown.aggregated_columns.push_back(MakeColumnReader(table, index));
    aggregate.column_index = entry->second;
    const arrow::Field& field = *table.GetArrowSchema()->field(index);
    if (aggregate.function == AggregateFunction::kSum) {
      ARROW_ASSIGN_OR_RAISE(type, GetSumType(field));
    } else if (aggregate.function == AggregateFunction::kMin ||
               aggregate.function == AggregateFunction::kMax) {
      type = field.type();
    }
  } else if (aggregate.function != AggregateFunction::kCount) {
    return Status::Invalid("the aggregate '", name, "' needs a column; only count may omit it");
  }
  output.aggregate_fields.push_back(arrow::field(name, std::move(type)));
  return Status::OK();
}

}  // namespace

Result<std::shared_ptr<arrow::Array>> ParseLiteral(const Json& value) {
  if (value.is_string() || value.is_number() || value.is_boolean()) {
    return arrow::MakeArrayFromScalar(
        arrow::StringScalar(value.is_string() ? value.get<std::string>() : value.dump()), 1);
  }
  if (value.is_object() && value.size() == 1 && GetField(value, "base64").is_string()) {
    const std::string bytes = arrow::util::base64_decode(value["base64"].get<std::string>());
    if (arrow::util::base64_encode(bytes) == value["base64"].get<std::string>()) {
      return arrow::MakeArrayFromScalar(arrow::BinaryScalar(bytes), 1);
    }
  }
  return nullptr;
}

Result<CompiledRequest> CompileRequest(const TableSchema& table, const Json& request) {
  CompiledRequest output;
  const Json& is_descending = GetField(request, "descending");
  if (!is_descending.is_null() && !is_descending.is_boolean()) {
    return Status::Invalid("\"descending\" must be a boolean");
  }
  output.pushdown.is_descending = is_descending == true;
  ARROW_ASSIGN_OR_RAISE(const Json filters,
                        GetObjects(request, "filters", {"column", "operator", "value"}));
  size_t operand_count = 0;
  for (const Json& filter : filters) operand_count += 1 + GetField(filter, "value").size();
  const Status size_error = Status::Invalid("the filters and aggregates exceed ", kMaxPushdownBytes,
                                            " bytes when encoded; use shorter lists or values");
  if (operand_count > kMaxPushdownBytes) return size_error;
  // A condition on a late column of a wide table is far larger than its filter.
  size_t width_count = 0;
  for (std::vector<Condition>& conditions = output.pushdown.conditions;
       const Json& filter : filters) {
    const size_t condition_count = conditions.size();
    ARROW_RETURN_NOT_OK(AddCondition(table, filter, output.pushdown));
    if (conditions.size() > condition_count) {
      width_count += conditions.back().column.skipped_widths.size();
    }
    if (width_count > kMaxPushdownBytes) return size_error;
  }

  ARROW_ASSIGN_OR_RAISE(const Json aggregates,
                        GetObjects(request, "aggregates", {"name", "function", "column"}));
  if (aggregates.is_array()) {
    if (aggregates.empty() || aggregates.size() > kMaxAggregateCount) {
      return Status::Invalid("the request has ", aggregates.size(), " aggregates; expected 1 to ",
                             kMaxAggregateCount);
    }
    if (!GetField(request, "columns").is_null()) {
      return Status::Invalid("a result with aggregates has no table columns to select");
    }
  }
  std::map<int, uint32_t> column_indices;
  for (const Json& aggregate : aggregates) {
    ARROW_RETURN_NOT_OK(AddAggregate(table, aggregate, column_indices, output));
  }
  if (output.pushdown.Serialize().size() > kMaxPushdownBytes) return size_error;
  return output;
}

}  // namespace buftree
