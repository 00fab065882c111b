#include "log/log_index.h"

#include <spdlog/spdlog.h>

namespace buftree {
namespace {

void AddRecords(const std::shared_ptr<LogFile>& file, ReadWindow& window, RecoveredLog& log) {
  LogFile::Scan scan = file->RecoverRecords(window);
  if (scan.origin.cluster_id != 0) log.origins.push_back(scan.origin);
  for (const LogFile::Record& record : scan.records) {
    // A segment is stored again after a copy fails verification, so either copy may be damaged.
    const Status status =
        log.index.contains(record.id) ? file->ReadRecord(record, window).status() : Status::OK();
    if (status.ok()) log.index[record.id] = {file, record};
    scan.has_read_error |= !status.ok() && !IsCorruption(status);
  }
  if (!scan.has_read_error) return;
  spdlog::error("parts of {} cannot be read; its segments will be copied again", file->name());
  log.unreadable_files.push_back(file);
}

}  // namespace

Result<RecoveredLog> RecoverLog(FileSystem& file_system) {
  ARROW_ASSIGN_OR_RAISE(const auto names, file_system.ListFiles());
  RecoveredLog log;
  // A file is released when `log` does not refer to it.
  std::map<std::string, std::weak_ptr<LogFile>> files;
  ReadWindow window(IoPriority::kLog);
  for (const std::string& name : names) {
    if (!name.starts_with(LogFile::kNamePrefix)) continue;
    ARROW_ASSIGN_OR_RAISE(const std::shared_ptr<LogFile> file, LogFile::Open(file_system, name));
    AddRecords(file, window, log);
    files[name] = file;
  }
  for (const auto& [name, file] : files) {
    if (file.expired()) ARROW_RETURN_NOT_OK(file_system.RemoveFile(name));
  }
  ARROW_RETURN_NOT_OK(file_system.SyncDirectory());
  return log;
}

}  // namespace buftree
