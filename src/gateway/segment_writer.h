#pragma once

#include <cstdint>
#include <map>
#include <memory>
#include <optional>
#include <set>
#include <utility>
#include <vector>

#include "base/task.h"
#include "control/calls.pb.h"
#include "gateway/cluster_link.h"
#include "gateway/slow_write_policy.h"
#include "net/rpc.h"

namespace buftree {

// Writes segments to holders on different hosts that are neither down nor draining. It picks them
// by load, and replaces one that is slow or refuses.
class SegmentWriter {
 public:
  using Holders = std::vector<wire::StoreSegment::Response>;

  struct StoredSegment {
    Holders holders;
    // If it is not 0, each holder has the fragment with its index.
    uint32_t data_fragment_count = 0;
  };

  SegmentWriter(Rpc& rpc, ClusterLink& link)
      : rpc_(rpc), link_(link), slow_write_policy_(rpc, link.state()), scope_(rpc.runtime()) {}

  // Returns once every fragment, or else each of replication_factor copies, is synced. If all other
  // hosts lack disk space, one holder of a query segment may have it only in memory.
  Task<Result<StoredSegment>> WriteSegment(wire::StoreSegment request, Bytes contents);

 private:
  struct Copy {
    NodeId node = 0;
    Time start_time{};
    bool may_stay_in_memory = false;
    std::optional<Result<wire::StoreSegment::Response>> result;
    bool is_probed = false;
    uint32_t fragment_index = 0;
  };

  // Outlives WriteSegment if a slow copy is abandoned.
  struct Write {
    wire::StoreSegment request;
    Bytes contents;
    Notifier changed;
    std::vector<std::shared_ptr<Copy>> copies;
    // When to ask again the nodes that had no disk space.
    std::map<NodeId, Time> retry_times;
    // The holders beyond replication_factor.
    uint32_t extra_holder_count = 0;
    std::set<NodeId> failed_nodes;
  };

  struct NodeLoad {
    uint64_t pending_bytes = 0;
    uint64_t written_bytes = 0;
    // When the node last answered, or had nothing pending.
    Time progress_time{};
    // The node is not chosen before this time, because it has just refused.
    Time retry_time{};
    bool has_last_copy_failed = false;
    // Rises with each copy that took far longer than the mean, and falls with each other one.
    int slowness = 0;
    // Until this time the node is chosen only if no other one is left.
    Time avoidance_end_time{};
  };

  Task<Result<Holders>> WriteCopies(wire::StoreSegment request, Bytes contents);
  // Returns no holders if too few hosts are responsive, or the segment is not worth dividing.
  Task<Holders> WriteFragments(wire::StoreSegment request, Bytes contents);
  // Starts a copy of each fragment whose copies have all failed or exceeded the hedge timeout.
  // Returns false if one has no holder left.
  bool StartFragments(const std::shared_ptr<Write>& write);
  void StartFragment(const std::shared_ptr<Write>& write, uint32_t index, NodeId node);
  // Returns the holders of the fragments that precede the first one that is not synced.
  Holders GetFragmentHolders(const Write& write) const;
  bool IsSynced(const Copy& copy) const;
  // Returns whether `copy` has exceeded the hedge timeout, and then has its node probed.
  bool CheckIsSlow(Copy& copy);
  bool IsAvoided(NodeId node, const NodeLoad& load) const;
  // Returns whether the nodes that this gateway cannot reach leave too few hosts for a segment.
  bool IsPartitioned() const;
  // Returns whether a node that could take a missing copy is busy with copies, and fails none.
  bool IsWaitingForSlowNode(const Write& write) const;
  // Starts copies until enough have succeeded or are still within the hedge timeout.
  void StartCopies(const std::shared_ptr<Write>& write);
  // Returns whether the copy that follows those on `holders` may stay in memory.
  bool AllowsMemoryCopy(const Write& write, const std::vector<NodeId>& holders) const;
  std::optional<NodeId> ChooseHolder(const Write& write, const std::vector<NodeId>& holders);
  std::optional<NodeId> ChooseFragmentHolder(const Write& write,
                                             const std::vector<NodeId>& holders);
  // Lists the nodes again if the control state has changed.
  void UpdateMembership();
  bool CanTakeCopy(const NodeLoad& load) const;
  Holders GetSyncedHolders(const Write& write) const;
  Duration GetHedgeTimeout() const;
  void RecordLatency(NodeLoad& load, Time start_time);
  Task<> RunCopy(std::shared_ptr<Write> write, std::shared_ptr<Copy> copy, bool is_first_holder);

  Rpc& rpc_;
  ClusterLink& link_;
  SlowWritePolicy slow_write_policy_;
  std::map<NodeId, NodeLoad> loads_;
  uint64_t max_written_bytes_ = 0;
  // The node ids in order, and this gateway's index among the gateways, as of a term and an index
  // of the control log.
  std::vector<NodeId> node_ids_;
  size_t gateway_rank_ = 0;
  std::pair<uint64_t, uint64_t> membership_position_;
  // Of recent successful copies.
  Duration mean_latency_{};
  TaskScope scope_;
};

}  // namespace buftree
