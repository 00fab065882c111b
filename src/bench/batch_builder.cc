#include "bench/batch_builder.h"

#include <algorithm>
#include <memory>
#include <utility>
#include <vector>

#include <arrow/api.h>
#include <arrow/util/bit_util.h>
#include <arrow/util/iterator.h>

namespace buftree::bench {
namespace {

constexpr uint64_t kChunkRowCount = 8000;

// The indexes of the `op` column's dictionary.
enum OperationCode : int8_t { kInsertCode, kDeleteCode, kLookupCode, kRangeCode };

Result<std::shared_ptr<arrow::Array>> MakeOperationColumn(std::vector<int8_t> codes) {
  arrow::StringBuilder names;
  ARROW_RETURN_NOT_OK(names.AppendValues({"insert", "delete", "lookup", "range"}));
  ARROW_ASSIGN_OR_RAISE(auto dictionary, names.Finish());
  const auto row_count = static_cast<int64_t>(codes.size());
  return arrow::DictionaryArray::FromArrays(
      std::make_shared<arrow::Int8Array>(row_count, arrow::Buffer::FromVector(std::move(codes))),
      dictionary);
}

template <typename Predicate>
std::shared_ptr<arrow::Buffer> MakeBitmap(const std::vector<int8_t>& codes, Predicate is_set) {
  std::vector<uint8_t> bitmap(arrow::bit_util::BytesForBits(codes.size()));
  for (size_t row = 0; row < codes.size(); ++row) {
    bitmap[row / 8] |= static_cast<uint8_t>(is_set(codes[row])) << (row % 8);
  }
  return arrow::Buffer::FromVector(std::move(bitmap));
}

using Chunk = std::shared_ptr<arrow::RecordBatch>;

Result<Chunk> BuildFloodChunk(const BatchPlan& plan, Interval rows) {
  std::vector<Record> records(rows.size());
  std::vector<int8_t> codes(rows.size());
  std::vector<int64_t> end_timestamps(rows.size());
  for (size_t index = 0; index < rows.size(); ++index) {
    const auto [stream, step] = plan.LocateRow(rows.begin + index);
    switch (stream->GetKind(step)) {
      case OperationKind::kInsert:
      case OperationKind::kRecentOverwrite:
      case OperationKind::kUniformOverwrite:
        codes[index] = kInsertCode;
        records[index] = stream->MakeWrittenRecord(step);
        break;
      case OperationKind::kDelete:
        codes[index] = kDeleteCode;
        records[index].key = stream->MakeDeletedKey(step);
        break;
      case OperationKind::kLookup:
        codes[index] = kLookupCode;
        records[index].key = stream->MakeLookupKey(step);
        break;
      case OperationKind::kRange: {
        const RangeQuery range = stream->MakeRangeQuery(step);
        codes[index] = kRangeCode;
        records[index].key = {range.merchant_id, range.begin_timestamp, 0};
        end_timestamps[index] = range.end_timestamp;
        break;
      }
    }
  }

  ARROW_ASSIGN_OR_RAISE(
      arrow::ArrayVector columns,
      ConvertRecordsToColumns(records,
                              MakeBitmap(codes, [](int8_t code) { return code != kRangeCode; }),
                              MakeBitmap(codes, [](int8_t code) { return code == kInsertCode; })));
  arrow::FieldVector fields = GetTableFields();
  const auto row_count = static_cast<int64_t>(rows.size());
  columns.push_back(std::make_shared<arrow::TimestampArray>(
      fields[1]->type(), row_count, arrow::Buffer::FromVector(std::move(end_timestamps)),
      MakeBitmap(codes, [](int8_t code) { return code == kRangeCode; })));
  fields.push_back(fields[1]->WithName("end_" + fields[1]->name()));
  ARROW_ASSIGN_OR_RAISE(columns.emplace_back(), MakeOperationColumn(std::move(codes)));
  fields.push_back(arrow::field("op", columns.back()->type()));
  return arrow::RecordBatch::Make(arrow::schema(std::move(fields)), row_count, std::move(columns));
}

// Returns records that have only their keys.
std::vector<Record> MakeLoadKeys(const LoadPlan& plan, Interval rows) {
  std::vector<Record> records;
  records.reserve(rows.size());
  uint64_t first_row = 0;
  for (const auto& [stream, indexes] : plan) {
    const uint64_t end_row = std::min(first_row + indexes.size(), rows.end);
    for (uint64_t row = std::max(first_row, rows.begin); row < end_row; ++row) {
      records.emplace_back().key = stream->MakeKey(indexes.begin + row - first_row);
    }
    first_row += indexes.size();
  }
  return records;
}

Result<Chunk> BuildLoadChunk(const LoadPlan& plan, Interval rows) {
  std::vector<Record> records = MakeLoadKeys(plan, rows);
  for (Record& record : records) {
    record = RecordStream::MakeRecord(record.key, RecordStream::kFirstVersion);
  }
  ARROW_ASSIGN_OR_RAISE(auto columns, ConvertRecordsToColumns(records, nullptr, nullptr));
  return arrow::RecordBatch::Make(arrow::schema(GetTableFields()), records.size(),
                                  std::move(columns));
}

// Uses only the keys of `records`.
Result<Chunk> BuildKeyChunk(OperationCode code, std::span<const Record> records) {
  ARROW_ASSIGN_OR_RAISE(auto columns, ConvertRecordsToColumns(records, nullptr, nullptr));
  arrow::FieldVector fields = GetTableFields();
  columns.resize(kKeyColumnCount);
  fields.resize(kKeyColumnCount);
  ARROW_ASSIGN_OR_RAISE(columns.emplace_back(),
                        MakeOperationColumn(std::vector<int8_t>(records.size(), code)));
  fields.push_back(arrow::field("op", columns.back()->type()));
  return arrow::RecordBatch::Make(arrow::schema(std::move(fields)), records.size(),
                                  std::move(columns));
}

// `build_chunk` takes a part of `rows`, which may be empty.
template <typename BuildChunk>
BatchSource MakeChunkedSource(Interval rows, BuildChunk build_chunk) {
  return [rows, build_chunk]() -> Result<std::shared_ptr<arrow::RecordBatchReader>> {
    ARROW_ASSIGN_OR_RAISE(const Chunk empty_chunk, build_chunk(Interval{}));
    auto get_next_chunk = [remaining = rows, build_chunk]() mutable -> Result<Chunk> {
      if (remaining.size() == 0) return nullptr;
      const uint64_t begin = remaining.begin;
      remaining.begin = std::min(begin + kChunkRowCount, remaining.end);
      return build_chunk(Interval{begin, remaining.begin});
    };
    return arrow::RecordBatchReader::MakeFromIterator(
        arrow::MakeFunctionIterator(std::move(get_next_chunk)), empty_chunk->schema());
  };
}

}  // namespace

BatchSource MakeFloodSource(const BatchPlan& plan) {
  return MakeChunkedSource({0, plan.row_count},
                           [plan](Interval rows) { return BuildFloodChunk(plan, rows); });
}

BatchSource MakeLoadSource(const LoadPlan& plan) {
  return MakeChunkedSource({0, CountRows(plan)},
                           [plan](Interval rows) { return BuildLoadChunk(plan, rows); });
}

BatchSource MakeDeleteSource(const LoadPlan& plan) {
  return MakeChunkedSource({0, CountRows(plan)}, [plan](Interval rows) {
    return BuildKeyChunk(kDeleteCode, MakeLoadKeys(plan, rows));
  });
}

BatchSource MakeLookupSource(const std::vector<Key>& keys) {
  std::vector<Record> records;
  records.reserve(keys.size());
  for (const Key& key : keys) records.push_back({.key = key});
  return MakeChunkedSource({0, keys.size()}, [records = std::move(records)](Interval rows) {
    return BuildKeyChunk(kLookupCode, std::span(records).subspan(rows.begin, rows.size()));
  });
}

}  // namespace buftree::bench
