#pragma once

#include <cstdint>
#include <stop_token>
#include <string>
#include <vector>

#include "base/status.h"
#include "etcd/etcd_command.h"
#include "etcd/hedged_client.h"

namespace buftree {

// The steps by which one member rejoins, carried out through the other members. Not thread-safe.
// REQUIRES: there are other members.
class RejoinClient {
 public:
  RejoinClient(const MemberOptions& options, const std::stop_token& stop_token);

  // Commits a write through the others, and returns its revision. If this member is not running,
  // success proves that a quorum of the others holds every acknowledged write.
  Result<int64_t> CommitProbe();

  // Removes this member if it is one, and adds it as a learner with a new Raft id. Returns the
  // coordinator ids of all members.
  Result<std::vector<uint32_t>> ReplaceWithLearner();

  // Promotes the learner once it has caught up. Succeeds when a write has been committed after the
  // promotion; until then the error says what is missing, and the call may be repeated.
  Status PromoteLearner();

 private:
  const MemberOptions& options_;
  const std::string peer_url_;
  HedgedClient other_members_;
  HedgedClient own_member_;
};

// Succeeds if the bundled member of every coordinator is a voter and answers linearizable reads.
Status CheckAllMembersVote(const std::vector<HostPort>& coordinator_addresses);

}  // namespace buftree
