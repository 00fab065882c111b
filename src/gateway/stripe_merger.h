#pragma once

#include <cstddef>
#include <functional>
#include <list>
#include <memory>
#include <queue>
#include <set>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include "base/task.h"
#include "control/control_state.h"
#include "gateway/gateway.h"
#include "gateway/range_reader.h"
#include "net/rpc.h"

namespace buftree {

// Reads a striped interval in key order, by merging all its stripes. The stripes whose buffers end
// at the lowest keys are needed next, so those are read ahead, also between calls. See
// journal/export-tail.md.
class StripeMerger : public std::enable_shared_from_this<StripeMerger> {
 public:
  // Buffers about `memory_bytes`, or one record per stripe if that is more. The reads run in
  // `scope`, and may outlast the merger.
  StripeMerger(Rpc& rpc, const ControlState& state, TaskScope& scope,
               const Layout::Interval& interval, size_t memory_bytes);

  // Returns about `byte_limit` bytes with table keys; fewer, or none, if a replica is slow. Fails
  // as ReadStoredRange does, and may be called again afterwards. One call at a time.
  Task<Result<ExportChunk>> ReadChunk(Snapshot snapshot, size_t byte_limit);

  // The table keys that have not been returned.
  const KeyRange& remaining_range() const { return remaining_range_; }
  size_t memory_bytes() const { return memory_bytes_; }

 private:
  struct Stripe {
    bool IsStarved() const { return buffers.empty() && !remaining_range.IsEmpty(); }
    Entry GetNextEntry() const { return ReadEntry(buffers.front().data() + offset); }

    // The stored keys that have not been fetched.
    KeyRange remaining_range;
    // With table keys; none is empty. The first one's entries before `offset` have been returned.
    std::list<std::string> buffers;
    size_t offset = 0;
    bool is_fetching = false;
    // It is not read ahead until the next call of ReadChunk.
    bool has_failed = false;
  };

  // A table key of a stripe.
  using Position = std::pair<std::string_view, Stripe*>;

  static Position GetFetchPosition(Stripe& stripe);
  void PrefetchStripes();
  size_t EstimateFetchBytes(const Stripe& stripe) const;
  void StartFetch(Stripe& stripe);
  static Task<> FetchStripe(std::weak_ptr<StripeMerger> merger, Stripe& stripe);
  void FinishFetch(Stripe& stripe, Result<ExportChunk> chunk);
  // Appends entries until `output` has `byte_limit` bytes or a stripe is starved.
  void MergeEntries(size_t byte_limit, std::string& output);

  Rpc& rpc_;
  const ControlState& state_;
  TaskScope& scope_;
  const size_t memory_bytes_;
  // Half of the memory is for one buffer of each stripe, and the rest for reading ahead.
  const size_t fetch_bytes_;
  KeyRange remaining_range_;
  Snapshot snapshot_;
  std::vector<Stripe> stripes_;
  // The next entry of each stripe that has buffers.
  std::priority_queue<Position, std::vector<Position>, std::greater<>> heads_;
  // The start of each `Stripe::remaining_range` that is not empty.
  std::set<Position> fetch_positions_;
  size_t starved_count_ = 0;
  // Of the buffers and the running fetches.
  size_t reserved_bytes_ = 0;
  // During this call of ReadChunk, a fetch has left its stripe starved, possibly with this error.
  bool is_delayed_ = false;
  Status error_;
  Notifier fetched_;
};

}  // namespace buftree
