#pragma once

#include <cstdint>
#include <string_view>

#include "control/commands.pb.h"
#include "control/control_state.h"

// Columns that are added to a table. Their definitions are opaque, as the schema is.

namespace buftree {

// Takes a sequence number, as a batch without operations.
wire::Outcome AddColumn(ControlState& state, uint64_t request_id, const wire::AddColumn& command);

// Returns the schema without the added columns.
std::string_view GetCreatedSchema(const wire::TableRecord& table);

}  // namespace buftree
