#pragma once

#include <cstdint>
#include <functional>
#include <string>
#include <string_view>
#include <utility>

#include "base/key_range.h"
#include "base/task.h"
#include "gateway/gateway.h"

namespace buftree {

// Finds the differences between two pins of one table, by reading both. Stamps cannot tell them:
// merges reset stamps and drop tombstones once the earlier pin has a frozen snapshot.
class ChangeReader {
 public:
  // Calls Gateway::ReadPairedExport.
  using ReadFunction = std::function<Task<Result<ExportChunk>>(uint64_t export_id, KeyRange range)>;

  ChangeReader(ReadFunction read, uint64_t earlier_id, uint64_t later_id, const KeyRange& range)
      : read_(std::move(read)), earlier_{earlier_id, range}, later_{later_id, range} {}

  // Reads a chunk of each pin that has no records buffered. May be repeated after an error.
  Task<Status> FillBuffers();

  // Returns the next changes in key order: a kInsert entry for each new or changed record, and a
  // kDelete entry for each removed one. Records of at most one pin stay buffered.
  ExportChunk TakeChanges();

 private:
  struct Side {
    const std::string& GetUnreadStart() const {
      return unread_range.IsEmpty() ? unread_range.upper : unread_range.lower;
    }

    uint64_t export_id = 0;
    KeyRange unread_range;
    Bytes chunk;
    // The part of `chunk` that has not been compared.
    std::string_view packed;
  };

  ReadFunction read_;
  Side earlier_;
  Side later_;
};

}  // namespace buftree
