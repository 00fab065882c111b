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
//   REJOINING        exists while etcd/ must not be used for voting; not empty if etcd/ still has
//                    the log with which the member last voted
//   SURVIVOR         exists from when this member became the only voter until all members vote
//   TOKEN            the --initial-cluster-token with which the member founded its cluster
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

  // Returns 0 if none is saved.
  uint64_t ReadClusterToken() const;
  Status WriteClusterToken(uint64_t token) const {
    return ReplaceFile(GetTokenPath(), std::to_string(token));
  }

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

  std::filesystem::path GetPreviousPath() const { return path_ / "etcd.previous"; }
  std::filesystem::path GetMarkerPath() const { return path_ / "REJOINING"; }
  std::filesystem::path GetSurvivorMarkerPath() const { return path_ / "SURVIVOR"; }
  std::filesystem::path GetTlsMarkerPath() const { return path_ / "TLS"; }
  std::filesystem::path GetTokenPath() const { return path_ / "TOKEN"; }

  std::filesystem::path path_;
  uint32_t member_id_;
  Descriptor lock_;
};

}  // namespace buftree
