#include "gateway/exporter.h"

#include <algorithm>
#include <chrono>
#include <format>
#include <limits>
#include <ranges>
#include <set>
#include <utility>

#include "base/data_scale.h"
#include "base/error_reason.h"
#include "base/parse_number.h"
#include "control/lost_snapshot.h"
#include "control/transitions.h"
#include "control/unreachable_keys.h"
#include "gateway/export_divider.h"

namespace buftree {
namespace {

using std::chrono::seconds;

// A replica may refuse because the gateway's control state is outdated, if it is this old.
constexpr Duration kMaxStateAgeAfterRefusal = seconds(3);
constexpr Duration kRetryDelay = std::chrono::milliseconds(50);
constexpr size_t kChunkBytes = kMiB;
// The merges of striped intervals share an eighth of the gateway's memory.
constexpr size_t kMergeMemoryDivisor = 8;
constexpr size_t kMergeBytesPerStripe = 512 * kKiB;
// A merge that is idle for this long gives way to another one, or for that long is forgotten.
constexpr Duration kContendedMergeLifetime = seconds(2);
constexpr Duration kMergeLifetime = seconds(30);

std::string FormatSnapshotId(const wire::ExportRecord& pin) {
  return std::format("{:x}-{}", pin.term(), pin.end_stamp());
}

std::string FormatLineage(const std::string& snapshot_id, const wire::LogPosition& position) {
  return std::format("{}/{}/{}", snapshot_id, position.term(), position.index());
}

// Returns the arguments of FormatLineage.
Result<std::pair<std::string, wire::LogPosition>> ParseLineage(const std::string& lineage) {
  const auto fields =
      lineage | std::views::split('/') | std::ranges::to<std::vector<std::string>>();
  const auto term = fields.size() == 3 ? ParseNumber<uint64_t>(fields[1]) : std::nullopt;
  const auto index = term ? ParseNumber<uint64_t>(fields[2]) : std::nullopt;
  if (!term || !index) return Status::Invalid("the field \"lineage\" is malformed");
  wire::LogPosition position;
  position.set_term(*term);
  position.set_index(*index);
  return std::pair(fields[0], position);
}

}  // namespace

Task<Result<ExportInfo>> Exporter::BeginExport(std::string table_name,
                                               std::optional<uint64_t> sequence,
                                               Duration idle_timeout, uint64_t owner,
                                               bool is_evictable) {
  wire::ClientRequest request;
  request.mutable_begin_export()->set_table_name(std::move(table_name));
  request.mutable_begin_export()->set_idle_timeout(idle_timeout.count());
  request.mutable_begin_export()->set_owner(owner);
  request.mutable_begin_export()->set_is_evictable(is_evictable);
  if (sequence) request.mutable_begin_export()->set_sequence(*sequence);
  BUFTREE_CO_ASSIGN(const wire::Outcome outcome, co_await link_.Execute(std::move(request)));
  BUFTREE_CO_ASSIGN(const wire::ExportRecord pin, co_await FindExport(outcome.request_id()));
  ExportInfo info{
      .id = pin.id(), .sequence = outcome.sequence(), .snapshot_id = FormatSnapshotId(pin)};
  // A recovered log contains the mark. It has every batch, unless no node can store the backup.
  const wire::BackupMark& mark = state_.cluster.backup();
  const bool is_backed_up = mark.position().index() != 0 && mark.sequence() >= info.sequence;
  info.lineage =
      FormatLineage(info.snapshot_id, is_backed_up ? mark.position() : state_.GetPosition());
  const auto layout = state_.GetLayout(state_.FindLayoutId(pin.end_stamp()));
  for (const Layout::Interval& interval : layout->SplitRange(GetTableRange(pin.table_id()))) {
    if (interval.striping != nullptr) {
      info.ranges.push_back(interval.range);
      continue;
    }
    for (const size_t index : state_.directory->FindShards(interval.range)) {
      info.ranges.push_back(state_.directory->GetRange(index).Intersect(interval.range));
    }
  }
  co_return info;
}

Task<Result<std::vector<ExportEndpoint>>> Exporter::DivideExport(uint64_t export_id,
                                                                 std::vector<KeyRange> ranges) {
  BUFTREE_CO_ASSIGN(const wire::ExportRecord pin, co_await FindExport(export_id));
  co_return co_await buftree::DivideExport(
      rpc_, state_, state_.GetLayout(state_.FindLayoutId(pin.end_stamp())), std::move(ranges),
      ScaleDataBytes(link_.options().process.memory_bytes));
}

Task<Result<wire::ExportRecord>> Exporter::FindExport(uint64_t export_id) {
  if (!state_.exports.contains(export_id)) BUFTREE_CO_RETURN_NOT_OK(co_await link_.Refresh());
  const auto pin = state_.exports.find(export_id);
  if (pin == state_.exports.end()) {
    co_return Status::Invalid(
        "export ", export_id,
        " has ended or expired, was released by an operator, has reached its "
        "lifetime quota, has given way to a later one, or its table was dropped; or a salvage has "
        "lost its versions");
  }
  // An increment reads the pin of its snapshot, which stays in the state until it is dropped.
  if (pin->second.is_lost()) {
    const wire::TableRecord* table = state_.FindTable(pin->second.table_id());
    co_return MakeLostSnapshotError(pin->second, table != nullptr ? table->name() : "");
  }
  co_return pin->second;
}

Task<Result<std::string>> Exporter::GetSnapshotId(uint64_t export_id) {
  BUFTREE_CO_ASSIGN(const wire::ExportRecord pin, co_await FindExport(export_id));
  co_return FormatSnapshotId(pin);
}

Task<Result<bool>> Exporter::CheckLineage(std::string table_name, uint64_t sequence,
                                          std::string lineage, uint64_t owner) {
  BUFTREE_CO_ASSIGN(const auto parsed, ParseLineage(lineage));
  BUFTREE_CO_RETURN_NOT_OK(co_await link_.Refresh());
  if (state_.ContainsPosition(parsed.second)) co_return true;
  // The logs may have diverged after `sequence`.
  const Result<ExportInfo> pin =
      co_await BeginExport(std::move(table_name), sequence, Duration::zero(), owner);
  if (pin.status().IsInvalid()) co_return false;
  if (!pin.ok()) co_return pin.status();
  BUFTREE_CO_RETURN_NOT_OK(co_await EndExport(pin->id));
  co_return pin->snapshot_id == parsed.first;
}

Task<Result<ExportChunk>> Exporter::ReadExport(uint64_t export_id, KeyRange range,
                                               uint64_t pair_id) {
  const Time deadline = rpc_.runtime().GetTime() + ClusterLink::kUnavailableTimeout;
  while (true) {
    // Cluster time stands still in an outdated state, so the pin would never be renewed.
    BUFTREE_CO_RETURN_NOT_OK(co_await RefreshOutdatedState(kExportRenewalAge));
    BUFTREE_CO_ASSIGN(const wire::ExportRecord pin, co_await FindExport(export_id));
    if (Duration(state_.cluster.time() - pin.use_time()) > kExportRenewalAge) {
      wire::ClientRequest renewal;
      renewal.set_renew_export(export_id);
      BUFTREE_CO_RETURN_NOT_OK((co_await link_.Execute(std::move(renewal))).status());
    }
    range = range.Intersect(GetTableRange(pin.table_id()));
    if (range.IsEmpty()) co_return ExportChunk{MakeBytes(""), range};

    Result<ExportChunk> chunk = co_await ReadInterval(pin, range, pair_id);
    if (chunk.ok()) {
      // A replica serves the right versions only for as long as the pin lasts.
      BUFTREE_CO_RETURN_NOT_OK((co_await FindExport(export_id)).status());
      chunk->remaining_range.upper = range.upper;
      co_return chunk;
    }
    if (GetReason(chunk.status()) == ErrorReason::kGatewayCutOff) co_return chunk;
    co_await Sleep(rpc_.runtime(), kRetryDelay);
    // A replica that is busy, or is still applying the pinned batches, is no failure.
    if (IsRefusal(chunk.status())) {
      BUFTREE_CO_RETURN_NOT_OK(co_await RefreshOutdatedState(kMaxStateAgeAfterRefusal));
      co_return ExportChunk{MakeBytes(""), range};
    }
    if (rpc_.runtime().GetTime() > deadline) {
      const bool is_cut_off = chunk.status().IsIOError() && !HasUnreachableKeys(state_, range);
      const Status error =
          MakeRefusal(is_cut_off ? kCutOffFromNodesMessage : "",
                      "no replica of an exported range can be read: ", chunk.status().message());
      co_return is_cut_off ? AttachReason(ErrorReason::kGatewayCutOff, error) : error;
    }
  }
}

Task<Status> Exporter::RefreshOutdatedState(Duration max_age) {
  const Time now = rpc_.runtime().GetTime();
  if (std::exchange(seen_index_, state_.cluster.index()) != state_.cluster.index()) {
    seen_index_time_ = now;
  }
  if (now - seen_index_time_ <= max_age) co_return Status::OK();
  co_return co_await link_.Refresh();
}

Task<Result<ExportChunk>> Exporter::ReadInterval(wire::ExportRecord pin, KeyRange range,
                                                 uint64_t pair_id) {
  const uint32_t layout_id = state_.FindLayoutId(pin.end_stamp());
  const std::shared_ptr<const Layout> layout = state_.GetLayout(layout_id);
  const Layout::Interval interval = layout->SplitRange(range).front();
  const std::optional<uint64_t> round = state_.GetReadyRound(layout_id, interval.range);
  if (!round) {
    if (HasUnreachableKeys(state_, interval.range)) {
      co_return Status::IOError("it is being copied, and its replicas are down or damaged");
    }
    const uint32_t copy_count = state_.cluster.replication_factor();
    if (state_.ChooseNodes({}, 0).size() < copy_count) {
      co_return Status::ExecutionError("it is being copied, which needs nodes on ", copy_count,
                                       " hosts");
    }
    // The copy needs further rounds. No replica has applied `min_round`, so each one refuses, and
    // says whether its rounds are blocked.
    const Snapshot future_snapshot{.min_round = std::numeric_limits<uint64_t>::max()};
    const auto probe =
        co_await ReadStoredRange(rpc_, state_, future_snapshot, interval.GetStoredRanges().front(),
                                 ScaleDataBytes(kChunkBytes));
    if (probe.status().IsExecutionError()) co_return probe;
    co_return MakeRefusal("the range is being copied");
  }
  Snapshot snapshot{pin.end_stamp(), *round};
  if (interval.striping == nullptr) {
    snapshot.last_layout_id = state_.cluster.last_layout_id();
    co_return co_await ReadUnstripedRange(snapshot, interval.range);
  }

  BUFTREE_CO_ASSIGN(const auto merge, AcquireMerge(pin, interval, pair_id));
  Result<ExportChunk> chunk =
      co_await merge->merger->ReadChunk(snapshot, ScaleDataBytes(kChunkBytes));
  merge->idle_since = rpc_.runtime().GetTime();
  if (merge->merger->remaining_range().IsEmpty()) merges_.erase(merge);
  co_return chunk;
}

Task<Result<ExportChunk>> Exporter::ReadUnstripedRange(Snapshot snapshot, KeyRange range) {
  NodeProber& prober = link_.prober();
  std::vector<NodeId> nodes =
      GetCompleteNodes(state_.directory->GetShard(state_.directory->FindShard(range.lower)));
  std::erase_if(nodes, [&](NodeId node) { return state_.IsDown(node); });
  // A read that waits holds memory of this gateway, for which other calls wait in turn.
  if (!nodes.empty() &&
      std::ranges::all_of(nodes, [&](NodeId node) { return prober.IsUnreachable(node); })) {
    co_return AttachReason(
        ErrorReason::kGatewayCutOff,
        MakeRefusal(kCutOffFromNodesMessage, "no replica of an exported range answers it"));
  }
  const Time start_time = rpc_.runtime().GetTime();
  const std::optional<NodeId> replica = co_await router_.ChooseReplica(range);
  auto chunk =
      co_await ReadStoredRange(rpc_, state_, snapshot, range, ScaleDataBytes(kChunkBytes), replica);
  if (chunk.status().IsIOError()) {
    for (const NodeId node : nodes) prober.StartProbing(node, start_time);
  }
  co_return chunk;
}

Result<std::list<Exporter::Merge>::iterator> Exporter::AcquireMerge(
    const wire::ExportRecord& pin, const Layout::Interval& interval, uint64_t pair_id) {
  const auto existing = std::ranges::find_if(merges_, [&](const Merge& merge) {
    return merge.idle_since && merge.export_id == pin.id() && merge.pair_id == pair_id &&
           merge.striping_id == interval.striping->id() &&
           merge.merger->remaining_range() == interval.range;
  });
  if (existing != merges_.end()) {
    existing->idle_since.reset();
    return existing;
  }
  const auto add_merge = [&](size_t memory_bytes) {
    return merges_.insert(merges_.end(), {pin.id(), pin.owner(), interval.striping->id(), pair_id,
                                          std::make_shared<StripeMerger>(rpc_, state_, scope_,
                                                                         interval, memory_bytes)});
  };
  if (pair_id != 0) {
    // Readers that each held one merge while they waited for the other would block each other.
    std::erase_if(merges_, [&](const Merge& merge) {
      return merge.idle_since && merge.export_id == pin.id() && merge.pair_id == pair_id;
    });
    const auto partner = std::ranges::find(merges_, pair_id, &Merge::pair_id);
    if (partner != merges_.end()) return add_merge(partner->merger->memory_bytes());
  }
  const size_t capacity_bytes =
      ScaleDataBytes(link_.options().process.memory_bytes) / kMergeMemoryDivisor;
  const size_t merge_count = pair_id != 0 ? 2 : 1;
  const size_t reserved_bytes = std::min(
      merge_count * ScaleDataBytes(kMergeBytesPerStripe) * interval.striping->stripe_count(),
      capacity_bytes / 2);
  const auto has_capacity = [&] {
    return CountMergeBytes(std::nullopt) + reserved_bytes <= capacity_bytes;
  };
  if (!has_capacity()) RemoveMerges(kContendedMergeLifetime);
  // Between two reads, a merge gives way to an owner that would still have less memory.
  const size_t own_bytes = CountMergeBytes(pin.owner()) + reserved_bytes;
  for (auto merge = merges_.begin(); merge != merges_.end() && !has_capacity();) {
    const bool is_evicted = merge->idle_since && CountMergeBytes(merge->owner) > own_bytes;
    merge = is_evicted ? merges_.erase(merge) : std::next(merge);
  }
  if (!has_capacity()) return MakeRefusal("the gateway is merging too many striped ranges");
  return add_merge(reserved_bytes / merge_count);
}

size_t Exporter::CountMergeBytes(std::optional<uint64_t> owner) const {
  size_t byte_count = 0;
  std::set<uint64_t> pair_ids;
  for (const Merge& merge : merges_) {
    if (owner && merge.owner != *owner) continue;
    if (merge.pair_id == 0) {
      byte_count += merge.merger->memory_bytes();
    } else if (pair_ids.insert(merge.pair_id).second) {
      byte_count += 2 * merge.merger->memory_bytes();
    }
  }
  return byte_count;
}

void Exporter::RemoveMerges(Duration idle_time) {
  std::erase_if(merges_, [&](const Merge& merge) {
    return merge.idle_since && rpc_.runtime().GetTime() - *merge.idle_since > idle_time;
  });
}

Task<> Exporter::RemoveIdleMerges() {
  while (true) {
    co_await Sleep(rpc_.runtime(), kMergeLifetime);
    RemoveMerges(kMergeLifetime);
  }
}

Task<Status> Exporter::EndExport(uint64_t export_id) {
  wire::ClientRequest request;
  request.set_end_export(export_id);
  co_return (co_await link_.Execute(std::move(request))).status();
}

}  // namespace buftree
