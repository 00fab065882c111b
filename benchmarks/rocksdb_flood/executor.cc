#include "rocksdb_flood/executor.h"

#include <format>
#include <optional>

namespace buftree::rocksdb_flood {

void CheckRow(const Query& query, const bench::Record& record, bench::StreamStep position,
              bench::CheckTally& tally) {
  ++(query.IsLookup() ? tally.lookup_row_count : tally.range_row_count);
  const uint64_t index =
      bench::RecordStream::DecodeRecordId(position.stream->seed(), record.key).index;
  const std::optional<bench::Mismatch> mismatch =
      query.first <= record.key && record.key <= query.last ? CompareRecord(record, index, position)
                                                            : bench::Mismatch::kExtra;
  if (mismatch) {
    tally.AddMismatch(*mismatch,
                      std::format("key {} at step {}", FormatKey(record.key), query.step));
  }
}

}  // namespace buftree::rocksdb_flood
