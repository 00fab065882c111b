#include "bench/check_tally.h"

#include <format>
#include <numeric>

namespace buftree::bench {
namespace {

constexpr size_t kMaxExampleCount = 10;

}  // namespace

void CheckTally::AddMismatch(Mismatch mismatch, const std::string& context, uint64_t row_count) {
  const auto index = static_cast<size_t>(mismatch);
  mismatch_counts[index] += row_count;
  if (examples.size() < kMaxExampleCount) {
    examples.push_back(std::format("{} {} row(s): {}", row_count, kMismatchNames[index], context));
  }
}

void CheckTally::Merge(const CheckTally& other) {
  lookup_row_count += other.lookup_row_count;
  range_row_count += other.range_row_count;
  exported_row_count += other.exported_row_count;
  repeated_row_count += other.repeated_row_count;
  for (size_t index = 0; index < mismatch_counts.size(); ++index) {
    mismatch_counts[index] += other.mismatch_counts[index];
  }
  for (const std::string& example : other.examples) {
    if (examples.size() < kMaxExampleCount) examples.push_back(example);
  }
}

uint64_t CheckTally::CountMismatches() const {
  return std::accumulate(mismatch_counts.begin(), mismatch_counts.end(), uint64_t{0});
}

std::optional<Mismatch> CompareRecord(const Record& record, uint64_t index, StreamStep position) {
  const RecordStream& stream = *position.stream;
  if (!stream.IsPresent(index, position.step) || stream.MakeKey(index) != record.key) {
    return Mismatch::kExtra;
  }
  uint64_t version = stream.GetVersion(index, position.step);
  if (record == RecordStream::MakeRecord(record.key, version)) return std::nullopt;
  while (version != RecordStream::kFirstVersion) {
    version = stream.GetVersion(index, version - 1);
    if (record == RecordStream::MakeRecord(record.key, version)) return Mismatch::kStale;
  }
  return Mismatch::kAltered;
}

}  // namespace buftree::bench
