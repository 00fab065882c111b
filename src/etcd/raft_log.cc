#include "etcd/raft_log.h"

#include <fcntl.h>
#include <unistd.h>

#include <algorithm>
#include <deque>
#include <fstream>
#include <functional>
#include <limits>
#include <optional>
#include <ranges>
#include <set>
#include <string>
#include <system_error>
#include <tuple>

#include <absl/crc/crc32c.h>
#include <xxhash.h>

#include "base/bytes.h"
#include "base/parse_number.h"
#include "etcd/etcd.pb.h"
#include "etcd/etcd_control_store.h"
#include "os/files.h"

namespace buftree {
namespace {

constexpr int64_t kEntryRecord = 2;
constexpr int64_t kHardStateRecord = 3;
constexpr int64_t kChecksumRecord = 4;
constexpr int64_t kSnapshotRecord = 5;
constexpr uint64_t kMaxRecordBytes = 10 * kMiB;
// A record's checksum does not cover its type. A hard state that is read as an entry has its vote,
// which is 0 or a random 64-bit id, in place of the term.
constexpr uint64_t kMaxTerm = uint64_t{1} << 40;

struct FileSummary {
  std::optional<RaftPosition> last_entry;
  // etcd ignores a snapshot until a hard state commits it.
  RaftPosition committed_snapshot;
  etcd::WalHardState hard_state;
  // The offset and the checksum after the last valid record.
  int64_t end_offset = 0;
  absl::crc32c_t checksum{0};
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

// Padding aligns the next frame, and is flagged by the word's highest bit.
std::string EncodeFrame(const etcd::WalRecord& record) {
  const std::string bytes = record.SerializeAsString();
  const uint64_t padding_bytes = (8 - bytes.size() % 8) % 8;
  const uint64_t word = bytes.size() | (padding_bytes == 0 ? 0 : (0x80 | padding_bytes) << 56);
  return std::string(reinterpret_cast<const char*>(&word), sizeof(word)) + bytes +
         std::string(padding_bytes, '\0');
}

// Receives each entry, and each snapshot with empty `data`.
using EntryVisitor = std::function<void(RaftPosition position, const std::string& data)>;
using CommitVisitor = std::function<void(uint64_t commit_index)>;

Result<FileSummary> SummarizeFile(const std::filesystem::path& path, const EntryVisitor& visit = {},
                                  const CommitVisitor& visit_commit = {}) {
  std::ifstream file(path, std::ios::binary);
  if (!file) return MakeSystemError("open", path);
  FileSummary summary;
  absl::crc32c_t checksum{0};
  std::string buffer;
  etcd::WalRecord record;
  etcd::WalEntry entry;
  etcd::WalHardState& state = summary.hard_state;
  etcd::WalSnapshot snapshot;
  while (ReadRecord(file, buffer, record)) {
    checksum = record.type() == kChecksumRecord ? absl::crc32c_t{record.checksum()}
                                                : absl::ExtendCrc32c(checksum, record.data());
    if (checksum != absl::crc32c_t{record.checksum()}) break;
    if (record.type() == kEntryRecord && entry.ParseFromString(record.data())) {
      if (entry.term() == 0 || entry.term() > kMaxTerm) {
        return MakeCorruption(path.string(), " has an entry with term ", entry.term());
      }
      summary.last_entry = {entry.term(), entry.index()};
      if (visit) visit(*summary.last_entry, record.data());
    } else if (record.type() == kSnapshotRecord) {
      if (!snapshot.ParseFromString(record.data())) break;
      if (visit) visit({snapshot.term(), snapshot.index()}, {});
    } else if (record.type() == kHardStateRecord) {
      if (!state.ParseFromString(record.data())) break;
      if (visit_commit) visit_commit(state.commit_index());
    }
    if (snapshot.index() <= state.commit_index()) {
      summary.committed_snapshot =
          std::max(summary.committed_snapshot, {snapshot.term(), snapshot.index()});
    }
    summary.end_offset = file.tellg();
    summary.checksum = checksum;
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

struct CommittedEntry {
  EntryFingerprint fingerprint;
  bool is_request = false;
  // 0 unless the entry writes kCommonIndexKey.
  uint64_t common_index = 0;
  // 0 unless the entry begins a checkpoint of the control log.
  uint64_t control_cluster_id = 0;
};

CommittedEntry DescribeEntry(RaftPosition position, const std::string& record) {
  CommittedEntry description{{position.index, XXH3_64bits(record.data(), record.size())}};
  etcd::WalEntry entry;
  description.is_request =
      position.term > kBootstrapTerm && entry.ParseFromString(record) && !entry.data().empty();
  etcd::RaftRequest request;
  if (!request.ParseFromString(entry.data())) return description;
  const etcd::PutRequest& put = request.put();
  if (put.key() == kCommonIndexKey) {
    description.common_index = ParseNumber<uint64_t>(put.value()).value_or(0);
  }
  description.control_cluster_id = ParseCheckpointClusterId(put.key(), put.value());
  return description;
}

// Visits, in order, the entries that the file has and also records as committed.
Status VisitCommittedEntries(const std::filesystem::path& path,
                             const std::function<void(const CommittedEntry&)>& visit) {
  std::deque<CommittedEntry> pending;
  const auto add_entry = [&](RaftPosition position, const std::string& record) {
    if (record.empty()) {
      // A received snapshot replaces the uncommitted entries. A member's own precedes them.
      if (!pending.empty() && pending.front().fingerprint.index <= position.index) pending.clear();
      return;
    }
    while (!pending.empty() && pending.back().fingerprint.index >= position.index) {
      pending.pop_back();
    }
    pending.push_back(DescribeEntry(position, record));
  };
  const auto commit_entries = [&](uint64_t commit_index) {
    for (; !pending.empty() && pending.front().fingerprint.index <= commit_index;
         pending.pop_front()) {
      visit(pending.front());
    }
  };
  return SummarizeFile(path, add_entry, commit_entries).status();
}

// Visits the committed entries of whole files, the newest first, until `visit` has returned true.
void VisitFilesUntilFound(const std::filesystem::path& data_directory,
                          const std::function<bool(const CommittedEntry&)>& visit) {
  const auto paths = ListLogFiles(data_directory / "member" / "wal");
  if (!paths.ok()) return;
  bool is_found = false;
  for (auto path = paths->rbegin(); path != paths->rend() && !is_found; ++path) {
    std::ignore = VisitCommittedEntries(
        *path, [&](const CommittedEntry& entry) { is_found |= visit(entry); });
  }
}

struct LastFile {
  std::filesystem::path path;
  FileSummary summary;
};

Result<LastFile> ReadLastFile(const std::filesystem::path& data_directory) {
  ARROW_ASSIGN_OR_RAISE(const auto paths, ListLogFiles(data_directory / "member" / "wal"));
  if (paths.empty()) return Status::Invalid(data_directory.string(), " has no write-ahead log");
  ARROW_ASSIGN_OR_RAISE(FileSummary summary, SummarizeFile(*paths.rbegin()));
  return LastFile{*paths.rbegin(), std::move(summary)};
}

Status AppendRecords(const LastFile& file, int64_t type,
                     const std::vector<std::string_view>& records) {
  std::string frames;
  absl::crc32c_t checksum = file.summary.checksum;
  for (const std::string_view data : records) {
    checksum = absl::ExtendCrc32c(checksum, data);
    etcd::WalRecord record;
    record.set_type(type);
    record.set_data(data);
    record.set_checksum(static_cast<uint32_t>(checksum));
    frames += EncodeFrame(record);
  }
  // A zero word ends the log before the rest of a torn record.
  frames.append(sizeof(uint64_t), '\0');
  ARROW_ASSIGN_OR_RAISE(const Descriptor descriptor, OpenDescriptor(file.path, O_WRONLY | O_DSYNC));
  if (pwrite(descriptor.get(), frames.data(), frames.size(), file.summary.end_offset) !=
      std::ssize(frames)) {
    return MakeSystemError("write", file.path);
  }
  return Status::OK();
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
  return position;
}

Result<uint64_t> ReadCommitIndex(const std::filesystem::path& data_directory) {
  ARROW_ASSIGN_OR_RAISE(const LastFile file, ReadLastFile(data_directory));
  return file.summary.hard_state.commit_index();
}

CommittedLogSummary SummarizeCommittedLog(const std::filesystem::path& data_directory) {
  CommittedLogSummary summary;
  uint64_t checkpoint_entry_index = 0;
  VisitFilesUntilFound(data_directory, [&](const CommittedEntry& entry) {
    if (entry.is_request && entry.fingerprint.index > summary.last_request.index) {
      summary.last_request = entry.fingerprint;
    }
    if (entry.control_cluster_id != 0 && entry.fingerprint.index > checkpoint_entry_index) {
      checkpoint_entry_index = entry.fingerprint.index;
      summary.control_cluster_id = entry.control_cluster_id;
    }
    summary.common_index = std::max(summary.common_index, entry.common_index);
    return summary.common_index != 0;
  });
  return summary;
}

EntryFingerprint ReadEntryFingerprint(const std::filesystem::path& data_directory, uint64_t index) {
  EntryFingerprint fingerprint;
  VisitFilesUntilFound(data_directory, [&](const CommittedEntry& entry) {
    if (entry.fingerprint.index == index) fingerprint = entry.fingerprint;
    return fingerprint.index != 0;
  });
  return fingerprint;
}

Result<std::vector<RaftEntry>> ReadRaftEntries(const std::filesystem::path& data_directory,
                                               uint64_t first_index, size_t max_bytes) {
  std::vector<RaftEntry> entries;
  RaftPosition snapshot;
  const auto add_entry = [&](RaftPosition position, const std::string& data) {
    if (data.empty()) {
      snapshot = position;
      return;
    }
    // A later record of an index replaces the entries from there on.
    while (!entries.empty() && entries.back().position.index >= position.index) entries.pop_back();
    if (position.index < first_index) return;
    if (!entries.empty() && entries.back().position.index + 1 != position.index) entries.clear();
    if (snapshot.index + 1 == position.index && snapshot.index >= first_index &&
        (entries.empty() || entries.back().position != snapshot)) {
      entries = {{snapshot, {}}};
    }
    entries.push_back({position, data});
  };
  ARROW_ASSIGN_OR_RAISE(const auto paths, ListLogFiles(data_directory / "member" / "wal"));
  for (const std::filesystem::path& path : paths) {
    ARROW_RETURN_NOT_OK(SummarizeFile(path, add_entry));
  }
  size_t entry_count = 0;
  for (size_t bytes = 0; entry_count < entries.size() && (entry_count < 2 || bytes < max_bytes);) {
    bytes += entries[entry_count++].data.size();
  }
  entries.resize(entry_count);
  return entries;
}

Status ExtendRaftLog(const std::filesystem::path& data_directory,
                     std::span<const RaftEntry> entries) {
  if (entries.empty()) return Status::Invalid("there are no entries to append");
  ARROW_ASSIGN_OR_RAISE(const auto own_entries,
                        ReadRaftEntries(data_directory, entries.front().position.index,
                                        std::numeric_limits<size_t>::max()));
  ARROW_ASSIGN_OR_RAISE(const RaftPosition own_position, ReadRaftPosition(data_directory));
  const auto is_stored = [&](const RaftEntry& entry) {
    return entry.position == own_position ||
           std::ranges::binary_search(own_entries, entry.position, {}, &RaftEntry::position);
  };
  const auto last_stored = std::ranges::find_last_if(entries, is_stored);
  if (last_stored.empty()) {
    return Status::IOError("the log in ", data_directory.string(), " ends at index ",
                           own_position.index, " and has none of the entries from index ",
                           entries.front().position.index);
  }
  std::vector<std::string_view> records;
  for (const RaftEntry& entry : last_stored.next()) records.emplace_back(entry.data);
  ARROW_ASSIGN_OR_RAISE(const LastFile file, ReadLastFile(data_directory));
  return AppendRecords(file, kEntryRecord, records);
}

Status CommitWholeLog(const std::filesystem::path& data_directory) {
  ARROW_ASSIGN_OR_RAISE(const RaftPosition position, ReadRaftPosition(data_directory));
  ARROW_ASSIGN_OR_RAISE(const LastFile file, ReadLastFile(data_directory));
  etcd::WalHardState state = file.summary.hard_state;
  if (state.commit_index() > position.index) {
    return MakeCorruption(file.path.string(), " commits entry ", state.commit_index(),
                          " but ends at entry ", position.index);
  }
  state.set_term(std::max(state.term(), position.term));
  state.set_commit_index(position.index);
  return AppendRecords(file, kHardStateRecord, {state.SerializeAsString()});
}

}  // namespace buftree
