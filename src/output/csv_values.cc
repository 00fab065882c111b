#include "output/csv_values.h"

#include <chrono>
#include <cstdint>
#include <optional>
#include <utility>

#include <arrow/api.h>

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

}  // namespace

Result<std::shared_ptr<arrow::RecordBatch>> PrepareCsvRows(const arrow::RecordBatch& rows) {
  arrow::ArrayVector columns = rows.columns();
  arrow::FieldVector fields = rows.schema()->fields();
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
      fields[index] = fields[index]->WithType(column->type());
    }
  }
  return arrow::RecordBatch::Make(arrow::schema(std::move(fields)), rows.num_rows(),
                                  std::move(columns));
}

}  // namespace buftree
