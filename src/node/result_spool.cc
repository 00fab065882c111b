#include "node/result_spool.h"

#include <algorithm>
#include <cstring>
#include <ranges>
#include <string>
#include <tuple>
#include <utility>

#include <xxhash.h>

namespace buftree {
namespace {

constexpr const char* kFileName = "result-spool";
constexpr IoTag kSpoolTag(IoPriority::kForeground, IoPurpose::kResultSpool);

uint64_t RoundDownToIoAlignment(uint64_t offset) { return offset / kIoAlignment * kIoAlignment; }

auto SplitIntoRequests(const std::vector<ResultSpool::Handle>& handles) {
  return std::views::chunk_by(
      handles, [](const auto& previous, const auto& next) { return next.Follows(previous); });
}

}  // namespace

Result<ResultSpool> ResultSpool::Open(Runtime& runtime, FileSystem& file_system) {
  // A full XFS creates no file, so an existing one is used again.
  ARROW_ASSIGN_OR_RAISE(const std::vector<std::string> names, file_system.ListFiles());
  ARROW_ASSIGN_OR_RAISE(auto file, std::ranges::contains(names, kFileName)
                                       ? file_system.OpenFile(kFileName)
                                       : file_system.CreateFile(kFileName));
  ARROW_ASSIGN_OR_RAISE(const uint64_t size, file->GetSize());
  const Status status = size > 0 ? file->PunchHole(0, RoundUpToIoAlignment(size)) : Status::OK();
  if (!IsDiskFull(status)) ARROW_RETURN_NOT_OK(status);
  return ResultSpool(runtime, std::move(file));
}

Task<Result<std::vector<ResultSpool::Handle>>> ResultSpool::WriteChunks(
    std::vector<std::vector<Bytes>> groups) {
  const uint64_t offset = end_offset_;
  std::vector<Handle> handles;
  for (const std::vector<Bytes>& group : groups) {
    for (const Bytes& chunk : group) {
      const Handle& handle = handles.emplace_back(end_offset_, static_cast<size_t>(chunk->size()));
      end_offset_ += handle.size;
      byte_count_ += handle.size;
    }
    handles.back().is_last = true;
    end_offset_ = RoundUpToIoAlignment(end_offset_);
  }
  const Status status = co_await Offload(runtime_, [&, size = end_offset_ - offset] {
    const AlignedBuffer buffer(size);
    std::memset(buffer.data(), 0, buffer.size());
    for (const auto& [chunk, handle] : std::views::zip(std::views::join(groups), handles)) {
      handle.checksum = XXH3_64bits(chunk->data(), handle.size);
      std::memcpy(buffer.data() + (handle.offset - offset), chunk->data(), handle.size);
    }
    return file_->Write(offset, buffer.span(), kSpoolTag);
  });
  if (status.ok()) co_return handles;
  co_await FreeChunks(std::move(handles));
  co_return status;
}

Task<Result<std::vector<Bytes>>> ResultSpool::ReadChunks(std::vector<Handle> handles) {
  co_return co_await reads_.RunJob([&]() -> Result<std::vector<Bytes>> {
    std::vector<Bytes> chunks;
    for (const auto request : SplitIntoRequests(handles)) {
      const uint64_t offset = RoundDownToIoAlignment(request.front().offset);
      const AlignedBuffer buffer(request.back().offset + request.back().size - offset);
      ARROW_RETURN_NOT_OK(file_->Read(offset, buffer.span(), kSpoolTag));
      for (const Handle& handle : request) {
        const char* data = buffer.data() + (handle.offset - offset);
        if (XXH3_64bits(data, handle.size) != handle.checksum) {
          return MakeCorruption("spooled results at offset ", handle.offset,
                                " failed verification");
        }
        chunks.push_back(MakeBytes(std::string(data, handle.size)));
      }
    }
    return chunks;
  });
}

Task<> ResultSpool::FreeChunks(std::vector<Handle> handles) {
  // If this fails, the space returns when the file is next reused or emptied.
  std::ignore = co_await hole_punches_.RunJob([&] {
    Status status;
    for (const auto request : SplitIntoRequests(handles)) {
      const Handle& last = request.back();
      const uint64_t offset = RoundDownToIoAlignment(request.front().offset);
      const uint64_t end_offset = last.is_last ? RoundUpToIoAlignment(last.offset + last.size)
                                               : RoundDownToIoAlignment(last.offset + last.size);
      if (end_offset > offset) status &= file_->PunchHole(offset, end_offset - offset);
    }
    return status;
  });
  for (const Handle& handle : handles) byte_count_ -= handle.size;
  if (byte_count_ == 0) end_offset_ = 0;
}

}  // namespace buftree
