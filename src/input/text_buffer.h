#pragma once

#include <cstddef>
#include <memory>
#include <string>
#include <string_view>
#include <utility>

#include <arrow/io/interfaces.h>

#include "base/bytes.h"
#include "base/status.h"

namespace buftree {

// The unparsed part of a text stream. A newline is added at the end of the stream, so that the last
// line is like any other.
class TextBuffer {
 public:
  // No row of a valid record is longer, even with every byte escaped.
  static constexpr size_t kMaxRowBytes = 8 * kMiB;

  explicit TextBuffer(std::shared_ptr<arrow::io::InputStream> stream)
      : stream_(std::move(stream)) {}

  // Appends about 1 MiB, unless the stream has ended.
  Status ReadMore() {
    if (is_at_end_) return Status::OK();
    text_.erase(0, std::exchange(consumed_size_, 0));
    ARROW_ASSIGN_OR_RAISE(const Bytes bytes, stream_->Read(kMiB));
    is_at_end_ = bytes->size() == 0;
    text_.append(is_at_end_ ? "\n" : ViewBytes(bytes));
    return Status::OK();
  }

  void Consume(size_t size) { consumed_size_ += size; }

  std::string_view text() const { return std::string_view(text_).substr(consumed_size_); }
  bool is_at_end() const { return is_at_end_; }

 private:
  std::shared_ptr<arrow::io::InputStream> stream_;
  std::string text_;
  size_t consumed_size_ = 0;
  bool is_at_end_ = false;
};

}  // namespace buftree
