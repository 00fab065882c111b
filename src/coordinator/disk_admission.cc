#include "coordinator/disk_admission.h"

#include <algorithm>
#include <memory>
#include <ranges>
#include <string>
#include <vector>

#include "coordinator/key_samples.h"

namespace buftree {
namespace {

// Returns null for a node that is down or has not reported.
const wire::ProcessReport* FindLiveReport(const ControlState& state, const ProcessMonitor& monitor,
                                          NodeId node) {
  return state.IsDown(node) ? nullptr : monitor.FindReport(wire::ROLE_NODE, node);
}

// Returns the bytes that the node admits beyond those that are in its tree. It takes itself for one
// of all known nodes, each with a disk of its own.
uint64_t GetHeadroomBytes(const ControlState& state, const wire::ProcessReport& report) {
  return report.insert_limit_bytes() -
         std::min(report.insert_limit_bytes(), state.GetPlannedBytes(report.durable_round()));
}

// The hosts of a local cluster are one machine, so the address identifies it.
std::string GetFileSystemId(const wire::NodeRecord& record, const wire::NodeUsage& usage) {
  const std::string& address = record.process().address();
  return usage.has_device_id()
             ? address.substr(0, address.rfind(':') + 1) + std::to_string(usage.device_id())
             : address;
}

}  // namespace

uint64_t ComputeInsertLimit(const ControlState& state, const ProcessMonitor& monitor) {
  struct FileSystemUsers {
    uint64_t node_count = 0;
    std::vector<const wire::ProcessReport*> replica_reports;
  };
  std::map<std::string, FileSystemUsers> users_by_id;
  uint64_t live_count = 0;
  for (const auto& [node, record] : state.nodes) {
    if (!state.IsDown(node)) ++live_count;
    const wire::ProcessReport* report = FindLiveReport(state, monitor, node);
    if (report == nullptr) continue;
    FileSystemUsers& users = users_by_id[GetFileSystemId(record, report->usage())];
    ++users.node_count;
    if (state.directory->HasReplicas(node)) users.replica_reports.push_back(report);
  }
  uint64_t limit_bytes = UINT64_MAX;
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

DiskAdmission::Shares DiskAdmission::EstimateShares(const wire::Propose& request) const {
  const wire::CommitBatch& commit = request.command().client_request().commit_batch();
  Shares shares;
  if (!commit.has_inserts() || !state_.MayFillOneDisk(CountUpdateBytes(commit.segments()))) {
    return shares;
  }
  const std::shared_ptr<const Layout> layout = state_.GetLayout();
  const Directory& directory = *state_.directory;
  for (const KeySample& sample : GetKeySamples(request)) {
    if (sample.is_query) continue;
    const size_t index = directory.FindShard(layout->GetStoredKey(sample.key));
    for (const wire::Replica& replica : directory.GetShard(index).replicas()) {
      shares[replica.node()] += static_cast<uint64_t>(sample.weight);
    }
  }
  return shares;
}

DiskAdmission::Verdict DiskAdmission::CheckShares(const Shares& shares) const {
  Verdict verdict = Verdict::kFits;
  for (const auto& [node, byte_count] : shares) {
    const wire::ProcessReport* report = FindLiveReport(state_, monitor_, node);
    if (report == nullptr) continue;
    const uint64_t spare_bytes = GetHeadroomBytes(state_, *report) / state_.nodes.size() * 2 *
                                 state_.cluster.replication_factor();
    // The rest is for the log, and for the batches that were admitted without an estimate.
    const uint64_t usable_bytes = spare_bytes / 4 * 3;
    const auto unflushed = unflushed_.find(node);
    const uint64_t unflushed_bytes =
        unflushed == unflushed_.end() ? 0 : unflushed->second.byte_count;
    if (unflushed_bytes + byte_count <= usable_bytes) continue;
    // The end of a repair frees the log.
    if (unflushed_bytes == 0 && !state_.cluster.paces_inserts()) return Verdict::kTooLarge;
    verdict = Verdict::kMustWait;
  }
  return verdict;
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
  for (auto& [node, unflushed] : unflushed_) {
    auto& shares = unflushed.shares;
    shares.back().end_bytes = std::min(shares.back().end_bytes, state_.cluster.committed_bytes());
    const wire::ProcessReport* report = FindLiveReport(state_, monitor_, node);
    const uint64_t flushed_bytes =
        state_.GetPlannedBytes(report != nullptr ? report->durable_round() : 0);
    for (; !shares.empty() && shares.front().end_bytes <= flushed_bytes; shares.pop_front()) {
      unflushed.byte_count -= shares.front().byte_count;
    }
  }
  std::erase_if(unflushed_, [](const auto& entry) { return entry.second.shares.empty(); });
}

}  // namespace buftree
