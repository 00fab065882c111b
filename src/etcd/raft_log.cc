#include "etcd/raft_log.h"

#include <algorithm>
#include <fstream>
#include <optional>
#include <ranges>
#include <set>
#include <string>
#include <system_error>

#include <absl/crc/crc32c.h>

#include "base/bytes.h"
#include "etcd/etcd.pb.h"
#include "os/files.h"

namespace buftree {
namespace {

constexpr int64_t kEntryRecord = 2;
constexpr int64_t kHardStateRecord = 3;
constexpr int64_t kChecksumRecord = 4;
constexpr int64_t kSnapshotRecord = 5;
constexpr uint64_t kMaxRecordBytes = 10 * kMiB;
// Each founding member writes the initial membership in this term, before any election.
constexpr uint64_t kBootstrapTerm = 1;

struct FileSummary {
  std::optional<RaftPosition> last_entry;
  // etcd ignores a snapshot until a hard state commits it.
  RaftPosition committed_snapshot;
};

// A frame is a little-endian word, a record and padding. The word has the record's size in its low
// 56 bits and the padding's size in the next 3.
bool ReadRecord(std::istream& file, std::string& buffer, etcd::WalRecord& record) {
  uint64_t word = 0;
  file.read(reinterpret_cast<char*>(&word), sizeof(word));
  const uint64_t record_bytes = word & ((uint64_t{1} << 56) - 1);
  if (!file || record_bytes == 0 || record_bytes > kMaxRecordBytes) return false;
  buffer.resize(record_bytes + ((word >> 56) & 7));
  file.read(buffer.data(), std::ssize(buffer));
  return file && record.ParseFromArray(buffer.data(), static_cast<int>(record_bytes));
}

Result<FileSummary> SummarizeFile(const std::filesystem::path& path) {
  std::ifstream file(path, std::ios::binary);
  if (!file) return MakeSystemError("open", path);
  FileSummary summary;
  absl::crc32c_t checksum{0};
  std::string buffer;
  etcd::WalRecord record;
  etcd::WalEntry entry;
  etcd::WalHardState state;
  etcd::WalSnapshot snapshot;
  while (ReadRecord(file, buffer, record)) {
    checksum = record.type() == kChecksumRecord ? absl::crc32c_t{record.checksum()}
                                                : absl::ExtendCrc32c(checksum, record.data());
    if (checksum != absl::crc32c_t{record.checksum()}) break;
    if (record.type() == kEntryRecord && entry.ParseFromString(record.data())) {
      summary.last_entry = {entry.term(), entry.index()};
    } else if (record.type() == kSnapshotRecord) {
      if (!snapshot.ParseFromString(record.data())) break;
    } else if (record.type() == kHardStateRecord) {
      if (!state.ParseFromString(record.data())) break;
    }
    if (snapshot.index() <= state.commit_index()) {
      summary.committed_snapshot =
          std::max(summary.committed_snapshot, {snapshot.term(), snapshot.index()});
    }
  }
  if (file.bad()) return MakeSystemError("read", path);
  return summary;
}

Result<std::set<std::filesystem::path>> ListLogFiles(const std::filesystem::path& directory) {
  std::set<std::filesystem::path> paths;
  std::error_code error;
  for (std::filesystem::directory_iterator item(directory, error), end; !error && item != end;
       item.increment(error)) {
    if (item->path().extension() == ".wal") paths.insert(item->path());
  }
  if (error && error != std::errc::no_such_file_or_directory) {
    return Status::IOError("cannot list ", directory.string(), ": ", error.message());
  }
  return paths;
}

}  // namespace

Result<RaftPosition> ReadRaftPosition(const std::filesystem::path& data_directory) {
  ARROW_ASSIGN_OR_RAISE(const auto paths, ListLogFiles(data_directory / "member" / "wal"));
  RaftPosition position;
  for (const std::filesystem::path& path : paths | std::views::reverse) {
    ARROW_ASSIGN_OR_RAISE(const FileSummary summary, SummarizeFile(path));
    position = std::max(
        {position, summary.committed_snapshot, summary.last_entry.value_or(RaftPosition{})});
    if (summary.last_entry) break;
  }
  return position.term <= kBootstrapTerm ? RaftPosition{} : position;
}

}  // namespace buftree
