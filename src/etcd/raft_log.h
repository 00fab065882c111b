#pragma once

#include <compare>
#include <cstdint>
#include <filesystem>
#include <span>
#include <string>
#include <vector>

#include "base/status.h"

namespace buftree {

// The last entry of a member's Raft log. Raft's vote compares logs in this order.
struct RaftPosition {
  uint64_t term = 0;
  uint64_t index = 0;

  auto operator<=>(const RaftPosition&) const = default;
};

// Each founding member writes the initial membership in this term, before any election.
constexpr uint64_t kBootstrapTerm = 1;

// Reads the end of the write-ahead log in an etcd data directory, up to the first torn or damaged
// record. Returns {0, 0} if there is no log. etcd may be running.
Result<RaftPosition> ReadRaftPosition(const std::filesystem::path& data_directory);

// Returns the highest index that the log records as committed.
Result<uint64_t> ReadCommitIndex(const std::filesystem::path& data_directory);

// A committed entry. Every request in a log has a unique id, so two logs that have diverged differ
// in each later request, although their terms may be equal.
struct EntryFingerprint {
  uint64_t index = 0;
  uint64_t hash = 0;

  bool operator==(const EntryFingerprint&) const = default;
};

// The value of this etcd key is an index, in decimal, that the logs of all members have reached.
constexpr char kCommonIndexKey[] = "/buftree-supervisor/common-index";

struct CommittedLogSummary {
  // Has index 0 if the log has no committed request.
  EntryFingerprint last_request;
  // The last value of kCommonIndexKey, or 0.
  uint64_t common_index = 0;
  // The cluster id in the last checkpoint of the control log, or 0 if none was found.
  uint64_t control_cluster_id = 0;
};

// These two skip the files that they cannot read, as well as damaged records and all after them in
// their file. etcd may be running.
CommittedLogSummary SummarizeCommittedLog(const std::filesystem::path& data_directory);
// Returns index 0 if the log lacks the entry.
EntryFingerprint ReadEntryFingerprint(const std::filesystem::path& data_directory, uint64_t index);

struct RaftEntry {
  RaftPosition position;
  // As stored in the log. Empty for the last entry of a received snapshot.
  std::string data;
};

// Returns consecutive entries, from `first_index` or, if the log has a gap after it, from the end
// of the last gap. Stops after `max_bytes` and two entries. REQUIRES: etcd is not running.
Result<std::vector<RaftEntry>> ReadRaftEntries(const std::filesystem::path& data_directory,
                                               uint64_t first_index, size_t max_bytes);

// Durably appends those of `entries` that follow the last one that the log has, as a Raft follower
// would. Fails if it has none of them. REQUIRES: etcd is not running.
Status ExtendRaftLog(const std::filesystem::path& data_directory,
                     std::span<const RaftEntry> entries);

// Durably marks every entry of the log as committed. etcd's --force-new-cluster drops the entries
// above the saved commit index, although they may be acknowledged and already in its database.
// REQUIRES: etcd is not running, and this member is to become the only voter.
Status CommitWholeLog(const std::filesystem::path& data_directory);

}  // namespace buftree
