#pragma once

#include <cstdint>
#include <filesystem>
#include <string>

#include "base/status.h"
#include "etcd/raft_log.h"
#include "etcd/start_rule.h"
#include "os/files.h"

namespace buftree {

// A coordinator's data directory. Each change is durable on return.
//   etcd/            etcd's files
//   etcd.previous/   the files that a rebuild replaces, until the replacement is verified
//   IDENTITY-<coordinator id>-<cluster id>[-all]
//                    empty; its name is the ClusterIdentity, and is replaced atomically
//   INODE            the inode number and change time of a sentinel, and then of etcd/member/;
//                    without the last from a start of etcd until the member is verified;
//                    "copy" after a rebuild from a copied store, until the control log is verified
//   REJOINING        exists while etcd/ must not be used for voting; not empty if etcd/ still has
//                    the log with which the member last voted
//   SENTINEL-0, -1   empty; each write of INODE creates them again, which no restore can undo
//   SURVIVOR         exists from when this member became the only voter until all members vote
//   TLS              exists if the member's peer URL is https
class MemberDirectory {
 public:
  // Creates the directory if necessary. Fails if another process has it open, or if it belongs to
  // another coordinator than `member_id`.
  static Result<MemberDirectory> Open(const std::filesystem::path& path, uint32_t member_id);

  Result<ClusterIdentity> ReadIdentity() const;
  Status WriteIdentity(ClusterIdentity identity) const;

  std::filesystem::path GetEtcdPath() const { return path_ / "etcd"; }

  // Returns {0, 0} while the directory is marked for a rebuild. Thread-safe.
  Result<RaftPosition> ReadPosition() const;

  // Returns whether etcd's files are missing, or are other ones than at the last RecordInode, as
  // after a restore from a copy, or have no such record. A rollback of the whole file system goes
  // unnoticed.
  bool AreFilesReplaced() const;
  // Returns whether etcd's files and a record of RecordInode both exist, and differ by more than
  // a recursive chown or chmod explains.
  bool AreFilesCopied() const;
  bool HasEtcdFiles() const { return PathExists(GetMemberPath()); }
  Status RecordInode() const;
  // Makes any files of etcd count as copied until the next RecordInode.
  Status MarkAsCopy() const { return ReplaceFile(GetInodePath(), "copy\n"); }
  // Each start of etcd sets the change time, so only the inode counts until the next RecordInode.
  Status ForgetChangeTime() const;

  bool HasTlsPeerUrl() const { return PathExists(GetTlsMarkerPath()); }
  Status SetTlsPeerUrl(bool uses_tls) const;

  bool IsMarkedForRebuild() const { return PathExists(GetMarkerPath()); }
  Status MarkAsDamaged() const { return ReplaceFile(GetMarkerPath(), "damaged\n"); }

  // Returns {0, 0} except between MarkAsDamaged and BeginRebuild. Thread-safe.
  RaftPosition ReadRetainedPosition() const;

  bool IsSoleSurvivor() const { return PathExists(GetSurvivorMarkerPath()); }
  Status SetSoleSurvivor(bool is_survivor) const;

  // Returns the inode of etcd's database, which a received snapshot replaces, or 0.
  uint64_t GetDatabaseInode() const;

  // Marks the directory and moves etcd's files to etcd.previous/. If that exists, they are an
  // unverified replacement, and are deleted. REQUIRES: etcd is not running.
  Status BeginRebuild() const;
  Status EndRebuild() const { return RemovePath(GetMarkerPath()); }

  // REQUIRES: the member has been verified since EndRebuild.
  Status RemovePreviousFiles() const { return RemovePath(GetPreviousPath()); }

 private:
  MemberDirectory(std::filesystem::path path, uint32_t member_id, Descriptor lock)
      : path_(std::move(path)), member_id_(member_id), lock_(std::move(lock)) {}

  // Returns an empty string if there is none.
  Result<std::string> FindIdentityName() const;

  // Returns an empty string unless INODE has a change time. Version 0.2.0 wrote no INODE, and 0.3.0
  // left one without a change time after an interrupted start.
  std::string ReadInodeRecord() const;
  bool HaveOnlyAttributesChanged() const;
  Status WriteInodeRecord(const std::string& member_inode) const;

  std::filesystem::path GetMemberPath() const { return GetEtcdPath() / "member"; }
  std::filesystem::path GetInodePath() const { return path_ / "INODE"; }
  std::filesystem::path GetPreviousPath() const { return path_ / "etcd.previous"; }
  std::filesystem::path GetMarkerPath() const { return path_ / "REJOINING"; }
  std::filesystem::path GetSurvivorMarkerPath() const { return path_ / "SURVIVOR"; }
  std::filesystem::path GetTlsMarkerPath() const { return path_ / "TLS"; }

  std::filesystem::path path_;
  uint32_t member_id_;
  Descriptor lock_;
};

}  // namespace buftree
