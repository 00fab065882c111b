#pragma once

#include <cstddef>
#include <cstdint>
#include <functional>
#include <memory>
#include <string>
#include <string_view>
#include <vector>

#include "pushdown/pushdown.h"
#include "tree/key_prefix.h"
#include "tree/passes/join_output.h"
#include "tree/passes/merging_cursor.h"
#include "tree/queries/stored_query.h"
#include "tree/version_resolver.h"

namespace buftree::tree {

class StreamWindows;

// The part of a QueryJoin that answers the queries of streams with a pushdown. Each version is
// filtered and buffered once per stream, however many queries see it; see StreamWindows.
//
// A method that returns false has filled the output or failed to read, and may be repeated. No
// other method but RemoveQueries and DeferQueries may be called in between.
class WindowJoin {
 public:
  // Appends to `output`, and adds the bytes to `output_bytes`. See TreeLimits::window_bytes.
  WindowJoin(size_t memory_bytes, size_t max_output_bytes, JoinOutput& output,
             size_t& output_bytes);
  ~WindowJoin();

  bool IsActive() const { return !streams_.empty(); }

  // Declares that all versions below `key` have been added.
  bool AdvanceToKey(std::string_view key);

  // Starts a query that sees no version below `key`. Returns false, and takes nothing, if there is
  // no memory for it. REQUIRES: if IsActive(), AdvanceToKey(key) has succeeded.
  bool AddQuery(const StoredQuery& query, const Pushdown& pushdown, std::string_view key);
  // Answers the part below `key` of a query that sees no version there.
  void SkipKeys(const StoredQuery& query, const Pushdown& pushdown, std::string_view key);

  // Adds the cursor's entry. Adding it again has no effect.
  // REQUIRES: it is no placeholder, and all queries that see it have been added.
  bool AddVersion(MergingCursor& versions);

  // Removes the queries for which `is_removed` returns true. It receives their unanswered parts.
  void RemoveQueries(const std::function<bool(const StoredQuery&)>& is_removed);

  // Answers the queries as far as their versions have been added, and defers the rest.
  bool DeferQueries();

 private:
  bool WriteResults();
  // Moves entries from `pending_entries_` to the output.
  bool WritePendingEntries();

  const size_t memory_bytes_;
  const size_t max_output_bytes_;
  JoinOutput& output_;
  size_t& output_bytes_;
  std::vector<std::unique_ptr<StreamWindows>> streams_;
  // The current key, and the stamp of its latest version that all streams have.
  KeyBuffer key_;
  Stamp last_stamp_ = Visibility::kUnbounded;
  std::string scratch_;
  // Whether a stream may have results to write.
  bool has_results_ = false;
  // The results of one query.
  uint64_t pending_stream_id_ = 0;
  std::string pending_entries_;
  size_t pending_offset_ = 0;
};

}  // namespace buftree::tree
