#include "log/log_index.h"

namespace buftree {
namespace {

Status AddRecords(const std::shared_ptr<LogFile>& file, ReadWindow& window, LogIndex& index) {
  ARROW_ASSIGN_OR_RAISE(const auto records, file->ScanRecords(window));
  for (const LogFile::Record& record : records) {
    // A segment is stored again after a copy fails verification, so either copy may be corrupt.
    if (index.contains(record.id)) {
      const Status status = file->ReadRecord(record, window).status();
      if (IsCorruption(status)) continue;
      ARROW_RETURN_NOT_OK(status);
    }
    index[record.id] = {file, record};
  }
  return Status::OK();
}

}  // namespace

Result<LogIndex> RecoverLogIndex(FileSystem& file_system) {
  ARROW_ASSIGN_OR_RAISE(const auto names, file_system.ListFiles());
  LogIndex index;
  // A file is released when the index has no segment in it.
  std::map<std::string, std::weak_ptr<LogFile>> files;
  ReadWindow window(IoPriority::kLog);
  for (const std::string& name : names) {
    if (!name.starts_with(LogFile::kNamePrefix)) continue;
    ARROW_ASSIGN_OR_RAISE(const std::shared_ptr<LogFile> file, LogFile::Open(file_system, name));
    ARROW_RETURN_NOT_OK(AddRecords(file, window, index));
    files[name] = file;
  }
  for (const auto& [name, file] : files) {
    if (file.expired()) ARROW_RETURN_NOT_OK(file_system.RemoveFile(name));
  }
  ARROW_RETURN_NOT_OK(file_system.SyncDirectory());
  return index;
}

}  // namespace buftree
