#pragma once

#include <cstddef>

#include <arrow/type.h>

#include "base/bytes.h"
#include "block/entry.h"
#include "record/schema.h"

namespace buftree {

// Keeps a record batch within gRPC's default limit of 4 MiB per message. String offsets and the
// columns of a result are wider in Arrow, so the packed size of the rows alone is no bound.
class MessageSizeLimiter {
 public:
  // Leaves space for a last row of kMaxRecordBytes with its wider values, and for the IPC header.
  static constexpr size_t kFullBytes = 7 * kMiB / 4;

  explicit MessageSizeLimiter(const arrow::Schema& schema) {
    for (const auto& field : schema.fields()) {
      const int width = field->type()->byte_width();
      // A string has an offset, and a bool one bit. The further byte is for the validity bit.
      row_bytes_ += (width > 0 ? width : sizeof(int32_t)) + 1;
    }
  }

  void AddRow(const Entry& entry) { byte_count_ += GetRowBytes(entry); }
  void AddBytes(size_t byte_count) { byte_count_ += byte_count; }
  bool IsFull() const { return byte_count_ >= kFullBytes; }
  // A row of aggregates can exceed a record, and then needs a message of its own.
  bool HasSpaceFor(const Entry& entry) const {
    return byte_count_ == 0 || byte_count_ + GetRowBytes(entry) <= kMaxBytes;
  }
  // Returns an upper bound on what the row takes in a record batch.
  size_t GetRowBytes(const Entry& entry) const {
    return row_bytes_ + entry.key.size() + entry.value.size();
  }

 private:
  static constexpr size_t kMaxBytes = 15 * kMiB / 4;

  size_t row_bytes_ = 0;
  size_t byte_count_ = 0;
};

}  // namespace buftree
