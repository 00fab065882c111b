#pragma once

#include <cstddef>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "block/entry.h"
#include "block/value_patch.h"
#include "tree/key_prefix.h"

namespace buftree::tree {

// Turns consecutive kUpdate entries of one key into the versions that they produce, newest first.
// Its memory is proportional to the patches and one record. Not thread-safe.
class PatchChain {
 public:
  bool IsEmpty() const { return next_index_ == links_.size(); }
  void Clear();

  // Copies the next older patch. REQUIRES: no call of Resolve since Clear.
  void AddPatch(const Entry& patch, size_t source_index);
  size_t GetMemoryBytes() const { return patches_.size() + (links_.size() * sizeof(Link)); }

  // `base` is the version below the oldest patch. With a record, the entries are records, and with
  // a tombstone, tombstones. Without a base, which a layout change may still add, they stay
  // patches.
  void Resolve(const std::optional<Entry>& base);

  // The following require Resolve and !IsEmpty().
  const Entry& entry() const { return entry_; }
  Entry GetPatch() const;
  size_t GetSourceIndex() const { return links_[next_index_].source_index; }
  void Next();

  // These require AddPatch.
  const std::string& key() const { return key_; }
  const KeyPrefix& key_prefix() const { return key_prefix_; }

 private:
  struct Link {
    Stamp stamp;
    size_t source_index;
    size_t patch_offset;
    size_t patch_size;
    size_t inverse_offset = 0;
  };

  std::string_view GetPatchValue(const Link& link) const {
    return std::string_view(patches_).substr(link.patch_offset, link.patch_size);
  }
  void LoadEntry();

  std::string key_;
  KeyPrefix key_prefix_{kEndKey};
  std::vector<Link> links_;
  size_t next_index_ = 0;
  std::string patches_;
  // The patches that lead from each record to the next older one. The current one's is the last.
  std::string inverses_;
  std::string value_;
  Entry entry_;
  ValuePatcher patcher_;
};

}  // namespace buftree::tree
