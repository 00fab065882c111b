#include "output/result_sorter.h"

#include <algorithm>
#include <array>
#include <atomic>
#include <bit>
#include <condition_variable>
#include <deque>
#include <mutex>
#include <numeric>
#include <optional>
#include <ranges>
#include <string>
#include <string_view>
#include <unordered_set>
#include <utility>

#include <absl/container/flat_hash_map.h>
#include <arrow/api.h>
#include <arrow/util/byte_size.h>
#include <arrow/util/parallel.h>

#include "client/result_stream.h"
#include "output/spill_file.h"
#include "record/key_codec.h"
#include "record/row_gather.h"
#include "record/schema.h"

namespace buftree {
namespace {

using RowHandler = ResultSorter::RowHandler;

constexpr size_t kMaxMergeWidth = 64;
// A merge holds one block per run, and its output retains up to as many again.
constexpr size_t kBlocksPerBudget = 4 * kMaxMergeWidth;
// A gather has a fixed cost for each chunk that it takes rows from, which a large block spreads.
constexpr size_t kMaxBlockBytes = 4 * kMiB;
// For each column of a chunk: its ArrayData, buffers and span.
constexpr size_t kColumnOverheadBytes = 640;

// A record batch of raw rows, with their sort keys.
struct Chunk {
  std::shared_ptr<arrow::RecordBatch> rows;
  // op_index followed by the table's key.
  std::shared_ptr<arrow::BinaryArray> keys;
  std::vector<arrow::ArraySpan> columns;
  std::vector<uint32_t> row_sizes;
  bool has_limits = false;
};

using ChunkPointer = std::shared_ptr<const Chunk>;

struct Row {
  std::string_view GetKey() const { return chunk->keys->GetView(index); }

  const Chunk* chunk = nullptr;
  uint32_t index = 0;
  uint32_t op_index = 0;
};
static_assert(sizeof(Row) == 16);

// REQUIRES: the row's op_index has 32 bits.
Row MakeRow(const Chunk& chunk, uint32_t index) {
  const uint64_t op_index = chunk.columns[kResultOpIndexColumn].GetValues<uint64_t>(1)[index];
  return {&chunk, index, static_cast<uint32_t>(op_index)};
}

// A stable radix sort by op_index. The rows of one query mostly arrive in key order, so few need a
// comparison sort afterwards.
void SortByKey(std::vector<Row>& rows) {
  constexpr int kRadixBits = 9;
  uint32_t used_bits = 0;
  for (const Row& row : rows) used_bits |= row.op_index;
  std::vector<Row> scratch(rows.size());
  for (int shift = 0; shift < std::bit_width(used_bits); shift += kRadixBits) {
    std::array<size_t, size_t{1} << kRadixBits> offsets{};
    const auto get_bucket = [&](const Row& row) {
      return (row.op_index >> shift) % offsets.size();
    };
    for (const Row& row : rows) ++offsets[get_bucket(row)];
    std::exclusive_scan(offsets.begin(), offsets.end(), offsets.begin(), size_t{0});
    for (const Row& row : rows) scratch[offsets[get_bucket(row)]++] = row;
    rows.swap(scratch);
  }
  const auto is_same_query = [](const Row& a, const Row& b) { return a.op_index == b.op_index; };
  for (const auto query_rows : rows | std::views::chunk_by(is_same_query)) {
    if (!std::ranges::is_sorted(query_rows, {}, &Row::GetKey)) {
      std::ranges::stable_sort(query_rows, {}, &Row::GetKey);
    }
  }
}

// Inverts the bytes after op_index. That reverses their order, since no key is a prefix of another.
void ReverseKeyOrder(arrow::BinaryArray& keys) {
  uint8_t* bytes = keys.value_data()->mutable_data();
  for (int64_t row = 0; row < keys.length(); ++row) {
    std::for_each(bytes + keys.value_offset(row) + sizeof(uint64_t),
                  bytes + keys.value_offset(row + 1), [](uint8_t& byte) { byte = ~byte; });
  }
}

// Sorted rows of one batch.
using Run = std::deque<SpilledBlock>;

std::vector<uint32_t> ComputeRowSizes(const std::vector<arrow::ArraySpan>& columns) {
  std::vector<uint32_t> sizes(columns.front().length);
  for (const arrow::ArraySpan& column : columns) {
    if (const size_t width = GetFixedWidth(*column.type); width > 0) {
      for (uint32_t& size : sizes) size += width;
      continue;
    }
    const auto* offsets = column.GetValues<int32_t>(1);
    for (size_t row = 0; row < sizes.size(); ++row) {
      sizes[row] += sizeof(int32_t) + offsets[row + 1] - offsets[row];
    }
  }
  return sizes;
}

// Takes rows in sort order, drops duplicates and those beyond their limit, and copies the others
// into record batches. Doing this to a subset of a batch's rows drops none that the result needs.
class RowCollector {
 public:
  RowCollector(size_t block_bytes, RowHandler handle_rows)
      : block_bytes_(block_bytes), handle_rows_(std::move(handle_rows)) {}

