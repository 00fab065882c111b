#include "gateway/range_reader.h"

#include <algorithm>
#include <chrono>
#include <utility>

#include "base/error_reason.h"
#include "control/calls.pb.h"

namespace buftree {
namespace {

constexpr CallTimeouts kReadTimeouts = {std::chrono::seconds(2), std::chrono::seconds(5)};

bool IsRoundBlocked(const Status& status) {
  return GetReason(status) == ErrorReason::kRoundBlocked;
}

// A blocked round is an error, not a refusal, unless another replica answers or is only busy.
Task<Reply<wire::ReadRange>> CallReplicas(Rpc& rpc, std::vector<std::string> addresses,
                                          wire::ReadRange request) {
  const auto last_response = co_await rpc.CallAny(addresses, request, kReadTimeouts);
  if (!IsRoundBlocked(last_response.status())) co_return last_response;
  // CallAny returns only the last error.
  for (const std::string& address : addresses) {
    auto response = co_await rpc.Call(address, request, kReadTimeouts.call);
    if (response.ok() || (IsRefusal(response.status()) && !IsRoundBlocked(response.status()))) {
      co_return response;
    }
  }
  co_return Status::ExecutionError(last_response.status().message());
}

}  // namespace

Task<Result<ExportChunk>> ReadStoredRange(Rpc& rpc, const ControlState& state, Snapshot snapshot,
                                          KeyRange stored_range, size_t byte_limit,
                                          std::optional<NodeId> first_replica) {
  const size_t index = state.directory->FindShard(stored_range.lower);
  const KeyRange piece = state.directory->GetRange(index).Intersect(stored_range);
  wire::ReadRange request;
  *request.mutable_range() = ToWire(piece);
  request.set_end_stamp(snapshot.end_stamp);
  request.set_min_round(snapshot.min_round);
  if (snapshot.last_layout_id) request.set_last_layout_id(*snapshot.last_layout_id);
  request.set_credit_bytes(byte_limit);
  std::vector<NodeId> nodes = GetCompleteNodes(state.directory->GetShard(index));
  std::ranges::stable_partition(nodes, [&](NodeId node) { return node == first_replica; });
  const auto response = co_await CallReplicas(rpc, state.GetAddresses(nodes), request);
  if (!response.ok()) {
    co_return state.directory->GetUnreachableRanges().Contains(piece.lower)
        ? Status::IOError(response.status().message())
        : response.status();
  }
  if (response->payloads.size() != 1) co_return MakeCorruption("ReadRange returned no chunk");
  BUFTREE_CO_RETURN_NOT_OK(ValidateEntries(ViewBytes(response->payloads.front())));
  const auto& body = response->body;
  stored_range.lower = body.has_next_request() ? body.next_request().range().lower() : piece.upper;
  co_return ExportChunk{response->payloads.front(), stored_range};
}

}  // namespace buftree
