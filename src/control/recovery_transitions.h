#pragma once

#include <cstdint>
#include <string_view>

#include "base/status.h"
#include "control/commands.pb.h"
#include "control/control_state.h"

// The rules for the control backup on the nodes, and for replacing a halted log's state with one
// from that backup. See journal/control-recovery.md.

namespace buftree {

// The log issues at most this many sequence numbers, attempts, table ids and gateway incarnations
// beyond those of the newest backup. A recovery skips this many of each.
constexpr uint64_t kReservedNumberCount = 1'000'000;

inline constexpr std::string_view kRecoveryAdvice =
    "run `buftree cluster recover` or `buftree deploy recover`";

inline constexpr std::string_view kForeignNodesMessage =
    "nodes with the data of another cluster call these coordinators; if etcd has lost that "
    "cluster's log, stop all processes, move aside the directories of the coordinators and of the "
    "nodes that `status` lists as up, and recover; otherwise stop or empty those other nodes";

// Returns the sum of the counters whose values must never be issued twice.
uint64_t CountIssuedNumbers(const ControlState& state);

// Returns whether the next entry may issue numbers without exceeding the reserved range.
bool HasReservedNumbers(const ControlState& state);

// Returns whether `position` is from before the last recovery of `state`.
bool PrecedesRecovery(const ControlState& state, const wire::LogPosition& position);

// Returns the id under which a process with `state` makes calls. Each recovery changes it, so that
// nodes serve no process whose state is from before.
uint64_t GetRpcClusterId(const ControlState& state);

// Returns whether a process from before the last recovery, or one that has no state yet, may call
// under `rpc_cluster_id`. Only coordinators serve it.
bool IsFormerRpcClusterId(const ControlState& state, uint64_t rpc_cluster_id);

// Returns the error with which a halted cluster refuses requests.
Status MakeHaltedError(bool awaits_creation);
// Returns the error for a command whose proposer has seen an entry that a recovery has discarded.
Status MakeObsoleteError();

// Ends the halt of a log that has started in an empty store. Any other log is left unchanged.
Status CompleteCreation(ControlState& state, const wire::CompleteCreation& command);

void RecordBackup(ControlState& state, const wire::BackupMark& mark);

// Turns the state of a backup into the one from which the cluster resumes: every process is down,
// every batch is in a round of at most `round_bytes`, no session, result or export is open, and the
// reserved numbers are skipped.
Status PrepareRecovery(ControlState& state, uint64_t request_id, uint64_t round_bytes);

// Refuses unless the log is halted. The last part replaces `state` and raises its index.
Status RestoreState(ControlState& state, const wire::RestoreState& command);

}  // namespace buftree
