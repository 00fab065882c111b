#pragma once

#include <cstdint>
#include <vector>

#include "bench/record_stream.h"

namespace buftree::rocksdb_flood {

// An insert, overwrite or delete. Ordered by key, then by step.
struct Update {
  bench::Key key;
  uint64_t step;

  auto operator<=>(const Update&) const = default;
};

// A lookup or range of the keys from `first` through `last`. Ordered by `first`.
struct Query {
  bench::Key first;
  bench::Key last;
  uint64_t step;

  auto operator<=>(const Query&) const = default;
  [[nodiscard]] bool IsLookup() const { return first == last; }
};

bool IsQuery(const bench::RecordStream& stream, uint64_t step);
bool IsDelete(const bench::RecordStream& stream, uint64_t step);

// REQUIRES: IsQuery(stream, step).
Query MakeQuery(const bench::RecordStream& stream, uint64_t step);

std::vector<Update> MakeSortedUpdates(const bench::RecordStream& stream, bench::Interval steps);

}  // namespace buftree::rocksdb_flood
