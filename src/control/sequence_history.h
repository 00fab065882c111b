#pragma once

#include <chrono>
#include <cstdint>

#include "base/runtime.h"
#include "control/control_state.h"

// The sequence numbers that can still be exported. Each has a record in ControlState::history until
// there are too many. Those that are close in time then share one, at about a byte per batch, and
// expire with the last of them.

namespace buftree {

// A superseded sequence number stays exportable for kMinHistoryAge, and up to history_retention
// while the old versions that this retains are few, disks have room and no purge waits for them.
constexpr Duration kMinHistoryAge = std::chrono::seconds(30);

// REQUIRES: `sequence` is between those of the first and the last record.
const wire::HistoryRecord& FindHistoryRecord(const ControlState& state, uint64_t sequence);

// Returns the stamp after the last operation of `sequence`. REQUIRES: as FindHistoryRecord.
uint64_t FindEndStamp(const ControlState& state, uint64_t sequence);

void ExpireHistory(ControlState& state, Duration history_retention);

}  // namespace buftree
