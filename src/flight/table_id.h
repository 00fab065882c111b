#pragma once

#include <format>
#include <string>
#include <string_view>

#include "base/status.h"
#include "gateway/gateway.h"

namespace buftree {

// Returns the protocol's `table_id`, which no other table of any cluster has.
inline std::string FormatTableId(const TableInfo& table) {
  return std::format("{:016x}-{}", table.cluster_id, table.id);
}

// Returns Invalid unless `expected_id` is empty or the `table_id` of `table`.
inline Status CheckIsExpectedTable(const TableInfo& table, std::string_view expected_id) {
  if (expected_id.empty() || expected_id == FormatTableId(table)) return Status::OK();
  return Status::Invalid("table '", table.name,
                         "' was dropped and created again, or is in another cluster");
}

}  // namespace buftree
