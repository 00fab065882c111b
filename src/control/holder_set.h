#pragma once

#include <string_view>

#include "base/status.h"
#include "control/commands.pb.h"
#include "control/control_state.h"

// The control store may be an old copy, and only the nodes' disks can show that. Every batch leaves
// a log position on replication_factor hosts of the holder set, the nodes that may take segments.
// A term therefore serves only after nearly all of those hosts have fenced the older terms: each of
// their nodes has shown a disk that the log covers, and has synced the new term to it.
// coordinator/sequencing/term_fence.h has the quorums. See journal/term-fence.md.

namespace buftree {

inline constexpr std::string_view kUnfencedTermMessage =
    "too few nodes have started to verify that the control log is current; start the others, or, "
    "if their directories are lost, run `buftree cluster recover --allow-missing-hosts` or "
    "`buftree deploy recover --allow-missing-hosts`";

inline bool IsInHolderSet(const wire::NodeRecord& record) {
  return record.holder_state() != wire::HOLDER_STATE_OUTSIDE;
}

// Returns whether the node may take segments while it runs and is not draining.
inline bool IsAdmittedHolder(const wire::NodeRecord& record) {
  return record.holder_state() == wire::HOLDER_STATE_MEMBER ||
         record.holder_state() == wire::HOLDER_STATE_LEAVING;
}

// Returns whether the node has been in the set since it was admitted, with any directory.
inline bool WasAdmittedHolder(const wire::NodeRecord& record) {
  return IsAdmittedHolder(record) || record.holder_state() == wire::HOLDER_STATE_REENTERING;
}

// Makes the term that the current entry starts wait for its fence.
void StartFence(ControlState& state);

void SetHolderState(ControlState& state, NodeId node, wire::HolderState holder_state);

// Sets the holder state of a node that registers on `host`, before its record is updated.
void RegisterHolder(ControlState& state, NodeId node, std::string_view host,
                    bool has_current_directory);

// Returns a refusal while the log may be an old copy.
Status CheckTermIsFenced(const ControlState& state);
// Returns whether `request` would issue a number again, or give an outdated answer, on such a log.
bool NeedsFencedTerm(const wire::ClientRequest& request);

}  // namespace buftree
