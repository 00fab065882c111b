#pragma once

#include <cstddef>
#include <memory>
#include <string>
#include <string_view>
#include <utility>

#include <arrow/buffer.h>

namespace buftree {

constexpr size_t kKiB = size_t{1} << 10;
constexpr size_t kMiB = size_t{1} << 20;
constexpr size_t kGiB = size_t{1} << 30;

// Immutable, reference-counted bytes. arrow::SliceBuffer shares them without a copy.
using Bytes = std::shared_ptr<arrow::Buffer>;

inline Bytes MakeBytes(std::string contents) {
  return arrow::Buffer::FromString(std::move(contents));
}

inline std::string_view ViewBytes(const Bytes& bytes) { return std::string_view(*bytes); }

}  // namespace buftree
