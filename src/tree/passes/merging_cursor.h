#pragma once

#include <cstddef>
#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "tree/key_prefix.h"
#include "tree/passes/latest_assignments.h"
#include "tree/passes/patch_chain.h"
#include "tree/passes/tombstone_matcher.h"
#include "tree/storage/run_cursor.h"
#include "tree/tree_limits.h"
#include "tree/version_resolver.h"

namespace buftree::tree {

// Iterates over several runs in entry order, placeholders and duplicates included. The constructor
// does no I/O; other calls block. Not thread-safe.
//
// A range tombstone appears as a kDelete entry before each version that it is the first to
// overwrite, with that version's source index.
//
// A patch appears as the version that it produces from the older ones among the sources; see
// PatchChain. That is the true version only if the sources have all of those.
class MergingCursor {
 public:
  // Divides `memory_bytes` among the sources. REQUIRES: every extent overlaps `range`.
  MergingCursor(std::vector<ExtentList> sources, const KeyRange& range, size_t memory_bytes,
                const TreeLimits& limits, TombstoneList tombstones = {});
  MergingCursor(const MergingCursor&) = delete;
  MergingCursor& operator=(const MergingCursor&) = delete;

  ReadContext& context() { return context_; }
  const Status& status() const { return context_.status; }

  // False at the end and after an error.
  bool IsValid() const { return (!GetWinner().IsAtEnd() || IsPatched()) && context_.status.ok(); }

  // The following require IsValid(), and are described in RunCursor.
  bool IsPlaceholder() const { return GetWinner().IsPlaceholder() && !IsPatched(); }
  const Entry& entry() const { return IsPatched() ? chain_.entry() : GetWinner().entry(); }
  const KeyPrefix& GetKeyPrefix() const {
    return IsPatched() ? chain_.key_prefix() : prefixes_[winner_];
  }
  size_t GetSourceIndex() const { return IsPatched() ? chain_.GetSourceIndex() : winner_; }
  bool LoadValue() { return IsPatched() || cursors_[winner_].LoadValue(); }
  bool LoadValuePrefix(size_t byte_count) {
    return IsPatched() || cursors_[winner_].LoadValuePrefix(byte_count);
  }

  // Whether the entry stands for a stored patch, which GetPatch then returns.
  bool IsPatched() const { return __builtin_expect(static_cast<int64_t>(is_patched_), 0) != 0; }
  Entry GetPatch() const { return chain_.GetPatch(); }

  void Next() {
    if (IsPatched()) {
      chain_.Next();
      is_patched_ = !chain_.IsEmpty();
    } else {
      AdvanceWinner();
    }
    ResolvePatches();
  }

  void Seek(std::string_view key);

  // Compares the current keys of two cursors, as string_view::compare does.
  int CompareKeys(const MergingCursor& other) const {
    return tree::CompareKeys(entry().key, other.entry().key);
  }

  // Skips placeholders and loads the value. Returns IsValid().
  bool LoadEntry() {
    while (IsValid() && IsPlaceholder()) Next();
    return IsValid() && LoadValue();
  }

 private:
  const RunCursor& GetWinner() const { return cursors_[winner_]; }

  // The functions that name the winner see patches as they are stored.
  bool HasWinner() const { return !GetWinner().IsAtEnd() && context_.status.ok(); }

  void AdvanceWinner() {
    cursors_[winner_].Next();
    ReplayWinner();
  }

  // Moves past placeholders to a version of `key`, and loads its value. Returns null if there is
  // none.
  const Entry* LoadWinner(std::string_view key);

  void ResolvePatches() {
    if (GetWinner().entry().kind == EntryKind::kUpdate && !IsPatched()) [[unlikely]] {
      LoadChain();
    }
  }
  void LoadChain();
  // Returns the version that the winner, a patch, produces, without moving. Reads ahead with
  // another cursor, for a key whose patches do not fit in one chain.
  std::optional<Entry> ResolveWinner();

  static bool IsCursorBefore(RunCursor& left, RunCursor& right) {
    if ((left.entry().stamp | right.entry().stamp) == 0 && left.entry().key == right.entry().key)
        [[unlikely]] {
      return IsUnstampedVersionBefore(left, right);
    }
    return IsOrderedBefore(left.entry(), right.entry());
  }
  // After RestoreSetAsideVersions, two versions of a key with stamp 0 may differ. Every reader and
  // every merge must then choose the same one.
  static bool IsUnstampedVersionBefore(RunCursor& left, RunCursor& right);

  void ReplayWinner() {
    uint32_t winner = winner_;
    KeyPrefix prefix(cursors_[winner].entry().key);
    prefixes_[winner] = prefix;
    for (uint32_t match = first_matches_[winner]; match != kNoMatch;
         match = matches_[match].parent) {
      uint32_t& loser = matches_[match].loser;
      const KeyPrefix& loser_prefix = prefixes_[loser];
      bool is_loser_before = loser_prefix < prefix;
      if (loser_prefix == prefix) [[unlikely]] {
        is_loser_before = IsCursorBefore(cursors_[loser], cursors_[winner]);
      }
      // The outcome is unpredictable, so the exchange uses a mask instead of a branch.
      const uint64_t mask = -static_cast<uint64_t>(is_loser_before);
      prefix.AssignIf(loser_prefix, mask);
      const uint32_t difference = (winner ^ loser) & mask;
      winner ^= difference;
      loser ^= difference;
    }
    winner_ = winner;
    if (tombstones_) [[unlikely]] {
      ApplyTombstones();
    }
  }

  void ApplyTombstones();

  void BuildTournament(const std::vector<uint64_t>& source_bytes);

  static constexpr uint32_t kNoMatch = UINT32_MAX;

  struct Match {
    uint32_t loser;
    uint32_t parent;
  };

  // What ResolveWinner has found at the end of a key's patches.
  struct ChainBase {
    std::string key;
    std::optional<EntryKind> kind;  // Unset if there is no older version.
    Stamp stamp = 0;
    std::string value;
    // Those of the patches between that version and the latest call's winner.
    LatestAssignments assignments;
  };

  ReadContext context_;
  std::vector<RunCursor> cursors_;
  // A loser tree with the shape of a Huffman tree, so that large sources play few matches.
  std::vector<KeyPrefix> prefixes_;
  std::vector<uint32_t> first_matches_;
  std::vector<Match> matches_;
  uint32_t winner_ = 0;
  // If set, the cursor is at the entry of `chain_`, and the winner follows that chain.
  bool is_patched_ = false;
  std::optional<TombstoneMatcher> tombstones_;
  // Has resolved the versions that a range tombstone deletes.
  VersionResolver deleted_versions_;
  PatchChain chain_;
  std::optional<ChainBase> chain_base_;
  std::string resolved_value_;
  const TreeLimits limits_;
};

}  // namespace buftree::tree
