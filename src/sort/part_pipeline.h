#pragma once

#include <condition_variable>
#include <cstdint>
#include <deque>
#include <filesystem>
#include <functional>
#include <memory>
#include <mutex>
#include <optional>
#include <string>
#include <thread>
#include <vector>

#include <arrow/util/type_fwd.h>

#include "base/status.h"
#include "columnar/declared_column.h"
#include "os/cleanup_guard.h"
#include "output/file_committer.h"
#include "output/manifest.h"
#include "output/part_writer.h"
#include "sort/merge_frontier.h"

namespace buftree {

// Merges runs into part files. The calling thread only cuts them into windows, and each of several
// threads sorts and writes the windows of one part. Not thread-safe.
class PartPipeline {
 public:
  struct Options {
    std::filesystem::path directory;
    std::string extension;
    arrow::Compression::type compression = arrow::Compression::ZSTD;
    std::shared_ptr<arrow::Schema> schema;
    std::vector<DeclaredColumn> declared_columns;
    std::vector<int> key_indices;
    std::vector<int> verbatim_indices;
    size_t thread_count = 1;
    uint64_t window_bytes = 0;
    // A thread takes windows of about this size at once, and divides them if they exceed
    // max_part_bytes.
    uint64_t target_part_bytes = 0;
    uint64_t max_part_bytes = 0;
    // An estimate of all blocks' size.
    uint64_t total_bytes = 0;
    // As in SortOptions.
    CleanupGuard* guard = nullptr;
    // Called on any thread with the number of rows just written.
    std::function<void(uint64_t row_count)> report_rows;
  };

  explicit PartPipeline(Options options);

  // Blocks while every thread is busy. REQUIRES: its fence is above those of all earlier blocks.
  Status AddBlock(RunBlock block);

  // Returns the parts, at least one, once they are durable.
  Result<std::vector<PartDescription>> Finish();

 private:
  using Windows = std::vector<MergeWindow>;

  uint64_t ChoosePartBytes() const;
  Status CutWindow(const BlockFence* next_fence);
  Status DispatchPart();
  void RunWriter(const std::stop_token& stop);
  Result<std::vector<PartDescription>> WriteParts(size_t range_index, Windows windows);
  Result<std::unique_ptr<PartWriter>> CreatePart(size_t range_index, size_t part_index) const;
  Status CommitPart(PartWriter& writer, std::vector<PartDescription>& parts);

  const Options options_;
  MergeFrontier frontier_;
  Windows open_part_;
  uint64_t open_part_bytes_ = 0;
  uint64_t dispatched_bytes_ = 0;
  FileCommitter committer_;

  std::mutex mutex_;
  std::condition_variable_any state_changed_;
  // The windows of the last of parts_, until a thread takes them.
  std::optional<Windows> dispatched_part_;
  // For each dispatch.
  std::vector<std::vector<PartDescription>> parts_;
  size_t finished_part_count_ = 0;
  Status error_;
  // Last, because they use the other members.
  std::vector<std::jthread> threads_;
};

}  // namespace buftree