  // The row's chunk must exist until the next Flush.
  Status AddRow(const Row& row) {
    // Most queries have one row, whose key is then never read.
    const bool is_same_query = row.op_index == previous_op_index_;
    if (is_same_query && row.GetKey() == GetPreviousKey()) return Status::OK();
    previous_op_index_ = row.op_index;
    previous_row_ = row;
    rank_ = is_same_query ? rank_ + 1 : 0;
    if (row.chunk->has_limits) {
      const arrow::ArraySpan& limits = row.chunk->columns[kResultLimitColumn];
      if (limits.IsValid(row.index) && rank_ >= limits.GetValues<uint64_t>(1)[row.index]) {
        return Status::OK();
      }
    }
    if (rows_.empty() || batches_[rows_.back().batch] != row.chunk->rows.get()) {
      const auto [entry, is_new] = batch_indices_.try_emplace(row.chunk, batches_.size());
      if (is_new) batches_.push_back(row.chunk->rows.get());
      rows_.push_back({row.index, entry->second});
    } else {
      rows_.push_back({row.index, rows_.back().batch});
    }
    byte_count_ += row.chunk->row_sizes[row.index];
    return byte_count_ >= block_bytes_ ? Flush() : Status::OK();
  }

  // Keeps `chunk` for as long as collected rows refer to it.
  Status RetainChunk(ChunkPointer chunk) {
    retained_chunks_.push_back(std::move(chunk));
    return retained_chunks_.size() >= kMaxMergeWidth ? Flush() : Status::OK();
  }

  Status Flush() {
    std::shared_ptr<arrow::RecordBatch> rows;
    if (!rows_.empty()) {
      ARROW_ASSIGN_OR_RAISE(rows, GatherRows(batches_, rows_));
    }
    if (previous_row_.chunk != nullptr) previous_key_ = std::exchange(previous_row_, {}).GetKey();
    rows_.clear();
    batches_.clear();
    batch_indices_.clear();
    retained_chunks_.clear();
    byte_count_ = 0;
    return rows == nullptr ? Status::OK() : handle_rows_(rows);
  }

 private:
  std::string_view GetPreviousKey() const {
    return previous_row_.chunk != nullptr ? previous_row_.GetKey() : previous_key_;
  }

  const size_t block_bytes_;
  const RowHandler handle_rows_;
  std::optional<uint32_t> previous_op_index_;
  // Flush replaces the row by a copy of its key.
  Row previous_row_;
  std::string previous_key_;
  // Of the previous row among the distinct rows of its query.
  uint64_t rank_ = 0;
  std::vector<RowIndex> rows_;
  std::vector<const arrow::RecordBatch*> batches_;
  absl::flat_hash_map<const Chunk*, uint32_t> batch_indices_;
  std::vector<ChunkPointer> retained_chunks_;
  size_t byte_count_ = 0;
};

// Rows stay in the record batches that they arrived in, which many batches share. When those exceed
// the budget, every open batch's rows are sorted and spilled as one run.
class ExternalResultSorter final : public ResultSorter {
 public:
  ExternalResultSorter(std::vector<int> key_indices, ResultSorterOptions options)
      : key_indices_(std::move(key_indices)),
        is_descending_(options.is_descending),
        memory_limit_bytes_(options.memory_bytes),
        spill_file_(std::move(options.spill_directory)) {}

