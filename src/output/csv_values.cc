#include "output/csv_values.h"

#include <chrono>
#include <cstdint>
#include <optional>
#include <utility>

#include <arrow/api.h>
#include <arrow/compute/cast.h>

namespace buftree {
namespace {

constexpr int64_t kSecondsPerDay = 86'400;

constexpr int64_t GetSecondsAtYear(int year) {
  const std::chrono::sys_days day = std::chrono::year(year) / 1 / 1;
  return day.time_since_epoch().count() * kSecondsPerDay;
}

__int128 ConvertToTicks(int64_t seconds, const arrow::DataType& type) {
  if (type.id() == arrow::Type::DATE32) return seconds / kSecondsPerDay;
  const auto unit = type.id() == arrow::Type::TIMESTAMP
                        ? static_cast<const arrow::TimestampType&>(type).unit()
                        : static_cast<const arrow::TimeType&>(type).unit();
  __int128 ticks = seconds;
  for (int step = 0; step < static_cast<int>(unit); ++step) ticks *= 1000;
  return ticks;
}

// Returns the ticks of the first value that is not in [begin_seconds, end_seconds).
std::optional<int64_t> FindValueOutside(const arrow::Array& column, int64_t begin_seconds,
                                        int64_t end_seconds) {
  const __int128 begin = ConvertToTicks(begin_seconds, *column.type());
  const __int128 end = ConvertToTicks(end_seconds, *column.type());
  const bool is_narrow = column.type()->byte_width() == sizeof(int32_t);
  for (int64_t row = 0; row < column.length(); ++row) {
    const int64_t ticks = is_narrow ? column.data()->GetValues<int32_t>(1)[row]
                                    : column.data()->GetValues<int64_t>(1)[row];
    if ((ticks < begin || ticks >= end) && column.IsValid(row)) return ticks;
  }
  return std::nullopt;
}

Result<arrow::ArrayVector> PrepareColumns(const arrow::RecordBatch& rows) {
  arrow::ArrayVector columns = rows.columns();
  const arrow::FieldVector& fields = rows.schema()->fields();
  for (size_t index = 0; index < columns.size(); ++index) {
    std::shared_ptr<arrow::Array>& column = columns[index];
    const auto* timestamp = dynamic_cast<const arrow::TimestampType*>(column->type().get());
    const bool is_time = arrow::is_time(column->type_id());
    if (timestamp == nullptr && !is_time && column->type_id() != arrow::Type::DATE32) continue;
    const auto ticks =
        is_time ? FindValueOutside(*column, 0, kSecondsPerDay)
                : FindValueOutside(*column, GetSecondsAtYear(0), GetSecondsAtYear(10'000));
    if (ticks) {
      return Status::Invalid("column '", fields[index]->name(), "' has the ",
                             column->type()->ToString(), " value ", *ticks, ", which is outside ",
                             is_time ? "00:00 to 23:59" : "the years 0 to 9999",
                             " and so has no spelling in CSV; pass --format parquet");
    }
    // Arrow omits the seconds of an offset, which zones had until 1972. Local times can also
    // overflow near the end of the nanosecond range.
    if (timestamp != nullptr && !timestamp->timezone().empty() &&
        FindValueOutside(*column, GetSecondsAtYear(1973), GetSecondsAtYear(2262))) {
      ARROW_ASSIGN_OR_RAISE(column, column->View(arrow::timestamp(timestamp->unit(), "UTC")));
    }
  }
  return columns;
}

void AppendField(std::string_view value, bool is_string, std::string& text) {
  if (!is_string && !value.empty() && value.find_first_of(",\"\r\n") == std::string_view::npos) {
    text += value;
    return;
  }
  text += '"';
  for (size_t quote = value.find('"'); quote != std::string_view::npos; quote = value.find('"')) {
    text.append(value.substr(0, quote + 1)).push_back('"');
    value.remove_prefix(quote + 1);
  }
  text.append(value).push_back('"');
}

}  // namespace

Result<std::string> FormatCsvRows(const arrow::RecordBatch& rows,
                                  std::span<const int> verbatim_indices) {
  ARROW_ASSIGN_OR_RAISE(arrow::ArrayVector columns, PrepareColumns(rows));
  const size_t column_count = columns.size() - verbatim_indices.size();
  for (size_t index = 0; index < verbatim_indices.size(); ++index) {
    columns[verbatim_indices[index]] = columns[column_count + index];
  }
  std::vector<bool> holds_strings;
  for (size_t index = 0; index < column_count; ++index) {
    holds_strings.push_back(
        arrow::is_base_binary_like(rows.schema()->fields()[index]->type()->id()));
    ARROW_ASSIGN_OR_RAISE(columns[index], arrow::compute::Cast(*columns[index], arrow::utf8()));
  }
  // Readers skip empty lines. So the null of a single column is "", unless that is a value.
  if (column_count == 1 && holds_strings[0] && columns[0]->null_count() > 0) {
    return Status::Invalid("the only column, '", rows.column_name(0),
                           "', has a null, which CSV can spell only as an empty line that readers "
                           "skip; pass --format parquet");
  }
  std::string text;
  for (int64_t row = 0; row < rows.num_rows(); ++row) {
    for (size_t index = 0; index < column_count; ++index) {
      const auto& values = static_cast<const arrow::StringArray&>(*columns[index]);
      if (values.IsValid(row)) {
        AppendField(values.GetView(row), holds_strings[index], text);
      } else if (column_count == 1) {
        text += "\"\"";
      }
      text += index + 1 < column_count ? ',' : '\n';
    }
  }
  return text;
}

}  // namespace buftree
