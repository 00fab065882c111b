#pragma once

#include <cstdint>
#include <functional>
#include <map>
#include <string>
#include <utility>
#include <vector>

#include "base/task.h"
#include "control/backup.pb.h"
#include "control/control_state.h"
#include "coordinator/coordinator_options.h"
#include "coordinator/sequencing/sequencer.h"
#include "net/rpc.h"

namespace buftree {

// The active coordinator's part in a loss of the control log: it halts when a node's disk proves
// the loss, and on request replaces its state with the newest backup that the nodes offer. An
// empty store counts as a loss until the operator declares it new.
class LogRecovery {
 public:
  LogRecovery(Rpc& rpc, const ControlState& state, Sequencer& sequencer,
              const CoordinatorOptions& options);

  Task<Reply<wire::OfferBackup>> ServeOffer(wire::OfferBackup offer);

  // Returns Status::Invalid if the store has a cluster, or if running nodes offer the data of one.
  Task<Reply<wire::CreateCluster>> ServeCreate(wire::CreateCluster request);

  // Returns Status::Invalid if the log is intact, and a refusal if a later attempt may succeed.
  Task<Reply<wire::RecoverControlLog>> ServeRecover(wire::RecoverControlLog request);

  // Returns how many nodes currently offer the data of another cluster, which does not halt a
  // cluster with tables.
  size_t CountForeignNodes() const;

 private:
  struct ReceivedOffer {
    wire::OfferBackup offer;
    Time time;
  };
  using Offers = std::map<NodeId, wire::OfferBackup>;

  bool ProvesLoss(const wire::OfferBackup& offer, const wire::LogPosition& position) const;
  Task<Status> CheckLogIsLost();
  // Returns the current offers of the cluster to which most nodes belong.
  Offers SelectOffers();
  Task<Status> RecoverState(wire::RecoverControlLog request);
  // Halts a log that too few nodes have fenced, and returns its state. No running node has a newer
  // one, or the log would be halted already.
  Task<Result<ControlState>> AbandonUnfencedLog();
  Task<Result<ControlState>> FetchNewestBackup(bool allows_missing_hosts);
  Task<Result<ControlState>> FetchBackup(wire::OfferBackup offer);
  Task<Status> RestoreSnapshot(std::string snapshot);

  Rpc& rpc_;
  const ControlState& state_;
  Sequencer& sequencer_;
  const CoordinatorOptions& options_;
  // By cluster id and node, while the log is halted.
  std::map<std::pair<uint64_t, NodeId>, ReceivedOffer> offers_;
  Time first_offer_time_{};
  // By node: when its last offer of another cluster arrived, while the log is not halted.
  std::map<NodeId, Time> foreign_offer_times_;
  bool is_recovering_ = false;
  std::vector<NodeId> missing_nodes_;
};

// Asks the coordinators to recover the control log until one has done so or has found it intact, or
// `timeout` has passed. Calls `on_wait` with the reason for each further attempt.
Task<Result<wire::RecoverControlLog::Response>> RequestRecovery(
    Rpc& rpc, std::vector<std::string> coordinator_addresses, bool allows_missing_hosts,
    Duration timeout, std::function<void(const Status&)> on_wait);

// Asks the coordinators in the same way to create a cluster in their empty store.
Task<Result<wire::CreateCluster::Response>> RequestClusterCreation(
    Rpc& rpc, std::vector<std::string> coordinator_addresses, bool are_nodes_stopped,
    Duration timeout, std::function<void(const Status&)> on_wait);

}  // namespace buftree
