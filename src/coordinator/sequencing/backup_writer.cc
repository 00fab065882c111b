#include "coordinator/sequencing/backup_writer.h"

#include <chrono>
#include <ranges>
#include <string>
#include <string_view>

#include <spdlog/spdlog.h>

#include "control/backup_size.h"
#include "control/control_timeouts.h"
#include "control/recovery_transitions.h"

namespace buftree {
namespace {

// Between two marks while checkpoints wait.
constexpr Duration kMinBackupInterval = std::chrono::milliseconds(250);
// Between two marks while numbers are issued.
constexpr Duration kMaxBackupInterval = std::chrono::seconds(1);
// Nothing reads a backup before a recovery, so it is written anew to replace any damage.
constexpr Duration kMaxSnapshotAge = std::chrono::minutes(10);
// For this long after a failure, a node is chosen only if too few other hosts are left.
constexpr Duration kFailedHolderDelay = std::chrono::seconds(30);
// Extensions take at most this fraction of a busy holder's time, or one write per
// kMaxWriteInterval.
constexpr int kWriteTimeDivisor = 4;
constexpr Duration kMaxWriteInterval = std::chrono::milliseconds(50);
constexpr int64_t kPartBytes = 512 * kKiB;

std::string SerializeEntries(const auto& entries) {
  wire::ControlBackup extension;
  for (const Bytes& entry : entries) extension.add_entries(ViewBytes(entry));
  return extension.SerializeAsString();
}

}  // namespace

void BackupWriter::StartTerm() {
  term_ = state_.GetPosition().term();
  failures_.clear();
  lost_position_.reset();
  awaited_index_ = 0;
  target_index_ = state_.cluster.index();
  lacks_working_holder_ = false;
  synced_point_ = {state_.cluster.backup()};
  // Every change of the tables issues a number, except a drop.
  const bool is_synced = synced_point_.mark.issued_count() == CountIssuedNumbers(state_) &&
                         (state_.dropped_tables.empty() ||
                          state_.dropped_tables.back().drop_index() <= synced_point_.index());
  table_change_index_ = schema_change_index_ = is_synced ? 0 : state_.cluster.index();
  copy_change_index_ = state_.cluster.index();
  has_copy_wait_failed_ = false;
  unreplicated_sequences_.clear();
  AddUnreplicatedBatches(synced_point_.mark.sequence());
}

// A batch leaves the state only when it is in the checkpoints of all its replicas.
void BackupWriter::AddUnreplicatedBatches(uint64_t previous_sequence) {
  const std::ranges::subrange batches(state_.batches.upper_bound(previous_sequence),
                                      state_.batches.end());
  for (const auto& [sequence, batch] : batches) {
    if (CountUpdateBytes(batch.segments()) != 0) unreplicated_sequences_.insert(sequence);
  }
}

void BackupWriter::EndTerm() {
  term_ = 0;
  holders_.clear();
  synced_.NotifyAll();
}

void BackupWriter::AddEntry(const Bytes& entry, uint64_t previous_sequence, bool changes_schema,
                            bool changes_copies) {
  for (const auto& holder : holders_) {
    if (holder->replacement) holder->replacement->entries.push_back(entry);
  }
  AddUnreplicatedBatches(previous_sequence);
  const bool adds_batch = state_.cluster.last_sequence() != previous_sequence;
  if (adds_batch || changes_schema) table_change_index_ = state_.cluster.index();
  if (changes_schema) schema_change_index_ = state_.cluster.index();
  if (changes_copies) {
    has_copy_wait_failed_ = HasOverdueCopyChange();
    copy_change_index_ = state_.cluster.index();
  }
  StartWrites();
}

bool BackupWriter::IsCopyChangeSynced(uint64_t index) const {
  // No backup is written in the last two states, which `status` shows.
  return synced_point_.index() >= index || lacks_working_holder_ || state_.cluster.is_halted() ||
         state_.cluster.awaits_fence();
}

Task<bool> BackupWriter::WaitForCopyChanges() {
  if (HasOverdueCopyChange()) co_return false;
  const uint64_t index = copy_change_index_;
  co_await synced_.WaitUntil([&] { return term_ == 0 || IsCopyChangeSynced(index); },
                             kAdmissionTimeout);
  if (IsCopyChangeSynced(index)) co_return true;
  has_copy_wait_failed_ = true;
  co_return false;
}

Task<Status> BackupWriter::WaitForTableChanges(bool confirms_batch) {
  const uint64_t term = term_;
  const uint64_t index = table_change_index_;
  // Exports and drops are the operator's means against full disks and lost nodes.
  const auto can_reply = [&] {
    return synced_point_.index() >= index ||
           (lacks_working_holder_ && !(confirms_batch && holders_.empty()));
  };
  const auto has_ended = [&] { return term == 0 || term_ != term || state_.cluster.is_halted(); };
  co_await synced_.WaitUntil([&] { return has_ended() || can_reply(); }, kAdmissionTimeout);
  if (has_ended()) co_return Status::IOError("the coordinator was deposed, or has halted");
  if (can_reply()) co_return Status::OK();
  co_return Status::IOError("too few nodes have stored control log entry ", index,
                            " in the control backup");
}

Task<Status> BackupWriter::WaitForReplication(std::span<const uint64_t> sequences) {
  if (unreplicated_sequences_.empty()) co_return Status::OK();
  // Batches are replicated in order. `sequences` is not read after the first suspension.
  uint64_t sequence = 0;
  for (const uint64_t candidate : std::views::reverse(sequences)) {
    if (sequence != 0 || candidate < *unreplicated_sequences_.begin()) break;
    if (unreplicated_sequences_.contains(candidate)) sequence = candidate;
  }
  if (sequence == 0) co_return Status::OK();
  const uint64_t term = term_;
  const auto is_replicated = [&] { return !unreplicated_sequences_.contains(sequence); };
  const auto has_ended = [&] { return term == 0 || term_ != term || state_.cluster.is_halted(); };
  co_await synced_.WaitUntil([&] { return has_ended() || is_replicated(); }, kAdmissionTimeout);
  if (has_ended()) co_return Status::IOError("the coordinator was deposed, or has halted");
  if (is_replicated()) co_return Status::OK();
  co_return MakeUnknownOutcome("batch ", sequence, " is acknowledged only once ",
                               state_.cluster.replication_factor(),
                               " hosts have stored it in the control backup; start the nodes that "
                               "are down, or free disk space");
}

BackupWriter::EndPoint BackupWriter::GetCurrentPoint() const {
  EndPoint point;
  point.mark.set_sequence(state_.cluster.last_sequence());
  *point.mark.mutable_position() = state_.GetPosition();
  point.mark.set_issued_count(CountIssuedNumbers(state_));
  return point;
}

void BackupWriter::ChooseHolders(Time now) {
  std::erase_if(failures_, [&](const auto& entry) {
    return now - entry.second.last_time >= kFailedHolderDelay;
  });
  std::erase_if(holders_, [&](const auto& holder) {
    return !state_.IsActiveAndNotDown(holder->node) ||
           state_.nodes.at(holder->node).incarnation() != holder->incarnation;
  });
  // The first holder of each host, and the others.
  std::vector<NodeId> first_nodes;
  std::vector<NodeId> second_nodes;
  for (const auto& holder : holders_) {
    (state_.SharesHost(holder->node, first_nodes) ? second_nodes : first_nodes)
        .push_back(holder->node);
  }
  const auto has_no_failure = [&](NodeId node) {
    return !failures_.contains(state_.nodes.at(node).incarnation());
  };
  const auto add_holders = [&](std::vector<NodeId>& nodes, const auto& is_eligible) {
    // The coordinators, whose loss the backup is for, usually share the first hosts.
    for (const auto& [node, record] : std::views::reverse(state_.nodes)) {
      if (first_nodes.size() > state_.cluster.replication_factor()) break;
      if (!state_.IsActiveAndNotDown(node) || !is_eligible(node) ||
          state_.SharesHost(node, nodes)) {
        continue;
      }
      nodes.push_back(node);
      Holder& holder = *holders_.emplace_back(std::make_shared<Holder>(node, record.incarnation()));
      if (has_no_failure(node)) continue;
      const auto [first_time, last_time] = failures_.at(holder.incarnation);
      holder.retry_time =
          last_time + std::clamp(last_time - first_time, kMinRetryDelay, kMaxRetryDelay);
      holder.is_failing = last_time - first_time >= timeout_;
    }
  };
  // A holder answers only once its view has the entry, so holders share no aggregators if possible.
  if (const uint32_t group_size = state_.cluster.group_size(); group_size != 0) {
    add_holders(first_nodes, [&](NodeId node) {
      return has_no_failure(node) && std::ranges::none_of(first_nodes, [&](NodeId other) {
               return other / group_size == node / group_size;
             });
    });
  }
  add_holders(first_nodes, has_no_failure);
  // A short failure must not lower the number of hosts that an acknowledgement waits for.
  if (first_nodes.size() < state_.cluster.replication_factor()) {
    add_holders(first_nodes, [](NodeId) { return true; });
  }
  // Without a spare host, a second node of each host stands in for a slow one.
  add_holders(second_nodes, [&](NodeId node) {
    return has_no_failure(node) && !std::ranges::contains(first_nodes, node);
  });
  // They remain until a spare host has a backup.
  if (first_nodes.size() > state_.cluster.replication_factor() &&
      std::ranges::all_of(holders_, [&](const auto& holder) {
        return holder->stream || std::ranges::contains(second_nodes, holder->node);
      })) {
    std::erase_if(holders_, [&](const auto& holder) {
      return std::ranges::contains(second_nodes, holder->node);
    });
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

std::optional<wire::BackupMark> BackupWriter::UpdateBackups() {
  if (!holders_.empty()) ChooseTarget(rpc_.runtime().GetTime());
  StartWrites();
  if (synced_point_.index() <= state_.cluster.backup().position().index()) return std::nullopt;
  // The next term takes the batches after the mark's sequence as unreplicated.
  wire::BackupMark mark = synced_point_.mark;
  if (!unreplicated_sequences_.empty()) {
    mark.set_sequence(std::min(mark.sequence(), *unreplicated_sequences_.begin() - 1));
  }
  return mark;
}

bool BackupWriter::IsMarkAwaited() const {
  const uint64_t recorded_index = state_.cluster.backup().position().index();
  return recorded_index < synced_point_.index() && recorded_index < target_index_;
}

void BackupWriter::UpdateSyncedPoint() {
  std::map<std::string_view, const EndPoint*> points_by_host;
  for (const auto& holder : holders_) {
    if (holder->is_failing) continue;
    const EndPoint*& point = points_by_host[state_.nodes.at(holder->node).process().host()];
    if (point == nullptr || point->index() < holder->end_point.index()) point = &holder->end_point;
  }
  lacks_working_holder_ = points_by_host.empty();
  if (lacks_working_holder_) {
    synced_.NotifyAll();
    return;
  }
  auto points = std::views::values(points_by_host) | std::ranges::to<std::vector>();
  std::ranges::sort(points, std::greater(), &EndPoint::index);
  // With fewer usable hosts, the remaining nodes must still write checkpoints and serve exports.
  const EndPoint& point =
      *points[std::min<size_t>(state_.cluster.replication_factor(), points.size()) - 1];
  if (points.size() >= state_.cluster.replication_factor() && !unreplicated_sequences_.empty() &&
      *unreplicated_sequences_.begin() <= point.mark.sequence()) {
    // The recorded mark may name an earlier batch, and only one at a later position replaces it.
    if (*unreplicated_sequences_.begin() <= synced_point_.mark.sequence()) {
      RequestBackup(state_.cluster.index());
    }
    unreplicated_sequences_.erase(unreplicated_sequences_.begin(),
                                  unreplicated_sequences_.upper_bound(point.mark.sequence()));
    synced_.NotifyAll();
  }
  if (point.index() <= synced_point_.index()) return;
  synced_point_ = point;
  synced_.NotifyAll();
}

void BackupWriter::StartReplacements(Time now) {
  // The stored backups take entries while the parts of a large snapshot are sent.
  const bool is_due = std::ranges::any_of(holders_, [&](const auto& holder) {
    const std::optional<Stream>& stream = holder->stream;
    return stream && !holder->replacement &&
           (stream->remaining_bytes <= stream->snapshot_bytes / 2 ||
            now - stream->start_time >= kMaxSnapshotAge);
  });
  Bytes snapshot;
  for (const auto& holder : holders_) {
    if (holder->replacement || (holder->stream && !is_due) || now < holder->retry_time) continue;
    if (snapshot == nullptr) {
      wire::ControlBackup backup;
      backup.set_snapshot(state_.SerializeSnapshot());
      snapshot = MakeBytes(backup.SerializeAsString());
    }
    holder->replacement = {.stream = {.snapshot_bytes = snapshot->size(), .start_time = now},
                           .snapshot = snapshot};
  }
}

void BackupWriter::StartWrites() {
  // A recovery replaces the state, which earlier snapshots and positions then do not describe.
  if (state_.cluster.is_halted()) {
    holders_.clear();
    synced_point_ = {};
    copy_change_index_ = 0;
    unreplicated_sequences_.clear();
    lacks_working_holder_ = false;
    synced_.NotifyAll();
  }
  // A backup of an old copy of the log would let the nodes delete what the lost entries need.
  if (term_ == 0 || state_.cluster.is_halted() || state_.cluster.awaits_fence()) return;
  const Time now = rpc_.runtime().GetTime();
  ChooseHolders(now);
  UpdateSyncedPoint();
  StartReplacements(now);
  for (const auto& holder : holders_) {
    if (!holder->is_writing &&
        (holder->replacement || (holder->stream && holder->end_point.index() < GetWriteIndex()))) {
      scope_.Spawn(WriteBackup(holder));
    }
  }
}

Task<> BackupWriter::WriteBackup(std::shared_ptr<Holder> holder) {
  holder->is_writing = true;
  // Even without a delay, this lets the caller finish its pass over the holders.
  const Duration delay = holder->next_write_time - rpc_.runtime().GetTime();
  co_await Sleep(rpc_.runtime(), holder->replacement ? Duration() : std::max(delay, Duration()));
  const auto is_holder = [&] { return std::ranges::contains(holders_, holder); };
  const bool completes_replacement =
      holder->replacement && holder->replacement->stream.data_bytes + kPartBytes >=
                                 static_cast<uint64_t>(holder->replacement->stream.snapshot_bytes);
  if (is_holder() && !completes_replacement && holder->end_point.index() < GetWriteIndex()) {
    const Time start_time = rpc_.runtime().GetTime();
    co_await ExtendBackup(*holder);
    holder->next_write_time =
        start_time +
        std::min(kWriteTimeDivisor * (rpc_.runtime().GetTime() - start_time), kMaxWriteInterval);
    if (is_holder()) StartWrites();
  }
  if (is_holder()) co_await ContinueReplacement(*holder);
  holder->is_writing = false;
  StartWrites();
  if (IsMarkAwaited() || lost_position_) on_change_();
}

Task<> BackupWriter::ExtendBackup(Holder& holder) {
  const uint64_t index = holder.stored.stored_position().index();
  if (!replica_.HasEntriesAfter(index)) holder.stream.reset();
  if (!holder.stream) co_return;
  Stream& stream = *holder.stream;
  Bytes data = MakeBytes(SerializeEntries(replica_.GetEntriesAfter(index)));
  stream.remaining_bytes -= static_cast<int64_t>(RoundUpToIoAlignment(data->size()));
  Status status = Status::Cancelled("the file is full");
  // The node cannot tell a part without a position from that of the other writer.
  if (stream.remaining_bytes > 0 &&
      (!std::exchange(stream.is_inherited, false) || data->size() <= kPartBytes)) {
    status = co_await SendParts(holder, stream, std::move(data), GetCurrentPoint());
  }
  // A failed extension is followed by a snapshot, which fits into the node's other file.
  if (!status.ok()) holder.stream.reset();
  if (status.IsIOError()) ExcludeHolder(holder, status);
}

Task<> BackupWriter::ContinueReplacement(Holder& holder) {
  if (!holder.replacement) co_return;
  Replacement& replacement = *holder.replacement;
  Stream& stream = replacement.stream;
  const auto offset = static_cast<int64_t>(stream.data_bytes);
  if (offset == 0) stream.id = rpc_.runtime().GenerateRandom() | 1;
  Bytes data = arrow::SliceBuffer(replacement.snapshot, offset,
                                  std::min(kPartBytes, stream.snapshot_bytes - offset));
  std::optional<EndPoint> end_point;
  if (offset + kPartBytes >= stream.snapshot_bytes) {
    data = MakeBytes(data->ToString() + SerializeEntries(replacement.entries));
    end_point = GetCurrentPoint();
  }
  const Status status = co_await SendParts(holder, stream, std::move(data), end_point);
  if (status.IsCancelled()) {
    stream.data_bytes = 0;
    InheritStoredBackup(holder, /*remaining_bytes=*/stream.snapshot_bytes);
  } else if (!status.ok()) {
    ExcludeHolder(holder, status);
  } else if (end_point) {
    stream.remaining_bytes =
        static_cast<int64_t>(GetMaxBackupBytes(stream.snapshot_bytes) - stream.data_bytes);
    holder.stream = stream;
    holder.replacement.reset();
    failures_.erase(holder.incarnation);
  }
}

void BackupWriter::InheritStoredBackup(Holder& holder, int64_t remaining_bytes) const {
  holder.stream.reset();
  const wire::LogPosition& position = holder.stored.stored_position();
  if (holder.stored.stored_backup_id() == 0 || PrecedesRecovery(state_, position) ||
      position.index() >= state_.cluster.index()) {
    return;
  }
  holder.stream = {.id = holder.stored.stored_backup_id(),
                   .data_bytes = holder.stored.stored_data_bytes(),
                   .remaining_bytes = remaining_bytes,
                   .is_inherited = true};
}

void BackupWriter::ExcludeHolder(const Holder& holder, const Status& reason) {
  if (std::erase_if(holders_, [&](const auto& other) { return other.get() == &holder; }) == 0) {
    return;
  }
  if (!failures_.contains(holder.incarnation)) {
    spdlog::info("node {} has not stored the control backup: {}", holder.node, reason.message());
  }
  const Time now = rpc_.runtime().GetTime();
  failures_.try_emplace(holder.incarnation, now).first->second.last_time = now;
}

Task<Status> BackupWriter::SendParts(Holder& holder, Stream& stream, Bytes data,
                                     std::optional<EndPoint> end_point) {
  const std::vector<std::string> peers = {state_.nodes.at(holder.node).process().address()};
  const CallTimeouts timeouts = {
      .hedge = timeout_, .call = timeout_, .stall = kControlStallTimeout};
  for (int64_t offset = 0; offset < data->size(); offset += kPartBytes) {
    std::vector<Bytes> payloads = {
        arrow::SliceBuffer(data, offset, std::min(kPartBytes, data->size() - offset))};
    wire::StoreBackup request;
    request.set_backup_id(stream.id);
    request.set_offset(stream.data_bytes);
    if (end_point && offset + kPartBytes >= data->size()) {
      *request.mutable_position() = end_point->mark.position();
    }
    *request.mutable_replaced_position() = holder.stored.stored_position();
    stream.data_bytes += payloads.front()->size();
    BUFTREE_CO_ASSIGN(const auto response, co_await rpc_.CallAny(peers, std::move(request),
                                                                 timeouts, std::move(payloads)));
    if (!response.body.has_stored_position()) continue;

    const wire::LogPosition& stored = response.body.stored_position();
    if (!state_.ContainsPosition(stored) && !PrecedesRecovery(state_, stored)) {
      lost_position_ = stored;
      co_return Status::IOError("its backup has entry ", stored.index(), ", which this log lacks");
    }
    holder.stored = response.body;
    co_return Status::Cancelled("the node stores another backup");
  }
  if (end_point) {
    *holder.stored.mutable_stored_position() = end_point->mark.position();
    holder.is_failing = false;
    holder.end_point = *std::move(end_point);
  }
  co_return Status::OK();
}

}  // namespace buftree
