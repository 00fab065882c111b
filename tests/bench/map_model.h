#pragma once

#include <cstdint>
#include <cstdlib>
#include <cstring>
#include <map>
#include <string>
#include <vector>

#include <arrow/api.h>

#include "bench/batch_builder.h"
#include "bench/record.h"

namespace buftree::bench {

struct ResultRow {
  uint64_t op_index;
  Record record;
};

// A sequential table that knows only the rows of the batches, as a cluster does.
class MapModel {
 public:
  explicit MapModel(const Workload& workload) {
    for (const LoadPlan& plan : workload.PlanLoad(3000)) ApplyBatch(MakeLoadSource(plan));
  }

  std::vector<ResultRow> ApplyBatch(const BatchSource& source) {
    std::vector<ResultRow> rows;
    uint64_t op_index = 0;
    for (const auto& chunk : source().ValueOrDie()->ToRecordBatches().ValueOrDie()) {
      if (!chunk->ValidateFull().ok()) std::abort();
      for (int64_t row = 0; row < chunk->num_rows(); ++row) ApplyRow(*chunk, row, op_index++, rows);
    }
    return rows;
  }

  [[nodiscard]] std::vector<Record> GetRecords() const {
    std::vector<Record> records;
    records.reserve(table_.size());
    for (const auto& [key, value] : table_) records.push_back({key, value});
    return records;
  }

  // The number of operations by name, where "overwrite" is an insert of a present key and "miss" a
  // lookup of an absent one.
  std::map<std::string, uint64_t> operation_counts;
  // The value that each key had before it was last overwritten or deleted.
  std::map<Key, Value> previous_values;

 private:
  // A null cell is read as 0xee bytes.
  static Record ReadRecord(const arrow::RecordBatch& chunk, int64_t row) {
    Record record{};
    auto* output = reinterpret_cast<uint8_t*>(&record);
    for (size_t index = 0; index < GetTableFields().size(); ++index) {
      const arrow::ArrayData& column = *chunk.column_data()[index];
      const int width = column.type->byte_width();
      std::memcpy(output, column.buffers[1]->data() + row * width, width);
      if (column.IsNull(row)) std::memset(output, 0xee, width);
      output += width;
    }
    return record;
  }

  static std::string ReadOperation(const arrow::RecordBatch& chunk, int64_t row) {
    const auto column =
        std::static_pointer_cast<arrow::DictionaryArray>(chunk.GetColumnByName("op"));
    if (!column) return "insert";
    return static_cast<const arrow::StringArray&>(*column->dictionary())
        .GetString(column->GetValueIndex(row));
  }

  void ApplyRow(const arrow::RecordBatch& chunk, int64_t row, uint64_t op_index,
                std::vector<ResultRow>& rows) {
    const Record record = ReadRecord(chunk, row);
    const auto entry = table_.find(record.key);
    const bool is_present = entry != table_.end();
    std::string operation = ReadOperation(chunk, row);
    if (is_present && (operation == "insert" || operation == "delete")) {
      previous_values[record.key] = entry->second;
    }
    if (operation == "insert") {
      table_[record.key] = record.value;
      if (is_present) operation = "overwrite";
    } else if (operation == "delete") {
      if (table_.erase(record.key) == 0) operation = "blind_delete";
    } else if (operation == "lookup") {
      if (is_present) rows.push_back({op_index, {entry->first, entry->second}});
      if (!is_present) operation = "miss";
    } else {
      const int64_t end_timestamp =
          static_cast<const arrow::TimestampArray&>(*chunk.GetColumnByName("end_ts")).Value(row);
      const auto end = table_.lower_bound({record.key.merchant_id, end_timestamp, 0});
      for (auto next = table_.lower_bound({record.key.merchant_id, record.key.timestamp, 0});
           next != end; ++next) {
        rows.push_back({op_index, {next->first, next->second}});
      }
    }
    ++operation_counts[operation];
  }

  std::map<Key, Value> table_;
};

}  // namespace buftree::bench