  Status AddRows(const std::shared_ptr<arrow::RecordBatch>& raw_rows) override {
    ARROW_ASSIGN_OR_RAISE(const ChunkPointer chunk, MakeChunk(raw_rows));
    std::unique_lock lock(mutex_);
    const auto* sequences = chunk->columns[kResultSequenceColumn].GetValues<uint64_t>(1);
    const auto* op_indexes = chunk->columns[kResultOpIndexColumn].GetValues<uint64_t>(1);
    auto entry = open_batches_.end();
    for (uint32_t index = 0; index < raw_rows->num_rows(); ++index) {
      if (entry == open_batches_.end() || entry->first != sequences[index]) {
        entry = open_batches_.find(sequences[index]);
      }
      if (entry == open_batches_.end()) {
        if (finished_sequences_.contains(sequences[index])) continue;
        entry = open_batches_.try_emplace(sequences[index]).first;
      }
      if (!std::in_range<uint32_t>(op_indexes[index])) {
        return MakeCorruption("a result row has op_index ", op_indexes[index]);
      }
      OpenBatch& batch = entry->second;
      if (batch.chunks.empty() || batch.chunks.back() != chunk) batch.chunks.push_back(chunk);
      batch.rows.push_back(MakeRow(*chunk, index));
    }
    batch_finished_.wait(
        lock, [this] { return memory_bytes_ <= memory_limit_bytes_ || finishing_count_ == 0; });
    if (memory_bytes_ <= memory_limit_bytes_) return Status::OK();
    std::vector<OpenBatch*> batches;
    batches.reserve(open_batches_.size());
    for (auto& [sequence, batch] : open_batches_) batches.push_back(&batch);
    return arrow::internal::ParallelFor(static_cast<int>(batches.size()),
                                        [&](int index) { return SpillRows(*batches[index]); });
  }

  Status FinishBatch(uint64_t sequence, const RowHandler& handle_rows) override {
    std::unique_lock lock(mutex_);
    finished_sequences_.insert(sequence);
    auto entry = open_batches_.extract(sequence);
    if (entry.empty()) return Status::OK();
    ++finishing_count_;
    lock.unlock();
    Status status = EmitResult(std::move(entry.mapped()), handle_rows);
    lock.lock();
    --finishing_count_;
    batch_finished_.notify_all();
    return status;
  }

 private:
  struct OpenBatch {
    std::vector<ChunkPointer> chunks;
    std::vector<Row> rows;
    std::deque<Run> runs;
  };

  Status EmitResult(OpenBatch batch, const RowHandler& handle_rows) {
    const auto handle_raw_rows = [&](const std::shared_ptr<arrow::RecordBatch>& raw_rows) {
      ARROW_ASSIGN_OR_RAISE(auto rows, raw_rows->RemoveColumn(kResultLimitColumn));
      ARROW_ASSIGN_OR_RAISE(rows, rows->RemoveColumn(kResultSequenceColumn));
      return handle_rows(rows);
    };
    if (batch.runs.empty()) return SortRows(batch, handle_raw_rows);
    ARROW_RETURN_NOT_OK(SpillRows(batch));
    while (batch.runs.size() > kMaxMergeWidth) {
      Run merged_run;
      ARROW_RETURN_NOT_OK(MergeRuns(batch.runs, MakeRunWriter(merged_run)));
      batch.runs.push_back(std::move(merged_run));
    }
    return MergeRuns(batch.runs, handle_raw_rows);
  }

  struct Cursor {
    Run remaining_blocks;
    ChunkPointer chunk;
    Row row;
  };

  // The chunk counts toward memory_bytes_ for as long as it exists.
  Result<ChunkPointer> MakeChunk(const std::shared_ptr<arrow::RecordBatch>& rows) {
    arrow::ArrayVector key_columns = {rows->column(kResultOpIndexColumn)};
    for (const int index : key_indices_) {
      key_columns.push_back(rows->column(kResultFirstTableColumn + index));
    }
    auto chunk = std::make_unique<Chunk>(rows);
    ARROW_ASSIGN_OR_RAISE(chunk->keys, EncodeKeys(key_columns));
    if (is_descending_) ReverseKeyOrder(*chunk->keys);
    for (const auto& column : rows->column_data()) chunk->columns.emplace_back(*column);
    chunk->row_sizes = ComputeRowSizes(chunk->columns);
    chunk->has_limits = rows->column(kResultLimitColumn)->null_count() < rows->num_rows();
    const size_t byte_count = arrow::util::TotalBufferSize(*rows) +
                              arrow::util::TotalBufferSize(*chunk->keys) +
                              rows->num_rows() * (3 * sizeof(Row) + sizeof(uint32_t)) +
                              rows->num_columns() * kColumnOverheadBytes;
    memory_bytes_ += byte_count;
    return ChunkPointer(chunk.release(), [this, byte_count](const Chunk* released_chunk) {
      memory_bytes_ -= byte_count;
      delete released_chunk;
    });
  }

