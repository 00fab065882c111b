#include "sort/file_sorter.h"

#include <algorithm>
#include <atomic>
#include <mutex>
#include <optional>
#include <utility>
#include <vector>

#include "os/parallel.h"
#include "record/schema.h"
#include "sort/part_pipeline.h"
#include "sort/row_size.h"
#include "sort/row_sorter.h"
#include "sort/run_reader.h"
#include "sort/sort_key.h"

namespace buftree {
namespace {

nlohmann::ordered_json DescribeSchema(const SortInput& input) {
  nlohmann::ordered_json schema;
  for (int index = 0; index < std::ssize(input.declared_columns); ++index) {
    const auto& field = input.schema->field(index);
    const auto table_type = InferTableType(field->type());
    schema["columns"].push_back(
        {{"name", field->name()},
         {"type", table_type.ok() ? FormatTypeName(**table_type) : field->type()->ToString()}});
    if (std::ranges::contains(input.verbatim_indices, index)) {
      schema["columns"].back()["is_verbatim"] = true;
    }
  }
  for (const int index : input.key_indices) {
    schema["key"].push_back(input.schema->field(index)->name());
  }
  return schema;
}

class FileSorter {
 public:
  FileSorter(const SortInput& input, const SortLimits& limits, const SortOptions& options)
      : input_(input), limits_(limits), options_(options), reader_(input.splits) {}

  Result<Manifest> Sort() {
    ARROW_RETURN_NOT_OK(RunInParallel(limits_.thread_count, limits_.thread_count, [&](size_t) {
      Status status = SortRuns();
      if (!status.ok()) reader_.Stop();
      return status;
    }));
    Manifest manifest{.schema = DescribeSchema(input_)};
    ARROW_ASSIGN_OR_RAISE(manifest.parts, MergeRuns());
    if (manifest.CountRows() == read_row_count_) return manifest;
    return MakeCorruption("the output has ", manifest.CountRows(), " rows, but the input has ",
                          read_row_count_.load());
  }

 private:
  Status SortRuns() {
    while (true) {
      ARROW_ASSIGN_OR_RAISE(std::optional<UnsortedRun> run,
                            reader_.ReadRun(limits_.GetRunBytes(read_bytes_)));
      if (!run) return Status::OK();
      const uint64_t read_bytes = read_bytes_ += run->byte_count;
      const bool is_resident = read_bytes <= limits_.resident_bytes;
      ARROW_ASSIGN_OR_RAISE(auto rows,
                            SortRows(std::exchange(run->slices, {}), input_.key_indices));
      read_row_count_ += rows->num_rows();
      std::vector<RunBlock> blocks =
          CutBlocks(*run, std::exchange(rows, nullptr),
                    limits_.GetBlockBytes(is_resident ? 0 : stored_run_count_++));
      ARROW_RETURN_NOT_OK(is_resident ? KeepRun(std::move(blocks))
                                      : DeferOrStoreRun(std::move(blocks), read_bytes));
      ReportProgress();
    }
  }

  // Returns the shortest prefix of the key of `row` that is above the previous row's key, or else
  // the whole key. The previous block of the run then ends at the fence, however long the keys are.
  static std::string MakeFenceKey(const SortKeyEncoder& encoder, uint32_t row) {
    std::string key = encoder.EncodeKey(row);
    if (row == 0) return key;
    const std::string previous_key = encoder.EncodeKey(row - 1);
    return key.substr(0, std::ranges::mismatch(key, previous_key).in1 - key.begin() + 1);
  }

  std::vector<RunBlock> CutBlocks(const UnsortedRun& run,
                                  const std::shared_ptr<arrow::RecordBatch>& rows,
                                  uint64_t block_bytes) const {
    const SortKeyEncoder encoder(*rows, input_.key_indices);
    std::vector<RunBlock> blocks;
    for (uint32_t begin = 0, end = 0; end < rows->num_rows(); begin = end) {
      end = std::max(begin + 1, FindRowsEnd(*rows, begin, block_bytes));
      blocks.push_back(
          {{MakeFenceKey(encoder, begin), run.id, static_cast<uint32_t>(blocks.size())},
           {rows, begin, end},
           ComputeRowBytes(*rows, begin, end)});
    }
    return blocks;
  }

