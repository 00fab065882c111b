#pragma once

#include <cstddef>
#include <cstdint>
#include <string>
#include <utility>
#include <vector>

#include "block/entry.h"
#include "tree/storage/extent.h"

namespace buftree::tree {

// Describes consecutive deleted keys that the active ranges of a join have crossed, so that ranges
// without memory need not cross them one key per pass. For each stamp, it has a key below which
// that stamp sees no record. See journal/bugs/quadratic-limited-ranges.md.
class DeletedSpan {
 public:
  // The span starts after `previous_key`. It keeps a sample of at most about `memory_bytes`.
  DeletedSpan(std::string previous_key, size_t memory_bytes)
      : previous_key_(previous_key),
        current_key_(std::move(previous_key)),
        max_bytes_(memory_bytes) {}

  // Makes the span serve a reader of the join. Does nothing once the span has a version.
  void AddReader(Stamp stamp);
  // Takes each version from `previous_key` on, in entry order, but no placeholder. A repeated
  // version has no effect. The first record that the latest reader sees ends the span.
  void AddVersion(const Entry& version);
  // Makes AddVersion do nothing. Must be called before a version is skipped.
  void EndSpan() { has_ended_ = true; }

  // Returns a key, at least `key`, below which a reader at `stamp` sees no record from `key` on.
  std::string SkipDeletedKeys(std::string key, Stamp stamp) const;

 private:
  // Up to `last_key`, every key of the span has a tombstone with at most `max_stamp`.
  struct Step {
    std::string last_key;
    Stamp max_stamp = 0;
  };

  void RemoveAlternateSteps();

  const std::string previous_key_;
  // The last key whose version for `max_reader_` has been added.
  std::string current_key_;
  const size_t max_bytes_;
  Stamp min_reader_ = kMaxStamp;
  Stamp max_reader_ = 0;
  bool has_fixed_readers_ = false;
  bool has_ended_ = false;
  // Ascending in both fields.
  std::vector<Step> steps_;
  size_t step_bytes_ = 0;
  // A step takes this many increases of the stamp; the last one has taken `increase_count_`.
  uint64_t increases_per_step_ = 1;
  uint64_t increase_count_ = 0;
};

}  // namespace buftree::tree
