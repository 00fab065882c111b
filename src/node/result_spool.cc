#include "node/result_spool.h"

#include <cstring>
#include <ranges>
#include <string>
#include <tuple>
#include <utility>

#include <xxhash.h>

namespace buftree {
namespace {

constexpr IoTag kSpoolTag(IoPriority::kForeground, IoPurpose::kResultSpool);

}  // namespace

Result<ResultSpool> ResultSpool::Open(Runtime& runtime, FileSystem& file_system) {
  ARROW_ASSIGN_OR_RAISE(auto file, file_system.CreateFile("result-spool"));
  return ResultSpool(runtime, std::move(file));
}

Task<Result<std::vector<ResultSpool::Handle>>> ResultSpool::WriteChunks(std::vector<Bytes> chunks) {
  const uint64_t offset = end_offset_;
  std::vector<Handle> handles;
  for (const Bytes& chunk : chunks) {
    const Handle& handle = handles.emplace_back(end_offset_, static_cast<size_t>(chunk->size()));
    end_offset_ += RoundUpToIoAlignment(handle.size);
    byte_count_ += handle.size;
  }
  const Status status = co_await Offload(runtime_, [&, size = end_offset_ - offset] {
    const AlignedBuffer buffer(size);
    std::memset(buffer.data(), 0, buffer.size());
    for (const auto& [chunk, handle] : std::views::zip(chunks, handles)) {
      handle.checksum = XXH3_64bits(chunk->data(), handle.size);
      std::memcpy(buffer.data() + (handle.offset - offset), chunk->data(), handle.size);
    }
    return file_->Write(offset, buffer.span(), kSpoolTag);
  });
  if (status.ok()) co_return handles;
  for (const Handle& handle : handles) co_await FreeChunk(handle);
  co_return status;
}

Task<Result<Bytes>> ResultSpool::ReadChunk(Handle handle) {
  return reads_.RunJob([this, handle]() -> Result<Bytes> {
    const AlignedBuffer buffer(handle.size);
    ARROW_RETURN_NOT_OK(file_->Read(handle.offset, buffer.span(), kSpoolTag));
    if (XXH3_64bits(buffer.data(), handle.size) != handle.checksum) {
      return MakeCorruption("spooled results at offset ", handle.offset, " failed verification");
    }
    return MakeBytes(std::string(buffer.data(), handle.size));
  });
}

Task<> ResultSpool::FreeChunk(Handle handle) {
  // If this fails, the space returns when the file is next reused or emptied.
  std::ignore = co_await hole_punches_.RunJob(
      [&] { return file_->PunchHole(handle.offset, RoundUpToIoAlignment(handle.size)); });
  byte_count_ -= handle.size;
  if (byte_count_ == 0) end_offset_ = 0;
}

}  // namespace buftree
