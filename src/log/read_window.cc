#include "log/read_window.h"

#include <algorithm>
#include <utility>

namespace buftree {
namespace {

// Covers the padding after a group and the first header of the next one.
constexpr size_t kMinWindowBytes = 2 * kIoAlignment;
constexpr size_t kGrowthFactor = 4;

}  // namespace

Result<std::string_view> ReadWindow::Read(const Source& source, uint64_t offset, size_t size) {
  if (source.id != source_id_ || offset < offset_ || offset + size > offset_ + buffer_.size()) {
    ARROW_RETURN_NOT_OK(Fill(source, offset, size));
  }
  requested_end_ = offset + size;
  return std::string_view(buffer_.data() + (offset - offset_), size);
}

Status ReadWindow::Fill(const Source& source, uint64_t offset, size_t size) {
  // Measured from the end of `buffer_`, a gap would shrink by the read-ahead, and so sustain it.
  const bool is_sequential = source.id == source_id_ && offset >= offset_ &&
                             offset <= requested_end_ + kSeekEquivalentBytes;
  const size_t window_bytes = std::clamp(is_sequential ? kGrowthFactor * buffer_.size() : 0,
                                         kMinWindowBytes, kMaxIoRequestBytes);
  const uint64_t start = offset - offset % kIoAlignment;
  const uint64_t end = std::max(offset + size, std::min(start + window_bytes, source.size));
  AlignedBuffer buffer(end - start);
  Status status = source.file.Read(start, buffer.span(), tag_);
  // The unreadable page may be one of those that are only read ahead.
  if (!status.ok() && end > RoundUpToIoAlignment(offset + size)) {
    buffer = AlignedBuffer(offset + size - start);
    status = source.file.Read(start, buffer.span(), tag_);
  }
  ARROW_RETURN_NOT_OK(status);
  source_id_ = source.id;
  offset_ = start;
  buffer_ = std::move(buffer);
  return Status::OK();
}

}  // namespace buftree