  RowCollector MakeCollector(const RowHandler& handle_rows) const {
    return {std::min(memory_limit_bytes_ / kBlocksPerBudget, kMaxBlockBytes), handle_rows};
  }

  RowHandler MakeRunWriter(Run& run) {
    return [this, &run](const std::shared_ptr<arrow::RecordBatch>& rows) {
      const std::scoped_lock lock(spill_mutex_);
      return spill_file_.WriteBlock(*rows).Value(&run.emplace_back());
    };
  }

  // Consumes the rows that are in memory.
  Status SortRows(OpenBatch& batch, const RowHandler& handle_rows) {
    const std::vector<ChunkPointer> chunks = std::exchange(batch.chunks, {});
    std::vector<Row> rows = std::exchange(batch.rows, {});
    SortByKey(rows);
    RowCollector collector = MakeCollector(handle_rows);
    for (const Row& row : rows) ARROW_RETURN_NOT_OK(collector.AddRow(row));
    return collector.Flush();
  }

  Status SpillRows(OpenBatch& batch) {
    if (batch.rows.empty()) return Status::OK();
    return SortRows(batch, MakeRunWriter(batch.runs.emplace_back()));
  }

  // Moves to the first row of the next block. Returns false at the end of the run.
  Result<bool> LoadNextBlock(Cursor& cursor) {
    if (cursor.remaining_blocks.empty()) return false;
    std::unique_lock lock(spill_mutex_);
    ARROW_ASSIGN_OR_RAISE(const auto rows, spill_file_.TakeBlock(cursor.remaining_blocks.front()));
    lock.unlock();
    cursor.remaining_blocks.pop_front();
    ARROW_ASSIGN_OR_RAISE(cursor.chunk, MakeChunk(rows));
    cursor.row = MakeRow(*cursor.chunk, 0);
    return true;
  }

  // Consumes up to kMaxMergeWidth runs from the front of `runs`.
  Status MergeRuns(std::deque<Run>& runs, const RowHandler& handle_rows) {
    std::vector<Cursor> cursors(std::min(runs.size(), kMaxMergeWidth));
    std::vector<Cursor*> heap;
    for (Cursor& cursor : cursors) {
      cursor.remaining_blocks = std::move(runs.front());
      runs.pop_front();
      ARROW_ASSIGN_OR_RAISE(const bool has_rows, LoadNextBlock(cursor));
      if (has_rows) heap.push_back(&cursor);
    }
    const auto get_key = [](const Cursor* cursor) { return cursor->row.GetKey(); };
    std::ranges::make_heap(heap, std::greater(), get_key);
    RowCollector collector = MakeCollector(handle_rows);
    while (!heap.empty()) {
      std::ranges::pop_heap(heap, std::greater(), get_key);
      Cursor& cursor = *heap.back();
      bool has_rows = true;
      // Runs are cut by time, so they hold long stretches of one range's rows.
      do {
        ARROW_RETURN_NOT_OK(collector.AddRow(cursor.row));
        has_rows = cursor.row.index + 1 < cursor.chunk->rows->num_rows();
        if (has_rows) cursor.row = MakeRow(*cursor.chunk, cursor.row.index + 1);
      } while (has_rows && (heap.size() == 1 || cursor.row.GetKey() < get_key(heap.front())));
      if (!has_rows) {
        ARROW_RETURN_NOT_OK(collector.RetainChunk(std::move(cursor.chunk)));
        ARROW_ASSIGN_OR_RAISE(has_rows, LoadNextBlock(cursor));
      }
      if (has_rows) {
        std::ranges::push_heap(heap, std::greater(), get_key);
      } else {
        heap.pop_back();
      }
    }
    return collector.Flush();
  }

  const std::vector<int> key_indices_;
  const bool is_descending_;
  const size_t memory_limit_bytes_;
  std::atomic<size_t> memory_bytes_ = 0;
  std::mutex spill_mutex_;
  SpillFile spill_file_;
  // Guards the members below, and is taken before spill_mutex_.
  std::mutex mutex_;
  std::condition_variable batch_finished_;
  size_t finishing_count_ = 0;
  std::unordered_set<uint64_t> finished_sequences_;
  absl::flat_hash_map<uint64_t, OpenBatch> open_batches_;
};

}  // namespace

std::unique_ptr<ResultSorter> ResultSorter::Make(std::vector<int> key_indices,
                                                 ResultSorterOptions options) {
  return std::make_unique<ExternalResultSorter>(std::move(key_indices), std::move(options));
}

}  // namespace buftree
