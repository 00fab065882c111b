#pragma once

#include <cstddef>
#include <cstdint>
#include <optional>
#include <span>
#include <vector>

#include "etcd/raft_log.h"

namespace buftree {

// Tells apart the etcd clusters that have run at the same addresses, before etcd starts on the
// directory of a wrong one. A directory records it once its member has been verified.
struct ClusterIdentity {
  // Random. 0 until it is recorded, and in a directory of version 0.2.0 or older.
  uint64_t id = 0;
  // Whether all members have recorded `id`, so that a directory without an id is not theirs.
  bool is_in_every_directory = false;
};

// What a supervisor reports about its member.
struct MemberState {
  // {0, 0} if the directory is empty, unreadable, or marked for a rebuild.
  RaftPosition position;
  // Whether etcd may vote. It is set before the observation that permits the start, so of two
  // members that start concurrently, at least one sees the other.
  bool is_running = false;
  // Whether etcd has repeatedly crashed or stalled on the directory.
  bool is_failing = false;
  // Whether etcd has caught up since its start, and its data equals another member's.
  bool is_verified = false;
  // Whether it has credentials, but its peer URL is from a time without them.
  bool needs_tls_peer_url = false;
  // The end of the log in a directory that is marked as damaged, once its etcd has ended and until
  // its rebuild begins. Otherwise {0, 0}.
  RaftPosition retained_position = {};
  // A random number that changes with the supervisor, and whenever etcd has ended.
  uint64_t stop_id = 0;
  // The `stop_id` of every member, as observed before this member's etcd started. May be empty.
  std::vector<uint64_t> observed_stop_ids = {};
  ClusterIdentity identity = {};
  // Empty whenever `position` is.
  CommittedLogSummary log = {};
  // Its own entries at the indexes of the other members' `log.last_request`, as far as it has them.
  std::vector<EntryFingerprint> compared_entries = {};
  // The token with which it founded its cluster, or else 0. Without a log, a random proposal.
  uint64_t cluster_token = 0;
};

// Returns whether the directories of two members cannot belong to one cluster, by their identities
// or because their logs have diverged, as those of a cluster and its copy do.
bool AreOfDifferentClusters(const MemberState& first, const MemberState& second);

// Returns how many members belong to another cluster than member `id`. A directory without an
// identity also does so unless its log shares an entry with another member's, or the two logs
// have the same `control_cluster_id` and differ as after a long absence of one member.
size_t CountConflicts(std::span<const MemberState> states, size_t id);

// Returns whether the log of member `id` records that all members had an entry which both others
// lack. Either its directory is from a copy of the cluster, or both others are old.
bool IsAheadOfAllOthers(std::span<const MemberState> states, size_t id);

// Returns the member whose directory is of another cluster than those of all others, or nothing if
// there is only one cluster. Fails if there are several, but no such member.
Result<std::optional<size_t>> FindForeignMember(std::span<const MemberState> states);

// Decides whether member `id` may start on its own directory when the others have no quorum.
// `states` holds all members, in id order, as observed after that member stopped.
//
// At most one directory is faulty. If the states show which, the others are intact and start.
// Otherwise every acknowledged write is in the freshest log. A member with the freshest log always
// starts, and a staler one only if it is needed to complete the first quorum, so that the staler
// members can never form a quorum by themselves. journal/etcd.md has the proof.
bool MayStartOnOwnDirectory(std::span<const MemberState> states, size_t id);

// Returns the token with which a member without a log founds a cluster. etcd ignores the messages
// of members that were founded with another token. REQUIRES: no member has left kBootstrapTerm.
uint64_t ChooseClusterToken(std::span<const MemberState> states);

// Returns whether member `running_id` has run together with an earlier etcd process of the stopped
// member `stopped_id`. It may then hold, in memory only, a vote or an acknowledgement that the
// stopped member's directory has lost, and must restart before that member starts without a quorum.
bool HasOutlivedMember(std::span<const MemberState> states, size_t running_id, size_t stopped_id);

// Returns the member with the freshest log if member `id` may become the only voter after taking
// the entries of that log. That is so if no other member can ever vote on its directory, and either
// one retains its log or `is_in_every_quorum`.
std::optional<size_t> FindLogForSoleSurvivor(std::span<const MemberState> states, size_t id,
                                             bool is_in_every_quorum);

// Returns the third member if etcd fails on the directory of member `id`, exactly one other member
// is faulty too, and both have a log. A snapshot may then have copied the damage.
std::optional<size_t> FindSurvivorOfSharedFailure(std::span<const MemberState> states, size_t id);

}  // namespace buftree
