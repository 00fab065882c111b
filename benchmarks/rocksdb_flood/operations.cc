#include "rocksdb_flood/operations.h"

#include <algorithm>
#include <limits>

namespace buftree::rocksdb_flood {

using bench::OperationKind;

bool IsQuery(const bench::RecordStream& stream, uint64_t step) {
  const OperationKind kind = stream.GetKind(step);
  return kind == OperationKind::kLookup || kind == OperationKind::kRange;
}

bool IsDelete(const bench::RecordStream& stream, uint64_t step) {
  return stream.GetKind(step) == OperationKind::kDelete;
}

Query MakeQuery(const bench::RecordStream& stream, uint64_t step) {
  if (stream.GetKind(step) == OperationKind::kLookup) {
    const bench::Key key = stream.MakeLookupKey(step);
    return {key, key, step};
  }
  const bench::RangeQuery range = stream.MakeRangeQuery(step);
  return {{range.merchant_id, range.begin_timestamp, 0},
          {range.merchant_id, range.end_timestamp - 1, std::numeric_limits<uint64_t>::max()},
          step};
}

std::vector<Update> MakeSortedUpdates(const bench::RecordStream& stream, bench::Interval steps) {
  std::vector<Update> updates;
  updates.reserve(steps.size());
  for (uint64_t step = steps.begin; step < steps.end; ++step) {
    if (IsQuery(stream, step)) continue;
    updates.push_back(
        {IsDelete(stream, step) ? stream.MakeDeletedKey(step) : stream.MakeWrittenRecord(step).key,
         step});
  }
  std::ranges::sort(updates);
  return updates;
}

}  // namespace buftree::rocksdb_flood
