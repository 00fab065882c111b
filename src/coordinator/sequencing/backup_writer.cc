#include "coordinator/sequencing/backup_writer.h"

#include <chrono>
#include <ranges>

#include <spdlog/spdlog.h>

#include "control/backup_size.h"
#include "control/control_timeouts.h"
#include "control/recovery_transitions.h"

namespace buftree {
namespace {

// Between two writes while checkpoints wait. Each is one request to the disk, and a sync.
constexpr Duration kMinBackupInterval = std::chrono::milliseconds(250);
// Between two writes while numbers are issued, and so about the commits that a recovery loses.
constexpr Duration kMaxBackupInterval = std::chrono::seconds(1);
// Nothing reads a backup before a recovery, so it is written anew to replace any damage.
constexpr Duration kMaxSnapshotAge = std::chrono::minutes(10);
constexpr Duration kFailedHolderDelay = std::chrono::seconds(30);
constexpr int64_t kPartBytes = 512 * kKiB;

}  // namespace

void BackupWriter::StartTerm() {
  holders_.clear();
  retry_times_.clear();
  lost_position_.reset();
  awaited_index_ = 0;
  target_index_ = state_.cluster.index();
}

void BackupWriter::ChooseHolders(Time now) {
  std::erase_if(retry_times_, [&](const auto& entry) { return entry.second <= now; });
  const auto is_usable = [&](NodeId node) {
    return state_.IsActiveAndNotDown(node) &&
           !retry_times_.contains(state_.nodes.at(node).incarnation());
  };
  std::erase_if(holders_, [&](const auto& holder) {
    return !is_usable(holder->node) ||
           state_.nodes.at(holder->node).incarnation() != holder->incarnation;
  });
  std::vector<NodeId> nodes;
  nodes.reserve(holders_.size());
  for (const auto& holder : holders_) nodes.push_back(holder->node);
  // The coordinators, whose loss the backup is for, usually share the first hosts.
  for (const auto& [node, record] : std::views::reverse(state_.nodes)) {
    if (nodes.size() > state_.cluster.replication_factor()) break;
    if (!is_usable(node) || state_.SharesHost(node, nodes)) continue;
    nodes.push_back(node);
    holders_.push_back(std::make_shared<Holder>(node, record.incarnation()));
  }
  if (holders_.empty() && now - target_time_ >= kMaxBackupInterval) {
    retry_times_.clear();
    target_time_ = now;
  }
}

void BackupWriter::ChooseTarget(Time now) {
  const bool is_awaited = awaited_index_ > target_index_;
  // A recovery waits for the nodes that its backup does not list as removed.
  const auto has_new_mode = [&](const auto& entry) {
    return entry.second.mode_index() > target_index_;
  };
  if (!is_awaited && CountIssuedNumbers(state_) == target_issued_count_ &&
      std::ranges::none_of(state_.nodes, has_new_mode)) {
    return;
  }
  if (now - target_time_ < (is_awaited ? kMinBackupInterval : kMaxBackupInterval)) return;
  target_index_ = state_.cluster.index();
  target_issued_count_ = CountIssuedNumbers(state_);
  target_time_ = now;
}

std::optional<wire::BackupMark> BackupWriter::UpdateBackups(Duration timeout) {
  // A backup of an old copy of the log would let the nodes delete what the lost entries need.
  if (state_.cluster.is_halted() || state_.cluster.awaits_fence()) return std::nullopt;
  const Time now = rpc_.runtime().GetTime();
  ChooseHolders(now);
  if (holders_.empty()) return std::nullopt;
  ChooseTarget(now);
  Bytes snapshot;
  std::vector<const wire::BackupMark*> marks;
  for (const auto& holder : holders_) {
    if (!holder->is_writing && now - holder->snapshot_time >= kMaxSnapshotAge)
      holder->backup_id = 0;
    if (!holder->is_writing &&
        (holder->backup_id == 0 || holder->mark.position().index() < target_index_)) {
      StartWrite(holder, snapshot, timeout);
    }
    marks.push_back(&holder->mark);
  }
  const auto get_index = [](const wire::BackupMark* mark) { return mark->position().index(); };
  std::ranges::sort(marks, std::greater(), get_index);
  // With fewer usable hosts, the remaining nodes must still be able to write checkpoints.
  const wire::BackupMark* mark =
      marks[std::min<size_t>(state_.cluster.replication_factor(), marks.size()) - 1];
  if (get_index(mark) <= get_index(&state_.cluster.backup())) return std::nullopt;
  return *mark;
}

void BackupWriter::StartWrite(const std::shared_ptr<Holder>& holder, Bytes& snapshot,
                              Duration timeout) {
  if (const uint64_t index = holder->mark.position().index();
      holder->backup_id != 0 && replica_.HasEntriesAfter(index)) {
    wire::ControlBackup extension;
    for (const Bytes& entry : replica_.GetEntriesAfter(index)) {
      extension.add_entries(ViewBytes(entry));
    }
    holder->remaining_bytes -= static_cast<int64_t>(RoundUpToIoAlignment(extension.ByteSizeLong()));
    if (holder->remaining_bytes > 0) {
      scope_.Spawn(WriteBackup(holder, MakeBytes(extension.SerializeAsString()), timeout));
      return;
    }
  }
  if (snapshot == nullptr) {
    wire::ControlBackup backup;
    backup.set_snapshot(state_.SerializeSnapshot());
    snapshot = MakeBytes(backup.SerializeAsString());
  }
  holder->backup_id = rpc_.runtime().GenerateRandom() | 1;
  holder->snapshot_time = rpc_.runtime().GetTime();
  holder->data_bytes = 0;
  holder->remaining_bytes =
      static_cast<int64_t>(GetMaxBackupBytes(snapshot->size())) - snapshot->size();
  scope_.Spawn(WriteBackup(holder, snapshot, timeout));
}

Task<> BackupWriter::WriteBackup(std::shared_ptr<Holder> holder, Bytes data, Duration timeout) {
  wire::BackupMark mark;
  *mark.mutable_position() = state_.GetPosition();
  mark.set_issued_count(CountIssuedNumbers(state_));
  const bool is_snapshot = holder->data_bytes == 0;
  holder->is_writing = true;
  const Status status = co_await SendParts(*holder, std::move(data), mark.position(), timeout);
  holder->is_writing = false;
  if (status.ok()) {
    holder->stored_position = mark.position();
    holder->mark = std::move(mark);
  } else {
    holder->backup_id = 0;
    // A failed extension is followed by a snapshot, which fits into the node's other file.
    if (!status.IsCancelled() && (is_snapshot || status.IsIOError())) {
      spdlog::info("node {} has not stored the control backup: {}", holder->node, status.message());
      retry_times_[holder->incarnation] = rpc_.runtime().GetTime() + kFailedHolderDelay;
    }
  }
  on_change_();
}

Task<Status> BackupWriter::SendParts(Holder& holder, Bytes data, wire::LogPosition position,
                                     Duration timeout) {
  const std::vector<std::string> peers = {state_.nodes.at(holder.node).process().address()};
  const CallTimeouts timeouts = {.hedge = timeout, .call = timeout, .stall = kControlStallTimeout};
  for (int64_t offset = 0; offset < data->size(); offset += kPartBytes) {
    std::vector<Bytes> payloads = {
        arrow::SliceBuffer(data, offset, std::min(kPartBytes, data->size() - offset))};
    wire::StoreBackup request;
    request.set_backup_id(holder.backup_id);
    request.set_offset(holder.data_bytes);
    if (offset + kPartBytes >= data->size()) *request.mutable_position() = position;
    *request.mutable_replaced_position() = holder.stored_position;
    holder.data_bytes += payloads.front()->size();
    BUFTREE_CO_ASSIGN(const auto response, co_await rpc_.CallAny(peers, std::move(request),
                                                                 timeouts, std::move(payloads)));
    if (!response.body.has_stored_position()) continue;

    const wire::LogPosition& stored = response.body.stored_position();
    if (!state_.ContainsPosition(stored) && !PrecedesRecovery(state_, stored)) {
      lost_position_ = stored;
      co_return Status::IOError("its backup has entry ", stored.index(), ", which this log lacks");
    }
    holder.stored_position = stored;
    co_return Status::Cancelled("the node stores another backup");
  }
  co_return Status::OK();
}

}  // namespace buftree
