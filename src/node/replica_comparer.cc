#include "node/replica_comparer.h"

#include <xxhash.h>

#include <algorithm>
#include <chrono>
#include <ranges>
#include <string>
#include <tuple>
#include <utility>
#include <vector>

#include <spdlog/spdlog.h>

#include "control/horizon.h"
#include "control/unfilled_ranges.h"
#include "tree/version_resolver.h"

namespace buftree {
namespace {

// The stored bytes of one digest. A difference withholds all their keys.
constexpr uint64_t kDigestBytes = 16 * kMiB;
constexpr Duration kCallTimeout = std::chrono::seconds(60);
constexpr Duration kCatchUpTimeout = std::chrono::seconds(5);
constexpr Duration kRetryDelay = std::chrono::milliseconds(200);

// Hashes what the readers from `horizon` on can see, which no merge changes.
class HistoryHasher {
 public:
  explicit HistoryHasher(Stamp horizon) : horizon_(horizon) {}

  // Takes the consecutive chunks of a history scan.
  void AddVersions(std::string_view packed) {
    for (Entry entry : EntryRange(packed)) {
      // Replicas may differ in the tombstones of a key that is already deleted.
      const tree::Visibility visibility = resolver_.ResolveVersion(entry);
      if (!visibility.IsVisibleFrom(horizon_) || !tree::VersionResolver::IsRecord(entry)) continue;
      if (entry.stamp < horizon_) entry.stamp = 0;
      buffer_.clear();
      AppendEntry(entry, buffer_);
      digest_ = XXH3_64bits_withSeed(buffer_.data(), buffer_.size(),
                                     digest_ ^ visibility.max_reader_stamp);
    }
  }

  uint64_t digest() const { return digest_; }

