#pragma once

#include <algorithm>
#include <cstddef>
#include <cstdint>
#include <cstring>
#include <optional>
#include <string_view>

namespace buftree {

// The length before a variable-length value is one byte if it is below kLongLength. Otherwise it
// is kLongLength and a uint32.
constexpr uint8_t kLongLength = 0xFF;

inline size_t GetLengthBytes(size_t length) {
  return length < kLongLength ? 1 : 1 + sizeof(uint32_t);
}

// Returns the end of the output.
inline char* WriteLength(uint32_t length, char* output) {
  *output = static_cast<char>(std::min<uint32_t>(length, kLongLength));
  if (length >= kLongLength) std::memcpy(output + 1, &length, sizeof length);
  return output + GetLengthBytes(length);
}

// Removes a length from the front of `input`, unless `input` is too short.
inline std::optional<uint32_t> TakeLength(std::string_view& input) {
  uint32_t length = input.empty() ? 0 : static_cast<uint8_t>(input.front());
  const size_t length_bytes = GetLengthBytes(length);
  if (length_bytes > input.size()) return std::nullopt;
  if (length == kLongLength) std::memcpy(&length, input.data() + 1, sizeof length);
  input.remove_prefix(length_bytes);
  return length;
}

// Removes a length and its string from the front of `input`, unless `input` is too short.
inline std::optional<std::string_view> TakeLengthAndString(std::string_view& input) {
  std::string_view remainder = input;
  const std::optional<uint32_t> length = TakeLength(remainder);
  if (!length || *length > remainder.size()) return std::nullopt;
  input = {remainder.data() + *length, remainder.size() - *length};
  return std::string_view(remainder.data(), *length);
}

}  // namespace buftree
