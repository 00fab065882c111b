#pragma once

#include <cstdint>
#include <map>

#include "base/task.h"
#include "net/rpc.h"
#include "node/local_replica.h"
#include "node/range_digest.pb.h"

namespace buftree {

// Releases the tree's uncompared keys to readers, once another replica has the same records, or no
// other replica is left. Nothing tells which of two different copies is current, so those wait
// until the operator has removed one. See journal/bugs/outdated-released-block.md.
class ReplicaComparer {
 public:
  ReplicaComparer(Rpc& rpc, LocalReplica& local);

  // These return the stored bytes of the keys that wait, and of those among them that differ. They
  // return 0 only if there are no such keys.
  uint64_t EstimateUncomparedBytes() const;
  uint64_t EstimateDifferingBytes() const;

 private:
  uint64_t EstimateBytes(const RangeSet& ranges) const;
  // Returns the keys that can be compared now, by the nodes that have another copy of them. Marks
  // the keys that need no comparison.
  std::map<NodeId, RangeSet> PlanComparisons();
  Task<> CompareReplicas();
  Task<Status> CompareRanges(NodeId node, RangeSet ranges);
  Task<Result<bool>> HasSameRecords(NodeId node, KeyRange range);
  Task<Reply<wire::GetRangeDigest>> ServeDigest(wire::GetRangeDigest request);
  // These require that the tree's horizon stands still for `range`.
  Task<Result<uint64_t>> ComputeDigest(ScanRequest request, Stamp horizon);
  Task<Result<uint64_t>> ComputePinDigest(KeyRange range, wire::ExportRecord pin);

  Rpc& rpc_;
  LocalReplica& local_;
  BufferTree& tree_;
  const ControlState& state_;
  // The keys on which each node's copy differs.
  std::map<NodeId, RangeSet> differences_;
  TaskScope scope_;
};

}  // namespace buftree
