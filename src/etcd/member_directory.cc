#include "etcd/member_directory.h"

#include <sys/stat.h>

#include <cstdio>

namespace buftree {

Result<MemberDirectory> MemberDirectory::Open(const std::filesystem::path& path) {
  ARROW_RETURN_NOT_OK(CreatePrivateDirectory(path));
  ARROW_ASSIGN_OR_RAISE(Descriptor lock, LockFile(path / "LOCK", /*is_blocking=*/false));
  return MemberDirectory(path, std::move(lock));
}

Result<RaftPosition> MemberDirectory::ReadPosition() const {
  if (IsMarkedForRebuild()) return RaftPosition{};
  return ReadRaftPosition(GetEtcdPath());
}

Status MemberDirectory::SetTlsPeerUrl(bool uses_tls) const {
  return uses_tls ? ReplaceFile(GetTlsMarkerPath(), "") : RemovePath(GetTlsMarkerPath());
}

RaftPosition MemberDirectory::ReadRetainedPosition() const {
  const RaftPosition position = IsMarkedForRebuild()
                                    ? ReadRaftPosition(GetEtcdPath()).ValueOr(RaftPosition{})
                                    : RaftPosition{};
  // The marker is read last, because a rebuild empties it before it moves the log.
  return ReadWholeFile(GetMarkerPath()).ValueOr("").empty() ? RaftPosition{} : position;
}

Status MemberDirectory::SetSoleSurvivor(bool is_survivor) const {
  return is_survivor ? ReplaceFile(GetSurvivorMarkerPath(), "")
                     : RemovePath(GetSurvivorMarkerPath());
}

uint64_t MemberDirectory::GetDatabaseInode() const {
  struct stat info{};
  return stat((GetEtcdPath() / "member/snap/db").c_str(), &info) == 0 ? info.st_ino : 0;
}

Status MemberDirectory::BeginRebuild() const {
  ARROW_RETURN_NOT_OK(ReplaceFile(GetMarkerPath(), ""));
  ARROW_RETURN_NOT_OK(SetSoleSurvivor(false));
  if (!PathExists(GetEtcdPath()) || PathExists(GetPreviousPath())) return RemovePath(GetEtcdPath());
  if (std::rename(GetEtcdPath().c_str(), GetPreviousPath().c_str()) != 0) {
    return MakeSystemError("rename", GetEtcdPath());
  }
  return SyncDirectory(path_);
}

}  // namespace buftree
