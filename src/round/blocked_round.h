#pragma once

namespace buftree {

// Starts the refusal of a ReadRange by a replica whose current round has a segment that no holder
// delivers.
constexpr char kBlockedRoundMessage[] = "an earlier batch is unreachable; ";

}  // namespace buftree
