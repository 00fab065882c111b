#pragma once

#include <limits>
#include <string_view>
#include <utility>

#include "block/entry.h"
#include "tree/key_prefix.h"

namespace buftree::tree {

// The readers that see one version: those with a stamp in (stamp, max_reader_stamp].
struct Visibility {
  static constexpr Stamp kUnbounded = std::numeric_limits<Stamp>::max();

  Stamp stamp;
  // The stamp of the next newer version of the key. For a duplicate, it equals `stamp`.
  Stamp max_reader_stamp;

  bool IsOverwritten() const { return max_reader_stamp != kUnbounded; }
  // Returns whether any reader with a stamp of at least `min_reader_stamp` sees the version.
  bool IsVisibleFrom(Stamp min_reader_stamp) const {
    return !IsOverwritten() || (max_reader_stamp >= min_reader_stamp && max_reader_stamp != stamp);
  }
};

// Decides what a reader sees of a key: the newest version below the reader's stamp, if that is a
// record. Merges, queries, scans, backfills and comparisons of replicas all use it. Not
// thread-safe.
class VersionResolver {
 public:
  // Of the versions of a key for which this is true, the reader sees the first in entry order.
  static bool PrecedesReader(Stamp version_stamp, Stamp reader_stamp) {
    return version_stamp < reader_stamp;
  }

  // Returns whether the readers of `version` get its value as a row. Otherwise they get no row.
  static bool IsRecord(const Entry& version) {
// A new EntryKind must not compile until it has a case here.
#pragma GCC diagnostic push
#pragma GCC diagnostic error "-Wswitch"
    switch (version.kind) {
      case EntryKind::kInsert:
        return true;
      case EntryKind::kDelete:
      // A MergingCursor presents it as a kInsert if there is a record to update.
      case EntryKind::kUpdate:
      // The tree stores none of these as a version.
      case EntryKind::kLookup:
      case EntryKind::kRange:
      case EntryKind::kRangePiece:
      case EntryKind::kResult:
      case EntryKind::kLimitedResult:
      // A MergingCursor presents it as a kDelete for each key.
      case EntryKind::kDeleteRange:
        break;
    }
#pragma GCC diagnostic pop
    return false;
  }

  // Takes the next version in entry order. Only the versions of earlier calls hide it.
  Visibility ResolveVersion(const Entry& version) {
    return ResolveVersion(version, KeyPrefix(version.key));
  }

  // REQUIRES: `key_prefix` is that of `version.key`.
  Visibility ResolveVersion(const Entry& version, const KeyPrefix& key_prefix) {
    if (key_prefix == key_prefix_ && key_.Equals(version.key)) {
      return {version.stamp, std::exchange(stamp_, version.stamp)};
    }
    key_.Assign(version.key);
    key_prefix_ = key_prefix;
    stamp_ = version.stamp;
    return {version.stamp, Visibility::kUnbounded};
  }

  // As ResolveVersion, for a patch that will hide no older version.
  Visibility ResolvePatch(const Entry& patch) const {
    return {patch.stamp, key_.Equals(patch.key) ? stamp_ : Visibility::kUnbounded};
  }

  // These describe the last version that was resolved. The key is empty before the first.
  std::string_view GetLastKey() const { return key_.GetView(); }
  Stamp GetLastStamp() const { return stamp_; }

 private:
  KeyPrefix key_prefix_{kEndKey};
  KeyBuffer key_;
  Stamp stamp_ = 0;
};

}  // namespace buftree::tree
