#pragma once

#include <set>

#include "base/task.h"
#include "net/rpc.h"
#include "node/incarnation.pb.h"
#include "node/local_replica.h"

namespace buftree {

// Asks the other replicas whether they exist, before this node erases its own data. The control
// state is no evidence: a node that is lost stays up in it until a timeout has passed.
class CopyVerifier {
 public:
  CopyVerifier(Rpc& rpc, LocalReplica& local);

  // Returns the keys among `ranges` that belong to a table, and of which no other node that answers
  // now has a complete replica.
  Task<RangeSet> FindUnconfirmedRanges(RangeSet ranges);
  // Returns whether another process is registered under this node's id, and answers.
  // REQUIRES: the control state has a record of the node.
  Task<bool> IsReplacementRunning();

 private:
  Task<Reply<wire::GetIncarnation>> ServeIncarnation() const;
  // Adds the incarnation that `node` answers with.
  Task<> FetchIncarnation(NodeId node, std::set<uint64_t>& incarnations);

  Rpc& rpc_;
  LocalReplica& local_;
  const ControlState& state_;
};

}  // namespace buftree
