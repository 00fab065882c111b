#pragma once

#include <cstdint>
#include <cstring>
#include <optional>
#include <string>
#include <string_view>

#include "base/check.h"
#include "block/string_length.h"

// Fields of entries that servers of one version exchange.

namespace buftree {

template <typename Field>
void AppendRaw(Field field, std::string& output) {
  output.append(reinterpret_cast<const char*>(&field), sizeof field);
}

template <typename Field>
Field TakeRaw(std::string_view& input) {
  Field field{};
  BUFTREE_CHECK(input.size() >= sizeof field);
  std::memcpy(&field, input.data(), sizeof field);
  input.remove_prefix(sizeof field);
  return field;
}

inline void AppendString(std::string_view text, std::string& output) {
  output.resize(output.size() + GetLengthBytes(text.size()));
  WriteLength(static_cast<uint32_t>(text.size()),
              output.data() + (output.size() - GetLengthBytes(text.size())));
  output += text;
}

inline std::string_view TakeString(std::string_view& input) {
  const std::optional<std::string_view> text = TakeLengthAndString(input);
  BUFTREE_CHECK(text.has_value());
  return text.value_or("");
}

}  // namespace buftree
