#include "input/json_members.h"

#include <algorithm>

#include <nlohmann/json.hpp>

namespace buftree {
namespace {

constexpr size_t kNotFound = std::string_view::npos;

size_t FindClosingQuote(std::string_view text, size_t opening_offset) {
  for (size_t offset = opening_offset + 1; offset < text.size(); ++offset) {
    if (text[offset] == '"') return offset;
    if (text[offset] == '\\') ++offset;
  }
  return kNotFound;
}

size_t FindClosingBracket(std::string_view text, size_t opening_offset) {
  size_t depth = 0;
  for (size_t offset = opening_offset; offset < text.size(); ++offset) {
    const char c = text[offset];
    if (c == '"') offset = std::min(FindClosingQuote(text, offset), text.size());
    if (c == '[' || c == '{') ++depth;
    if ((c == ']' || c == '}') && --depth == 0) return offset;
  }
  return kNotFound;
}

// Returns NUL at the end of `text`.
char PeekAfterSpace(std::string_view text, size_t& offset) {
  while (offset < text.size() && static_cast<unsigned char>(text[offset]) <= ' ') ++offset;
  return offset < text.size() ? text[offset] : '\0';
}

JsonKind GetKind(char first_character) {
  switch (first_character) {
    case '[':
    case '{':
      return JsonKind::kNested;
    case '"':
      return JsonKind::kString;
    case 't':
    case 'f':
      return JsonKind::kBool;
    case 'n':
      return JsonKind::kNull;
    default:
      return JsonKind::kNumber;
  }
}

}  // namespace

std::string TagJsonMembers(std::string_view objects) {
  std::string output;
  output.reserve(objects.size() + (objects.size() / 4));
  size_t copied_size = 0;
  const auto copy_until = [&](size_t end) {
    output.append(objects.substr(copied_size, end - copied_size));
    copied_size = end;
  };
  bool is_within_object = false;
  for (size_t offset = 0; offset < objects.size(); ++offset) {
    const char c = objects[offset];
    if (c == '"') {
      offset = FindClosingQuote(objects, offset);
      if (offset == kNotFound) break;
      size_t next = offset + 1;
      if (PeekAfterSpace(objects, next) != ':') continue;
      copy_until(offset);
      output += static_cast<char>(GetKind(PeekAfterSpace(objects, ++next)));
      if (!objects.substr(next).starts_with("null")) continue;
      copy_until(next);
      output += "true";
      copied_size += std::string_view("null").size();
    } else if (c == '[' || (c == '{' && is_within_object)) {
      copy_until(offset);
      offset = FindClosingBracket(objects, offset);
      // Two damaged lines could have matching brackets, with whole rows between them.
      const std::string_view value = objects.substr(copied_size, offset - copied_size + 1);
      if (offset == kNotFound || (value.contains('\n') && !nlohmann::json::accept(value))) {
        return output + '[';
      }
      output += "[]";
      copied_size = offset + 1;
    } else if (c == '{' || c == '}') {
      is_within_object = c == '{';
    }
  }
  copy_until(objects.size());
  return output;
}

}  // namespace buftree
