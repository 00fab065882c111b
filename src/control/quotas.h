#pragma once

#include <cstdint>
#include <map>
#include <set>
#include <string>
#include <utility>

#include "control/state.pb.h"

// What each token holds in the control state, and how much it may hold. The quotas decide the
// outcomes of control log entries, so changing a value needs a new kControlFormatVersion.
// docs/security.md states them, and journal/quotas.md has the alternatives.
//
// An owner identifies a token by a hash of its name. Owner 0 is every client of a cluster without
// tokens; it also takes over the sessions of revoked read-write tokens.

namespace buftree {

struct ControlState;

constexpr bool IsReadOnlyOwner(uint64_t owner) { return (owner & 1) != 0; }

struct TokenCounts {
  void AddOwner(uint64_t owner) { ++(IsReadOnlyOwner(owner) ? read_only_count : read_write_count); }

  // Returns the part of `total` that `owner` may use. Read-write tokens divide three quarters
  // equally, and read-only tokens one quarter. A cluster without tokens has all of it.
  uint64_t GetShare(uint64_t total, uint64_t owner) const;

  uint64_t read_write_count = 0;
  uint64_t read_only_count = 0;
};

struct Quotas {
  // For the sessions without a saved batch.
  uint64_t empty_session_bytes = 0;
  // For the other sessions, and the names of the expired ones.
  uint64_t session_bytes = 0;
  uint64_t open_batch_bytes = 0;
  uint64_t subscription_count = 0;
  uint64_t export_count = 0;
  uint64_t pushdown_bytes = 0;
};

Quotas GetQuotas(const ControlState& state, uint64_t owner);
// Returns the limit on the unconfirmed results of all tokens together.
uint64_t GetMaxOpenResults(const ControlState& state);
// Returns the quota of all tables together, for their names and schemas.
uint64_t GetSchemaQuotaBytes(const ControlState& state);

struct SessionUsage {
  uint64_t byte_count = 0;
  // By use time.
  std::set<std::pair<uint64_t, std::string>> names;
};

struct OwnerUsage {
  SessionUsage empty_sessions;
  SessionUsage saved_sessions;
  uint64_t open_batch_bytes = 0;
  uint64_t subscription_count = 0;
};

// An index over the sessions and the open batches. A record must be removed from it before the
// record changes, and added again afterwards.
class UsageIndex {
 public:
  void AddSession(const wire::SessionRecord& session);
  void RemoveSession(const wire::SessionRecord& session);
  // These include the subscriptions, and ignore a batch without open results.
  void AddBatch(const wire::BatchRecord& batch);
  void RemoveBatch(const wire::BatchRecord& batch);

  // The reference is valid until the index changes.
  const OwnerUsage& GetUsage(uint64_t owner) const;
  uint64_t CountSessionBytes() const;

 private:
  SessionUsage& GetSessionUsage(const wire::SessionRecord& session);
  void EraseIfUnused(uint64_t owner);

  std::map<uint64_t, OwnerUsage> usage_by_owner_;
};

// Derives `state.usage` and `state.token_counts` from the records.
void RebuildUsage(ControlState& state);
void CountTokens(ControlState& state);

// The heap bytes of records, with their indexes. See journal/burst.md and journal/quotas.md.
constexpr uint64_t kBatchBytes = 400;
constexpr uint64_t kSegmentBytes = 72;
constexpr uint64_t kSubscriptionBytes = 320;
// Returns the number of subscriptions that one with its own copy of `pushdown` counts as.
inline uint64_t GetSubscriptionWeight(std::string_view pushdown) {
  return 1 + (pushdown.size() / kSubscriptionBytes);
}
// Returns the heap bytes of a StreamPushdown.
inline uint64_t EstimatePushdownBytes(std::string_view pushdown) { return 160 + pushdown.size(); }
// A listed range of an urgent batch, with its copies in range pools.
constexpr uint64_t kQueriedRangeBytes = 400;
constexpr uint64_t kSavedBatchBytes = 32;
constexpr uint64_t kExpiredSessionBytes = 9;

uint64_t EstimateSessionBytes(const wire::SessionRecord& session);
uint64_t CountSchemaBytes(const ControlState& state);
// Returns the heap bytes of the sessions, expired sessions, tables, exports and outcomes.
uint64_t EstimateClientRecordBytes(const ControlState& state);

}  // namespace buftree
