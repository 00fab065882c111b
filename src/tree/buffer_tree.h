#pragma once

#include <cstddef>
#include <cstdint>
#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "base/bytes.h"
#include "base/key_range.h"
#include "base/runtime.h"
#include "base/status.h"
#include "base/task.h"
#include "block/entry.h"
#include "block/range_tombstone.h"
#include "io/file_system.h"
#include "pushdown/pushdown.h"
#include "tree/horizon.h"
#include "tree/purge_step.h"
#include "tree/queries/query_suspension_policy.h"

namespace buftree {

struct TreeOptions {
  // Covers everything that the tree allocates: buffers, merges, sweeps, scans and indexes.
  size_t memory_bytes = 128 * kMiB;
  // The disk's caps in each direction; 0 means no cap. They set the I/O size and the fan-out.
  uint64_t disk_bytes_per_second = 0;
  uint64_t disk_requests_per_second = 0;
  // While merges compete for the disk, sweeps are paced to answer each query within this time.
  Duration result_deadline = std::chrono::seconds(60);
  // Updates and checkpoint state become durable within about this time without a request. While
  // updates arrive, a tree with much memory and data takes up to 4 times as long.
  Duration flush_interval = std::chrono::seconds(30);
  // Every stored block and the manifest are verified about once per interval.
  Duration scrub_interval = std::chrono::hours(24);
  // The number of merges and passes of the sweep that may run at once; at least 2 are used.
  size_t thread_count = 1;
  // The disk space that is kept for the commits that free space; see CommitReserve. If it is
  // not 0, a state without updates also becomes durable on a full disk; see StateFile.
  uint64_t commit_reserve_bytes = 0;
  // If set, it is awaited between choosing what becomes durable next and making that durable.
  std::function<Task<>()> commit_barrier;
};

// Result rows for one stream, as packed kResult and kLimitedResult entries in any order. At most
// about 1 MiB, or one row.
struct ResultChunk {
  uint64_t stream_id = 0;
  std::string packed;
  // If set, `packed` has the stream's suspended queries instead, for ResumeQueries.
  bool holds_queries = false;
};

// Describes queries that should be answered ahead of the sweep.
struct UrgentRequest {
  uint64_t id = 0;
  uint64_t round = 0;
  uint64_t stream_id = 0;
  // The time that is left for the results. Without it, they are served if that is cheap.
  std::optional<Duration> timeout;
};

struct UrgentResults {
  ResultChunk rows;  // May be empty.
  // The id of the request that these rows complete.
  std::optional<uint64_t> answered_id;
};

// Includes the stamps of some queries of one stream that wait for damaged keys.
struct BlockedStamps {
  uint64_t stream_id = 0;
  Stamp first_stamp = 0;
  Stamp last_stamp = 0;
  uint64_t min_round = 0;
};

struct ScanRequest {
  KeyRange range;
  // Only versions with a lower stamp are read.
  Stamp end_stamp = 0;
  // False: the newest such version of each key, unless it is a tombstone; for exports.
  // True: every such version that is stored, tombstones included; for backfill. Versions of which
  // no reader can tell the stamp may have another one. A patch is returned as the version that it
  // produces, unless its key has only patches below it.
  bool includes_history = false;
  // Versions of the key `range.lower` with this stamp or a higher one are skipped.
  std::optional<Stamp> resume_stamp;
  // Restores a missing copy. Such scans have their own memory and share of the disk, and the tree
  // postpones its optional work for them.
  bool is_repair = false;
  // If set, a history is no larger than what is stored, and serves only the readers from this stamp
  // on. Patches from this stamp on stay patches. Below it, a key has only its newest version.
  std::optional<Stamp> min_read_stamp;
};

struct ScanChunk {
  std::string packed;  // In entry order. May be empty.
  bool is_last = false;
};

// A cursor that keeps its read-ahead between chunks. May be destroyed at any time when no read is
// in progress.
class TreeScan {
 public:
  virtual ~TreeScan() = default;

