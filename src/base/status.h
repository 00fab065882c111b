#pragma once

#include <utility>

#include <arrow/result.h>
#include <arrow/status.h>

namespace buftree {

using arrow::Result;
using arrow::Status;

// The error classes that callers distinguish. Status::Invalid is invalid input, of which nothing
// was applied. Every code not named here is a plain failure.

// Nothing was applied, and the same request may succeed later.
template <typename... Args>
Status MakeRefusal(Args&&... args) {
  return Status::CapacityError(std::forward<Args>(args)...);
}
inline bool IsRefusal(const Status& status) { return status.IsCapacityError(); }

// The request may or may not have been applied.
template <typename... Args>
Status MakeUnknownOutcome(Args&&... args) {
  return Status::UnknownError(std::forward<Args>(args)...);
}
inline bool IsUnknownOutcome(const Status& status) { return status.IsUnknownError(); }

// Stored or received bytes fail their checksum or do not parse.
template <typename... Args>
Status MakeCorruption(Args&&... args) {
  return Status::SerializationError(std::forward<Args>(args)...);
}
inline bool IsCorruption(const Status& status) { return status.IsSerializationError(); }

// A write found no free disk space. It may be repeated once space returns.
template <typename... Args>
Status MakeDiskFull(Args&&... args) {
  return Status::OutOfMemory(std::forward<Args>(args)...);
}
inline bool IsDiskFull(const Status& status) { return status.IsOutOfMemory(); }

}  // namespace buftree
