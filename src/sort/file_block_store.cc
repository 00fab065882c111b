#include "sort/file_block_store.h"

#include <algorithm>
#include <cstring>
#include <deque>
#include <mutex>
#include <ranges>
#include <utility>

#include "output/spill_file.h"

namespace buftree {
namespace {

// Only the first block of each run is known in memory. Each block's trailer has the location and
// the fence key of the next one, so a run is written last to first.
class FileBlockStore final : public BlockStore {
 public:
  explicit FileBlockStore(std::filesystem::path directory) : directory_(std::move(directory)) {}

  Status AddRun(std::vector<RunBlock> blocks) override {
    StoredBlock first_block;
    first_block.file = AcquireFile();
    std::string trailer;
    for (RunBlock& block : blocks | std::views::reverse) {
      ARROW_ASSIGN_OR_RAISE(first_block.location,
                            first_block.file->WriteBlock(*block.slice.Slice(), trailer));
      trailer.assign(reinterpret_cast<const char*>(&first_block.location), sizeof(SpilledBlock));
      trailer += block.fence.key;
      first_block.fence = std::move(block.fence);
    }
    const std::scoped_lock lock(mutex_);
    idle_files_.push_back(first_block.file);
    next_blocks_.push_back(std::move(first_block));
    return Status::OK();
  }

  Status ReadBlocks(const std::function<Status(RunBlock block)>& handle_block) override {
    std::ranges::make_heap(next_blocks_, std::greater(), &StoredBlock::fence);
    for (std::string trailer; !next_blocks_.empty();) {
      std::ranges::pop_heap(next_blocks_, std::greater(), &StoredBlock::fence);
      auto& [fence, file, location] = next_blocks_.back();
      ARROW_ASSIGN_OR_RAISE(const auto rows, file->TakeBlock(location, &trailer));
      ARROW_RETURN_NOT_OK(
          handle_block({fence, RowSlice::FromRows(rows), static_cast<uint64_t>(location.size)}));
      if (trailer.empty()) {
        next_blocks_.pop_back();
        continue;
      }
      std::memcpy(&location, trailer.data(), sizeof location);
      fence.key = trailer.substr(sizeof location);
      ++fence.block_index;
      file->PrefetchBlock(location);
      std::ranges::push_heap(next_blocks_, std::greater(), &StoredBlock::fence);
    }
    return Status::OK();
  }

 private:
  struct StoredBlock {
    BlockFence fence;
    SpillFile* file = nullptr;
    SpilledBlock location;
  };

  // Concurrent writers have files of their own.
  SpillFile* AcquireFile() {
    const std::scoped_lock lock(mutex_);
    if (idle_files_.empty()) return &files_.emplace_back(directory_);
    SpillFile* file = idle_files_.back();
    idle_files_.pop_back();
    return file;
  }

  const std::filesystem::path directory_;
  std::mutex mutex_;
  std::deque<SpillFile> files_;
  std::vector<SpillFile*> idle_files_;
  // One for each run.
  std::vector<StoredBlock> next_blocks_;
};

}  // namespace

std::unique_ptr<BlockStore> MakeFileBlockStore(std::filesystem::path directory) {
  return std::make_unique<FileBlockStore>(std::move(directory));
}

}  // namespace buftree
