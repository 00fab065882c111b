#include "etcd/start_rule.h"

#include <algorithm>
#include <functional>
#include <numeric>
#include <vector>

namespace buftree {
namespace {

bool IsFaulty(const MemberState& state) {
  return state.is_failing || state.position == RaftPosition{};
}

bool HasLog(const MemberState& state) {
  return std::max(state.position, state.retained_position).term > kBootstrapTerm;
}

bool IsExcludedBy(const MemberState& state, ClusterIdentity identity) {
  if (state.identity.id == 0) return HasLog(state) && identity.is_in_every_directory;
  return identity.id != 0 && identity.id != state.identity.id;
}

bool HasDivergedFrom(const MemberState& state, const MemberState& other) {
  const EntryFingerprint& request = other.log.last_request;
  const auto entry =
      std::ranges::find(state.compared_entries, request.index, &EntryFingerprint::index);
  if (entry != state.compared_entries.end() && *entry != request) return true;
  // The logs may not overlap. An old directory of the same cluster has no later term.
  return state.position.index < other.log.common_index && state.position.term > other.position.term;
}

bool HasRequests(const MemberState& state) { return state.log.last_request.index != 0; }

// Returns whether `state` has an earlier part of the control log that `other` has.
bool LagsBehind(const MemberState& state, const MemberState& other) {
  return state.log.control_cluster_id != 0 &&
         state.log.control_cluster_id == other.log.control_cluster_id &&
         state.log.last_request.index < other.log.last_request.index &&
         state.position.term <= other.position.term;
}

bool LacksEvidenceOfMembership(std::span<const MemberState> states, const MemberState& state) {
  // A majority has each committed entry, so only a cluster's copy can be far ahead of all others.
  const bool is_log_missing = !std::ranges::all_of(states, HasRequests);
  return state.identity.id == 0 && std::ranges::none_of(states, [&](const MemberState& other) {
           return &other != &state &&
                  (std::ranges::contains(other.compared_entries, state.log.last_request) ||
                   std::ranges::contains(state.compared_entries, other.log.last_request) ||
                   LagsBehind(state, other) || (is_log_missing && LagsBehind(other, state)));
         });
}

// A member that was killed before it learned `is_in_every_directory` takes it from the others.
MemberState CompleteIdentity(std::span<const MemberState> states, MemberState state) {
  for (const MemberState& other : states) {
    if (other.identity.id != state.identity.id) continue;
    state.identity.is_in_every_directory |= other.identity.is_in_every_directory;
  }
  return state;
}

}  // namespace

bool AreOfDifferentClusters(const MemberState& first, const MemberState& second) {
  return IsExcludedBy(first, second.identity) || IsExcludedBy(second, first.identity) ||
         HasDivergedFrom(first, second) || HasDivergedFrom(second, first);
}

size_t CountConflicts(std::span<const MemberState> states, size_t id) {
  const MemberState& state = states[id];
  return std::ranges::count_if(states, [&](const MemberState& other) {
    if (&other == &state) return false;
    return AreOfDifferentClusters(CompleteIdentity(states, state),
                                  CompleteIdentity(states, other)) ||
           (HasRequests(state) && HasRequests(other) &&
            (LacksEvidenceOfMembership(states, state) || LacksEvidenceOfMembership(states, other)));
  });
}

bool IsAheadOfAllOthers(std::span<const MemberState> states, size_t id) {
  return std::ranges::count_if(states, [&](const MemberState& other) {
           return &other != &states[id] && HasRequests(other) &&
                  other.position.index < states[id].log.common_index;
         }) > 1;
}

Result<std::optional<size_t>> FindForeignMember(std::span<const MemberState> states) {
  std::vector<size_t> conflict_counts(states.size());
  for (size_t id = 0; id < states.size(); ++id) conflict_counts[id] = CountConflicts(states, id);
  const auto most = std::ranges::max_element(conflict_counts);
  if (*most == 0) return std::nullopt;
  // Each conflict is counted for both of its members.
  if (*most > 1 && *most + 1 == states.size() &&
      std::ranges::fold_left(conflict_counts, size_t{0}, std::plus()) == 2 * *most) {
    return most - conflict_counts.begin();
  }
  return Status::Invalid(
      "the coordinators' directories belong to different clusters, and no two to the same one. "
      "Correct --dir or the mounts");
}

bool MayStartOnOwnDirectory(std::span<const MemberState> states, size_t id) {
  const bool is_new_cluster = std::ranges::all_of(
      states, [](const MemberState& state) { return state.position.term <= kBootstrapTerm; });
  if (is_new_cluster) return true;

  const size_t quorum_size = states.size() / 2 + 1;
  if (quorum_size < states.size() && std::ranges::count_if(states, IsFaulty) == 1 &&
      !std::ranges::find_if(states, IsFaulty)->is_running) {
    return !IsFaulty(states[id]);
  }

  // Freshest first, and by id among equals.
  std::vector<size_t> ranking(states.size());
  std::ranges::iota(ranking, 0);
  std::ranges::stable_sort(ranking, std::greater(),
                           [&](size_t member) { return states[member].position; });
  if (states[id].position == states[ranking.front()].position) return true;
  if (states[id].position == RaftPosition{}) return false;
  return std::ranges::none_of(std::span(ranking).subspan(quorum_size), [&](size_t member) {
    return member == id || states[member].is_running;
  });
}

uint64_t ChooseClusterToken(std::span<const MemberState> states) {
  const auto founder = std::ranges::find_if(
      states, [](const MemberState& state) { return state.position != RaftPosition{}; });
  return (founder == states.end() ? states.front() : *founder).cluster_token;
}

bool HasOutlivedMember(std::span<const MemberState> states, size_t running_id, size_t stopped_id) {
  const std::vector<uint64_t>& stop_ids = states[running_id].observed_stop_ids;
  return running_id != stopped_id && states[running_id].is_running &&
         (stopped_id >= stop_ids.size() || stop_ids[stopped_id] != states[stopped_id].stop_id);
}

std::optional<size_t> FindLogForSoleSurvivor(std::span<const MemberState> states, size_t id,
                                             bool is_in_every_quorum) {
  if (states[id].position.term <= kBootstrapTerm) return std::nullopt;
  size_t freshest_id = id;
  RaftPosition freshest_position = states[id].position;
  size_t log_count = 1;
  for (size_t other_id = 0; other_id < states.size(); ++other_id) {
    if (other_id == id) continue;
    const MemberState& other = states[other_id];
    if (other.is_running || other.position != RaftPosition{}) return std::nullopt;
    if (other.retained_position != RaftPosition{}) ++log_count;
    if (other.retained_position > freshest_position) {
      freshest_id = other_id;
      freshest_position = other.retained_position;
    }
  }
  if (log_count <= states.size() / 2 && !is_in_every_quorum) return std::nullopt;
  return freshest_id;
}

std::optional<size_t> FindSurvivorOfSharedFailure(std::span<const MemberState> states, size_t id) {
  if (states.size() != 3 || !states[id].is_failing || !std::ranges::all_of(states, HasLog) ||
      std::ranges::count_if(states, IsFaulty) != 2) {
    return std::nullopt;
  }
  return std::ranges::find_if_not(states, IsFaulty) - states.begin();
}

}  // namespace buftree
