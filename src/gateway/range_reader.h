#pragma once

#include <cstddef>
#include <cstdint>
#include <optional>
#include <vector>

#include "base/task.h"
#include "control/control_state.h"
#include "gateway/gateway.h"
#include "net/rpc.h"

namespace buftree {

// The newest versions below a stamp, on replicas that have applied a round.
struct Snapshot {
  Stamp end_stamp = 0;
  uint64_t min_round = 0;
  // See wire::ReadRange. Stripes need none, because their stored keys are never used again.
  std::optional<uint32_t> last_layout_id;
};

// Makes one attempt to read up to `byte_limit` bytes, or one record, from the start of
// `stored_range`. The chunk has stored keys. A refusal means that the replicas are busy or behind.
// Status::ExecutionError means that they wait for a segment that no holder delivers.
Task<Result<ExportChunk>> ReadStoredRange(Rpc& rpc, const ControlState& state, Snapshot snapshot,
                                          KeyRange stored_range, size_t byte_limit,
                                          std::optional<NodeId> first_replica = std::nullopt);

}  // namespace buftree
