#include "columnar/plain_layout.h"

#include <arrow/api.h>
#include <arrow/compute/api_vector.h>

#include "record/conversion.h"

namespace buftree {
namespace {

using TypePointer = std::shared_ptr<arrow::DataType>;

TypePointer SimplifyType(const TypePointer& type, bool keeps_extensions) {
  arrow::FieldVector fields;
  for (const auto& field : type->fields()) {
    fields.push_back(field->WithType(SimplifyType(field->type(), keeps_extensions)));
  }
  switch (type->id()) {
    case arrow::Type::LARGE_STRING:
    case arrow::Type::STRING_VIEW:
      return arrow::utf8();
    case arrow::Type::LARGE_BINARY:
    case arrow::Type::BINARY_VIEW:
      return arrow::binary();
    case arrow::Type::DICTIONARY:
      return SimplifyType(static_cast<const arrow::DictionaryType&>(*type).value_type(),
                          keeps_extensions);
    case arrow::Type::EXTENSION:
      if (keeps_extensions) return type;
      return SimplifyType(static_cast<const arrow::ExtensionType&>(*type).storage_type(), false);
    case arrow::Type::STRUCT:
      return arrow::struct_(fields);
    case arrow::Type::LIST:
      return arrow::list(fields.front());
    case arrow::Type::LARGE_LIST:
      return arrow::large_list(fields.front());
    case arrow::Type::FIXED_SIZE_LIST:
      return arrow::fixed_size_list(
          fields.front(), static_cast<const arrow::FixedSizeListType&>(*type).list_size());
    case arrow::Type::MAP:
      return std::make_shared<arrow::MapType>(
          fields.front(), static_cast<const arrow::MapType&>(*type).keys_sorted());
    default:
      return type;
  }
}

}  // namespace

TypePointer RemoveLayouts(const TypePointer& type) {
  return SimplifyType(type, /*keeps_extensions=*/true);
}

TypePointer GetPlainType(const TypePointer& type) {
  return SimplifyType(type, /*keeps_extensions=*/false);
}

Result<std::shared_ptr<arrow::Array>> ConvertToPlainType(
    const std::shared_ptr<arrow::Array>& array) {
  const TypePointer type = GetPlainType(array->type());
  if (type->Equals(array->type())) return array;
  if (array->type_id() == arrow::Type::EXTENSION) {
    return ConvertToPlainType(static_cast<const arrow::ExtensionArray&>(*array).storage());
  }
  if (array->type_id() == arrow::Type::DICTIONARY) {
    const auto& encoded = static_cast<const arrow::DictionaryArray&>(*array);
    ARROW_ASSIGN_OR_RAISE(const auto values, ConvertToPlainType(encoded.dictionary()));
    return arrow::compute::Take(*values, *encoded.indices());
  }
  if (type->num_fields() == 0) return CastByteStrings(*array, type);
  const std::shared_ptr<arrow::ArrayData> data = array->data()->Copy();
  data->type = type;
  for (auto& child : data->child_data) {
    ARROW_ASSIGN_OR_RAISE(const auto values, ConvertToPlainType(arrow::MakeArray(child)));
    child = values->data();
  }
  return arrow::MakeArray(data);
}

}  // namespace buftree