  // Reads about `byte_limit` bytes, and calls `completion` from a later event loop callback. Fails
  // if part of the remaining range has been dropped or is damaged. One read at a time.
  virtual void ReadChunk(size_t byte_limit,
                         std::move_only_function<void(Result<ScanChunk>)> completion) = 0;
};

// Events since the tree was opened. A merge past the horizon keeps its inputs as a generation.
struct GenerationCounts {
  uint64_t created_count = 0;
  uint64_t read_count = 0;      // Passes, merges and scan readers that needed one.
  uint64_t restored_count = 0;  // Merges that were undone for lack of space.
  // The same two events for frozen snapshots; see BufferTree::ReleaseStamps.
  uint64_t frozen_count = 0;
  uint64_t frozen_read_count = 0;
};

// What sets the pace of updates and of the sweep. The waits are totals since the tree was opened.
struct PacingStatistics {
  // The updates per second that the tree takes, if it has a merge debt.
  std::optional<double> merge_limit;
  // The updates per second at which the sweep keeps its deadline, if it is near that. The tree
  // takes more, because holding updates back would also delay the queries that follow them.
  std::optional<double> sweep_limit;
  // Since the tree was opened, without copies.
  uint64_t update_count = 0;
  // The time in which passes ran during the sweep's latest cycle.
  Duration cycle_duration{0};
  // The speed of that cycle's dense passes, or 0 if they took a small part of the deadline.
  uint64_t swept_bytes_per_second = 0;
  // The stored bytes of the keys that the sweep reads.
  uint64_t swept_bytes = 0;
  // The stored bytes of the slices with so many tombstones that merging them frees space.
  uint64_t tombstone_bytes = 0;
  Duration credit_wait{0};
  // Passes waited for their results to be taken.
  Duration result_wait{0};
};

struct TreeStatistics {
  uint64_t disk_bytes = 0;      // Space that the tree's files occupy.
  uint64_t leaf_bytes = 0;      // Compressed bytes in leaves.
  uint64_t buffered_bytes = 0;  // Compressed bytes in on-disk buffers.
  uint64_t retained_bytes = 0;  // Compressed bytes in previous generations and frozen snapshots.
  uint64_t cached_bytes = 0;    // Copies of extents in spare memory.
  // Stored bytes that remain to be verified after damage at the start or in several extents.
  uint64_t unverified_bytes = 0;
  // The latest commit had no space in the manifest, so only a state without updates is durable.
  bool is_manifest_full = false;
  GenerationCounts generation_counts;
  uint64_t waiting_query_count = 0;
  uint64_t answered_urgent_count = 0;  // Urgent requests that did not wait for the sweep.
  uint64_t height = 0;                 // Levels, including the root and the leaves.
  // Outstanding merge work as a fraction of the amount at which updates are blocked.
  double merge_debt = 0;
  PacingStatistics pacing;
};

// One node's buffer tree: a multi-version ordered map that answers queries in batches.
//
// The tree is a set of (key, stamp) versions. Updates may arrive in any stamp order, and adding a
// version again has no effect. It starts its own flushes, merges and sweeps through the runtime.
// All methods run on the event loop and none blocks. A full disk delays work until space returns;
// any other write error ends the process through Runtime::Crash.
class BufferTree {
 public:
  // Recovers the tree from the files whose names start with "tree-", or creates an empty one.
  // Blocks. Returns a corruption error, and deletes nothing, if the metadata is unreadable. If the
  // data file is truncated or outdated, the tree starts with damaged ranges.
  // `on_change` runs on the event loop whenever the result of a getter may have changed.
  static Result<std::unique_ptr<BufferTree>> Open(Runtime& runtime, FileSystem& file_system,
                                                  const TreeOptions& options,
                                                  std::function<void()> on_change);

  virtual ~BufferTree() = default;

  // Updates.

  // From the next tick on, uses `byte_count` less than memory_bytes: first for its cache, then for
  // updates and new passes, which keep half of their shares.
  virtual void SetLentBytes(size_t byte_count) = 0;

  // False is backpressure: memory is full, or merges are too far behind.
  virtual bool CanAddUpdates() const = 0;

  // Copies packed kInsert, kUpdate and kDelete entries, which are in entry order.
  // REQUIRES: CanAddUpdates(); `packed` is at most 1/32 of memory_bytes, or one entry.
  virtual void AddUpdates(std::string_view packed) = 0;

  // Each acts as a kDelete update of all its keys, also of those whose older versions are added
  // later. A history scan returns it as such, but only for the keys that have an older version.
  // They stay in memory until a leaf merge has applied them, which waits for the horizon or the
  // stamp of SetCompleteStamp.
  virtual void AddRangeTombstones(std::vector<RangeTombstone> tombstones) = 0;
  // Whether they have used up their share of the memory. Further ones are still accepted.
  virtual bool ExceedsTombstoneMemory() const = 0;
  // Returns whether `range` has one below `end_stamp`.
  virtual bool HasRangeTombstones(const KeyRange& range, Stamp end_stamp) const = 0;

  // As AddUpdates for a backfill, whose entries do not count toward the rates of PacingStatistics.
  virtual void AddCopies(std::string_view packed) = 0;

