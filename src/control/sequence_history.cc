#include "control/sequence_history.h"

#include <algorithm>
#include <array>
#include <chrono>
#include <deque>
#include <iterator>
#include <string>
#include <utility>

#include <google/protobuf/io/coded_stream.h>
#include <google/protobuf/io/zero_copy_stream_impl_lite.h>

#include "base/bytes.h"
#include "base/check.h"

namespace buftree {
namespace {

constexpr uint64_t kHistoryBytesPerNode = 64 * kMiB;
constexpr uint64_t kMaxHistorySequences = 4'000'000;
constexpr size_t kMaxHistoryRecords = 16'384;
// A shared record spans at most this fraction of the history's time, so about twice as many remain.
constexpr uint64_t kRecordSpanDivisor = 4096;

bool IsOldestRecordExpired(const ControlState& state, Duration history_retention) {
  if (state.history.size() == 1) return false;
  const wire::HistoryRecord& oldest = state.history.front();
  const Duration age(state.cluster.time() - state.history[1].commit_time());
  const uint64_t max_bytes = kHistoryBytesPerNode * state.nodes.size();
  const bool is_costly = state.cluster.committed_bytes() - oldest.committed_bytes() > max_bytes ||
                         !state.HasDiskSpace(max_bytes) ||
                         (state.entry_version >= 3 &&
                          state.cluster.last_sequence() - oldest.sequence() > kMaxHistorySequences);
  return age > history_retention || (age > kMinHistoryAge && is_costly) ||
         (state.entry_version < 3 && state.history.size() > kMaxHistoryRecords);
}

// Returns the end stamp of `sequence`, which `record` covers.
uint64_t ComputeEndStamp(const wire::HistoryRecord& record, uint64_t sequence) {
  const std::string& counts = record.later_operation_counts();
  google::protobuf::io::ArrayInputStream array(counts.data(), static_cast<int>(counts.size()));
  google::protobuf::io::CodedInputStream input(&array);
  uint64_t end_stamp = record.end_stamp();
  for (uint64_t next = record.sequence(); next < sequence; ++next) {
    uint64_t operation_count = 0;
    const bool has_count = input.ReadVarint64(&operation_count);
    BUFTREE_CHECK(has_count);
    end_stamp += operation_count;
  }
  return end_stamp;
}

void AppendVarint(uint64_t value, std::string& output) {
  std::array<uint8_t, 10> bytes{};
  uint8_t* end = google::protobuf::io::CodedOutputStream::WriteVarint64ToArray(value, bytes.data());
  output.append(bytes.data(), end);
}

void MergeRecords(std::deque<wire::HistoryRecord>& history) {
  const uint64_t max_span =
      (history.back().commit_time() - history[1].commit_time()) / kRecordSpanDivisor;
  std::deque<wire::HistoryRecord> merged;
  uint64_t end_stamp = 0;
  for (; history.size() > 1; history.pop_front()) {
    const wire::HistoryRecord& record = history.front();
    if (merged.empty() || record.term() != merged.back().term() ||
        history[1].commit_time() - merged.back().commit_time() > max_span) {
      merged.push_back(record);
    } else {
      std::string& counts = *merged.back().mutable_later_operation_counts();
      AppendVarint(record.end_stamp() - end_stamp, counts);
      counts += record.later_operation_counts();
    }
    end_stamp = ComputeEndStamp(record, history[1].sequence() - 1);
  }
  merged.push_back(history.back());
  history = std::move(merged);
}

}  // namespace

const wire::HistoryRecord& FindHistoryRecord(const ControlState& state, uint64_t sequence) {
  return *std::prev(
      std::ranges::upper_bound(state.history, sequence, {}, &wire::HistoryRecord::sequence));
}

uint64_t FindEndStamp(const ControlState& state, uint64_t sequence) {
  return ComputeEndStamp(FindHistoryRecord(state, sequence), sequence);
}

void ExpireHistory(ControlState& state, Duration history_retention) {
  while (IsOldestRecordExpired(state, history_retention)) state.history.pop_front();
  if (state.history.size() > kMaxHistoryRecords) MergeRecords(state.history);
}

}  // namespace buftree
