#pragma once

#include <cstdint>
#include <list>
#include <memory>
#include <optional>
#include <string>

#include "base/task.h"
#include "gateway/cluster_link.h"
#include "gateway/gateway.h"
#include "gateway/scan_router.h"
#include "gateway/stripe_merger.h"
#include "net/rpc.h"

namespace buftree {

// Pins snapshots and reads them from replicas. See Gateway for the contracts.
class Exporter {
 public:
  Exporter(Rpc& rpc, ClusterLink& link)
      : rpc_(rpc), link_(link), state_(link.state()), router_(rpc, state_), scope_(rpc.runtime()) {
    scope_.Spawn(RemoveIdleMerges());
  }

  // Fills in every field but `table`.
  Task<Result<ExportInfo>> BeginExport(std::string table_name, std::optional<uint64_t> sequence,
                                       Duration idle_timeout, uint64_t owner,
                                       bool is_evictable = false);
  Task<Result<std::vector<ExportEndpoint>>> DivideExport(uint64_t export_id,
                                                         std::vector<KeyRange> ranges);
  Task<Result<wire::ExportRecord>> FindExport(uint64_t export_id);
  Task<Result<std::string>> GetSnapshotId(uint64_t export_id);
  Task<Result<bool>> CheckLineage(std::string table_name, uint64_t sequence, std::string lineage,
                                  uint64_t owner);
  Task<Result<ExportChunk>> ReadExport(uint64_t export_id, KeyRange range, uint64_t pair_id);
  Task<Status> EndExport(uint64_t export_id);

 private:
  // Kept between calls, for the reader that continues at its position.
  struct Merge {
    uint64_t export_id = 0;
    uint64_t owner = 0;
    uint32_t striping_id = 0;
    // If it is not 0, the merge holds the memory of a second one with this id too.
    uint64_t pair_id = 0;
    std::shared_ptr<StripeMerger> merger;
    // Unset during a read.
    std::optional<Time> idle_since;
  };

  // Refreshes the control state if it has had no entry for `max_age`. The refusal of a gateway that
  // is cut off makes the client continue through another one.
  Task<Status> RefreshOutdatedState(Duration max_age);
  // Makes one attempt to read from the first interval of `range` that is stored alike.
  Task<Result<ExportChunk>> ReadInterval(wire::ExportRecord pin, KeyRange range, uint64_t pair_id);
  Task<Result<ExportChunk>> ReadUnstripedRange(Snapshot snapshot, KeyRange range);
  Result<std::list<Merge>::iterator> AcquireMerge(const wire::ExportRecord& pin,
                                                  const Layout::Interval& interval,
                                                  uint64_t pair_id);
  // Counts those of all owners if `owner` is absent.
  size_t CountMergeBytes(std::optional<uint64_t> owner) const;
  void RemoveMerges(Duration idle_time);
  Task<> RemoveIdleMerges();

  Rpc& rpc_;
  ClusterLink& link_;
  const ControlState& state_;
  ScanRouter router_;
  std::list<Merge> merges_;
  // The control state's index at the last read, and the time of the first read that saw it.
  uint64_t seen_index_ = 0;
  Time seen_index_time_{};
  TaskScope scope_;
};

}  // namespace buftree
