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

// The unparsed part of a text stream. A last line without a newline gets one, so that it is like
// any other.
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
    text_.append(ViewBytes(bytes));
    if (!is_at_end_) last_byte_ = text_.back();
    if (is_at_end_ && last_byte_ != '\n') text_ += '\n';
    return Status::OK();
  }

  void Consume(size_t size) { consumed_size_ += size; }

  std::string_view text() const { return std::string_view(text_).substr(consumed_size_); }
  bool is_at_end() const { return is_at_end_; }

  // Whether the stream has ended, and not with a line end.
  bool EndsWithinLine() const { return is_at_end_ && last_byte_ != '\n' && last_byte_ != '\r'; }

 private:
  std::shared_ptr<arrow::io::InputStream> stream_;
  std::string text_;
  size_t consumed_size_ = 0;
  bool is_at_end_ = false;
  char last_byte_ = 0;
};

}  // namespace buftree
