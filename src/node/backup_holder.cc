#include "node/backup_holder.h"

#include <chrono>
#include <tuple>
#include <utility>

#include <google/protobuf/util/message_differencer.h>

namespace buftree {
namespace {

using google::protobuf::util::MessageDifferencer;

// An idle coordinator appends twice within this time.
constexpr Duration kOfferInterval = std::chrono::seconds(1);
// Bounds the requests that wait for a disk that does not respond.
constexpr Duration kLockTimeout = std::chrono::seconds(3);

}  // namespace

BackupHolder::BackupHolder(Rpc& rpc, ControlClient& client, LocalReplica& local,
                           const FenceWriter& fence, FileSystem& file_system, BackupFiles files,
                           wire::ProcessInfo process)
    : rpc_(rpc),
      client_(client),
      local_(local),
      fence_(fence),
      file_system_(file_system),
      process_(std::move(process)),
      files_(std::move(files)),
      files_unlocked_(rpc.runtime()),
      scope_(rpc.runtime()) {
  rpc.AllowOtherClusters<wire::OfferBackup>();
  rpc.Serve<wire::StoreBackup>(
      [this](Message<wire::StoreBackup> request) { return ServeStore(std::move(request)); });
  rpc.Serve<wire::FetchBackup>(
      [this](Message<wire::FetchBackup> request) { return ServeFetch(std::move(request.body)); });
  scope_.Spawn(SendOffers());
}

Task<Status> BackupHolder::LockFiles() {
  if (!co_await files_unlocked_.WaitUntil([this] { return !are_files_locked_; }, kLockTimeout)) {
    co_return MakeRefusal("the disk of node ", local_.id(), " does not respond");
  }
  are_files_locked_ = true;
  co_return Status::OK();
}

void BackupHolder::UnlockFiles(BackupFiles files) {
  files_ = std::move(files);
  are_files_locked_ = false;
  files_unlocked_.NotifyAll();
}

Task<Reply<wire::StoreBackup>> BackupHolder::ServeStore(Message<wire::StoreBackup> request) {
  const uint64_t cluster_id = local_.state().cluster.cluster_id();
  if (request.payloads.size() != 1) co_return Status::Invalid("StoreBackup needs one payload");
  if (cluster_id == 0) co_return MakeRefusal("node ", local_.id(), " is starting");
  const BackupFiles::Part part{request.body.backup_id(), cluster_id, request.body.offset(),
                               ViewBytes(request.payloads.front()), request.body.position()};
  BUFTREE_CO_RETURN_NOT_OK(co_await LockFiles());
  BackupFiles files = files_;
  Message<wire::StoreBackup::Response> response;
  Status status;
  if (!files.HasPart(part)) {
    if (MessageDifferencer::Equals(files.stored().position, request.body.replaced_position())) {
      status = co_await Offload(rpc_.runtime(), [&] { return files.WritePart(part); });
    } else {
      *response.body.mutable_stored_position() = files.stored().position;
      if (files.CanExtendStoredBackup()) {
        response.body.set_stored_backup_id(files.stored().id);
        response.body.set_stored_data_bytes(files.stored().data_bytes);
      }
    }
  }
  UnlockFiles(std::move(files));
  if (IsCorruption(status)) rpc_.runtime().Crash(status);
  if (!status.ok()) co_return status;
  // Only the view's position makes an older copy of the log halt before this node has fenced it.
  const auto has_entry = [&] { return local_.state().ContainsPosition(part.position); };
  if (!response.body.has_stored_position() &&
      !co_await local_.changed().WaitUntil(has_entry, kControlStallTimeout)) {
    co_return MakeRefusal("node ", local_.id(), " lacks control log entry ", part.position.index());
  }
  co_return response;
}

Task<Reply<wire::FetchBackup>> BackupHolder::ServeFetch(wire::FetchBackup request) {
  BUFTREE_CO_RETURN_NOT_OK(co_await LockFiles());
  BackupFiles files = files_;
  Result<BackupFiles::Record> record =
      MakeRefusal("the control backup of node ", local_.id(), " has changed");
  if (MessageDifferencer::Equals(files.stored().position, request.position())) {
    record = co_await Offload(rpc_.runtime(), [&] {
      Result<BackupFiles::Record> result = files.ReadRecord(request.offset());
      // The next offer names what can still be read.
      if (!result.ok()) files = BackupFiles::Open(file_system_).ValueOr(files);
      return result;
    });
  }
  UnlockFiles(std::move(files));
  if (!record.ok()) co_return record.status();
  Message<wire::FetchBackup::Response> response{.payloads = {MakeBytes(std::move(record->data))}};
  if (record->end_offset < files_.stored().file_bytes) {
    response.body.set_next_offset(record->end_offset);
  }
  co_return response;
}

Task<> BackupHolder::SendOffers() {
  const wire::ClusterRecord& cluster = local_.state().cluster;
  for (uint64_t last_index = 0;;) {
    const bool is_advancing = std::exchange(last_index, cluster.index()) != cluster.index();
    wire::OfferBackup offer;
    *offer.mutable_process() = process_;
    if (const BackupFiles::Backup& backup = files_.stored(); backup.position.index() != 0) {
      offer.set_cluster_id(backup.cluster_id);
      *offer.mutable_backup_position() = backup.position;
    }
    if (const wire::NodeCheckpoint& checkpoint = local_.durable(); checkpoint.has_version()) {
      if (offer.cluster_id() != checkpoint.cluster_id()) offer.clear_backup_position();
      offer.set_cluster_id(checkpoint.cluster_id());
      *offer.mutable_checkpoint_position() = checkpoint.position();
    }
    if (const auto& position = files_.damaged_position()) {
      *offer.mutable_damaged_position() = *position;
    }
    *offer.mutable_fence_position() = fence_.GetPosition(offer.cluster_id());
    // A coordinator that is only slow still answers the requests for entries.
    const bool is_cut_off = !is_advancing && client_.follow_route().is_failing();
    if (offer.cluster_id() != 0 && (is_cut_off || cluster.is_halted())) {
      std::ignore = co_await client_.Call(std::move(offer));
    }
    co_await Sleep(rpc_.runtime(), ScaleInterval(local_.state(), kOfferInterval));
  }
}

}  // namespace buftree