  // Removes every version and every waiting query in `range`, as a metadata edit. Versions that
  // are added later are unaffected. Clears the damage in `range`. The drop, and every later change,
  // becomes durable only after a flush that no further such drop has overlapped.
  virtual void DropRange(const KeyRange& range) = 0;

  // As DropRange, but may become durable with any earlier checkpoint state, so it delays no commit.
  virtual void DropObsoleteRange(const KeyRange& range) = 0;

  // As DropRange, but the versions on disk keep their pages, also across recovery and later drops,
  // until they are released. Nothing reads them. Versions in memory stay in the tree. Generations
  // and frozen snapshots are not kept, so they serve only the readers from GetMergedHorizon() on.
  virtual void QuarantineRange(const KeyRange& range) = 0;
  virtual void ReleaseSetAsideVersions(const KeyRange& range) = 0;
  // Adds them to the tree again, and has them verified. They may revive records whose tombstones
  // have been purged. REQUIRES: `range` is within the `incomplete_ranges` of SetCompleteStamp.
  virtual void RestoreSetAsideVersions(const KeyRange& range) = 0;
  virtual bool HasSetAsideVersions() const = 0;
  virtual uint64_t EstimateSetAsideBytes(const KeyRange& range) const = 0;

  // Permits merges to discard what no reader with a stamp of at least `horizon` can see, and to
  // replace lower stamps with 0. A lower value than in an earlier call is ignored, also across
  // recovery.
  // REQUIRES: versions below `horizon` are added later only by a backfill, which copies a history
  // scan into a dropped range, newest version of each key first, and may repeat or restart it. The
  // horizon does not exceed that scan's end_stamp until the copy is complete, nor its
  // min_read_stamp while it runs. Without that, the backfill omits a version if the horizon has
  // passed a newer one that an earlier call added.
  virtual void AdvanceHorizon(const Horizon& horizon) = 0;
  void AdvanceHorizon(Stamp stamp) { AdvanceHorizon(Horizon(stamp)); }

  // Permits merges past the horizon, up to `stamp`. They keep their inputs until the horizon
  // passes, so no result changes. Each call replaces the previous one, DropRange adds to
  // `incomplete_ranges`, and recovery resets `stamp` to 0.
  // REQUIRES: outside `incomplete_ranges`, no version below `stamp` is added later, even after
  // recovery, unless its key is dropped first. A version with stamp 0 may be added to a key that
  // has had no version below `stamp` since it was dropped.
  virtual void SetCompleteStamp(Stamp stamp, RangeSet incomplete_ranges) = 0;

  // Lets the horizon cross `gaps`, which ascend for each key. Once the versions in a gap are worth
  // it, the readers below it get a frozen snapshot of their keys, and merges ignore them from then
  // on. AdvanceHorizon or a gap releases the snapshot. A drop returns the horizon of its keys to
  // those readers.
  // REQUIRES: but for lower readers, AdvanceHorizon could take the end of each gap. Outside the
  // `incomplete_ranges` of SetCompleteStamp, all versions below that end are durable.
  virtual void ReleaseStamps(const std::vector<PinGap>& gaps) = 0;

  // Returns once the data file holds no version of `ranges` that another one below `end_stamp` has
  // deleted or replaced. It rewrites their leaves, and updates `step` meanwhile.
  // REQUIRES: `ranges` are whole tables, and later backfills bring no such version.
  virtual Task<> PurgeVersions(RangeSet ranges, Stamp end_stamp, PurgeStep& step) = 0;

  // Durability.

  // Records opaque `state` that describes all updates and drops so far. It becomes durable
  // atomically with them, or together with later ones.
  virtual void SetCheckpointState(std::string state) = 0;

  // Makes the latest checkpoint state durable without waiting for flush_interval.
  virtual void RequestCheckpoint() = 0;

  // Returns the latest durable checkpoint state; empty for a new tree.
  virtual const std::string& GetDurableState() const = 0;

  // Queries. They are not durable.

  virtual bool CanAddQueries() const = 0;

  // Replaces the pushdowns. A stream's results are then filtered, and with aggregates they are the
  // entries of pushdown/aggregate_entries.h. REQUIRES: a stream's pushdown is set before its
  // queries are added, and stays while their results are needed.
  virtual void SetPushdowns(PushdownMap pushdowns) = 0;

