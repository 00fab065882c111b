#pragma once

#include <cstdint>
#include <string>

#include "base/status.h"
#include "control/commands.pb.h"
#include "control/control_state.h"

// The rules for sessions; see control/transitions.h.
//
// A session with a saved batch leaves the hash of its name behind when it expires. Only
// CloseSession and ForgetExpiredSessions remove that hash, because the name could otherwise start
// again at counter 0 and apply its batches twice. A session without a saved batch leaves nothing.

namespace buftree {

uint64_t HashSessionName(const std::string& name);
Status MakeMissingSessionError();
wire::Outcome OpenSession(ControlState& state, const std::string& name, uint64_t owner);
void CloseSession(ControlState& state, const std::string& name);
void StartAttempt(ControlState& state, wire::SessionRecord& session);
void RecordSessionUse(ControlState& state, wire::SessionRecord& session);

// Makes room in the quota of `command.owner()` for `session` with the batch, or returns a refusal.
Status ReserveSavedBatch(ControlState& state, wire::SessionRecord& session,
                         const wire::CommitBatch& command);
void RecordSavedBatch(ControlState& state, wire::SessionRecord& session,
                      const wire::CommitBatch& command, uint64_t sequence);

// Expires the sessions that have been unused for their lifetime.
void ExpireSessions(ControlState& state);
// Makes every session report an unknown outcome, even one without a saved batch.
void ExpireAllSessions(ControlState& state);
void ForgetExpiredSessions(ControlState& state, uint64_t owner);
// Deletes the sessions of a revoked read-only token, which no other token can name. Those of a
// read-write token pass to owner 0, so that another token can still repeat or continue them.
void ReleaseSessions(ControlState& state, uint64_t owner);

}  // namespace buftree
