#include "tree/passes/history_cursor.h"

#include <algorithm>
#include <optional>
#include <string_view>
#include <utility>

#include "tree/version_resolver.h"

namespace buftree::tree {
namespace {

std::optional<std::string_view> GetRecordValue(const Entry* version) {
  if (version == nullptr || !VersionResolver::IsRecord(*version)) return std::nullopt;
  return version->value;
}

}  // namespace

HistoryCursor::HistoryCursor(std::deque<MergingCursor>& inputs, std::vector<Stamp> last_stamps)
    : inputs_(inputs), last_stamps_(std::move(last_stamps)), input_index_(inputs.size()) {
  Next();
}

void HistoryCursor::Next() {
  if (std::exchange(is_at_input_entry_, false)) inputs_[input_index_].Next();
  const auto has_failed = [](const MergingCursor& input) { return !input.status().ok(); };
  while (true) {
    is_valid_ = LoadNextVersion();
    // An input that has failed looks as if its records were deleted.
    if (std::ranges::any_of(inputs_, has_failed)) {
      is_valid_ = false;
      return;
    }
    if (is_valid_ || !StartNextKey()) return;
  }
}

bool HistoryCursor::StartNextKey() {
  std::string_view next_key = kEndKey;
  for (MergingCursor& input : inputs_) {
    while (input.IsValid() && (input.IsPlaceholder() || input.entry().key == key_)) input.Next();
    if (input.IsValid()) next_key = std::min(next_key, input.entry().key);
  }
  key_ = next_key;
  input_index_ = 0;
  return next_key != kEndKey;
}

const Entry* HistoryCursor::FindVersion(size_t index) {
  for (MergingCursor& input = inputs_[index]; input.IsValid() && input.entry().key == key_;
       input.Next()) {
    if (!input.IsPlaceholder() &&
        VersionResolver::PrecedesReader(input.entry().stamp, last_stamps_[index])) {
      return input.LoadValue() ? &input.entry() : nullptr;
    }
  }
  return nullptr;
}

bool HistoryCursor::LoadNextVersion() {
  while (input_index_ < inputs_.size()) {
    const Entry* version = FindVersion(input_index_);
    const bool is_oldest_input = input_index_ + 1 == inputs_.size();
    if (version != nullptr &&
        (is_oldest_input || version->stamp > last_stamps_[input_index_ + 1])) {
      entry_ = *version;
      is_at_input_entry_ = true;
      return true;
    }
    ++input_index_;
    if (!is_oldest_input && GetRecordValue(version) != GetRecordValue(FindVersion(input_index_))) {
      entry_ = GetRecordValue(version) ? *version : Entry{key_, {}, 0, EntryKind::kDelete};
      entry_.stamp = last_stamps_[input_index_];
      return true;
    }
  }
  return false;
}

}  // namespace buftree::tree
