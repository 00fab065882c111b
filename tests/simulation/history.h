#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <string>
#include <utility>
#include <vector>

#include "simulation/selection.h"

namespace buftree {

// What clients sent and got back, in terms that share nothing with the engine. Keys have no table
// prefix.

struct Operation {
  enum class Type : uint8_t { kInsert, kDelete, kLookup, kRange, kDeleteRange, kExpire, kUpdate };

  bool IsQuery() const { return type == Type::kLookup || type == Type::kRange; }

  Type type = Type::kInsert;
  // Set in the last operations of an atomic batch, which belong to this other table.
  std::string further_table;
  std::string key;
  std::string value;
  std::string end_key;
  std::optional<uint64_t> limit;
  // kExpire removes the keys whose bytes from this offset on are below `end_key`.
  size_t column_offset = 0;
  // kUpdate assigns these columns of `value`; see ModelPatch.
  uint64_t column_mask = 0;
};

using Records = std::vector<std::pair<std::string, std::string>>;
// By op_index. Operations without rows are absent.
using BatchResult = std::map<uint64_t, Records>;

// A table's name, and how often a table of that name had been dropped before.
using TableIdentity = std::pair<std::string, uint64_t>;

struct SavedBatch {
  TableIdentity table;
  std::vector<Operation> operations;
  // Of an atomic batch.
  TableIdentity further_table;
  std::vector<Operation> further_operations;
};

struct TableExport {
  TableIdentity table;
  Records records;
};

struct History {
  // By table name.
  std::map<std::string, uint64_t> drop_counts;
  // By sequence number.
  std::map<uint64_t, SavedBatch> batches;
  // Maps the last sequence number before a recovery of the control log to the last skipped one.
  std::map<uint64_t, uint64_t> skipped_sequences;
  std::multimap<uint64_t, BatchResult> results;
  // Those of streams with options. A row of aggregates has an empty key.
  std::multimap<uint64_t, std::pair<Selection, BatchResult>> selected_results;
  std::multimap<uint64_t, TableExport> exports;
  // Broken promises that a client has noticed by itself.
  std::vector<std::string> violations;
};

// Replays the batches on a sequential model. Returns the violations, the history's own included.
// REQUIRES: the outcome of every submitted batch is known.
std::vector<std::string> CheckHistory(const History& history);

}  // namespace buftree
