#include "input/common_type.h"

#include <algorithm>
#include <cmath>
#include <optional>

#include <arrow/api.h>
#include <arrow/array/concatenate.h>
#include <arrow/compute/cast.h>

#include "record/conversion.h"
#include "record/schema.h"

namespace buftree {
namespace {

using ArrayPointer = std::shared_ptr<arrow::Array>;
using TypePointer = std::shared_ptr<arrow::DataType>;

struct DigitCounts {
  int integer = 0;
  int fraction = 0;
};

// Of the longest value of an integer or decimal type.
std::optional<DigitCounts> CountDigits(const arrow::DataType& type) {
  if (const auto* decimal = dynamic_cast<const arrow::DecimalType*>(&type)) {
    return DigitCounts{decimal->precision() - decimal->scale(), decimal->scale()};
  }
  if (!arrow::is_integer(type.id())) return std::nullopt;
  const int bit_count = type.bit_width() - (arrow::is_signed_integer(type.id()) ? 1 : 0);
  return DigitCounts{static_cast<int>(bit_count * std::log10(2)) + 1};
}

// Arrow's common type for these lacks digits.
bool NeedsDecimal(arrow::Type::type first, arrow::Type::type second) {
  return arrow::is_decimal(first) ||
         (first == arrow::Type::UINT64 && arrow::is_signed_integer(second));
}

// `type` is a struct with every field of `column`, which has no offset.
Result<ArrayPointer> ConvertStructs(const arrow::StructArray& column, const TypePointer& type) {
  const std::shared_ptr<arrow::ArrayData> data = column.data()->Copy();
  data->type = type;
  data->child_data.clear();
  int converted_count = 0;
  for (const auto& field : type->fields()) {
    ArrayPointer values = column.GetFieldByName(field->name());
    converted_count += values != nullptr ? 1 : 0;
    if (values == nullptr) values = std::make_shared<arrow::NullArray>(column.length());
    ARROW_ASSIGN_OR_RAISE(values, ConvertToCommonType(values, field->type()));
    data->child_data.push_back(values->data());
  }
  if (converted_count < column.num_fields()) return Status::Invalid("a field would be lost");
  return arrow::MakeArray(data);
}

// Converts the elements of lists or maps, and then the layout.
Result<ArrayPointer> ConvertLists(const arrow::Array& column, const TypePointer& type) {
  const std::shared_ptr<arrow::ArrayData> data = column.data()->Copy();
  const auto& element = type->field(0);
  ARROW_ASSIGN_OR_RAISE(
      const auto elements,
      ConvertToCommonType(arrow::MakeArray(data->child_data.front()), element->type()));
  data->child_data.front() = elements->data();
  if (column.type_id() == arrow::Type::FIXED_SIZE_LIST) {
    const auto& list_type = static_cast<const arrow::FixedSizeListType&>(*column.type());
    data->type = arrow::fixed_size_list(element, list_type.list_size());
  } else if (column.type_id() == type->id()) {
    data->type = type;
  } else {
    const bool is_large = column.type_id() == arrow::Type::LARGE_LIST;
    data->type = is_large ? arrow::large_list(element) : arrow::list(element);
  }
  return arrow::compute::Cast(*arrow::MakeArray(data), type);
}

}  // namespace

Result<TypePointer> FindCommonType(const TypePointer& first, const TypePointer& second) {
  if (first->Equals(second)) return first;
  const auto first_digits = CountDigits(*first);
  const auto second_digits = CountDigits(*second);
  if (first_digits && second_digits &&
      (NeedsDecimal(first->id(), second->id()) || NeedsDecimal(second->id(), first->id()))) {
    const int scale = std::max({first_digits->fraction, second_digits->fraction, 0});
    const int precision = std::min(std::max(first_digits->integer, second_digits->integer) + scale,
                                   arrow::Decimal256Type::kMaxPrecision);
    return InferTableType(arrow::decimal256(std::max(precision, 1), scale));
  }
  const auto merged = arrow::field("", first)->MergeWith(arrow::field("", second),
                                                         arrow::Field::MergeOptions::Permissive());
  if (!merged.ok()) return Status::Invalid(merged.status().message());
  return (*merged)->type();
}

Result<ArrayPointer> ConvertToCommonType(const ArrayPointer& column, const TypePointer& type) {
  if (column->type()->Equals(type)) return column;
  const arrow::Type::type from = column->type_id();
  const arrow::Type::type to = type->id();
  if ((arrow::is_time(from) && arrow::is_time(to)) ||
      (from == arrow::Type::DURATION && to == arrow::Type::DURATION)) {
    return arrow::compute::Cast(*column, type);
  }
  const bool are_structs = from == arrow::Type::STRUCT && to == arrow::Type::STRUCT;
  if (!are_structs && !(arrow::is_list_like(from) && arrow::is_list_like(to))) {
    return ConvertColumn(column, type, "");
  }
  // A slice's children have the values of other rows too.
  ARROW_ASSIGN_OR_RAISE(const ArrayPointer copy, arrow::Concatenate({column}));
  return are_structs ? ConvertStructs(static_cast<const arrow::StructArray&>(*copy), type)
                     : ConvertLists(*copy, type);
}

}  // namespace buftree
