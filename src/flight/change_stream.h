#pragma once

#include <cstdint>
#include <functional>
#include <optional>
#include <string>

#include "base/key_range.h"
#include "base/task.h"
#include "flight/grpc_call.h"
#include "flight/json_request.h"
#include "flight/server_context.h"

// Exports of the changes since a named snapshot.

namespace buftree {

struct BaseSnapshot {
  std::string name;
  TableInfo::Snapshot pin;
};

// Returns the snapshot that the fields "since" and "since_sequence" of an export's command or
// ticket name, or nothing without them.
Result<std::optional<BaseSnapshot>> FindBaseSnapshot(const TableInfo& table,
                                                     const JsonRequest& request);

// Sends the changes of `range` between two pins of `table`. Each message has the ticket that
// `format_ticket` returns for the remaining keys.
Task<Status> StreamChanges(ServerContext& context, GrpcCall& call, uint64_t owner, TableInfo table,
                           BaseSnapshot base, uint64_t export_id, KeyRange range,
                           std::function<std::string(const KeyRange&)> format_ticket);

}  // namespace buftree
