#include "input/pooled_input.h"

#include <algorithm>
#include <cstdint>
#include <utility>

#include <arrow/buffer.h>

#include "base/bytes.h"
#include "base/status.h"

namespace buftree {
namespace {

// `read` fills the memory that it is given, and returns the number of bytes.
template <typename ReadFunction>
Result<Bytes> ReadIntoPool(arrow::MemoryPool* pool, int64_t max_size, ReadFunction read) {
  ARROW_ASSIGN_OR_RAISE(auto buffer, arrow::AllocateResizableBuffer(max_size, pool));
  ARROW_ASSIGN_OR_RAISE(const int64_t size, read(buffer->mutable_data()));
  ARROW_RETURN_NOT_OK(buffer->Resize(size, /*shrink_to_fit=*/false));
  return buffer;
}

template <typename Interface>
class PooledInput : public Interface {
 public:
  PooledInput(std::shared_ptr<Interface> input, arrow::MemoryPool* pool)
      : input_(std::move(input)), pool_(pool) {}

  Result<Bytes> Read(int64_t size) override {
    return ReadIntoPool(pool_, size, [&](void* output) { return input_->Read(size, output); });
  }
  Result<int64_t> Read(int64_t size, void* output) override { return input_->Read(size, output); }
  Result<int64_t> Tell() const override { return input_->Tell(); }
  Status Close() override { return input_->Close(); }
  bool closed() const override { return input_->closed(); }

 protected:
  Interface& input() const { return *input_; }
  arrow::MemoryPool* pool() const { return pool_; }

 private:
  const std::shared_ptr<Interface> input_;
  arrow::MemoryPool* const pool_;
};

class PooledFile final : public PooledInput<arrow::io::RandomAccessFile> {
 public:
  using PooledInput::PooledInput;

  Result<Bytes> ReadAt(int64_t position, int64_t size) override {
    ARROW_ASSIGN_OR_RAISE(const int64_t file_size, GetSize());
    size = std::min(size, file_size);
    return ReadIntoPool(pool(), size, [&](void* output) { return ReadAt(position, size, output); });
  }
  Result<int64_t> ReadAt(int64_t position, int64_t size, void* output) override {
    return input().ReadAt(position, size, output);
  }
  Result<int64_t> GetSize() override { return input().GetSize(); }
  Status Seek(int64_t position) override { return input().Seek(position); }
};

}  // namespace

std::shared_ptr<arrow::io::RandomAccessFile> MakePooledFile(
    std::shared_ptr<arrow::io::RandomAccessFile> file, arrow::MemoryPool* pool) {
  return std::make_shared<PooledFile>(std::move(file), pool);
}

std::shared_ptr<arrow::io::InputStream> MakePooledStream(
    std::shared_ptr<arrow::io::InputStream> stream, arrow::MemoryPool* pool) {
  return std::make_shared<PooledInput<arrow::io::InputStream>>(std::move(stream), pool);
}

}  // namespace buftree
