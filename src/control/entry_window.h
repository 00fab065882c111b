#pragma once

#include <cstddef>
#include <cstdint>
#include <deque>
#include <ranges>

#include "base/bytes.h"

namespace buftree {

// The latest entries of the control log, or of the followers' view of it.
class EntryWindow {
 public:
  explicit EntryWindow(size_t max_bytes) : max_bytes_(max_bytes) {}

  // Forgets all entries. The next one has the index after `index`.
  void Reset(uint64_t index) {
    entries_.clear();
    byte_count_ = 0;
    last_index_ = index;
  }

  void AddEntry(const Bytes& entry) {
    entries_.push_back(entry);
    byte_count_ += entry->size();
    ++last_index_;
    for (; byte_count_ > max_bytes_ || entries_.size() > kMaxEntryCount; entries_.pop_front()) {
      byte_count_ -= entries_.front()->size();
    }
  }

  // Returns whether the entries continue a state at `index`.
  bool HasEntriesAfter(uint64_t index) const { return index + entries_.size() >= last_index_; }
  // REQUIRES: HasEntriesAfter(index), and `index` is at most the last entry's.
  auto GetEntriesAfter(uint64_t index) const {
    return entries_ | std::views::drop(index + entries_.size() - last_index_);
  }

 private:
  static constexpr size_t kMaxEntryCount = 2048;

  const size_t max_bytes_;
  std::deque<Bytes> entries_;
  size_t byte_count_ = 0;
  uint64_t last_index_ = 0;
};

}  // namespace buftree
