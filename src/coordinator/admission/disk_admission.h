#pragma once

#include <cstdint>
#include <deque>
#include <limits>
#include <map>
#include <optional>
#include <vector>

#include "control/calls.pb.h"
#include "control/control_state.h"
#include "coordinator/health/process_monitor.h"

namespace buftree {

// Returns the cluster's committed_bytes up to which every disk has space for an even share of the
// updates. Nodes that share a file system divide its space.
uint64_t ComputeInsertLimit(const ControlState& state, const ProcessMonitor& monitor);

// Admits updates by the disks that will receive them, however their keys are spread. A committed
// batch cannot be refused any more, and a node that cannot store its part stops the rounds.
class DiskAdmission {
 public:
  // Bytes by node: packed ones for a batch with inserts, and compressed ones for deletes.
  using Shares = std::map<NodeId, uint64_t>;
  // In Shares: bytes with unknown keys, all of which any replica may receive.
  static constexpr NodeId kAnyNode = std::numeric_limits<NodeId>::max();

  enum class Decision : uint8_t {
    kFits,
    // It may fit once the earlier batches are flushed, or their tombstones merged.
    kMustWait,
    kTooLarge,
  };

  DiskAdmission(const ControlState& state, const ProcessMonitor& monitor)
      : state_(state), monitor_(monitor) {}

  // Continues with the shares that the earlier terms have recorded in the control state.
  void StartTerm();
  // Call before each entry is built.
  void ForgetFlushedShares();

  // From the key samples of a commit and the current directory; without samples, all for kAnyNode.
  Shares EstimateShares(const wire::Propose& request) const;
  // Skips CheckShares while no disk can fill, and ends the wait of a batch that cannot fit.
  Decision CheckBatch(const wire::ClientRequest& request, const Shares& shares, Time now);
  // For a batch of the next entry.
  void AddBatch(const wire::CommitBatch& commit, const Shares& shares);
  // Adds the command that records the shares, if a batch has changed them. It must follow the
  // entry's commits.
  void AddCommand(wire::ControlEntry& entry) const;

  // Inserts that exceed a disk alone wait until its node has flushed the updates up to the
  // cluster's committed_bytes `awaited_bytes`, which frees their log.
  Decision CheckShares(const Shares& shares, bool has_inserts = true,
                       uint64_t awaited_bytes = UINT64_MAX);
  void AddShares(const Shares& shares);

 private:
  struct Share {
    // The cluster's committed_bytes after the entry with the batch.
    uint64_t end_bytes = UINT64_MAX;
    uint64_t byte_count = 0;
  };
  struct UnflushedShares {
    std::deque<Share> shares;
    uint64_t byte_count = 0;
  };
  struct Wait {
    Time start_time;
    Time check_time;
    // The cluster's committed_bytes at `start_time`.
    uint64_t committed_bytes = 0;
  };

  bool MayFillOneDisk(const wire::CommitBatch& commit) const;
  // Returns true only if the next entry's transition is certain to refuse these inserts.
  bool ExceedsInsertLimit(const wire::CommitBatch& commit);
  void FindFileSystems();
  // Returns the cluster's committed_bytes up to which `node` has flushed.
  uint64_t GetFlushedBytes(NodeId node) const;
  // Returns the part of the shares of `node`, or of kAnyNode, that may follow `flushed_bytes`.
  uint64_t GetUnflushedBytes(NodeId node, uint64_t flushed_bytes) const;
  // The byte counts are those of all nodes on the file system of `node`.
  Decision CheckNode(NodeId node, uint64_t byte_count, uint64_t unflushed_bytes, bool has_inserts,
                     uint64_t awaited_bytes) const;

  const ControlState& state_;
  const ProcessMonitor& monitor_;
  std::map<NodeId, UnflushedShares> unflushed_;
  // The update bytes that were added to the next entry.
  uint64_t added_bytes_ = 0;
  bool has_added_shares_ = false;
  // The nodes on each file system, apart from the absent ones. Found at most once per entry.
  std::vector<std::vector<NodeId>> file_systems_;
  // The next entry's insert_limit_bytes. Computed at most once per entry.
  std::optional<uint64_t> next_limit_bytes_;
  // The batches that wait, by request id.
  std::map<uint64_t, Wait> waits_;
};

}  // namespace buftree
