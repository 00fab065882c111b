#pragma once

#include <map>
#include <memory>
#include <vector>

#include "io/file_system.h"
#include "log/log_file.h"
#include "log/segment_log.h"

namespace buftree {

struct SegmentLocation {
  std::shared_ptr<LogFile> file;
  LogFile::Record record;
};

using LogIndex = std::map<SegmentId, SegmentLocation>;

struct RecoveredLog {
  LogIndex index;
  // Of the files that name their cluster.
  std::vector<SegmentOrigin> origins;
  // The files with pages that could not be read, and so perhaps with segments that `index` lacks.
  std::vector<std::shared_ptr<LogFile>> unreadable_files;
};

// Returns the segments of all log files, makes them durable, and deletes the files that certainly
// hold none. Blocks.
Result<RecoveredLog> RecoverLog(FileSystem& file_system);

}  // namespace buftree
