#pragma once

#include <cstdint>
#include <optional>
#include <string>

#include "base/status.h"
#include "base/task.h"
#include "flight/json_request.h"
#include "flight/server_context.h"
#include "gateway/gateway.h"
#include "record/schema.h"

// The schema of a table over time.

namespace buftree {

// Returns the result of `describe_table` in docs/protocol.md.
Result<Json> DescribeTableInfo(const TableInfo& table);

// Returns whether the table has, or once had, exactly the columns and key of `schema`.
bool HasHadSchema(const TableInfo& table, const TableSchema& schema);

// Returns the sequence number at which the column was added, by this call or an earlier one.
Task<Result<uint64_t>> AddColumnOnce(ServerContext& context, std::string table_name,
                                     std::string column_name, std::string type_name,
                                     std::optional<uint64_t> revision);

}  // namespace buftree
