#include "input/parquet_quirks.h"

#include <algorithm>
#include <chrono>
#include <string>
#include <utility>

#include <arrow/api.h>
#include <arrow/util/key_value_metadata.h>
#include <parquet/metadata.h>
#include <parquet/schema.h>

#include "input/column_names.h"

namespace buftree {
namespace {

using namespace std::chrono_literals;

constexpr std::chrono::sys_days kFirstGregorianDay = 1582y / 10 / 15;
// Before it, the two calendars of Java also differ in the offsets of time zones.
constexpr std::chrono::sys_seconds kFirstUnambiguousTime = std::chrono::sys_days(1900y / 1 / 1);

template <typename Integer>
bool HasValueBelow(const arrow::ArrayData& values, int64_t limit) {
  for (int64_t row = 0; row < values.length; ++row) {
    if (values.GetValues<Integer>(1)[row] < limit && values.IsValid(row)) return true;
  }
  return false;
}

bool HasInt96Column(const parquet::SchemaDescriptor& schema) {
  for (int index = 0; index < schema.num_columns(); ++index) {
    if (schema.Column(index)->physical_type() == parquet::Type::INT96) return true;
  }
  return false;
}

}  // namespace

ParquetWriterQuirks::ParquetWriterQuirks(const parquet::FileMetaData& metadata,
                                         std::vector<std::string> ignored_columns)
    : ignored_columns_(std::move(ignored_columns)) {
  const auto& footer = metadata.key_value_metadata();
  if (footer == nullptr) return;
  const std::string spark_version = footer->Get("org.apache.spark.version").ValueOr("");
  // Early versions of Spark state only their schema. Other writers may copy that from their input.
  const bool is_before_spark_3 =
      spark_version.starts_with("2.") ||
      (spark_version.empty() && footer->Contains("org.apache.spark.sql.parquet.row.metadata") &&
       metadata.created_by().starts_with("parquet-mr"));
  const bool is_hybrid_hive = footer->Get("writer.date.proleptic").ValueOr("") == "false";
  has_hybrid_dates_ =
      is_before_spark_3 || is_hybrid_hive || footer->Contains("org.apache.spark.legacyDateTime");
  has_hybrid_timestamps_ =
      has_hybrid_dates_ ||
      ((spark_version.starts_with("3.0.") || footer->Contains("org.apache.spark.legacyINT96")) &&
       HasInt96Column(*metadata.schema()));
}

Result<std::shared_ptr<arrow::RecordBatch>> ParquetWriterQuirks::CheckRows(
    Result<std::shared_ptr<arrow::RecordBatch>> rows) const {
  if (!has_hybrid_timestamps_ || !rows.ok() || *rows == nullptr) return rows;
  const auto has_column = [&](const std::string& name) {
    return (*rows)->schema()->GetFieldIndex(name) >= 0;
  };
  for (int index = 0; index < (*rows)->num_columns(); ++index) {
    if (!HasAmbiguousTime(*(*rows)->column_data(index))) continue;
    if (FindOptionName(TrimSpace((*rows)->column_name(index)), ignored_columns_, has_column))
      continue;
    return Status::Invalid(
        "column '", (*rows)->column_name(index),
        "' has a date before 1582-10-15 or a timestamp before 1900, which would change, because "
        "Spark or Hive wrote the file in its legacy calendar; write it again with Spark, setting "
        "spark.sql.parquet.datetimeRebaseModeInWrite and int96RebaseModeInWrite to CORRECTED");
  }
  return rows;
}

bool ParquetWriterQuirks::HasAmbiguousTime(const arrow::ArrayData& values) const {
  if (values.type->id() == arrow::Type::DATE32) {
    return has_hybrid_dates_ &&
           HasValueBelow<int32_t>(values, kFirstGregorianDay.time_since_epoch().count());
  }
  if (const auto* type = dynamic_cast<const arrow::TimestampType*>(values.type.get())) {
    int64_t limit = kFirstUnambiguousTime.time_since_epoch().count();
    for (int step = 0; step < static_cast<int>(type->unit()); ++step) limit *= 1000;
    return HasValueBelow<int64_t>(values, limit);
  }
  return std::ranges::any_of(values.child_data,
                             [&](const auto& child) { return HasAmbiguousTime(*child); });
}

}  // namespace buftree
