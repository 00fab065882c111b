#pragma once

#include <algorithm>
#include <cstdint>
#include <deque>
#include <functional>
#include <future>
#include <memory>
#include <optional>
#include <semaphore>
#include <utility>
#include <vector>

#include "base/status.h"
#include "input/block_reader.h"
#include "os/machine.h"

namespace buftree {

inline size_t GetMaxReadAheadCount() { return std::min<size_t>(GetCoreCount(), 16); }

// Limits the chunks that all files of the process have parsed ahead, and with them its memory.
inline std::counting_semaphore<>& GetReadAheadPermits() {
  static std::counting_semaphore<> permits(static_cast<ptrdiff_t>(GetMaxReadAheadCount()));
  return permits;
}

// Call it at most once, before any file is read.
inline void LimitReadAhead(size_t chunk_count) {
  for (size_t count = GetMaxReadAheadCount(); count > chunk_count; --count) {
    GetReadAheadPermits().acquire();
  }
}

// Applies a function to the blocks of a file, with the outputs, the final state and the error of a
// sequential run, but on several threads if the file is text. Not thread-safe.
//
// The function may change a `State`, such as the decimal separator that a column has shown, but
// rarely does. So later chunks are processed speculatively, with the current state and without
// their row index. A chunk that then fails or changes the state is processed again in its turn.
template <typename State, typename Output>
class BlockMapper {
 public:
  // Is called on any thread. Only an error or a change of `state` may depend on first_row_index.
  using Function =
      std::function<Result<Output>(const FileBlock& block, int64_t first_row_index, State& state)>;

  BlockMapper(std::unique_ptr<BlockReader> reader, State state, Function function,
              int64_t first_row_index = 0)
      : reader_(std::move(reader)),
        function_(std::move(function)),
        state_(std::move(state)),
        row_index_(first_row_index) {}

  // Returns the next block's output, or nothing at the end. Every error is Invalid.
  Result<std::optional<Output>> MapNextBlock() {
    while (outputs_.empty()) {
      if (has_mapped_chunk_ && reader_->IsText()) ReadAhead();
      has_mapped_chunk_ = true;
      if (pending_.empty()) pending_.push_back({.chunk = ReadChunk()});
      if (!pending_.front().chunk) return std::nullopt;
      const Status status = MapOldestChunk();
      if (!status.ok()) return Status::Invalid(status.message());
    }
    Output output = std::move(outputs_.front());
    outputs_.pop_front();
    return output;
  }

  // As of the end of the chunk that holds the last block returned.
  const State& state() const { return state_; }

 private:
  struct MappedChunk {
    std::deque<Output> outputs;
    int64_t row_count = 0;
    State state;
  };

  struct PendingChunk {
    std::unique_ptr<std::counting_semaphore<>, decltype([](auto* permits) { permits->release(); })>
        permit;
    FileChunk chunk;
    std::future<Result<MappedChunk>> speculation;
  };

  // An error becomes the last chunk, so that the errors of earlier rows come first.
  FileChunk ReadChunk() {
    if (is_at_end_) return nullptr;
    Result<FileChunk> chunk = reader_->ReadChunk();
    is_at_end_ = !chunk.ok() || !*chunk;
    if (chunk.ok()) return *std::move(chunk);
    return [error = chunk.status()](int64_t) -> Result<std::vector<FileBlock>> { return error; };
  }

  void ReadAhead() {
    while (!is_at_end_ && GetReadAheadPermits().try_acquire()) {
      PendingChunk& pending = pending_.emplace_back();
      pending.permit.reset(&GetReadAheadPermits());
      pending.chunk = ReadChunk();
      Speculate(pending);
      if (!pending.chunk) pending_.pop_back();
    }
  }

  void Speculate(PendingChunk& pending) const {
    if (!pending.chunk) return;
    pending.speculation =
        std::async(std::launch::async, &BlockMapper::MapChunk, this, pending.chunk, 0, state_);
  }

  Result<MappedChunk> MapChunk(const FileChunk& chunk, int64_t first_row_index, State state) const {
    ARROW_ASSIGN_OR_RAISE(const std::vector<FileBlock> blocks, chunk(first_row_index));
    MappedChunk mapped{.state = std::move(state)};
    for (const FileBlock& block : blocks) {
      ARROW_ASSIGN_OR_RAISE(Output output,
                            function_(block, first_row_index + mapped.row_count, mapped.state));
      mapped.outputs.push_back(std::move(output));
      mapped.row_count += block.row_count;
    }
    return mapped;
  }

  Status MapOldestChunk() {
    PendingChunk oldest = std::move(pending_.front());
    pending_.pop_front();
    Result<MappedChunk> mapped = Status::Cancelled("no speculation");
    if (oldest.speculation.valid()) mapped = oldest.speculation.get();
    if (!mapped.ok() || mapped->state != state_) {
      mapped = MapChunk(oldest.chunk, row_index_, state_);
      ARROW_RETURN_NOT_OK(mapped);
    }
    outputs_ = std::move(mapped->outputs);
    row_index_ += mapped->row_count;
    if (mapped->state != state_) {
      state_ = std::move(mapped->state);
      for (PendingChunk& pending : pending_) Speculate(pending);
    }
    return Status::OK();
  }

  const std::unique_ptr<BlockReader> reader_;
  const Function function_;
  State state_;
  int64_t row_index_;
  bool has_mapped_chunk_ = false;
  bool is_at_end_ = false;
  std::deque<Output> outputs_;
  // Last, because its threads use the other members.
  std::deque<PendingChunk> pending_;
};

}  // namespace buftree