  // Copies packed kLookup, kRange and kRangePiece entries, in any order. Each is answered with the
  // versions below its own stamp. A range with a limit may return extra rows, but never omits one
  // of its first `limit` rows. `age` is how much of the result deadline has passed. REQUIRES:
  // CanAddQueries(); the size limit of AddUpdates; every update below the queries' stamps has been
  // added; `round` is at least that of earlier calls.
  virtual void AddQueries(uint64_t round, uint64_t stream_id, std::string_view packed,
                          Duration age = {}) = 0;
  // Records that a result, of which `age` of the deadline has passed, waits for `round` on every
  // node. The sweep then pauses only as far as that allows, until it has answered the round.
  // REQUIRES: `round` is at least that of earlier calls.
  virtual void SetRoundAge(uint64_t round, Duration age) = 0;

  // Takes queries as AddQueries does, and answers them by sparse passes of their own. Returns
  // false, and takes nothing, if those would exceed their share of the disk. A request that meets
  // damage, or costs far more than was estimated, is left to the sweep and has no `answered_id`.
  // REQUIRES: every update of the queried keys below the queries' stamps has been added.
  virtual bool AddUrgentQueries(const UrgentRequest& request, std::string_view packed) = 0;
  virtual std::optional<UrgentResults> TakeUrgentResults() = 0;

  // Replaces the filter, which applies to each query when the sweep reaches it, and to running
  // ranges within a chunk of results. The urgent requests that it matches are left to the sweep.
  virtual void SetQuerySuspensionPolicy(QuerySuspensionPolicy filter) = 0;

  // Adds suspended queries again, as part of `round` and restricted to `ranges`. They return the
  // rows that they have not returned before. REQUIRES: CanAddQueries().
  virtual void ResumeQueries(uint64_t round, std::string_view packed, const RangeSet& ranges) = 0;

  // Forgets all waiting queries and all results that have not been taken.
  virtual void DiscardQueries() = 0;

  // Sweeps pause while too many results wait to be taken. Queries whose stamps have been released
  // return no rows, or any rows if a neighboring key can still be read at those stamps.
  virtual std::optional<ResultChunk> TakeResults() = 0;

  // Returns the lowest round with a query that is unanswered or has results that were not taken,
  // apart from the queries that ListBlockedQueries covers.
  virtual std::optional<uint64_t> GetOldestUnansweredRound() const = 0;
  // Covers the queries that wait for damaged keys, with a few elements per stream.
  virtual std::vector<BlockedStamps> ListBlockedQueries() const = 0;
  // Returns whether the sweep has waited for a spill of queries for StallTimer::kTimeout.
  virtual bool IsStalledBySpill() const = 0;

  // Increases whenever spilled queries are unreadable. They are lost, and their round stays
  // unanswered until DiscardQueries, or until ReleaseLostQueries is called with the current count.
  virtual uint64_t GetQueryLossCount() const = 0;
  virtual void ReleaseLostQueries(uint64_t loss_count) = 0;

  // Scans. Any number may be open; they share a part of the memory budget.

  // Reads fail once the horizon of a remaining key exceeds `end_stamp`, unless the scan has no
  // history and a frozen snapshot serves it.
  virtual std::unique_ptr<TreeScan> OpenScan(ScanRequest request) = 0;

  // Blocks that 0.1.0 or 0.2.0 wrote may be outdated, although they pass every verification. The
  // queries of their keys wait, as for damage, until those are marked or dropped; scans do not.
  virtual const RangeSet& GetUncomparedRanges() const = 0;
  // Becomes durable within about flush_interval, or at once for the last range.
  virtual void MarkCompared(const KeyRange& range) = 0;
  // Becomes durable no later than the next checkpoint state. REQUIRES: the tree has no queries.
  virtual void MarkUncompared(const RangeSet& ranges) = 0;

  // Inspection.

  // Every stamp from the returned ones on can be read.
  virtual const Horizon& GetHorizon() const = 0;
  // The same for the readers that need no generation.
  virtual Horizon GetMergedHorizon() const = 0;

  // Returns the keys of blocks that are unreadable or failed verification. Queries that need them
  // stay unanswered and merges avoid them until DropRange covers them or they are readable again;
  // all other work continues.
  virtual const RangeSet& GetDamagedRanges() const = 0;
  // Counts how often the scrub has found the manifest damaged, which is then written again.
  virtual uint64_t GetManifestDamageCount() const = 0;

  // Estimates the compressed bytes in `range`, on disk and in memory, from metadata.
  virtual uint64_t EstimateBytes(const KeyRange& range) const = 0;

  // Returns a short key strictly inside `range` with about `prefix_bytes` of its bytes before it.
  virtual std::optional<std::string> FindSplitKey(const KeyRange& range,
                                                  uint64_t prefix_bytes) const = 0;

  virtual TreeStatistics GetStatistics() const = 0;
};

}  // namespace buftree
