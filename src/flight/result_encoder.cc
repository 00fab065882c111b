#include "flight/result_encoder.h"

#include <algorithm>
#include <cstring>
#include <ranges>
#include <utility>

#include <arrow/array.h>
#include <arrow/record_batch.h>
#include <arrow/util/bitmap_generate.h>

#include "flight/message_size.h"
#include "record/record_decoder.h"
#include "record/value_codec.h"

namespace buftree {
namespace {

std::shared_ptr<arrow::Array> MakeIntegerColumn(std::vector<uint64_t> values,
                                                Bytes validity = nullptr) {
  const auto length = std::ssize(values);
  return std::make_shared<arrow::UInt64Array>(length, arrow::Buffer::FromVector(std::move(values)),
                                              std::move(validity));
}

Result<std::shared_ptr<arrow::Array>> MakeLimitColumn(std::vector<uint64_t> limits) {
  ARROW_ASSIGN_OR_RAISE(Bytes validity, arrow::AllocateEmptyBitmap(std::ssize(limits)));
  auto limit = limits.begin();
  arrow::internal::GenerateBitsUnrolled(validity->mutable_data(), 0, std::ssize(limits),
                                        [&] { return *limit++ != kNoLimit; });
  return MakeIntegerColumn(std::move(limits), std::move(validity));
}

}  // namespace

void ResultEncoder::OpenBatch(const BatchStamps& batch) {
  const auto position =
      std::ranges::lower_bound(batches_, batch.sequence, {}, &BatchStamps::sequence);
  if (position == batches_.end() || position->sequence != batch.sequence) {
    batches_.insert(position, batch);
  }
}

void ResultEncoder::CloseBatches(std::vector<uint64_t> sequences) {
  if (sequences.empty()) return;
  std::ranges::sort(sequences);
  std::erase_if(batches_, [&](const BatchStamps& batch) {
    return std::ranges::binary_search(sequences, batch.sequence);
  });
}

// Rows arrive in key order, so their batches are unpredictable, and the search has no branches.
const BatchStamps* ResultEncoder::FindBatch(Stamp stamp) const {
  if (batches_.empty()) return nullptr;
  const BatchStamps* batch = batches_.data();
  for (size_t count = batches_.size(); count > 1; count -= count / 2) {
    batch += batch[count / 2].first_stamp <= stamp ? count / 2 : 0;
  }
  return stamp - batch->first_stamp < batch->operation_count ? batch : nullptr;
}

Result<arrow::ArrayVector> ResultEncoder::DecodeColumns(EncodedRecords records) const {
  if (output_ != nullptr) return output_->columns.DecodeColumns(std::move(records));
  constexpr size_t kQueryColumnCount = 3;
  arrow::DataTypeVector types;
  for (const auto& field :
       empty_result_->schema()->fields() | std::views::drop(kQueryColumnCount)) {
    types.push_back(field->type());
  }
  ARROW_ASSIGN_OR_RAISE(const arrow::ArrayDataVector columns,
                        DecodeValues(types, /*added_count=*/0, records.values));
  return arrow::ArrayVector(std::from_range, std::views::transform(columns, arrow::MakeArray));
}

Result<std::shared_ptr<arrow::RecordBatch>> ResultEncoder::TakeRows(
    std::span<std::string_view>& chunks) const {
  const std::shared_ptr<arrow::Schema>& schema = GetEmptyResult().schema();
  MessageSizeLimiter limiter(*schema);
  EncodedRecords records;
  std::vector<uint64_t> sequences;
  std::vector<uint64_t> op_indices;
  std::vector<uint64_t> limits;
  if (!chunks.empty() && !chunks.front().empty()) {
    const size_t expected_count =
        MessageSizeLimiter::kFullBytes / limiter.GetRowBytes(ReadEntry(chunks.front().data())) + 1;
    for (auto* views : {&records.keys, &records.values}) views->reserve(expected_count);
    for (auto* integers : {&sequences, &op_indices, &limits}) integers->reserve(expected_count);
  }
  while (!chunks.empty() && !limiter.IsFull()) {
    std::string_view chunk = chunks.front();
    while (!chunk.empty() && !limiter.IsFull()) {
      PrefetchLaterEntries(chunk.data());
      Entry entry = ReadEntry(chunk.data());
      if (!limiter.HasSpaceFor(entry)) break;
      chunk.remove_prefix(GetPackedSize(entry));
      const BatchStamps* batch = FindBatch(entry.stamp);
      if (batch == nullptr) continue;
      limiter.AddRow(entry);
      uint64_t limit = kNoLimit;
      if (entry.kind == EntryKind::kLimitedResult) {
        std::memcpy(&limit, entry.value.end() - sizeof limit, sizeof limit);
        entry.value.remove_suffix(sizeof limit);
      }
      sequences.push_back(batch->sequence);
      op_indices.push_back(entry.stamp - batch->first_stamp);
      limits.push_back(limit);
      records.keys.push_back(entry.key);
      records.values.push_back(entry.value);
    }
    chunks.front() = chunk;
    if (!chunk.empty()) break;
    chunks = chunks.subspan(1);
  }

  const auto row_count = std::ssize(sequences);
  arrow::ArrayVector columns = {MakeIntegerColumn(std::move(sequences)),
                                MakeIntegerColumn(std::move(op_indices))};
  ARROW_ASSIGN_OR_RAISE(columns.emplace_back(), MakeLimitColumn(std::move(limits)));
  ARROW_ASSIGN_OR_RAISE(const arrow::ArrayVector table_columns, DecodeColumns(std::move(records)));
  columns.append_range(table_columns);
  return arrow::RecordBatch::Make(schema, row_count, std::move(columns));
}

}  // namespace buftree
