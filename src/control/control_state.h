#pragma once

#include <cstdint>
#include <deque>
#include <limits>
#include <map>
#include <memory>
#include <optional>
#include <set>
#include <span>
#include <string>
#include <string_view>
#include <unordered_map>
#include <utility>
#include <vector>

#include "base/status.h"
#include "control/commands.pb.h"
#include "control/directory.h"
#include "control/layout.h"
#include "control/lost_results.h"
#include "control/quotas.h"
#include "control/range_pool.h"
#include "control/state.pb.h"
#include "log/segment_log.h"

namespace buftree {

// The version of control log entries and snapshots, and of the rules that apply them.
// An entry is always applied by the rules of its own version.
constexpr uint32_t kControlFormatVersion = 9;

// Returns an error unless this build can read an entry or snapshot of `version`.
Status CheckControlFormatVersion(uint32_t version);

// A request id is a gateway's incarnation above this many counter bits.
constexpr int kRequestCounterBits = 36;

// A copy's key in ControlState::batches is its number plus this.
constexpr uint64_t kCopySequenceBase = uint64_t{1} << 62;

constexpr int kMaxRoundItems = 4096;

inline uint64_t GetItemId(uint64_t round, uint32_t item_index) {
  return (round * kMaxRoundItems) + item_index;
}
inline uint64_t GetItemRound(uint64_t item_id) { return item_id / kMaxRoundItems; }

struct Round {
  wire::RoundPlan plan;
  std::shared_ptr<const Directory> directory;
  // The sets that its items name.
  RangePool range_pool;
};

// The result of applying the control log up to `cluster.index()`. Every coordinator holds a copy,
// and every other process a view (control/view.h). Only entries change it, so pointers into it are
// valid until the next entry is applied: never keep one across a suspension.
struct ControlState {
  ControlState();

  static Result<ControlState> ParseSnapshot(std::string_view snapshot);
  std::string SerializeSnapshot() const;

  wire::LogPosition GetPosition() const;
  // Returns the index that the last entry has in the control store.
  uint64_t GetStoreIndex() const { return cluster.index() - cluster.store_offset(); }
  // Returns false if the log up to this state lacks `position`.
  bool ContainsPosition(const wire::LogPosition& position) const;

  // These return null if there is no such record.
  const wire::NodeRecord* FindNode(NodeId node) const;
  const wire::TableRecord* FindTable(uint32_t table_id) const;
  const wire::BatchRecord* FindBatch(uint64_t sequence) const;
  const wire::Subscription* FindSubscription(uint64_t sequence, uint64_t stream_id) const;
  const wire::MovedStream* FindMovedStream(uint64_t stream_id) const;
  // Returns the gateway that issued `request_id`, unless it has expired or restarted. For a moved
  // stream, returns the gateway that serves it.
  const wire::GatewayRecord* FindGateway(uint64_t request_id) const;
  std::shared_ptr<const Round> FindRound(uint64_t number) const;

  // Returns the serialized Pushdown of the subscription's stream; empty if it takes all rows.
  std::string_view GetPushdown(const wire::Subscription& subscription) const;

  bool IsUp(NodeId node) const;
  bool IsDown(NodeId node) const;
  // Returns whether `node` is short of CPU time; see ClusterRecord.starved_nodes.
  bool IsStarved(NodeId node) const;
  // Returns whether `node` is neither down nor draining.
  bool IsActiveAndNotDown(NodeId node) const;
  // Returns whether `node` is up and not draining.
  bool CanTakeData(NodeId node) const { return IsUp(node) && IsActiveAndNotDown(node); }
  // Returns whether `node` shares a host with one of `others`.
  bool SharesHost(NodeId node, std::span<const NodeId> others) const;
  // Returns `chosen`, extended to replication_factor nodes on different hosts if possible. Takes
  // nodes that can take data in id order, starting at an offset that `seed` selects.
  std::vector<NodeId> ChooseNodes(std::vector<NodeId> chosen, uint64_t seed) const;
  // Counts the copies, as control/copies.h defines them, on the nodes that are not down.
  uint32_t CountMissingCopies(const wire::Shard& shard) const;
  // Returns the addresses of the `node_ids` that are not down.
  std::vector<std::string> GetAddresses(std::span<const NodeId> node_ids) const;

