#include "gateway/export_divider.h"

#include <algorithm>
#include <chrono>
#include <map>
#include <optional>
#include <string>
#include <utility>

#include "base/data_scale.h"
#include "control/range_sizes.pb.h"

namespace buftree {
namespace {

constexpr uint64_t kMaxEndpointBytes = 256 * kMiB;
// Each endpoint takes a ticket in the reply and a file of the writers, so those of a very large
// table grow instead.
constexpr uint64_t kMaxFullEndpointCount = 8192;
constexpr uint64_t kEndpointsPerNode = 8;
// An endpoint may have these parts of the memory in all and in each stripe, which outweighs the
// start of its scans.
constexpr uint64_t kEndpointMemoryDivisor = 16;
constexpr uint64_t kStripeMemoryDivisor = 256;
constexpr Duration kMeasureTimeout = std::chrono::seconds(2);

// The keys of an export that one shard measures. A stripe is a uniform sample of its interval, so
// the first one stands for all.
struct Piece {
  KeyRange range;
  KeyRange stored_range;
  uint32_t stripe_count = 1;
  // The replicas that have not failed to answer.
  std::vector<NodeId> nodes;
  uint32_t part_count = 1;
  bool is_pending = true;
  wire::MeasureRanges::Measurement measurement;

  uint64_t GetBytes() const { return measurement.stored_bytes() * stripe_count; }
};

std::string GetTableKey(const std::string& stored_key) {
  if (!IsStripedKey(stored_key)) return stored_key;
  std::string key;
  AppendTableKey(stored_key, key);
  return key;
}

void AddPieces(const ControlState& state, const Layout::Interval& interval,
               std::vector<Piece>& pieces) {
  const wire::Striping* striping = interval.striping;
  const KeyRange stored_range =
      striping != nullptr ? GetStoredRange(*striping, 0, interval.range) : interval.range;
  for (const size_t index : state.directory->FindShards(stored_range)) {
    const KeyRange part = state.directory->GetRange(index).Intersect(stored_range);
    Piece& piece = pieces.emplace_back(interval.range, part);
    if (part.lower != stored_range.lower) piece.range.lower = GetTableKey(part.lower);
    if (part.upper != stored_range.upper) piece.range.upper = GetTableKey(part.upper);
    if (striping != nullptr) piece.stripe_count = striping->stripe_count();
    piece.nodes = GetCompleteNodes(state.directory->GetShard(index));
    std::erase_if(piece.nodes, [&](NodeId node) { return state.IsDown(node); });
  }
}

Task<> MeasureOnNode(Rpc& rpc, const ControlState& state, NodeId node, std::vector<Piece*> pieces) {
  wire::MeasureRanges request;
  for (const Piece* piece : pieces) {
    wire::MeasureRanges::Range& range = *request.add_ranges();
    *range.mutable_keys() = ToWire(piece->stored_range);
    range.set_part_count(piece->part_count);
  }
  const auto response = co_await rpc.CallAny(state.GetAddresses({&node, 1}), request,
                                             {kMeasureTimeout, kMeasureTimeout});
  const bool is_answered =
      response.ok() && response->body.measurements_size() == request.ranges_size();
  for (int index = 0; Piece* piece : pieces) {
    if (is_answered) {
      piece->measurement = response->body.measurements(index++);
      piece->is_pending = false;
    } else {
      std::erase(piece->nodes, node);
    }
  }
}

// Asks all nodes at once, until each piece is measured or has no replica left.
Task<> MeasurePendingPieces(Rpc& rpc, const ControlState& state, std::vector<Piece>& pieces) {
  while (true) {
    std::map<NodeId, std::vector<Piece*>> pieces_by_node;
    for (Piece& piece : pieces) {
      if (piece.is_pending && !piece.nodes.empty())
        pieces_by_node[piece.nodes[0]].push_back(&piece);
    }
    if (pieces_by_node.empty()) co_return;
    std::vector<Task<>> calls;
    calls.reserve(pieces_by_node.size());
    for (auto& [node, node_pieces] : pieces_by_node) {
      calls.push_back(MeasureOnNode(rpc, state, node, std::move(node_pieces)));
    }
    co_await AwaitAll(rpc.runtime(), std::move(calls));
  }
}

}  // namespace

uint64_t ChooseEndpointBytes(uint64_t total_bytes, size_t node_count, uint32_t stripe_count,
                             uint64_t memory_bytes) {
  const uint64_t preferred_bytes = std::max({total_bytes / (kEndpointsPerNode * node_count),
                                             memory_bytes / kEndpointMemoryDivisor,
                                             memory_bytes / kStripeMemoryDivisor * stripe_count});
  return std::max(std::min(preferred_bytes, ScaleDataBytes(kMaxEndpointBytes)),
                  total_bytes / kMaxFullEndpointCount);
}

Task<std::vector<ExportEndpoint>> DivideExport(Rpc& rpc, const ControlState& state,
                                               std::shared_ptr<const Layout> layout,
                                               std::vector<KeyRange> ranges,
                                               uint64_t memory_bytes) {
  std::vector<Piece> pieces;
  for (const KeyRange& range : ranges) {
    for (const auto& interval : layout->SplitRange(range)) AddPieces(state, interval, pieces);
  }
  co_await MeasurePendingPieces(rpc, state, pieces);
  uint64_t total_bytes = 0;
  for (const Piece& piece : pieces) total_bytes += piece.GetBytes();
  for (Piece& piece : pieces) {
    if (piece.GetBytes() == 0) continue;
    const uint64_t max_bytes =
        ChooseEndpointBytes(total_bytes, state.nodes.size(), piece.stripe_count, memory_bytes);
    piece.part_count = (piece.GetBytes() + max_bytes - 1) / max_bytes;
    piece.is_pending = piece.part_count > 1;
  }
  co_await MeasurePendingPieces(rpc, state, pieces);

  std::vector<ExportEndpoint> endpoints;
  for (const Piece& piece : pieces) {
    const uint64_t part_bytes = piece.GetBytes() / (piece.measurement.split_keys_size() + 1);
    endpoints.push_back({piece.range, part_bytes});
    for (const std::string& stored_key : piece.measurement.split_keys()) {
      endpoints.back().range.upper = GetTableKey(stored_key);
      endpoints.push_back({{GetTableKey(stored_key), piece.range.upper}, part_bytes});
    }
  }
  co_return endpoints;
}

}  // namespace buftree
