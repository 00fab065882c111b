#pragma once

#include <map>
#include <memory>

#include "io/file_system.h"
#include "log/log_file.h"
#include "log/segment_log.h"

namespace buftree {

struct SegmentLocation {
  std::shared_ptr<LogFile> file;
  LogFile::Record record;
};

using LogIndex = std::map<SegmentId, SegmentLocation>;

// Returns the segments of all log files, makes them durable, and deletes the files that hold none.
// Blocks.
Result<LogIndex> RecoverLogIndex(FileSystem& file_system);

}  // namespace buftree
