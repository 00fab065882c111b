#pragma once

#include <cstdint>
#include <map>
#include <memory>
#include <utility>
#include <vector>

#include "base/key_range.h"
#include "base/task.h"
#include "gateway/cluster_link.h"
#include "net/rpc.h"

namespace buftree {

// The control state does not know which keys the queries of a large batch read, so its result waits
// for the whole table. While some keys are unreachable, this reads the queries of the batches that
// the gateway's streams wait for, and proposes ExcludeRanges for those that need none of them.
class QueryChecker {
 public:
  QueryChecker(Rpc& rpc, ClusterLink& link);

 private:
  using SequencesByLayout = std::map<std::pair<uint32_t, uint32_t>, std::vector<uint64_t>>;

  Task<> CheckPeriodically();
  // Returns the batches that a stream of this gateway waits for, by table id and layout id.
  SequencesByLayout FindAwaitedBatches() const;
  Task<> CheckBatches(std::vector<uint64_t> sequences, RangeSet unreachable_keys);
  Task<Result<bool>> ReadsAnyKey(wire::BatchRecord batch, RangeSet keys);

  Rpc& rpc_;
  ClusterLink& link_;
  const ControlState& state_;
  // By sequence number: the unreachable keys with which an awaited batch was last compared.
  std::map<uint64_t, std::shared_ptr<const RangeSet>> checked_keys_;
  TaskScope scope_;
};

}  // namespace buftree
