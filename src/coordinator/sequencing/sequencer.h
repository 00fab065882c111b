#pragma once

#include <cstdint>
#include <list>
#include <map>
#include <memory>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "base/runtime.h"
#include "base/task.h"
#include "control/calls.pb.h"
#include "control/control_replica.h"
#include "coordinator/admission/admission.h"
#include "coordinator/admission/disk_admission.h"
#include "coordinator/admission/tombstone_admission.h"
#include "coordinator/balancing/table_placer.h"
#include "coordinator/balancing/traffic_monitor.h"
#include "coordinator/coordinator_options.h"
#include "coordinator/health/process_monitor.h"
#include "coordinator/sequencing/backup_writer.h"
#include "coordinator/sequencing/control_store.h"
#include "coordinator/sequencing/term_fence.h"
#include "coordinator/sequencing/unreachable_segment.h"
#include "coordinator/sequencing/urgent_tracker.h"

namespace buftree {

// Writes the control log while this coordinator is active. Each entry carries the nodes' progress,
// all waiting commands and, if the barrier admits one, the next round.
class Sequencer {
 public:
  Sequencer(Rpc& rpc, ControlStore& store, ControlReplica& replica, ProcessMonitor& monitor,
            const CoordinatorOptions& options);

  // Starts a term and appends entries until an append fails. Returns OK if another coordinator has
  // appended, and the store's error if the outcome of the append is unknown.
  // REQUIRES: the replica is at the head of the log.
  Task<Status> RunTerm();

  bool is_active() const { return is_active_; }
  // Returns the nodes of the holder set that have not synced the current term.
  std::vector<NodeId> ListUnfencedNodes() const {
    return FindUnfencedNodes(state_, get_fenced_index_);
  }
  Admission& admission() { return admission_; }
  const Admission& admission() const { return admission_; }
  BackupWriter& backup_writer() { return backup_writer_; }
  TrafficMonitor& traffic() { return traffic_; }

  // Commits wait from a severe overload until the monitor's overloads are taken, and while they are
  // paused. The batches that cause an overload can thus be routed by the layout that relieves it.
  Task<bool> WaitForSevereOverload(Duration timeout);
  void SetCommitsPaused(bool is_paused);

  // Returns the command's outcome, which is deferred if the command was not admitted within
  // kAdmissionTimeout. The command is dropped if `caller` leaves before that.
  Task<Result<wire::Outcome>> Propose(wire::Propose request, Caller caller = {});
  Task<Result<wire::Outcome>> Propose(wire::Command command);
  // For commands that their proposer plans again if they are not applied.
  Task<> ProposeAll(std::vector<wire::Command> commands);

  // Lets the sequence numbers below `end_stamp` expire as early as possible.
  void ShortenHistory(uint64_t end_stamp) { purge_stamp_ = std::max(purge_stamp_, end_stamp); }

  void RecordReport(wire::ProcessReport report);

 private:
  struct Proposal {
    wire::Propose request;
    Caller caller;
    Time deadline;
    Notifier finished;
    size_t command_bytes = 0;
    // Its position in the entry that is being appended.
    std::optional<int> command_index;
    std::optional<Result<wire::Outcome>> result;
    DiskAdmission::Shares shares;
    // If set, it replaces the control log's refusal of the command.
    std::optional<Status> refusal;
    // Whether its samples are yet to be evaluated, because the directory does not show where the
    // batch will go.
    bool awaits_placement = false;

    void Finish(Result<wire::Outcome> outcome);
  };
  using Proposals = std::list<std::shared_ptr<Proposal>>;

  LogHead GetHead() const;
  Task<Result<bool>> AppendEntry(wire::ControlEntry entry, uint64_t term, Proposals proposals);
  // Returns nothing if no entry is needed yet.
  std::optional<wire::ControlEntry> BuildEntry(Proposals& included);
  void DeferExpiredProposals(Time now);
  // Derives the disk shares and the traffic from the samples of a batch, and removes the samples.
  void EvaluateSamples(Proposal& proposal);
  // Updates resumption_ at `now`, after a pass of RunTerm that has taken `pass_duration`. Returns
  // an error if the term must end.
  Status CheckSuspension(Time now, Duration pass_duration);
  // Adds the commands that complete the fence, or change the holder set after that. Returns whether
  // the term is fenced after them.
  bool AddFenceCommands(wire::ControlEntry& entry) const;
  Proposals TakeProposals(bool is_fenced);
  bool HasUnanswerableQueries(const wire::CommitBatch& commit) const;
  bool AdmitProposal(Proposal& proposal, std::map<std::string, uint64_t>& next_counters);
  // A batch's position in its session. A past one is a repetition or will be refused, and needs no
  // admission.
  enum class Turn : uint8_t { kPast, kNow, kLater };
  Turn FindTurn(const wire::CommitBatch& commit,
                std::map<std::string, uint64_t>& next_counters) const;
  bool CanAdmitCommit(const wire::CommitBatch& commit,
                      std::map<std::string, uint64_t>& next_counters);
  bool AdmitCommit(const wire::CommitBatch& commit, std::map<std::string, uint64_t>& next_counters);
  void NotifyInput();
  Task<> WriteCheckpoint();

  Runtime& runtime_;
  ControlStore& store_;
  ControlReplica& replica_;
  const ControlState& state_;
  ProcessMonitor& monitor_;
  const CoordinatorOptions& options_;

  bool is_active_ = false;
  Time term_start_time_{};
  Admission admission_;
  DiskAdmission disk_admission_{state_, monitor_};
  TombstoneAdmission tombstone_admission_{state_, monitor_};
  TrafficMonitor traffic_;
  TablePlacer placer_;
  UrgentTracker urgent_tracker_;
  BackupWriter backup_writer_;
  const FencedIndexGetter get_fenced_index_;
  // The nodes whose registration has failed in this term.
  std::set<NodeId> rejected_nodes_;
  // Set from the end of a suspension until the nodes' reports exclude that a standby has served.
  struct Resumption {
    Time time{};
    // Of the first entry after it.
    uint64_t index = 0;
  };
  std::optional<Resumption> resumption_;
  std::optional<UnreachableSegment> unreachable_segment_;
  bool are_commits_paused_ = false;
  Proposals waiting_proposals_;
  bool has_input_ = false;
  Notifier input_arrived_;
  Notifier overload_found_;

  wire::RecordProgress last_progress_;
  uint64_t purge_stamp_ = 0;
  Time last_entry_time_{};
  Time last_round_time_{};

  bool is_writing_checkpoint_ = false;
  int64_t bytes_until_checkpoint_ = 0;
  TaskScope scope_;
};

}  // namespace buftree