  NodeSpan GetGroup(NodeId node) const;
  // Returns the members of `node`'s routing group that are not down.
  std::vector<NodeId> GetGroupMembers(NodeId node) const;

  // Returns whether the request, upload or stream with this id can never take effect again.
  bool IsFenced(uint64_t request_id) const;
  bool IsSegmentLive(const wire::BatchRecord& batch, const wire::SegmentRecord& segment) const;
  // Returns whether anything still needs the record.
  bool IsBatchLive(const wire::BatchRecord& batch) const;
  // Returns whether `segment` is live and has lasting holders on fewer hosts than it should.
  bool LacksHolders(const wire::BatchRecord& batch, const wire::SegmentRecord& segment) const;
  // Returns whether every query segment of `batch` has a holder that is not down.
  bool CanReadQueries(const wire::BatchRecord& batch) const;
  // Returns whether the nodes can store `update_bytes` more, on top of everything committed.
  bool HasDiskSpace(uint64_t update_bytes) const {
    return cluster.committed_bytes() + update_bytes < cluster.insert_limit_bytes();
  }
  // Returns whether one node might lack space if it got all updates that are not durable, and
  // `update_bytes` more.
  bool MayFillOneDisk(uint64_t update_bytes) const {
    const uint64_t pending_bytes =
        cluster.committed_bytes() - cluster.durable_bytes() + update_bytes;
    return cluster.durable_bytes() + pending_bytes * nodes.size() >= cluster.insert_limit_bytes();
  }
  // Returns the update bytes in the rounds up to `number`, or up to the durable round if later.
  uint64_t GetPlannedBytes(uint64_t number) const;
  // Returns whether the table is small enough to take new splitters from one batch.
  bool IsSmall(const wire::TableRecord& table) const;

  // Returns the layout after the changes up to `layout_id`.
  std::shared_ptr<const Layout> GetLayout(
      uint32_t layout_id = std::numeric_limits<uint32_t>::max()) const;
  // Returns the id of the layout that a reader at `stamp` uses.
  uint32_t FindLayoutId(uint64_t stamp) const;
  // Returns null once the change has settled.
  const wire::LayoutChange* FindLayoutChange(uint32_t layout_id) const;
  wire::LayoutChange* FindLayoutChange(uint32_t layout_id);
  // Returns whether all records that `change` must copy are in rounds.
  bool IsReady(const wire::LayoutChange& change) const;
  // Returns the round after which the layout holds every record of the table keys `range`, or
  // nothing if that round has not been planned.
  std::optional<uint64_t> GetReadyRound(uint32_t layout_id, const KeyRange& range) const;
  // Returns the layout's stored keys that cannot be queried yet.
  RangeSet GetIncompleteRanges(uint32_t layout_id) const;
  // Returns the keys whose queries could not be answered now: table keys, and the stored keys of
  // single stripes. See TouchesKeys.
  RangeSet GetUnreachableKeys(uint32_t table_id) const;

