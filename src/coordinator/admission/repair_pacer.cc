#include "coordinator/admission/repair_pacer.h"

#include <algorithm>
#include <chrono>
#include <utility>

namespace buftree {
namespace {

// A repair that copies nothing for this long, as for lack of a target, holds no commit back.
constexpr Duration kProgressTimeout = std::chrono::seconds(30);

}  // namespace

std::optional<RepairLimits> RepairPacer::ComputeLimits(
    const wire::ClusterRecord& cluster, const std::map<NodeId, RepairProgress>& progress,
    Time now) {
  uint64_t remaining_bytes = 0;
  uint64_t copied_bytes = 0;
  for (const auto& [node, counts] : progress) {
    remaining_bytes += counts.unrepaired_bytes;
    const uint64_t total_bytes = counts.backfilled_bytes;
    uint64_t& previous_bytes = backfilled_bytes_.try_emplace(node, total_bytes).first->second;
    // A restart resets the node's count.
    copied_bytes += total_bytes - std::min(std::exchange(previous_bytes, total_bytes), total_bytes);
  }
  if (copied_bytes > 0 && remaining_bytes > 0) progress_time_ = now;
  const bool has_progress = progress_time_ && now - *progress_time_ <= kProgressTimeout;
  if (remaining_bytes == 0 || !has_progress) {
    paced_bytes_.reset();
    max_remaining_bytes_ = 0;
    if (!has_progress) return std::nullopt;
    // The log is freed some time after the last copy.
    return RepairLimits{UINT64_MAX, UINT64_MAX};
  }

  // The size of the whole repair is the margin for uneven targets and for their merges. The insert
  // limit charges 2 * replication_factor bytes of disk per committed byte.
  max_remaining_bytes_ = std::max(max_remaining_bytes_, remaining_bytes);
  const uint64_t reserved_bytes =
      (remaining_bytes + max_remaining_bytes_) / (2 * uint64_t{cluster.replication_factor()});
  const uint64_t space_bytes = cluster.insert_limit_bytes() -
                               std::min(cluster.insert_limit_bytes(), cluster.committed_bytes());
  const uint64_t free_bytes = space_bytes - std::min(space_bytes, reserved_bytes);
  // `copied_bytes` and commits are uncompressed, and `remaining_bytes` and the free space are not,
  // so the compression ratio cancels.
  const double fraction =
      std::min(static_cast<double>(copied_bytes) / static_cast<double>(remaining_bytes), 0.5);
  const uint64_t ceiling_bytes = cluster.committed_bytes() + free_bytes / 2;
  paced_bytes_ = std::min(ceiling_bytes,
                          paced_bytes_.value_or(ceiling_bytes) +
                              static_cast<uint64_t>(fraction * static_cast<double>(free_bytes)));
  return RepairLimits{*paced_bytes_, cluster.committed_bytes() + free_bytes};
}

}  // namespace buftree
