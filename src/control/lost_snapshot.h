#pragma once

#include <string>

#include "base/status.h"
#include "control/state.pb.h"

namespace buftree {

// The error of every read of a named snapshot with `is_lost`.
inline Status MakeLostSnapshotError(const wire::ExportRecord& snapshot,
                                    const std::string& table_name) {
  return Status::Invalid("snapshot '", snapshot.snapshot_name(), "' of table '", table_name,
                         "', at sequence ", snapshot.sequence(),
                         ", is lost: a salvaged copy lacks some of its versions. Drop it, and "
                         "take a new snapshot and a full export");
}

}  // namespace buftree
