#include "tree/passes/patch_chain.h"

#include <ranges>

#include "tree/version_resolver.h"

namespace buftree::tree {

void PatchChain::Clear() {
  links_.clear();
  next_index_ = 0;
  patches_.clear();
  inverses_.clear();
}

void PatchChain::AddPatch(const Entry& patch, size_t source_index) {
  if (links_.empty()) {
    key_ = patch.key;
    key_prefix_ = KeyPrefix(key_);
  }
  links_.push_back({patch.stamp, source_index, patches_.size(), patch.value.size()});
  patches_ += patch.value;
}

void PatchChain::Resolve(const std::optional<Entry>& base) {
  entry_.kind = base ? base->kind : EntryKind::kUpdate;
  if (VersionResolver::IsRecord(entry_)) {
    value_ = base.value().value;
    for (Link& link : links_ | std::views::reverse) {
      link.inverse_offset = inverses_.size();
      patcher_.UpdateValue(GetPatchValue(link), value_,
                           &link == &links_.back() ? nullptr : &inverses_);
    }
  }
  LoadEntry();
}

Entry PatchChain::GetPatch() const {
  const Link& link = links_[next_index_];
  return {key_, GetPatchValue(link), link.stamp, EntryKind::kUpdate};
}

void PatchChain::Next() {
  const size_t inverse_offset = links_[next_index_++].inverse_offset;
  if (IsEmpty()) return;
  if (VersionResolver::IsRecord(entry_)) {
    patcher_.UpdateValue(std::string_view(inverses_).substr(inverse_offset), value_);
    inverses_.resize(inverse_offset);
  }
  LoadEntry();
}

void PatchChain::LoadEntry() {
  const EntryKind kind = entry_.kind;
  entry_ = GetPatch();
  if (kind == EntryKind::kUpdate) return;
  entry_.kind = kind;
  entry_.value = VersionResolver::IsRecord(entry_) ? value_ : std::string_view();
}

}  // namespace buftree::tree
