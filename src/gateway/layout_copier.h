#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <set>
#include <string>
#include <utility>
#include <vector>

#include "base/task.h"
#include "gateway/cluster_link.h"
#include "gateway/range_reader.h"
#include "gateway/uploader.h"
#include "net/rpc.h"

namespace buftree {

// Moves the records of an interval whose layout has changed. It reads their snapshot from the old
// stored keys and commits it to the log with stamp 0, so that the rounds carry it to the new ones.
//
// The gateways share this work by a hash of each range. The control state records the progress, and
// any gateway continues a range that has stopped advancing.
class LayoutCopier {
 public:
  LayoutCopier(Rpc& rpc, ClusterLink& link, Uploader& uploader);

 private:
  struct Job {
    uint32_t layout_id = 0;
    Snapshot snapshot;
    // Stored keys of one shard.
    KeyRange range;
    // The number of copies that may wait for a round.
    uint64_t window_size = 0;
  };
  struct Part {
    wire::CommitCopy copy;
    // Absent if the range has no records.
    std::optional<Segment> segment;
  };
  // A layout id and the upper bound of a job's range.
  using JobId = std::pair<uint32_t, std::string>;

  std::vector<Job> ListJobs() const;
  // Returns how many gateways come before this one for the job.
  size_t GetRank(const Job& job) const;
  Task<> StartJobs();
  Task<> RunJob(Job job);
  // Reads the next segment's worth of `job` into `part`, and advances `job.range` past it.
  Task<> ReadPart(Job& job, Result<Part>& part);
  Task<Result<Part>> ReadPart(Job& job);
  // `copy_number` is at least that of the job's previous copy, and is updated.
  Task<> CommitPart(Part part, uint64_t window_size, uint64_t& copy_number, Status& status);

  Rpc& rpc_;
  ClusterLink& link_;
  const ControlState& state_;
  Uploader& uploader_;
  std::set<JobId> running_ids_;
  // Each job's lower bound, and since when it has had it.
  std::map<JobId, std::pair<std::string, Time>> positions_;
  TaskScope scope_;
};

}  // namespace buftree
