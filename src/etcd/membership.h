#pragma once

#include <atomic>
#include <chrono>
#include <cstdint>
#include <filesystem>
#include <memory>
#include <optional>
#include <set>
#include <span>
#include <stop_token>
#include <string>
#include <vector>

#include "base/status.h"
#include "etcd/cluster_identity.h"
#include "etcd/etcd_command.h"
#include "etcd/hedged_client.h"
#include "etcd/member_directory.h"
#include "etcd/start_rule.h"

namespace buftree {

// The steps by which one member rejoins, carried out through the other members. Not thread-safe.
// REQUIRES: there are other members.
class RejoinClient {
 public:
  RejoinClient(const MemberOptions& options, const std::stop_token& stop_token);

  // Returns the ids of the coordinators whose members are voters.
  Result<std::set<uint32_t>> ListVoters();

  Result<ClusterIdentity> ReadIdentity() { return ReadClusterIdentity(other_members_); }

  // Changes this member's peer URL to https. REQUIRES: it is not running.
  Status SetTlsPeerUrl();

  // Removes this member if it is one, and adds it as a learner with a new Raft id. Returns the
  // URLs of all members, once every voter has applied both changes.
  Result<PeerUrls> ReplaceWithLearner();

  // Promotes the learner if `own_position` includes all that was committed at the previous call.
  // Succeeds when a write has been committed after the promotion; until then the error says what is
  // missing, and the call may be repeated.
  Status PromoteLearner(RaftPosition own_position);

 private:
  const MemberOptions& options_;
  const std::stop_token stop_token_;
  HedgedClient other_members_;
  std::optional<uint64_t> previous_commit_index_;
};

// Returns Invalid if the running etcd of `own_member` has the Raft id of another coordinator.
Status CheckOwnRaftId(HedgedClient& own_member, const MemberOptions& options);

// Asks the members' supervisors. Thread-safe.
class SupervisorClient {
 public:
  explicit SupervisorClient(const std::vector<HostPort>& coordinator_addresses,
                            const std::stop_token& stop_token = {},
                            const std::optional<HostCredentials>& credentials = {},
                            Duration initial_log_timeout = std::chrono::seconds(30));

  // Returns the state of every member, in id order, or else an error.
  Result<std::vector<MemberState>> CollectStates(bool includes_position = true);

  Result<MemberState> GetState(uint32_t id, bool includes_position);

  // Fills `compared_entries` in `states`, which has all members in id order. The log of member
  // `own_id` is read from `etcd_path`.
  Status CompareLogs(std::span<MemberState> states, uint32_t own_id,
                     const std::filesystem::path& etcd_path);

  // Returns the compared states of member `own_id`, whose etcd is stopped, and of the others that
  // answer and run etcd. The remaining states are empty.
  Result<std::vector<MemberState>> CompareWithRunningMembers(uint32_t own_id,
                                                             const MemberDirectory& directory);

  // Succeeds if every member is a verified voter, and none has yet to turn on TLS or to record the
  // cluster's identity.
  Status CheckAllVote();

  // Extends the log in `etcd_path` to `end` with the entries of the log that member `id` retains.
  Status CopyRetainedLog(uint32_t id, RaftPosition end, const std::filesystem::path& etcd_path);

 private:
  // For a call that may read the whole write-ahead log, which has 128 MB or more. A slow disk
  // cannot be told from a hung one, so the call has a timeout, which doubles whenever it passes.
  template <typename Response>
  Result<Response> CallWithLogTimeout(uint32_t id, const std::string& method,
                                      const google::protobuf::Message& request);

  std::vector<std::unique_ptr<HedgedClient>> supervisors_;
  // By id.
  std::vector<std::atomic<Duration>> log_timeouts_;
};

}  // namespace buftree
