#pragma once

#include <cstdint>
#include <string_view>

#include "base/status.h"

namespace buftree {

// The cause of an error, where a caller must distinguish it within a class of base/status.h. Code
// branches on this, never on the message. Status::WithMessage and Rpc preserve it.
//
// The control state stores the values, and docs/protocol.md lists the codes, so neither may change.
enum class ErrorReason : uint8_t {
  kNone = 0,
  // The token is missing or unknown.
  kUnauthenticated = 1,
  kReadOnlyToken = 2,
  // This gateway cannot use the coordinators, the nodes or its token list. Another one may.
  kGatewayCutOff = 3,
  // The batch has no queries, or its results have ended.
  kNoResults = 4,
  // The session has saved a batch under this counter, and this upload is invalid, so they differ.
  kInvalidRepetition = 5,
  // A node's disk reserve for deletes and queries is exhausted.
  kDiskReserveUsed = 6,
  // A node cannot apply a round, because no holder delivers one of its segments.
  kRoundBlocked = 7,
  // An upload failed, but the session has saved a batch under its counter.
  kBatchAlreadySaved = 8,
  // The session has saved a batch under this counter, but no longer has its sequence and digest.
  kBatchForgotten = 9,
};

// Returns `error` with `reason` as its only detail.
Status AttachReason(ErrorReason reason, const Status& error);
ErrorReason GetReason(const Status& status);

// Returns the code of `reason`, such as "no_results". That of kNone is empty.
std::string_view FormatReason(ErrorReason reason);
// Returns kNone for an unknown `code`.
ErrorReason ParseReason(std::string_view code);

}  // namespace buftree
