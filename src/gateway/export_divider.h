#pragma once

#include <cstdint>
#include <memory>
#include <vector>

#include "base/task.h"
#include "control/control_state.h"
#include "gateway/gateway.h"
#include "net/rpc.h"

namespace buftree {

// Returns the most stored bytes of an endpoint with `stripe_count` stripes, in an export of
// `total_bytes`. `memory_bytes` is the gateway's.
uint64_t ChooseEndpointBytes(uint64_t total_bytes, size_t node_count, uint32_t stripe_count,
                             uint64_t memory_bytes);

// See Gateway::DivideExport. `layout` is that of the export.
Task<std::vector<ExportEndpoint>> DivideExport(Rpc& rpc, const ControlState& state,
                                               std::shared_ptr<const Layout> layout,
                                               std::vector<KeyRange> ranges, uint64_t memory_bytes);

}  // namespace buftree
