#include "control/revision_fence.h"
#include "control/column_transitions.h"

#include <limits>
#include <string>
#include <string_view>

#include <xxhash.h>

namespace buftree {
namespace {

constexpr size_t kMaxRememberedDrops = 1024;

uint64_t HashBytes(std::string_view bytes) { return XXH3_64bits(bytes.data(), bytes.size()); }

std::optional<Status> CheckCreation(const ControlState& state, const wire::TableRecord& table,
                                    uint64_t revision) {
  if (state.tables.contains(table.name())) return std::nullopt;
  const uint64_t name_hash = HashBytes(table.name());
  for (const wire::DroppedTable& drop : state.dropped_tables) {
    if (drop.drop_index() <= revision || drop.name_hash() != name_hash) continue;
    if (drop.schema_hash() == HashBytes(table.schema())) return Status::OK();
    return Status::Invalid("table '", table.name(),
                           "' existed with a different schema, and was dropped during the call");
  }
  if (state.dropped_tables.size() == kMaxRememberedDrops &&
      state.dropped_tables.front().drop_index() > revision) {
    return Status::Invalid("revision ", revision, " is too old: ", kMaxRememberedDrops,
                           " tables have been dropped since");
  }
  return std::nullopt;
}

std::optional<Status> CheckTableChange(const ControlState& state, const std::string& name,
                                       uint64_t revision, std::string_view change) {
  const auto table = state.tables.find(name);
  if (table == state.tables.end() || table->second.creation_index() <= revision) {
    return std::nullopt;
  }
  return Status::Invalid("table '", name, "' was created after revision ", revision,
                         ", and is not ", change);
}

std::optional<Status> CheckModeChange(const ControlState& state, const wire::SetNodeMode& change,
                                      uint64_t revision) {
  const wire::NodeRecord* node = state.FindNode(change.node());
  if (node == nullptr || node->mode() == change.mode() || node->mode_index() <= revision) {
    return std::nullopt;
  }
  return Status::Invalid("another request has set the mode of node ", change.node(),
                         " during the call");
}

std::optional<Status> CheckClose(const ControlState& state, const std::string& name,
                                 uint64_t revision) {
  const auto session = state.sessions.find(name);
  if (session == state.sessions.end() || session->second.open_index() <= revision) {
    return std::nullopt;
  }
  return Status::OK();
}

}  // namespace

uint64_t GetRevision(const wire::ClientRequest& request) {
  return request.has_revision() ? request.revision() : std::numeric_limits<uint64_t>::max();
}

std::optional<Status> CheckRevision(const ControlState& state, const wire::ClientRequest& request) {
  if (!request.has_revision()) return std::nullopt;
  const uint64_t revision = request.revision();
  if (revision >= state.cluster.index()) {
    return Status::Invalid("revision ", revision, " does not exist yet");
  }
  switch (request.request_case()) {
    case wire::ClientRequest::kCreateTable:
      return CheckCreation(state, request.create_table(), revision);
    case wire::ClientRequest::kDropTable:
      return CheckTableChange(state, request.drop_table(), revision, "dropped");
    case wire::ClientRequest::kAddColumn:
      return CheckTableChange(state, request.add_column().table_name(), revision, "changed");
    case wire::ClientRequest::kCreateSnapshot:
      return CheckTableChange(state, request.create_snapshot().table_name(), revision, "pinned");
    case wire::ClientRequest::kSetNodeMode:
      return CheckModeChange(state, request.set_node_mode(), revision);
    case wire::ClientRequest::kCloseSession:
      return CheckClose(state, request.close_session(), revision);
    default:
      return std::nullopt;
  }
}

void RememberDrop(ControlState& state, const wire::TableRecord& table) {
  if (state.dropped_tables.size() == kMaxRememberedDrops) state.dropped_tables.pop_front();
  wire::DroppedTable& drop = state.dropped_tables.emplace_back();
  drop.set_drop_index(state.cluster.index());
  drop.set_name_hash(HashBytes(table.name()));
  drop.set_schema_hash(HashBytes(GetCreatedSchema(table)));
}

}  // namespace buftree
