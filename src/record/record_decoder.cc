#include "record/record_decoder.h"

#include <arrow/array.h>

#include "record/key_codec.h"
#include "record/value_codec.h"

namespace buftree {
namespace {

arrow::DataTypeVector GetTypes(const TableSchema& schema, const std::vector<int>& indices) {
  arrow::DataTypeVector types;
  types.reserve(indices.size());
  for (const int index : indices) types.push_back(schema.GetArrowSchema()->field(index)->type());
  return types;
}

}  // namespace

Result<arrow::ArrayVector> DecodeRecords(const TableSchema& schema, EncodedRecords records) {
  for (std::string_view& key : records.keys) {
    if (key.size() < sizeof(uint32_t)) return MakeCorruption("a key has no table id");
    key.remove_prefix(sizeof(uint32_t));
  }
  ARROW_ASSIGN_OR_RAISE(const arrow::ArrayDataVector keys,
                        DecodeKeys(GetTypes(schema, schema.GetKeyIndices()), records.keys));
  ARROW_ASSIGN_OR_RAISE(const arrow::ArrayDataVector values,
                        DecodeValues(GetTypes(schema, schema.GetValueIndices()),
                                     schema.GetAddedColumnCount(), records.values));
  arrow::ArrayVector columns(keys.size() + values.size());
  for (size_t index = 0; index < keys.size(); ++index) {
    columns[schema.GetKeyIndices()[index]] = arrow::MakeArray(keys[index]);
  }
  for (size_t index = 0; index < values.size(); ++index) {
    columns[schema.GetValueIndices()[index]] = arrow::MakeArray(values[index]);
  }
  return columns;
}

}  // namespace buftree
