#pragma once

#include <cstddef>
#include <cstdint>
#include <functional>
#include <string>
#include <utility>

#include "base/bytes.h"
#include "base/runtime.h"
#include "base/task.h"

namespace buftree {

// Bounds the coordinator's time for status documents. All requests that wait share the next build,
// so a document is never older than its request.
class StatusBuilder {
 public:
  StatusBuilder(Runtime& runtime, std::function<std::string()> build_document)
      : runtime_(runtime), build_document_(std::move(build_document)), built_(runtime) {}

  // The cost of a document grows with `node_count`, and so does the time between two builds.
  Task<Bytes> GetNextDocument(size_t node_count);

 private:
  Runtime& runtime_;
  const std::function<std::string()> build_document_;
  Time next_build_time_{};
  bool is_build_scheduled_ = false;
  uint64_t build_count_ = 0;
  Bytes document_;
  Notifier built_;
};

}  // namespace buftree
