#pragma once

#include <cstdint>
#include <optional>
#include <span>

#include "base/task.h"
#include "control/calls.pb.h"
#include "control/range_sizes.pb.h"
#include "net/rpc.h"
#include "node/local_replica.h"

namespace buftree {

// Measures and divides stored ranges, for exports and the balancer. It reads only metadata.
class RangeMeasurer {
 public:
  RangeMeasurer(Rpc& rpc, LocalReplica& local);

 private:
  Task<Reply<wire::MeasureRanges>> ServeMeasure(wire::MeasureRanges request);
  Task<> AddSplitKeys(KeyRange range, uint32_t part_count,
                      wire::MeasureRanges::Measurement& measurement);
  Task<Reply<wire::SelectRanges>> ServeSelect(wire::SelectRanges request);
  // Returns the start of one of `ranges` that has about `byte_count` bytes.
  std::optional<KeyRange> CutRange(std::span<const KeyRange> ranges, uint64_t byte_count) const;

  Runtime& runtime_;
  LocalReplica& local_;
};

}  // namespace buftree
