#include "block/value_patch.h"

#include <algorithm>
#include <array>
#include <optional>
#include <utility>

#include "block/string_length.h"

namespace buftree {
namespace {

void AppendLength(size_t length, std::string& output) {
  std::array<char, 1 + sizeof(uint32_t)> bytes;
  output.append(bytes.data(), WriteLength(static_cast<uint32_t>(length), bytes.data()));
}

void AppendString(std::string_view text, std::string& output) {
  AppendLength(text.size(), output);
  output += text;
}

}  // namespace

void ValuePatch::Decode(std::string_view encoded) {
  fixed_bytes = TakeLength(encoded).value_or(0);
  min_string_count = TakeLength(encoded).value_or(0);
  assignments.clear();
  while (true) {
    const std::optional<uint32_t> position = TakeLength(encoded);
    if (!position || encoded.empty()) return;
    const auto mask = static_cast<uint8_t>(encoded.front());
    encoded.remove_prefix(1);
    const std::optional<std::string_view> bytes = TakeLengthAndString(encoded);
    if (!bytes || (*position < fixed_bytes && bytes->size() > fixed_bytes - *position)) return;
    assignments.push_back({*position, mask, *bytes});
  }
}

void ValuePatch::AppendTo(std::string& output) const {
  AppendLength(fixed_bytes, output);
  AppendLength(min_string_count, output);
  for (const auto& [position, mask, bytes] : assignments) {
    AppendLength(position, output);
    output.push_back(static_cast<char>(mask));
    AppendString(bytes, output);
  }
}

void ValuePatcher::ApplyPatch(std::string_view patch, std::string_view value, std::string& output,
                              std::string* inverse) {
  patch_.Decode(patch);
  const std::string_view fixed_part = value.substr(0, patch_.fixed_bytes);
  value.remove_prefix(fixed_part.size());
  output.assign(fixed_part).resize(patch_.fixed_bytes);
  strings_.clear();
  while (const auto text = TakeLengthAndString(value)) strings_.push_back(*text);

  // Each assignment is left with the bytes that it replaces.
  for (auto& [position, mask, bytes] : patch_.assignments) {
    if (position >= patch_.fixed_bytes) {
      const size_t index = position - patch_.fixed_bytes;
      if (index >= strings_.size()) strings_.resize(index + 1);
      std::swap(strings_[index], bytes);
      continue;
    }
    for (char* target = &output[position]; const char byte : bytes) {
      *target = static_cast<char>((*target & ~mask) | (byte & mask));
      ++target;
    }
    bytes = fixed_part.substr(std::min<size_t>(position, fixed_part.size()), bytes.size());
  }
  while (strings_.size() > patch_.min_string_count && strings_.back().empty()) strings_.pop_back();
  for (const std::string_view text : strings_) AppendString(text, output);
  if (inverse != nullptr) patch_.AppendTo(*inverse);
}

void ValuePatcher::UpdateValue(std::string_view patch, std::string& value, std::string* inverse) {
  patch_.Decode(patch);
  const auto is_string = [this](const ValuePatch::Assignment& assignment) {
    return assignment.position >= patch_.fixed_bytes;
  };
  const size_t fixed_bytes = patch_.fixed_bytes;
  if (value.size() < fixed_bytes || std::ranges::any_of(patch_.assignments, is_string)) {
    ApplyPatch(patch, value, scratch_, inverse);
    value.swap(scratch_);
    return;
  }
  ApplyPatch(patch, std::string_view(value).substr(0, fixed_bytes), scratch_, inverse);
  value.replace(0, fixed_bytes, scratch_, 0, fixed_bytes);
}

}  // namespace buftree
