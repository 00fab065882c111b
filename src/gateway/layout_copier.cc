#include "gateway/layout_copier.h"

#include <algorithm>
#include <chrono>

#include <xxhash.h>

#include "control/unreachable_keys.h"
#include "round/stored_entries.h"

namespace buftree {
namespace {

constexpr size_t kMaxEntryBytes = sizeof(EntryHeader) + kMaxEncodedKeyBytes + kMaxEncodedValueBytes;
constexpr Duration kScanInterval = std::chrono::milliseconds(100);
// A range that does not advance for this long passes to one more gateway.
constexpr Duration kTakeoverTimeout = std::chrono::seconds(4);
constexpr size_t kMaxRunningJobs = 3;
// A round takes about one segment of copies per this many stripes, which leaves the clients a share
// of the targets' disks.
constexpr uint32_t kStripesPerWaitingCopy = 2;

}  // namespace

LayoutCopier::LayoutCopier(Rpc& rpc, ClusterLink& link, Uploader& uploader)
    : rpc_(rpc), link_(link), state_(link.state()), uploader_(uploader), scope_(rpc.runtime()) {
  scope_.Spawn(StartJobs());
}

std::vector<LayoutCopier::Job> LayoutCopier::ListJobs() const {
  std::vector<Job> jobs;
  for (const wire::LayoutChange& change : state_.layout_changes) {
    if (change.uncopied_ranges().empty()) continue;
    const uint32_t layout_id = change.striping().id();
    const auto round = state_.GetReadyRound(layout_id - 1, FromWire(change.striping().range()));
    if (!round) continue;
    const RangeSet ranges = FromWire(change.uncopied_ranges());
    for (const KeyRange& range : ranges.Subtract(FindUnreadableRanges(state_, ranges))) {
      for (const size_t index : state_.directory->FindShards(range)) {
        jobs.push_back({layout_id,
                        {change.first_stamp(), *round},
                        state_.directory->GetRange(index).Intersect(range),
                        change.striping().stripe_count() / kStripesPerWaitingCopy});
      }
    }
  }
  return jobs;
}

size_t LayoutCopier::GetRank(const Job& job) const {
  size_t own_index = 0;
  size_t gateway_count = 1;
  for (const auto& [id, gateway] : state_.gateways) {
    if (!gateway.is_up() || id == link_.options().process.id) continue;
    ++gateway_count;
    own_index += id < link_.options().process.id ? 1 : 0;
  }
  const std::string& upper = job.range.upper;
  return (XXH3_64bits(upper.data(), upper.size()) % gateway_count + own_index) % gateway_count;
}

Task<> LayoutCopier::StartJobs() {
  while (true) {
    co_await Sleep(rpc_.runtime(), kScanInterval);
    const Time now = rpc_.runtime().GetTime();
    const auto previous_positions = std::exchange(positions_, {});
    for (Job& job : ListJobs()) {
      const JobId id(job.layout_id, job.range.upper);
      const auto previous = previous_positions.find(id);
      const bool is_stalled =
          previous != previous_positions.end() && previous->second.first == job.range.lower;
      const Time position_time = is_stalled ? previous->second.second : now;
      positions_[id] = {job.range.lower, position_time};
      if (running_ids_.size() < kMaxRunningJobs && !running_ids_.contains(id) &&
          std::cmp_greater_equal((now - position_time) / kTakeoverTimeout, GetRank(job))) {
        running_ids_.insert(id);
        scope_.Spawn(RunJob(std::move(job)));
      }
    }
  }
}

Task<> LayoutCopier::RunJob(Job job) {
  uint64_t copy_number = 0;
  Status status;
  for (Result<Part> part = co_await ReadPart(job); part.ok() && status.ok();) {
    const bool is_last = job.range.IsEmpty();
    std::vector<Task<>> tasks;
    tasks.push_back(CommitPart(*std::exchange(part, Part()), job.window_size, copy_number, status));
    if (!is_last) tasks.push_back(ReadPart(job, part));
    co_await AwaitAll(rpc_.runtime(), std::move(tasks));
    if (is_last) break;
  }
  running_ids_.erase({job.layout_id, job.range.upper});
}

Task<> LayoutCopier::ReadPart(Job& job, Result<Part>& part) { part = co_await ReadPart(job); }

Task<Result<LayoutCopier::Part>> LayoutCopier::ReadPart(Job& job) {
  const size_t segment_bytes = uploader_.GetSegmentBytes();
  const size_t chunk_bytes = segment_bytes / 4;
  // Leaves room for the last chunk, which can exceed `chunk_bytes` by one entry.
  const size_t fill_bytes =
      std::min(segment_bytes, kMaxSegmentPackedBytes - kMaxEntryBytes) - chunk_bytes;
  const Time deadline = rpc_.runtime().GetTime() + kTakeoverTimeout / 2;
  std::string packed;
  KeyRange remaining_range = job.range;
  while (!remaining_range.IsEmpty() && packed.size() < fill_bytes &&
         rpc_.runtime().GetTime() < deadline) {
    BUFTREE_CO_ASSIGN(ExportChunk chunk, co_await ReadStoredRange(rpc_, state_, job.snapshot,
                                                                  remaining_range, chunk_bytes));
    AppendWithTableKeys(ViewBytes(chunk.packed), packed);
    remaining_range = std::move(chunk.remaining_range);
  }
  if (remaining_range == job.range) co_return MakeRefusal("the source is busy");
  for (size_t offset = 0; offset < packed.size();) {
    const size_t size = GetPackedSize(ReadEntry(packed.data() + offset));
    // Older than every update that the new layout receives.
    packed.replace(offset + offsetof(EntryHeader, stamp), sizeof(Stamp), sizeof(Stamp), '\0');
    offset += size;
  }
  Part part;
  if (!packed.empty()) {
    part.segment = co_await Offload(rpc_.runtime(), [&] { return BuildSegment(packed, 0); });
  }
  part.copy.set_layout_id(job.layout_id);
  *part.copy.mutable_range() =
      ToWire(KeyRange{job.range.lower, std::min(remaining_range.lower, job.range.upper)});
  job.range = std::move(remaining_range);
  co_return part;
}

Task<> LayoutCopier::CommitPart(Part part, uint64_t window_size, uint64_t& copy_number,
                                Status& status) {
  co_await link_.changed().WaitUntil([&] {
    const uint64_t planned_number = state_.cluster.planned_copy_number();
    return planned_number >= copy_number ||
           planned_number + window_size > state_.cluster.last_copy_number();
  });
  status = co_await uploader_.CommitCopy(std::move(part.copy), std::move(part.segment));
  copy_number = state_.cluster.last_copy_number();
}

}  // namespace buftree