  Status KeepRun(std::vector<RunBlock> blocks) {
    const std::scoped_lock lock(resident_mutex_);
    resident_blocks_.append_range(blocks | std::views::as_rvalue);
    return Status::OK();
  }

  // `read_bytes` is the input's size up to this run.
  Status DeferOrStoreRun(std::vector<RunBlock> blocks, uint64_t read_bytes) {
    std::unique_lock lock(resident_mutex_);
    deferred_runs_.push_back(std::move(blocks));
    needs_store_ |= read_bytes > limits_.unspilled_input_bytes;
    if (!needs_store_) return Status::OK();
    auto runs = std::exchange(deferred_runs_, {});
    lock.unlock();
    for (std::vector<RunBlock>& run : runs) ARROW_RETURN_NOT_OK(StoreRun(std::move(run)));
    return Status::OK();
  }

  Status StoreRun(std::vector<RunBlock> blocks) {
    std::call_once(store_flag_, [&] { store_status_ = options_.open_store().Value(&store_); });
    ARROW_RETURN_NOT_OK(store_status_);
    return store_->AddRun(std::move(blocks));
  }

  uint64_t ChoosePartBytes() const {
    return store_ == nullptr ? options_.part_bytes
                             : std::min(options_.part_bytes, limits_.max_stored_part_bytes);
  }

  Result<std::vector<PartDescription>> MergeRuns() {
    for (std::vector<RunBlock>& run : deferred_runs_) ARROW_RETURN_NOT_OK(KeepRun(std::move(run)));
    const uint64_t part_bytes = ChoosePartBytes();
    PartPipeline pipeline(
        {.directory = options_.directory,
         .extension = options_.extension,
         .compression = options_.compression,
         .schema = input_.schema,
         .declared_columns = input_.declared_columns,
         .key_indices = input_.key_indices,
         .verbatim_indices = input_.verbatim_indices,
         .thread_count = limits_.thread_count,
         .window_bytes = std::min({limits_.window_bytes, part_bytes, options_.part_bytes / 4}),
         .target_part_bytes = part_bytes,
         .max_part_bytes = options_.part_bytes,
         .total_bytes = read_bytes_,
         .guard = options_.guard,
         .report_rows = [this](uint64_t row_count) {
           written_row_count_ += row_count;
           ReportProgress();
         }});
    std::ranges::sort(resident_blocks_, {}, &RunBlock::fence);
    auto resident = resident_blocks_.begin();
    const auto add_resident_blocks = [&](const BlockFence* end) {
      for (; resident != resident_blocks_.end() && (end == nullptr || resident->fence < *end);
           ++resident) {
        ARROW_RETURN_NOT_OK(pipeline.AddBlock(std::move(*resident)));
      }
      return Status::OK();
    };
    if (store_ != nullptr) {
      ARROW_RETURN_NOT_OK(store_->ReadBlocks([&](RunBlock block) {
        ARROW_RETURN_NOT_OK(add_resident_blocks(&block.fence));
        return pipeline.AddBlock(std::move(block));
      }));
    }
    ARROW_RETURN_NOT_OK(add_resident_blocks(nullptr));
    return pipeline.Finish();
  }

  void ReportProgress() const {
    if (!options_.report_progress) return;
    options_.report_progress({read_row_count_, read_bytes_, written_row_count_});
  }

  const SortInput& input_;
  const SortLimits& limits_;
  const SortOptions& options_;
  RunReader reader_;
  std::atomic<uint64_t> read_row_count_ = 0;
  std::atomic<uint64_t> read_bytes_ = 0;
  std::atomic<uint64_t> written_row_count_ = 0;
  std::atomic<size_t> stored_run_count_ = 0;

  std::mutex resident_mutex_;
  std::vector<RunBlock> resident_blocks_;
  // The runs beyond SortLimits::resident_bytes, while the input may still fit without a store.
  std::vector<std::vector<RunBlock>> deferred_runs_;
  bool needs_store_ = false;
  std::once_flag store_flag_;
  Status store_status_;
  std::unique_ptr<BlockStore> store_;
};

}  // namespace

Result<Manifest> SortFiles(const SortInput& input, const SortLimits& limits,
                           const SortOptions& options) {
  return FileSorter(input, limits, options).Sort();
}

}  // namespace buftree
