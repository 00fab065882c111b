#include "sort/prefix_block_store.h"

#include <algorithm>
#include <ranges>
#include <string>
#include <utility>

#include "sort/sort_key.h"

namespace buftree {
namespace {

using BlockHandler = std::function<Status(RunBlock block)>;

class PrefixBlockStore final : public BlockStore {
 public:
  PrefixBlockStore(std::unique_ptr<BlockStore> store, PrefixStoreOptions options)
      : store_(std::move(store)), options_(std::move(options)) {}

  Status AddRun(std::vector<RunBlock> blocks) override {
    for (RunBlock& block : blocks) {
      block.fence.key.resize(std::min(block.fence.key.size(), options_.prefix_bytes));
    }
    return store_->AddRun(std::move(blocks));
  }

  Status ReadBlocks(const BlockHandler& handle_block) override {
    std::string prefix;
    ARROW_RETURN_NOT_OK(store_->ReadBlocks([&](RunBlock block) {
      if (block.fence.key != prefix) ARROW_RETURN_NOT_OK(FinishGroup(handle_block));
      if (block.fence.key.size() < options_.prefix_bytes) return handle_block(std::move(block));
      prefix = std::move(block.fence.key);
      block.fence.key =
          SortKeyEncoder(*block.slice.rows, options_.key_indices).EncodeKey(block.slice.begin);
      if (group_bytes_ > options_.max_group_bytes) ARROW_RETURN_NOT_OK(StoreGroup());
      group_bytes_ += block.byte_count;
      group_.push_back(std::move(block));
      return Status::OK();
    }));
    return FinishGroup(handle_block);
  }

 private:
  // The blocks of a group arrive by run, and consecutively within each.
  Status StoreGroup() {
    if (group_store_ == nullptr) {
      ARROW_ASSIGN_OR_RAISE(group_store_, options_.open_group_store());
    }
    const auto have_equal_runs = [](const RunBlock& left, const RunBlock& right) {
      return left.fence.run_id == right.fence.run_id;
    };
    for (const auto run : group_ | std::views::chunk_by(have_equal_runs)) {
      ARROW_RETURN_NOT_OK(group_store_->AddRun({run.begin(), run.end()}));
    }
    group_.clear();
    group_bytes_ = 0;
    return Status::OK();
  }

  Status FinishGroup(const BlockHandler& handle_block) {
    if (group_store_ != nullptr) {
      ARROW_RETURN_NOT_OK(StoreGroup());
      return std::exchange(group_store_, nullptr)->ReadBlocks(handle_block);
    }
    std::ranges::sort(group_, {}, &RunBlock::fence);
    for (RunBlock& block : group_) ARROW_RETURN_NOT_OK(handle_block(std::move(block)));
    group_.clear();
    group_bytes_ = 0;
    return Status::OK();
  }

  const std::unique_ptr<BlockStore> store_;
  const PrefixStoreOptions options_;
  // The blocks with the latest prefix that are not in group_store_, with their whole fences.
  std::vector<RunBlock> group_;
  uint64_t group_bytes_ = 0;
  std::unique_ptr<BlockStore> group_store_;
};

}  // namespace

std::unique_ptr<BlockStore> MakePrefixBlockStore(std::unique_ptr<BlockStore> store,
                                                 PrefixStoreOptions options) {
  return std::make_unique<PrefixBlockStore>(std::move(store), std::move(options));
}

}  // namespace buftree
