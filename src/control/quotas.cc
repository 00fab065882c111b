#include "control/quotas.h"

#include <algorithm>
#include <limits>
#include <ranges>

#include "base/bytes.h"
#include "control/control_state.h"

namespace buftree {
namespace {

// A lower limit on the control state holds commits back, but does not reduce the quotas further.
constexpr uint64_t kMinQuotaBaseBytes = 4 * kMiB;
constexpr uint64_t kMinSchemaQuotaBytes = kMiB;
// The limit is higher if the coordinators have the memory.
constexpr uint64_t kBaseOpenResultLimit = 100'000;
constexpr uint64_t kMaxExports = 4096;
// Among very many tokens, each can still run an export, a few sessions and a pushdown.
constexpr uint64_t kMinExportsPerOwner = 4;
constexpr uint64_t kMinSessionBytesPerOwner = 16 * kKiB;
constexpr uint64_t kMinPushdownBytesPerOwner = 36 * kKiB;

constexpr uint64_t kSessionBytes = 448;
// A name is in the record, the key and the index.
constexpr uint64_t kSessionNameCopyCount = 3;
constexpr uint64_t kTableBytes = 256;
constexpr uint64_t kExportBytes = 128;
constexpr uint64_t kOutcomeBytes = 160;

uint64_t GetQuotaBaseBytes(const ControlState& state) {
  return std::max(state.cluster.state_limit_bytes(), kMinQuotaBaseBytes);
}

uint64_t EstimateOpenBatchBytes(const wire::BatchRecord& batch) {
  return kBatchBytes + kSegmentBytes * batch.segments_size() +
         kQueriedRangeBytes * batch.urgency().queried_ranges_size();
}

}  // namespace

uint64_t TokenCounts::GetShare(uint64_t total, uint64_t owner) const {
  if (owner == 0 && read_write_count + read_only_count == 0) return total;
  return IsReadOnlyOwner(owner) ? total / 4 / std::max<uint64_t>(read_only_count, 1)
                                : total / 4 * 3 / std::max<uint64_t>(read_write_count, 1);
}

uint64_t GetMaxOpenResults(const ControlState& state) {
  return std::max(kBaseOpenResultLimit, state.cluster.coordinator_limit_bytes() / kBatchBytes);
}

Quotas GetQuotas(const ControlState& state, uint64_t owner) {
  const uint64_t base_bytes = GetQuotaBaseBytes(state);
  const uint64_t batch_bytes = std::max(base_bytes, state.cluster.coordinator_limit_bytes());
  const auto get_share = [&](uint64_t total) { return state.token_counts.GetShare(total, owner); };
  const uint64_t session_bytes = std::max(get_share(base_bytes / 4), kMinSessionBytesPerOwner);
  Quotas quotas{.empty_session_bytes = session_bytes / 4,
                .session_bytes = session_bytes - session_bytes / 4,
                .open_batch_bytes = get_share(batch_bytes / 10 * 3),
                .subscription_count = get_share(batch_bytes / 4) / kSubscriptionBytes,
                .export_count = std::max(get_share(kMaxExports), kMinExportsPerOwner),
                // A node's parsed copy takes several times as much.
                .pushdown_bytes = std::max(get_share(base_bytes / 8), kMinPushdownBytesPerOwner)};
  // With one owner there is nobody to isolate, so Admission delays its batches instead.
  if (owner == 0) {
    quotas.open_batch_bytes = std::numeric_limits<uint64_t>::max();
    quotas.subscription_count = batch_bytes / kSubscriptionBytes;
  }
  return quotas;
}

uint64_t GetSchemaQuotaBytes(const ControlState& state) {
  return std::max(GetQuotaBaseBytes(state) / 16, kMinSchemaQuotaBytes);
}

SessionUsage& UsageIndex::GetSessionUsage(const wire::SessionRecord& session) {
  OwnerUsage& usage = usage_by_owner_[session.owner()];
  return session.next_counter() == 0 ? usage.empty_sessions : usage.saved_sessions;
}

void UsageIndex::EraseIfUnused(uint64_t owner) {
  const OwnerUsage& usage = GetUsage(owner);
  if (usage.empty_sessions.names.empty() && usage.saved_sessions.names.empty() &&
      usage.open_batch_bytes == 0 && usage.subscription_count == 0) {
    usage_by_owner_.erase(owner);
  }
}

void UsageIndex::AddSession(const wire::SessionRecord& session) {
  SessionUsage& usage = GetSessionUsage(session);
  usage.byte_count += EstimateSessionBytes(session);
  usage.names.emplace(session.use_time(), session.name());
}

void UsageIndex::RemoveSession(const wire::SessionRecord& session) {
  SessionUsage& usage = GetSessionUsage(session);
  usage.byte_count -= EstimateSessionBytes(session);
  usage.names.erase({session.use_time(), session.name()});
  EraseIfUnused(session.owner());
}

void UsageIndex::AddBatch(const wire::BatchRecord& batch) {
  if (!batch.has_open_results()) return;
  usage_by_owner_[batch.owner()].open_batch_bytes += EstimateOpenBatchBytes(batch);
  for (const wire::Subscription& subscription : batch.subscriptions()) {
    usage_by_owner_[subscription.owner()].subscription_count +=
        GetSubscriptionWeight(subscription.pushdown());
  }
}

void UsageIndex::RemoveBatch(const wire::BatchRecord& batch) {
  if (!batch.has_open_results()) return;
  for (const wire::Subscription& subscription : batch.subscriptions()) {
    usage_by_owner_[subscription.owner()].subscription_count -=
        GetSubscriptionWeight(subscription.pushdown());
    EraseIfUnused(subscription.owner());
  }
  usage_by_owner_[batch.owner()].open_batch_bytes -= EstimateOpenBatchBytes(batch);
  EraseIfUnused(batch.owner());
}

const OwnerUsage& UsageIndex::GetUsage(uint64_t owner) const {
  static const OwnerUsage no_usage;
  const auto entry = usage_by_owner_.find(owner);
  return entry == usage_by_owner_.end() ? no_usage : entry->second;
}

uint64_t UsageIndex::CountSessionBytes() const {
  uint64_t byte_count = 0;
  for (const OwnerUsage& usage : std::views::values(usage_by_owner_)) {
    byte_count += usage.empty_sessions.byte_count + usage.saved_sessions.byte_count;
  }
  return byte_count;
}

void RebuildUsage(ControlState& state) {
  state.usage = {};
  for (const auto& session : std::views::values(state.sessions)) state.usage.AddSession(session);
  for (const auto& batch : std::views::values(state.batches)) state.usage.AddBatch(batch);
  CountTokens(state);
}

void CountTokens(ControlState& state) {
  std::set<uint64_t> owners;
  for (const wire::TokenOwners& list : std::views::values(state.token_owners)) {
    owners.insert_range(list.owners());
  }
  state.token_counts = {};
  for (const uint64_t owner : owners) state.token_counts.AddOwner(owner);
}

uint64_t EstimateSessionBytes(const wire::SessionRecord& session) {
  return kSessionBytes + kSessionNameCopyCount * session.name().size() +
         kSavedBatchBytes * session.sequences_size();
}

uint64_t CountSchemaBytes(const ControlState& state) {
  uint64_t byte_count = 0;
  for (const auto& [name, table] : state.tables) byte_count += name.size() + table.schema().size();
  return byte_count;
}

uint64_t EstimateClientRecordBytes(const ControlState& state) {
  uint64_t byte_count = state.usage.CountSessionBytes() + CountSchemaBytes(state) +
                        kTableBytes * state.tables.size() + kExportBytes * state.exports.size();
  for (const auto& hashes : std::views::values(state.expired_session_hashes)) {
    byte_count += kExpiredSessionBytes * hashes.size();
  }
  for (const wire::Outcome& outcome : std::views::values(state.outcomes)) {
    byte_count += kOutcomeBytes + outcome.error_message().size();
  }
  return byte_count;
}

}  // namespace buftree
