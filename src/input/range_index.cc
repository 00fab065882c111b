#include "input/range_index.h"

#include <utility>
#include <vector>

#include <arrow/buffer.h>
#include <arrow/type.h>
#include <arrow/util/key_value_metadata.h>
#include <nlohmann/json.hpp>

#include "input/column_names.h"

namespace buftree {

FileColumn RangeIndex::MakeColumn(int64_t first_row_index, int64_t row_count) const {
  std::vector<int64_t> values(row_count);
  for (int64_t row = 0; row < row_count; ++row) {
    values[row] = static_cast<int64_t>(start + (__int128{step} * (first_row_index + row)));
  }
  return {.name = name,
          .values = std::make_shared<arrow::Int64Array>(
              row_count, arrow::Buffer::FromVector(std::move(values))),
          .is_optional = true};
}

Result<std::vector<RangeIndex>> FindRangeIndexes(
    const arrow::Schema& schema, const std::function<Result<int64_t>()>& count_rows) {
  std::vector<RangeIndex> indexes;
  if (schema.metadata() == nullptr) return indexes;
  auto metadata = nlohmann::json::parse(schema.metadata()->Get("pandas").ValueOr(""), nullptr,
                                        /*allow_exceptions=*/false);
  if (!metadata.contains("index_columns")) return indexes;
  for (nlohmann::json& range : metadata["index_columns"]) {
    if (!range.is_object() || range["kind"] != "range" || range["name"].is_null() ||
        !range["start"].is_number_integer() || !range["stop"].is_number_integer() ||
        !range["step"].is_number_integer()) {
      continue;
    }
    const nlohmann::json& name = range["name"];
    RangeIndex index{name.is_string() ? name.get<std::string>() : name.dump(), range["start"],
                     range["step"]};
    if (index.step == 0 || FindColumnName(index.name, schema.field_names())) continue;
    const __int128 distance = __int128{range["stop"].get<int64_t>()} - index.start;
    const __int128 length = (distance + index.step - (index.step > 0 ? 1 : -1)) / index.step;
    ARROW_ASSIGN_OR_RAISE(const int64_t row_count, count_rows());
    index.has_values = row_count == length;
    indexes.push_back(std::move(index));
  }
  return indexes;
}

}  // namespace buftree
