#pragma once

#include <cstddef>
#include <cstdint>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include "block/entry.h"

namespace buftree {

// Versions of records in key order, each with a key, some cells and the readers that see it.
class RowBuffer {
 public:
  // The readers with a stamp in (stamp, max_reader_stamp].
  struct Readers {
    bool Contains(Stamp reader) const { return stamp < reader && reader <= max_reader_stamp; }

    Stamp stamp = 0;
    Stamp max_reader_stamp = UINT64_MAX;
  };

  explicit RowBuffer(size_t column_count) : field_count_(1 + column_count) {}

  // `append_cell(column_index, output)` is called for each column.
  template <typename AppendCell>
  void AddRow(Readers readers, std::string_view key, AppendCell append_cell) {
    readers_.push_back(readers);
    bytes_ += key;
    offsets_.push_back(bytes_.size());
    for (size_t index = 0; index + 1 < field_count_; ++index) {
      append_cell(index, bytes_);
      offsets_.push_back(bytes_.size());
    }
  }

  // Removes all rows, and frees their memory.
  void Release() {
    RowBuffer empty(field_count_ - 1);
    std::swap(*this, empty);
  }

  uint32_t GetRowCount() const { return readers_.size(); }
  size_t GetByteCount() const {
    return bytes_.size() + (readers_.size() * sizeof(Readers)) +
           (offsets_.size() * sizeof(uint32_t));
  }
  const std::vector<Readers>& readers() const { return readers_; }
  const Readers& GetReaders(size_t row) const { return readers_[row]; }
  std::string_view GetKey(size_t row) const { return GetField(row * field_count_); }
  std::string_view GetCell(size_t row, size_t column_index) const {
    return GetField((row * field_count_) + 1 + column_index);
  }

 private:
  std::string_view GetField(size_t index) const {
    return {bytes_.data() + offsets_[index], offsets_[index + 1] - offsets_[index]};
  }

  size_t field_count_;
  std::vector<Readers> readers_;
  std::string bytes_;
  std::vector<uint32_t> offsets_ = {0};
};

// The rows in [begin, end) of a RowBuffer that a reader with `stamp` sees.
struct RowWindow {
  uint32_t begin = 0;
  uint32_t end = 0;
  Stamp stamp = 0;
};

}  // namespace buftree