  // The format version of the entry that is being applied. Not part of a snapshot.
  uint32_t entry_version = kControlFormatVersion;
  wire::ClusterRecord cluster;
  std::map<NodeId, wire::NodeRecord> nodes;
  std::map<uint32_t, wire::GatewayRecord> gateways;
  std::map<std::string, wire::TableRecord> tables;
  // The most recent ones, oldest first.
  std::deque<wire::DroppedTable> dropped_tables;
  std::map<std::string, wire::SessionRecord> sessions;
  // By owner. Each vector is ascending and not empty.
  std::map<uint64_t, std::vector<uint64_t>> expired_session_hashes;
  // By gateway id.
  std::map<uint32_t, wire::TokenOwners> token_owners;
  // By sequence number: those with updates that are not durable, or with open results.
  std::map<uint64_t, wire::BatchRecord> batches;
  // By stream id.
  std::map<uint64_t, wire::StreamPushdown> pushdowns;
  // The sets that subscriptions name, and some that they no longer do.
  RangePool range_pool;
  std::map<uint64_t, wire::ExportRecord> exports;
  // Ascending, and ending at the last sequence number. See control/sequence_history.h.
  std::deque<wire::HistoryRecord> history;
  // By request id, until the request is fenced.
  std::map<uint64_t, wire::Outcome> outcomes;
  wire::DiskShares disk_shares;
  // The rounds after the durable one.
  std::deque<std::shared_ptr<const Round>> rounds;
  // The version that the next round will use.
  std::shared_ptr<Directory> directory;
  // The oldest layout that anything still uses, and the later changes in id order.
  Layout settled_layout;
  std::deque<wire::LayoutChange> layout_changes;
  // By the number of `layout_changes` applied.
  mutable std::map<size_t, std::shared_ptr<const Layout>> layout_cache;

  // Derived from the records by RebuildUsage, and kept by the transitions.
  UsageIndex usage;
  TokenCounts token_counts;

  // The keys of `gateways` by incarnation, and of `tables` by id.
  std::unordered_map<uint64_t, uint32_t> gateway_ids_by_incarnation;
  std::unordered_map<uint32_t, std::string> table_names_by_id;

  // Indexes over `batches`, kept by UpdateBatchIndexes.
  std::map<uint64_t, uint64_t> sequences_by_upload;
  std::set<uint64_t> open_sequences;        // With open results.
  std::set<uint64_t> subscribed_sequences;  // With an incomplete subscription.
  std::set<uint64_t> unrouted_sequences;    // With a subscription that needs a pass.
  // `open_sequences` by table id. No set is empty.
  std::map<uint32_t, std::set<uint64_t>> open_sequences_by_table;
  // By stream: the last round and the sequence of its incomplete subscriptions, and of some that
  // have changed since. The round is kUnroutedRound while a subscription needs a pass.
  std::map<uint64_t, std::set<std::pair<uint64_t, uint64_t>>> awaited_rounds;
  static constexpr uint64_t kUnroutedRound = std::numeric_limits<uint64_t>::max();

  // What the last entry has done to batches, apart from committing and planning them.
  struct BatchChanges {
    // It has added a holder or a subscription.
    std::set<uint64_t> rewritten_sequences;
    // It has completed or removed a subscription, or closed the results.
    std::set<uint64_t> result_sequences;
  } changes;
  // Set if the commands of the current entry may have lost results. ApplyEntry has their queries
  // repeated, so it is unset between entries.
  std::optional<LostResults> lost_results;
  LostResults& GetLostResults() { return lost_results ? *lost_results : lost_results.emplace(); }

  // Called after every change to a batch. Erases the batch once nothing needs it.
  void UpdateBatchIndexes(uint64_t sequence);
};

inline bool NeedsPass(const wire::Subscription& subscription) {
  return subscription.pending_set() != 0 || subscription.pass_set() != 0;
}

// REQUIRES: `gateway` has issued `request_id`.
bool HasReleased(const wire::GatewayRecord& gateway, uint64_t request_id);

// Returns whether `blocked` may include a query of `batch` for the stream.
bool HasBlockedQueries(const google::protobuf::RepeatedPtrField<wire::BlockedQueries>& blocked,
                       const wire::BatchRecord& batch, uint64_t stream_id);

inline SegmentId GetSegmentId(const wire::BatchRecord& batch, uint32_t segment_index) {
  return {batch.upload_id(), segment_index};
}

// Returns the packed bytes of the update segments among `segments`.
uint64_t CountUpdateBytes(const google::protobuf::RepeatedPtrField<wire::SegmentRecord>& segments);

Status GetStatus(const wire::Outcome& outcome);
wire::Outcome MakeOutcome(const Status& status);

}  // namespace buftree
