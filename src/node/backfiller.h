#pragma once

#include <cstdint>
#include <optional>
#include <set>
#include <string>
#include <string_view>
#include <vector>

#include "base/task.h"
#include "control/control_client.h"
#include "net/rpc.h"
#include "node/local_replica.h"
#include "node/round_applier.h"

namespace buftree {

// Completes this node's replicas by copying their older versions from other replicas.
//
// A repair, which copies a shard that lacks a copy, starts before any other job and waits for none.
//
// Copies leave the disk reserve alone. When space runs out, what has been copied is completed and
// the rest is suspended, so that the horizon moves on and deletes can free space. So are the keys
// whose only source is damaged.
class Backfiller {
 public:
  Backfiller(Rpc& rpc, ControlClient& client, LocalReplica& local, const RoundApplier& applier);

  // The packed bytes received since the process started.
  uint64_t backfilled_bytes() const { return backfilled_bytes_; }

 private:
  struct Job {
    KeyRange range;
    uint64_t round = 0;
    Stamp end_stamp = 0;
    uint64_t reset_count = 0;
    // The address of the preferred source when the job began.
    std::string source;
    bool is_repair = false;
  };

  std::optional<Job> FindJob() const;
  // Returns whether the directory still asks for `job`.
  bool IsCurrent(const Job& job) const;
  std::vector<std::string> GetSources(const Job& job) const;
  Task<> RunJobs();
  // Returns the start of the job's range that has been added to the tree, which may be empty.
  Task<KeyRange> CopyRange(const Job& job);
  // Returns the lowest stamps at which the copy of `range` must serve readers.
  Horizon GetReadStamps(const KeyRange& range) const;
  // Copies a part of the job's range. Returns the key at which it has stopped, or nothing if what
  // the job has copied is void.
  Task<std::optional<std::string>> CopyPart(const Job& job, KeyRange range, Stamp min_read_stamp);
  Task<> FinishJob(Job job, KeyRange copied_range);
  // Returns false if the disk has no space for `byte_count` more.
  Task<bool> WaitForSpace(uint64_t byte_count);
  Task<> YieldToRounds(const Job& job, size_t byte_count);
  Task<> AddVersions(const Job& job, std::string_view packed);
  Task<> ReportCompletion(const Job& job);
  Task<> UpdateSuspensions();
  bool MustSuspend(const wire::Shard& shard) const;
  Task<> ChangeSuspensions(bool suspends);

  Rpc& rpc_;
  ControlClient& client_;
  LocalReplica& local_;
  const ControlState& state_;
  const RoundApplier& applier_;
  RangeSet running_ranges_;
  // A second scan would halve the read-ahead of a source, and so the size of its disk requests.
  std::set<std::string> repair_sources_;
  std::set<std::string> move_sources_;
  uint64_t backfilled_bytes_ = 0;
  // The part of `backfilled_bytes_` that is known to have left the tree's memory.
  uint64_t flushed_bytes_ = 0;
  // The completions that are being proposed.
  size_t proposal_count_ = 0;
  Notifier proposal_ended_;
  TaskScope scope_;
};

}  // namespace buftree
