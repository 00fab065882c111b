#pragma once

#include "base/task.h"
#include "control/backup.pb.h"
#include "control/control_client.h"
#include "io/file_system.h"
#include "net/rpc.h"
#include "node/backup_files.h"
#include "node/fence_writer.h"
#include "node/local_replica.h"

namespace buftree {

// Stores the control backup if the coordinator chooses this node. While the control log does not
// advance, tells the active coordinator what the disk holds, so that one that has lost its log
// halts, and can recover it.
class BackupHolder {
 public:
  BackupHolder(Rpc& rpc, ControlClient& client, LocalReplica& local, const FenceWriter& fence,
               FileSystem& file_system, BackupFiles files, wire::ProcessInfo process);

  const BackupFiles::Backup& stored_backup() const { return files_.stored(); }

 private:
  Task<Reply<wire::StoreBackup>> ServeStore(Message<wire::StoreBackup> request);
  Task<Reply<wire::FetchBackup>> ServeFetch(wire::FetchBackup request);
  // Each successful call is followed by one of UnlockFiles.
  Task<Status> LockFiles();
  void UnlockFiles(BackupFiles files);
  Task<> SendOffers();

  Rpc& rpc_;
  ControlClient& client_;
  LocalReplica& local_;
  const FenceWriter& fence_;
  FileSystem& file_system_;
  const wire::ProcessInfo process_;
  // Worker threads use a copy.
  BackupFiles files_;
  bool are_files_locked_ = false;
  Notifier files_unlocked_;
  TaskScope scope_;
};

}  // namespace buftree
