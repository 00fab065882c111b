#pragma once

#include <chrono>
#include <cstdint>
#include <functional>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "base/key_range.h"
#include "base/runtime.h"
#include "base/status.h"
#include "control/commands.pb.h"
#include "control/control_state.h"
#include "control/lost_results.h"
#include "control/session_transitions.h"

// The rules of the control log, as deterministic functions without I/O. Every coordinator applies
// them to the same entries, and replay stored ones, so a change must leave the effect of every
// entry of an earlier kControlFormatVersion as it is.

namespace buftree {

// Applies the entry after `state.cluster.index()` and returns the outcome of each command. Leaves
// `state` unchanged if the entry cannot be parsed.
Result<std::vector<wire::Outcome>> ApplyEntry(ControlState& state, std::string_view entry);

// membership_transitions.cc

Status RegisterNode(ControlState& state, const wire::RegisterNode& command);
void SetNodeState(ControlState& state, const wire::SetNodeState& command);
Status SetNodeMode(ControlState& state, const wire::SetNodeMode& command);
void ReplaceHolder(ControlState& state, NodeId node);
Status RegisterGateway(ControlState& state, const wire::RegisterGateway& command);
void ExpireGateway(ControlState& state, const wire::ExpireGateway& command);
void ReleaseRequests(ControlState& state, const wire::ReleaseRequests& command);

// shard_transitions.cc

// Edits the directory version of the next round, and chooses the edited shards' query nodes. If
// `edit` takes a complete copy from a node that is up, the queries that it was sent after
// `delivered_round` are repeated.
void EditShards(ControlState& state, const RangeSet& ranges,
                const std::function<void(wire::Shard&)>& edit, uint64_t delivered_round = 0);
void StartBackfill(const ControlState& state, wire::Replica& replica);
void MarkComplete(wire::Replica& replica);
// Stops counting on the node's copy of `shard`: it is backfilled again, or removed if retiring.
void DiscardReplica(const ControlState& state, wire::Shard& shard, NodeId node);
// Returns whether `node` may get a replica that it does not have. A drained node stays empty.
bool AcceptsNewReplicas(const ControlState& state, NodeId node);
bool IsValidReplicaSet(const ControlState& state, std::span<const NodeId> nodes);
void SetReplicas(ControlState& state, const wire::SetReplicas& command);
void CompleteBackfill(ControlState& state, const wire::CompleteBackfill& command);
void SetBackfillSuspension(ControlState& state, const wire::SetBackfillSuspension& command);
void ReportDamage(ControlState& state, const wire::ReportDamage& command);
bool CanRemoveReplica(const ControlState& state, const wire::Shard& shard, NodeId node,
                      uint64_t delivered_round);
void RemoveRetiredReplicas(ControlState& state, const wire::RemoveRetiredReplicas& command);

// layout_transitions.cc

void ChangeLayout(ControlState& state, const wire::ChangeLayout& command);
Status CommitCopy(ControlState& state, uint64_t upload_id, const wire::CommitCopy& command);
// Returns the stamp that the horizon must not pass because copies are under way.
uint64_t GetLayoutHorizon(const ControlState& state);
// Drops the data of the layouts that nothing reads any more.
void SettleLayoutChanges(ControlState& state);
void RemoveStripings(ControlState& state, uint32_t table_id);

// commit_transitions.cc

inline constexpr std::string_view kLowDiskSpaceMessage =
    "a node is low on disk space; only batches without inserts are accepted";

// Why a node refuses a segment of deletes or queries.
inline constexpr std::string_view kReserveUsedMessage =
    "has no disk space for this batch until earlier deletes have freed some; retry later, send "
    "smaller batches, confirm results, end exports, or drop a table";

using Holders = google::protobuf::RepeatedPtrField<wire::CommitBatch::Holder>;
using Segments = google::protobuf::RepeatedPtrField<wire::SegmentRecord>;

// Returns a refusal unless every holder of `segments` still counts as a copy. Repairs and draining
// know only committed segments, so this check is all that protects those of an open upload.
Status CheckHolders(const ControlState& state, const Holders& holders, const Segments& segments);
// Returns the sequence number of `command`, which has passed all checks.
uint64_t AppendBatch(ControlState& state, uint64_t upload_id, const wire::CommitBatch& command);
wire::Outcome CommitBatch(ControlState& state, uint64_t upload_id,
                          const wire::CommitBatch& command);
Status AbortBatch(ControlState& state, const wire::BatchId& id);

// token_transitions.cc

// Also releases what an owner holds if the gateway has removed it and no live gateway accepts it.
void SetTokenOwners(ControlState& state, const wire::TokenOwners& command);
// Does the same for the earlier removals, after a gateway has expired.
void ReleaseRevokedOwners(ControlState& state);

// table_transitions.cc

// A read renews its pin only if the last renewal is older than this, so the expiry adds it.
inline constexpr Duration kExportRenewalAge = std::chrono::seconds(60);

// Returns Invalid if the table may not take `added_bytes` more for its name and schema.
Status CheckSchemaQuota(const ControlState& state, const std::string& table_name,
                        size_t added_bytes);
Status CreateTable(ControlState& state, const wire::TableRecord& command);
Status DropTable(ControlState& state, const std::string& name);
// Entries before version 3 recorded neither creations nor drops. If one of them dropped a table,
// gives each table the lowest first_sequence that is certain to describe it. Idempotent.
void DeriveFirstSequences(ControlState& state);
Status MakeMissingTableError(const std::string& name);
// Returns a pin of `table`, without an id, by default as of the latest sequence number. One that
// the history no longer has is available while a named snapshot has it.
Result<wire::ExportRecord> MakePin(const ControlState& state, const wire::TableRecord& table,
                                   std::optional<uint64_t> requested_sequence);
wire::Outcome BeginExport(ControlState& state, uint64_t export_id,
                          const wire::BeginExport& command);
void EndExport(ControlState& state, uint64_t export_id);
// Forgets unused exports and old history.
void ExpireSnapshots(ControlState& state, uint64_t history_retention);

// result_transitions.cc

// Returns an error that says why `sequence` has no results to fetch.
Status CheckOpenResults(const ControlState& state, uint64_t sequence);
Status CheckSubscribe(const ControlState& state, const wire::Subscribe& command);
Status Subscribe(ControlState& state, const wire::Subscribe& command);
// Returns the stored keys that the batch's queries may read.
RangeSet GetQueriedRanges(const ControlState& state, const wire::BatchRecord& batch);
void CloseResults(ControlState& state, uint64_t sequence);
// Tells the nodes to drop the queries of `batch`, whose results are being closed.
void CancelQueries(ControlState& state, const wire::BatchRecord& batch);
void ForgetCancelledQueries(ControlState& state, const wire::RecordProgress& progress);
// Releases only what the entries up to `revision` have pinned.
wire::Outcome ReleasePins(ControlState& state, const wire::ReleasePins& command, uint64_t revision);
// Fails the results, exports and snapshots that read a range below its stamp, and refuses new pins
// of the sequence numbers that do. If that includes the latest one, an empty batch follows it.
void InvalidatePins(ControlState& state, const wire::RangeStamps& min_read_stamps);
// Has the incomplete subscriptions' queries for `ranges` routed again, because their answers may
// have been lost.
void RepeatQueries(ControlState& state, const RangeSet& ranges,
                   std::optional<uint64_t> stream_id = std::nullopt);
// The same for only the subscriptions and keys that `lost` includes.
void RepeatQueries(ControlState& state, const LostResults& lost);
// Moves the unreachable keys of the pass in progress, which no node would take, to the pending set.
void DeferUnreachableRanges(ControlState& state, const wire::BatchRecord& batch,
                            wire::Subscription& subscription);
void ReportLostQueries(ControlState& state, const wire::ReportLostQueries& command);
void ExcludeRanges(ControlState& state, const wire::ExcludeRanges& command);
void CompleteSubscriptions(ControlState& state, const wire::RecordProgress& progress);
void ExpireResults(ControlState& state, uint64_t result_retention);

// round_transitions.cc

// Returns the packed bytes of the queries that PlanRound could route now for the first time.
// Repetitions after a failure do not count, so that they do not hold commits back.
uint64_t CountNewQueryBytes(const ControlState& state);
bool HasWorkToPlan(const ControlState& state);
void PlanRound(ControlState& state, const wire::PlanRound& command);
void RecordProgress(ControlState& state, const wire::RecordProgress& progress);

}  // namespace buftree
