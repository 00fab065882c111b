#include "control/session_transitions.h"

#include <algorithm>
#include <chrono>
#include <map>
#include <ranges>
#include <set>
#include <utility>
#include <vector>

#include <xxhash.h>

#include "base/runtime.h"

namespace buftree {
namespace {

constexpr Duration kSessionLifetime = std::chrono::days(7);
// An owner at its quota loses its own sessions that have been unused for this long.
constexpr Duration kMinSessionLifetime = std::chrono::hours(1);
constexpr uint64_t kMaxRememberedCounters = 65'536;
// A session that remembers this many batches forgets its oldest one instead of exceeding the quota.
constexpr int kMinRememberedCounters = 1024;
// The limit for all owners together, in entries before version 3.
constexpr size_t kMaxSharedSessions = 50'000;

bool HasQuotas(const ControlState& state) { return state.entry_version >= 3; }

Duration GetIdleTime(const ControlState& state, uint64_t use_time) {
  return Duration(state.cluster.time() - use_time);
}

bool IsExpired(const ControlState& state, const std::string& name) {
  const uint64_t hash = HashSessionName(name);
  return std::ranges::any_of(
      std::views::values(state.expired_session_hashes),
      [&](const auto& hashes) { return std::ranges::binary_search(hashes, hash); });
}

uint64_t CountExpiredSessions(const ControlState& state, uint64_t owner) {
  const auto entry = state.expired_session_hashes.find(owner);
  return entry == state.expired_session_hashes.end() ? 0 : entry->second.size();
}

void AddExpiredHashes(ControlState& state, uint64_t owner, std::vector<uint64_t> added_hashes) {
  if (added_hashes.empty()) return;
  std::ranges::sort(added_hashes);
  std::vector<uint64_t>& hashes = state.expired_session_hashes[owner];
  // The spare capacity stays within kExpiredSessionBytes.
  if (const size_t size = hashes.size() + added_hashes.size(); size > hashes.capacity()) {
    hashes.reserve(size + size / 8);
  }
  const auto middle = hashes.insert(hashes.end(), added_hashes.begin(), added_hashes.end());
  std::ranges::inplace_merge(hashes, middle);
}

void EraseSession(ControlState& state, const std::string& name) {
  if (const auto entry = state.sessions.extract(name)) state.usage.RemoveSession(entry.mapped());
}

template <typename Edit>
void EditSession(ControlState& state, wire::SessionRecord& session, Edit edit) {
  state.usage.RemoveSession(session);
  edit();
  state.usage.AddSession(session);
}

// Erases the sessions `names`, and keeps the hashes of those that have a saved batch, or of all.
void ExpireNamedSessions(ControlState& state, const std::vector<std::string>& names,
                         bool keeps_all_hashes) {
  std::map<uint64_t, std::vector<uint64_t>> hashes_by_owner;
  for (const std::string& name : names) {
    const wire::SessionRecord& session = state.sessions.at(name);
    if (keeps_all_hashes || session.next_counter() > 0) {
      hashes_by_owner[session.owner()].push_back(HashSessionName(name));
    }
    EraseSession(state, name);
  }
  for (auto& [owner, hashes] : hashes_by_owner) AddExpiredHashes(state, owner, std::move(hashes));
}

template <typename Predicate>
std::vector<std::string> SelectSessions(const ControlState& state, Predicate is_selected) {
  std::vector<std::string> names;
  for (const auto& [name, session] : state.sessions) {
    if (is_selected(session)) names.push_back(name);
  }
  return names;
}

// The client of an erased session opens it again, and finds it unchanged.
void MakeRoomForEmptySession(ControlState& state, const wire::SessionRecord& session) {
  const uint64_t quota_bytes = GetQuotas(state, session.owner()).empty_session_bytes;
  while (true) {
    const SessionUsage& usage = state.usage.GetUsage(session.owner()).empty_sessions;
    if (usage.names.empty() || usage.byte_count + EstimateSessionBytes(session) <= quota_bytes)
      break;
    const std::string name = usage.names.begin()->second;
    EraseSession(state, name);
  }
}

void EnforceSharedSessionLimit(ControlState& state) {
  if (state.sessions.size() < kMaxSharedSessions) return;
  const auto oldest = std::ranges::min_element(
      state.sessions, {}, [](const auto& entry) { return entry.second.use_time(); });
  ExpireNamedSessions(state, {oldest->first}, /*keeps_all_hashes=*/true);
}

// Returns whether `owner` has `byte_count` free bytes, after expiring its idle sessions as needed.
bool MakeRoomForSavedBatch(ControlState& state, uint64_t owner, uint64_t byte_count) {
  const uint64_t quota_bytes = GetQuotas(state, owner).session_bytes;
  const SessionUsage& usage = state.usage.GetUsage(owner).saved_sessions;
  uint64_t needed_bytes =
      usage.byte_count + kExpiredSessionBytes * CountExpiredSessions(state, owner) + byte_count;
  std::vector<std::string> idle_names;
  for (const auto& [use_time, name] : usage.names) {
    if (needed_bytes <= quota_bytes || GetIdleTime(state, use_time) < kMinSessionLifetime) break;
    needed_bytes -= EstimateSessionBytes(state.sessions.at(name)) - kExpiredSessionBytes;
    idle_names.push_back(name);
  }
  ExpireNamedSessions(state, idle_names, /*keeps_all_hashes=*/false);
  return needed_bytes <= quota_bytes;
}

// Returns how many batches the session remembers once `command` is saved.
int CountRememberedBatches(const wire::SessionRecord& session, const wire::CommitBatch& command) {
  const uint64_t forget_below = std::min(command.id().forget_below(), command.id().counter());
  return static_cast<int>(
      std::min({session.next_counter() + 1 - forget_below, kMaxRememberedCounters,
                static_cast<uint64_t>(session.sequences_size()) + 1}));
}

template <typename Field>
void KeepLastElements(Field& field, int count) {
  field.ExtractSubrange(0, std::max(field.size() - count, 0), nullptr);
  // The capacity stays within kSavedBatchBytes.
  if (field.Capacity() > 2 * field.size() + 4) field = Field(field.begin(), field.end());
}

void KeepLastBatches(wire::SessionRecord& session, int count) {
  KeepLastElements(*session.mutable_sequences(), count);
  KeepLastElements(*session.mutable_digests(), count);
}

}  // namespace

uint64_t HashSessionName(const std::string& name) { return XXH3_64bits(name.data(), name.size()); }

Status MakeMissingSessionError() {
  return MakeUnknownOutcome("the session is not open: it has expired, or was closed");
}

void StartAttempt(ControlState& state, wire::SessionRecord& session) {
  state.cluster.set_last_attempt(state.cluster.last_attempt() + 1);
  session.set_attempt(state.cluster.last_attempt());
}

void RecordSessionUse(ControlState& state, wire::SessionRecord& session) {
  EditSession(state, session, [&] { session.set_use_time(state.cluster.time()); });
}

wire::Outcome OpenSession(ControlState& state, const std::string& name, uint64_t owner) {
  if (IsExpired(state, name)) return MakeOutcome(MakeMissingSessionError());
  if (!state.sessions.contains(name)) {
    wire::SessionRecord session;
    session.set_name(name);
    session.set_owner(owner);
    if (HasQuotas(state)) {
      MakeRoomForEmptySession(state, session);
    } else {
      EnforceSharedSessionLimit(state);
    }
    state.usage.AddSession(session);
    state.sessions.emplace(name, std::move(session));
  }
  wire::SessionRecord& session = state.sessions.at(name);
  if (state.entry_version >= 3) session.set_open_index(state.cluster.index());
  RecordSessionUse(state, session);
  StartAttempt(state, session);
  wire::Outcome outcome;
  outcome.set_attempt(session.attempt());
  outcome.set_next_counter(session.next_counter());
  return outcome;
}

void CloseSession(ControlState& state, const std::string& name) {
  EraseSession(state, name);
  if (!HasQuotas(state)) return;
  for (std::vector<uint64_t>& hashes : std::views::values(state.expired_session_hashes)) {
    const auto matches = std::ranges::equal_range(hashes, HashSessionName(name));
    hashes.erase(matches.begin(), matches.end());
  }
  std::erase_if(state.expired_session_hashes,
                [](const auto& entry) { return entry.second.empty(); });
}

Status ReserveSavedBatch(ControlState& state, wire::SessionRecord& session,
                         const wire::CommitBatch& command) {
  if (!HasQuotas(state)) return Status::OK();
  const uint64_t owner = command.owner();
  const bool is_counted = session.owner() == owner && session.next_counter() > 0;
  const bool is_growing = CountRememberedBatches(session, command) > session.sequences_size();
  const uint64_t byte_count =
      (is_counted ? 0 : EstimateSessionBytes(session)) + (is_growing ? kSavedBatchBytes : 0);
  if (byte_count == 0 || MakeRoomForSavedBatch(state, owner, byte_count)) return Status::OK();
  if (is_counted && session.sequences_size() >= kMinRememberedCounters) {
    EditSession(state, session, [&] { KeepLastBatches(session, session.sequences_size() - 1); });
    return Status::OK();
  }
  // The session comes from another owner, whose quota may have been larger.
  for (int count = session.sequences_size(); !is_counted && count > kMinRememberedCounters;) {
    count = std::max(count / 2, kMinRememberedCounters);
    const uint64_t kept_bytes =
        EstimateSessionBytes(session) - kSavedBatchBytes * (session.sequences_size() - count);
    if (!MakeRoomForSavedBatch(state, owner, kept_bytes)) continue;
    EditSession(state, session, [&] { KeepLastBatches(session, count - 1); });
    return Status::OK();
  }
  return MakeRefusal(
      "the session quota of ", GetQuotas(state, owner).session_bytes, " bytes is used up by ",
      state.usage.GetUsage(owner).saved_sessions.names.size(),
      " sessions that were used in the last hour and the names of ",
      CountExpiredSessions(state, owner),
      " expired sessions; retry later, call close_session, or run buftree forget-expired-sessions");
}

void RecordSavedBatch(ControlState& state, wire::SessionRecord& session,
                      const wire::CommitBatch& command, uint64_t sequence) {
  const int remembered_count = CountRememberedBatches(session, command);
  EditSession(state, session, [&] {
    if (HasQuotas(state)) session.set_owner(command.owner());
    session.set_next_counter(session.next_counter() + 1);
    KeepLastBatches(session, remembered_count - 1);
    session.add_sequences(sequence);
    session.add_digests(command.digest());
  });
}

void ExpireSessions(ControlState& state) {
  const auto is_expired = [&](const wire::SessionRecord& session) {
    return GetIdleTime(state, session.use_time()) >= kSessionLifetime;
  };
  ExpireNamedSessions(state, SelectSessions(state, is_expired),
                      /*keeps_all_hashes=*/!HasQuotas(state));
  if (!HasQuotas(state)) return;
  // An owner exceeds its quota after tokens were added, or the memory was reduced.
  std::set<uint64_t> owners;
  for (const auto& session : std::views::values(state.sessions)) owners.insert(session.owner());
  for (const uint64_t owner : owners) MakeRoomForSavedBatch(state, owner, 0);
}

void ExpireAllSessions(ControlState& state) {
  ExpireNamedSessions(state, std::ranges::to<std::vector>(std::views::keys(state.sessions)),
                      /*keeps_all_hashes=*/true);
}

void ForgetExpiredSessions(ControlState& state, uint64_t owner) {
  state.expired_session_hashes.erase(owner);
  if (!IsReadOnlyOwner(owner)) state.expired_session_hashes.erase(0);
}

void ReleaseSessions(ControlState& state, uint64_t owner) {
  const auto is_owned = [&](const wire::SessionRecord& session) {
    return session.owner() == owner;
  };
  for (const std::string& name : SelectSessions(state, is_owned)) {
    wire::SessionRecord& session = state.sessions.at(name);
    if (IsReadOnlyOwner(owner) || session.next_counter() == 0) {
      EraseSession(state, name);
    } else {
      EditSession(state, session, [&] { session.clear_owner(); });
    }
  }
  auto hashes = state.expired_session_hashes.extract(owner);
  if (hashes && !IsReadOnlyOwner(owner)) AddExpiredHashes(state, 0, std::move(hashes.mapped()));
}

}  // namespace buftree
