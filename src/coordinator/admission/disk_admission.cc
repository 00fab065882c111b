#include "coordinator/admission/disk_admission.h"

#include <algorithm>
#include <cmath>
#include <memory>
#include <ranges>
#include <string>
#include <vector>

#include "control/disk_reserve.h"
#include "coordinator/balancing/key_samples.h"
#include "coordinator/balancing/node_loads.h"

namespace buftree {
namespace {

// Returns null for a node that is down or has not reported.
const wire::ProcessReport* FindLiveReport(const ControlState& state, const ProcessMonitor& monitor,
                                          NodeId node) {
  return state.IsDown(node) ? nullptr : monitor.FindReport(wire::ROLE_NODE, node);
}

// Returns whether no report of `node` is to be expected soon.
bool IsAbsent(const ControlState& state, const ProcessMonitor& monitor, NodeId node) {
  return state.IsDown(node) ||
         (monitor.restarts().IsLooping(node) && FindLiveReport(state, monitor, node) == nullptr);
}

// Returns the bytes that the node admits beyond those that are in its tree. It takes itself for one
// of all known nodes, each with a disk of its own.
uint64_t GetHeadroomBytes(const ControlState& state, const wire::ProcessReport& report) {
  return report.insert_limit_bytes() -
         std::min(report.insert_limit_bytes(), state.GetPlannedBytes(report.durable_round()));
}

// Returns the bytes that the shares of a node with `headroom_bytes` may take.
uint64_t GetShareLimit(const ControlState& state, uint64_t headroom_bytes) {
  const uint64_t spare_bytes =
      headroom_bytes / state.nodes.size() * 2 * state.cluster.replication_factor();
  // The rest is for the log, and for the batches that were admitted without a check.
  return spare_bytes / 4 * 3;
}

}  // namespace

uint64_t ComputeInsertLimit(const ControlState& state, const ProcessMonitor& monitor) {
  struct FileSystemUsers {
    uint64_t node_count = 0;
    std::vector<const wire::ProcessReport*> replica_reports;
  };
  std::map<std::string, FileSystemUsers> users_by_id;
  uint64_t live_count = 0;
  uint64_t limit_bytes = UINT64_MAX;
  for (const auto& [node, record] : state.nodes) {
    if (IsAbsent(state, monitor, node)) continue;
    ++live_count;
    const wire::ProcessReport* report = FindLiveReport(state, monitor, node);
    if (report == nullptr) {
      // After a restart or a takeover, its disk is as full as before.
      if (state.directory->HasReplicas(node)) limit_bytes = state.cluster.insert_limit_bytes();
      continue;
    }
    FileSystemUsers& users = users_by_id[GetFileSystemId(record, report->usage())];
    ++users.node_count;
    if (state.directory->HasReplicas(node)) users.replica_reports.push_back(report);
  }
  for (const FileSystemUsers& users : std::views::values(users_by_id)) {
    for (const wire::ProcessReport* report : users.replica_reports) {
      const uint64_t headroom_bytes = GetHeadroomBytes(state, *report);
      const uint64_t usable_bytes =
          headroom_bytes / state.nodes.size() * live_count / users.node_count;
      limit_bytes =
          std::min(limit_bytes, report->insert_limit_bytes() - headroom_bytes + usable_bytes);
    }
  }
  return limit_bytes;
}

void DiskAdmission::StartTerm() {
  unflushed_.clear();
  waits_.clear();
  const wire::DiskShares& recorded = state_.disk_shares;
  for (const auto [node, byte_count] : std::views::zip(recorded.nodes(), recorded.byte_counts())) {
    unflushed_[node] = {{{recorded.committed_bytes(), byte_count}}, byte_count};
  }
  // Later batches were too small to fill a disk, or were committed by an earlier release.
  const uint64_t known_bytes = std::max(recorded.committed_bytes(), state_.cluster.durable_bytes());
  AddShares({{kAnyNode, state_.cluster.committed_bytes() - known_bytes}});
}

DiskAdmission::Shares DiskAdmission::EstimateShares(const wire::Propose& request) const {
  const wire::CommitBatch& commit = request.command().client_request().commit_batch();
  const uint64_t packed_bytes = CountUpdateBytes(commit.segments());
  if (packed_bytes == 0) return {};
  // The reserve is small, and the packed bytes of deletes are mostly headers.
  const uint64_t byte_count = !commit.has_inserts() && request.has_compressed_update_bytes()
                                  ? request.compressed_update_bytes()
                                  : packed_bytes;
  if (request.key_samples().empty()) return {{kAnyNode, byte_count}};
  const double scale = static_cast<double>(byte_count) / static_cast<double>(packed_bytes);
  const std::shared_ptr<const Layout> layout = state_.GetLayout();
  const Directory& directory = *state_.directory;
  Shares shares;
  for (const KeySample& sample : GetKeySamples(request)) {
    if (sample.is_query) continue;
    const size_t index = directory.FindShard(layout->GetStoredKey(sample.key));
    for (const wire::Replica& replica : directory.GetShard(index).replicas()) {
      shares[replica.node()] += static_cast<uint64_t>(std::ceil(scale * sample.weight));
    }
  }
  return shares;
}

bool DiskAdmission::MayFillOneDisk(const wire::CommitBatch& commit) const {
  return state_.MayFillOneDisk(added_bytes_ + CountUpdateBytes(commit.segments()));
}

bool DiskAdmission::ExceedsInsertLimit(const wire::CommitBatch& commit) {
  const uint64_t update_bytes = CountUpdateBytes(commit.segments());
  if (state_.HasDiskSpace(update_bytes)) return false;
  // The entry's first command sets the limit that the transition applies, and may raise it.
  if (!next_limit_bytes_) next_limit_bytes_ = ComputeInsertLimit(state_, monitor_);
  return state_.cluster.committed_bytes() + update_bytes >= *next_limit_bytes_;
}

DiskAdmission::Decision DiskAdmission::CheckBatch(const wire::ClientRequest& request,
                                                  const Shares& shares, Time now) {
  const wire::CommitBatch& commit = request.commit_batch();
  const auto session = state_.sessions.find(commit.id().session());
  const bool has_session = session != state_.sessions.end();
  // Such a batch is a repetition, is refused for another reason, or waits for a repair.
  if ((has_session && (commit.id().counter() < session->second.next_counter() ||
                       commit.id().attempt() != session->second.attempt())) ||
      state_.FindTable(commit.table_id()) == nullptr ||
      (commit.has_inserts() && ExceedsInsertLimit(commit))) {
    return Decision::kFits;
  }
  if (shares.empty() || !MayFillOneDisk(commit)) return Decision::kFits;
  auto wait = waits_.find(request.id());
  const Decision decision =
      CheckShares(shares, commit.has_inserts(),
                  wait != waits_.end() ? wait->second.committed_bytes : UINT64_MAX);
  if (decision != Decision::kMustWait) return decision;
  // The time in which a batch waits for its predecessors does not count.
  if (has_session && commit.id().counter() > session->second.next_counter()) return decision;
  if (wait == waits_.end()) {
    std::erase_if(waits_, [now](const auto& entry) {
      return now - entry.second.check_time > kDeleteSpaceTimeout;
    });
    wait = waits_.try_emplace(request.id(), now, now, state_.cluster.committed_bytes()).first;
  }
  wait->second.check_time = now;
  return commit.has_inserts() || now - wait->second.start_time < kDeleteSpaceTimeout
             ? Decision::kMustWait
             : Decision::kTooLarge;
}

void DiskAdmission::AddBatch(const wire::CommitBatch& commit, const Shares& shares) {
  if (!shares.empty() && MayFillOneDisk(commit)) {
    AddShares(shares);
    has_added_shares_ = true;
  }
  added_bytes_ += CountUpdateBytes(commit.segments());
}

void DiskAdmission::AddCommand(wire::ControlEntry& entry) const {
  if (!has_added_shares_) return;
  wire::DiskShares& command = *entry.add_commands()->mutable_record_disk_shares();
  for (const auto& [node, unflushed] : unflushed_) {
    command.add_nodes(node);
    command.add_byte_counts(unflushed.byte_count);
  }
}

void DiskAdmission::FindFileSystems() {
  std::map<std::string, std::vector<NodeId>> nodes_by_id;
  for (const auto& [node, record] : state_.nodes) {
    if (IsAbsent(state_, monitor_, node)) continue;
    const wire::ProcessReport* report = FindLiveReport(state_, monitor_, node);
    nodes_by_id[GetFileSystemId(record, report != nullptr ? report->usage() : wire::NodeUsage())]
        .push_back(node);
  }
  file_systems_.assign_range(nodes_by_id | std::views::values | std::views::as_rvalue);
}

uint64_t DiskAdmission::GetFlushedBytes(NodeId node) const {
  const wire::ProcessReport* report =
      node == kAnyNode ? nullptr : FindLiveReport(state_, monitor_, node);
  return state_.GetPlannedBytes(report != nullptr ? report->durable_round() : 0);
}

uint64_t DiskAdmission::GetUnflushedBytes(NodeId node, uint64_t flushed_bytes) const {
  const auto unflushed = unflushed_.find(node);
  if (unflushed == unflushed_.end()) return 0;
  const uint64_t end_bytes = unflushed->second.shares.back().end_bytes;
  return std::min(unflushed->second.byte_count, end_bytes - std::min(end_bytes, flushed_bytes));
}

DiskAdmission::Decision DiskAdmission::CheckShares(const Shares& shares, bool has_inserts,
                                                   uint64_t awaited_bytes) {
  if (file_systems_.empty()) FindFileSystems();
  const auto get_share = [&](NodeId node) { return shares.contains(node) ? shares.at(node) : 0; };
  const uint64_t unknown_bytes = get_share(kAnyNode);
  const auto receives_bytes = [&](NodeId node) {
    return shares.contains(node) || (unknown_bytes != 0 && state_.directory->HasReplicas(node));
  };
  Decision decision = Decision::kFits;
  for (const std::vector<NodeId>& nodes : file_systems_) {
    if (std::ranges::none_of(nodes, receives_bytes)) continue;
    const uint64_t copy_count =
        std::min<uint64_t>(nodes.size(), state_.cluster.replication_factor());
    uint64_t byte_count = copy_count * unknown_bytes;
    uint64_t unflushed_bytes = 0;
    uint64_t min_flushed_bytes = UINT64_MAX;
    for (const NodeId node : nodes) {
      const uint64_t flushed_bytes = GetFlushedBytes(node);
      byte_count += get_share(node);
      unflushed_bytes += GetUnflushedBytes(node, flushed_bytes);
      min_flushed_bytes = std::min(min_flushed_bytes, flushed_bytes);
    }
    unflushed_bytes += copy_count * GetUnflushedBytes(kAnyNode, min_flushed_bytes);
    for (const NodeId node : nodes | std::views::filter(receives_bytes)) {
      decision = std::max(decision,
                          CheckNode(node, byte_count, unflushed_bytes, has_inserts, awaited_bytes));
    }
  }
  return decision;
}

DiskAdmission::Decision DiskAdmission::CheckNode(NodeId node, uint64_t byte_count,
                                                 uint64_t unflushed_bytes, bool has_inserts,
                                                 uint64_t awaited_bytes) const {
  const wire::ProcessReport* report = FindLiveReport(state_, monitor_, node);
  if (report == nullptr) {
    // The cluster's limit is from its last report, or from a fuller node's. A batch that needs more
    // waits until it reports, or is declared down.
    const uint64_t limit_bytes = state_.cluster.insert_limit_bytes();
    const uint64_t headroom_bytes =
        limit_bytes - std::min(limit_bytes, state_.cluster.committed_bytes());
    return unflushed_bytes + byte_count <= GetShareLimit(state_, headroom_bytes)
               ? Decision::kFits
               : Decision::kMustWait;
  }
  if (!has_inserts) {
    const bool fits =
        !report->has_reserve_usage() ||
        FitsInReserve(report->reserve_usage(), unflushed_bytes + byte_count, unflushed_bytes);
    return fits ? Decision::kFits : Decision::kMustWait;
  }
  const uint64_t limit_bytes = GetShareLimit(state_, GetHeadroomBytes(state_, *report));
  if (unflushed_bytes + byte_count <= limit_bytes) return Decision::kFits;
  // The end of a repair frees the log, and so does a flush.
  const bool may_fit_later = byte_count <= limit_bytes || state_.cluster.paces_inserts() ||
                             (unflushed_bytes != 0 && GetFlushedBytes(node) < awaited_bytes);
  return may_fit_later ? Decision::kMustWait : Decision::kTooLarge;
}

void DiskAdmission::AddShares(const Shares& shares) {
  for (const auto& [node, byte_count] : shares) {
    UnflushedShares& unflushed = unflushed_[node];
    if (unflushed.shares.empty() || unflushed.shares.back().end_bytes != UINT64_MAX) {
      unflushed.shares.emplace_back();
    }
    unflushed.shares.back().byte_count += byte_count;
    unflushed.byte_count += byte_count;
  }
}

void DiskAdmission::ForgetFlushedShares() {
  added_bytes_ = 0;
  has_added_shares_ = false;
  file_systems_.clear();
  next_limit_bytes_.reset();
  for (auto& [node, unflushed] : unflushed_) {
    auto& shares = unflushed.shares;
    shares.back().end_bytes = std::min(shares.back().end_bytes, state_.cluster.committed_bytes());
    const uint64_t flushed_bytes = GetFlushedBytes(node);
    for (; !shares.empty() && shares.front().end_bytes <= flushed_bytes; shares.pop_front()) {
      unflushed.byte_count -= shares.front().byte_count;
    }
  }
  std::erase_if(unflushed_, [](const auto& entry) { return entry.second.shares.empty(); });
}

}  // namespace buftree