 private:
  const Stamp horizon_;
  tree::VersionResolver resolver_;
  std::string buffer_;
  uint64_t digest_ = 0;
};

}  // namespace

ReplicaComparer::ReplicaComparer(Rpc& rpc, LocalReplica& local)
    : rpc_(rpc), local_(local), tree_(local.tree()), state_(local.state()), scope_(rpc.runtime()) {
  rpc.Serve<wire::GetRangeDigest>([this](Message<wire::GetRangeDigest> request) {
    return ServeDigest(std::move(request.body));
  });
  scope_.Spawn(CompareReplicas());
}

uint64_t ReplicaComparer::EstimateUncomparedBytes() const {
  return EstimateBytes(tree_.GetUncomparedRanges());
}

uint64_t ReplicaComparer::EstimateDifferingBytes() const {
  return EstimateBytes(local_.GetDifferingRanges());
}

uint64_t ReplicaComparer::EstimateBytes(const RangeSet& ranges) const {
  uint64_t byte_count = 0;
  for (const KeyRange& range : ranges) {
    byte_count += std::max<uint64_t>(tree_.EstimateBytes(range), 1);
  }
  return byte_count;
}

std::map<NodeId, RangeSet> ReplicaComparer::PlanComparisons() {
  const Directory& directory = *state_.directory;
  const RangeSet ranges = tree_.GetUncomparedRanges().Intersect(local_.GetCompleteRanges());
  // The copies of a layout change have stamp 0, so replicas at different rounds differ in them.
  RangeSet postponed_ranges = FindUnfilledRanges(state_, local_.applied().round());
  postponed_ranges.Add(tree_.GetDamagedRanges());
  // A backfill drops its keys first, so the versions of those without a replica are never read.
  RangeSet released_ranges = tree_.GetUncomparedRanges().Subtract(local_.GetIncompleteRanges());
  const RangeSet differing_ranges = local_.GetDifferingRanges();
  std::map<NodeId, RangeSet> ranges_by_node;
  for (const KeyRange& range : ranges) {
    for (const size_t index : directory.FindShards(range)) {
      const KeyRange part = directory.GetRange(index).Intersect(range);
      const wire::Shard& shard = directory.GetShard(index);
      for (const NodeId node : GetCompleteNodes(shard)) {
        if (node == local_.id() || state_.nodes.at(node).is_declared_lost()) continue;
        if (FindReplica(shard, node)->is_damaged()) {
          // Damage does not show that it was the outdated one of two different copies.
          released_ranges = released_ranges.Subtract(differing_ranges.Intersect(RangeSet(part)));
          continue;
        }
        released_ranges.Remove(part);
        ranges_by_node[node].Add(RangeSet(part).Subtract(postponed_ranges));
      }
    }
  }
  for (const KeyRange& range : released_ranges) tree_.MarkCompared(range);
  return ranges_by_node;
}

Task<> ReplicaComparer::CompareReplicas() {
  co_await local_.changed().WaitUntil([this] { return local_.incarnation() != 0; });
  while (!tree_.GetUncomparedRanges().IsEmpty()) {
    for (const auto& [node, ranges] : PlanComparisons()) {
      std::ignore = co_await CompareRanges(node, ranges.Subtract(differences_[node]));
    }
    co_await Sleep(rpc_.runtime(), kRetryDelay);
  }
}

Task<Status> ReplicaComparer::CompareRanges(NodeId node, RangeSet ranges) {
  while (!(ranges = ranges.Intersect(tree_.GetUncomparedRanges())).IsEmpty()) {
    KeyRange range = *ranges.begin();
    if (tree_.EstimateBytes(range) > kDigestBytes) {
      range.upper = tree_.FindSplitKey(range, kDigestBytes).value_or(range.upper);
    }
    ranges.Remove(range);
    BUFTREE_CO_ASSIGN(const bool is_same, co_await HasSameRecords(node, range));
    if (is_same) {
      tree_.MarkCompared(range);
      continue;
    }
    spdlog::error(
        "records of table {} from before version 0.3.0 differ from those of node {}, so one of the "
        "two tree-data files is outdated; see `buftree status`",
        GetTableId(range.lower), node);
    differences_[node].Add(range);
    local_.AddDifferingRange(range);
  }
  co_return Status::OK();
}

Task<Result<bool>> ReplicaComparer::HasSameRecords(NodeId node, KeyRange range) {
  const wire::NodeRecord* record = state_.FindNode(node);
  if (record == nullptr || state_.IsDown(node)) co_return MakeRefusal("node ", node, " is down");
  wire::GetRangeDigest request;
  *request.mutable_range() = ToWire(range);
  request.set_min_round(local_.applied().round());
  request.set_min_horizon(tree_.GetHorizon().GetMaxStamp(range));
  if (local_.applied().compares_from_common_horizon()) {
    request.set_starts_at_common_horizon(true);
    request.set_min_horizon(std::max(request.min_horizon(), GetCommonHorizon(state_)));
  }
  BUFTREE_CO_ASSIGN(const auto response,
                    co_await rpc_.Call(record->process().address(), request, kCallTimeout));
  const Stamp end_stamp = response.body.end_stamp();
  co_await local_.changed().WaitUntil([&] {
    return local_.applied().end_stamp() >= end_stamp &&
           state_.cluster.index() >= response.body.control_index();
  });
  BUFTREE_CO_ASSIGN(const uint64_t digest,
                    co_await ComputeDigest({range, end_stamp, /*includes_history=*/true},
                                           response.body.horizon()));
  const std::map<uint64_t, uint64_t> pin_digests(response.body.pin_digests().begin(),
                                                 response.body.pin_digests().end());
  for (const auto& [id, expected_digest] : pin_digests) {
    const auto pin = state_.exports.find(id);
    if (pin == state_.exports.end() || pin->second.is_lost()) continue;
    BUFTREE_CO_ASSIGN(const uint64_t pin_digest, co_await ComputePinDigest(range, pin->second));
    if (pin_digest != expected_digest) co_return false;
  }
  co_return digest == response.body.digest();
}

Task<Reply<wire::GetRangeDigest>> ReplicaComparer::ServeDigest(wire::GetRangeDigest request) {
  const auto get_min_horizon = [&] {
    return std::max<Stamp>(request.min_horizon(),
                           request.starts_at_common_horizon() ? GetCommonHorizon(state_) : 0);
  };
  const auto has_applied_round = [&] {
    return local_.incarnation() != 0 && local_.applied().round() >= request.min_round() &&
           local_.applied().end_stamp() >= get_min_horizon();
  };
  if (!co_await local_.changed().WaitUntil(has_applied_round, kCatchUpTimeout)) {
    co_return MakeRefusal("node ", local_.id(), " has not applied round ", request.min_round());
  }
  const KeyRange range = FromWire(request.range());
  const auto horizon_pin = local_.PinHorizon();
  const Stamp horizon = std::max(get_min_horizon(), tree_.GetHorizon().GetMaxStamp(range));
  const Stamp end_stamp = local_.applied().end_stamp();
  BUFTREE_CO_ASSIGN(const uint64_t digest,
                    co_await ComputeDigest({range, end_stamp, /*includes_history=*/true}, horizon));
  Message<wire::GetRangeDigest::Response> response;
  response.body.set_control_index(state_.cluster.index());
  const std::vector<wire::ExportRecord> pins(std::from_range, std::views::values(state_.exports));
  for (const wire::ExportRecord& pin : pins) {
    if (pin.end_stamp() >= horizon || pin.is_lost()) continue;
    BUFTREE_CO_ASSIGN(const uint64_t pin_digest, co_await ComputePinDigest(range, pin));
    (*response.body.mutable_pin_digests())[pin.id()] = pin_digest;
  }
  response.body.set_horizon(horizon);
  response.body.set_end_stamp(end_stamp);
  response.body.set_digest(digest);
  co_return response;
}

Task<Result<uint64_t>> ReplicaComparer::ComputePinDigest(KeyRange range, wire::ExportRecord pin) {
  // Replicas may differ in the stored keys of later layouts, which the pin does not read.
  const RangeSet parts = state_.GetLayout(state_.FindLayoutId(pin.end_stamp()))
                             ->GetStoredRanges(GetTableRange(pin.table_id()))
                             .Intersect(RangeSet(range));
  uint64_t digest = 0;
  for (const KeyRange& part : parts) {
    BUFTREE_CO_ASSIGN(const uint64_t part_digest,
                      co_await ComputeDigest({part, pin.end_stamp()}, pin.end_stamp()));
    digest ^= part_digest;
  }
  // The end of the pin lets its layout change, and the target of a backfill omit its versions.
  if (!CanExportAt(state_, pin.table_id(), pin.end_stamp())) {
    co_return MakeRefusal("the pin at stamp ", pin.end_stamp(), " has ended");
  }
  co_return digest;
}

Task<Result<uint64_t>> ReplicaComparer::ComputeDigest(ScanRequest request, Stamp horizon) {
  const KeyRange& range = request.range;
  const auto scan = tree_.OpenScan(request);
  HistoryHasher hasher(horizon);
  for (ScanChunk chunk; RangeSet(range).Subtract(local_.GetCompleteRanges()).IsEmpty();) {
    if (chunk.is_last) co_return hasher.digest();
    const auto read_chunk = [&](auto resume) {
      scan->ReadChunk(local_.memory().credit_bytes, resume);
    };
    BUFTREE_CO_ASSIGN(chunk, co_await AwaitCallback<Result<ScanChunk>>(read_chunk));
    hasher.AddVersions(chunk.packed);
  }
  co_return MakeRefusal("node ", local_.id(), " has no complete replica of the range");
}

}  // namespace buftree
