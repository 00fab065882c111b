#include "etcd/member_directory.h"

#include <fcntl.h>
#include <sys/stat.h>

#include <cstdio>
#include <format>
#include <regex>

#include "base/parse_number.h"

namespace buftree {
namespace {

constexpr std::string_view kIdentityPrefix = "IDENTITY-";

Status RenameInDirectory(const std::filesystem::path& from, const std::filesystem::path& to) {
  if (std::rename(from.c_str(), to.c_str()) != 0) return MakeSystemError("rename", from);
  return SyncDirectory(to.parent_path());
}

}  // namespace

Result<MemberDirectory> MemberDirectory::Open(const std::filesystem::path& path,
                                              uint32_t member_id) {
  ARROW_RETURN_NOT_OK(CreatePrivateDirectory(path));
  ARROW_ASSIGN_OR_RAISE(Descriptor lock, LockFile(path / "LOCK", /*is_blocking=*/false));
  MemberDirectory directory(path, member_id, std::move(lock));
  ARROW_ASSIGN_OR_RAISE(const std::string name, directory.FindIdentityName());
  // The identity is that of etcd's files, so it ends if an operator moves them aside.
  if (!name.empty() && !PathExists(directory.GetEtcdPath() / "member") &&
      !PathExists(directory.GetPreviousPath())) {
    ARROW_RETURN_NOT_OK(RemovePath(path / name));
  }
  ARROW_RETURN_NOT_OK(directory.ReadIdentity());
  return directory;
}

Result<std::string> MemberDirectory::FindIdentityName() const {
  ARROW_ASSIGN_OR_RAISE(std::vector<std::string> names, ListDirectory(path_));
  std::erase_if(names, [](const std::string& name) { return !name.starts_with(kIdentityPrefix); });
  if (names.size() > 1) {
    return Status::Invalid(path_.string(), " mixes the files of several directories: it has ",
                           names[0], " and ", names[1]);
  }
  return names.empty() ? "" : names[0];
}

Result<ClusterIdentity> MemberDirectory::ReadIdentity() const {
  ARROW_ASSIGN_OR_RAISE(const std::string name, FindIdentityName());
  if (name.empty()) return ClusterIdentity{};
  std::smatch parts;
  std::regex_match(name, parts,
                   std::regex(std::format(R"({}(\d+)-(\d+)(-all)?)", kIdentityPrefix)));
  const auto cluster_id = ParseNumber<uint64_t>(parts.str(2));
  if (!cluster_id) return Status::Invalid((path_ / name).string(), " has a malformed name");
  if (parts.str(1) != std::to_string(member_id_)) {
    return Status::Invalid(path_.string(), " is the directory of coordinator ", parts.str(1),
                           ", but --id is ", member_id_);
  }
  return ClusterIdentity{*cluster_id, parts[3].matched};
}

Status MemberDirectory::WriteIdentity(ClusterIdentity identity) const {
  ARROW_ASSIGN_OR_RAISE(const std::string old_name, FindIdentityName());
  const std::string name = std::format("{}{}-{}{}", kIdentityPrefix, member_id_, identity.id,
                                       identity.is_in_every_directory ? "-all" : "");
  if (!old_name.empty()) return RenameInDirectory(path_ / old_name, path_ / name);
  ARROW_RETURN_NOT_OK(OpenDescriptor(path_ / name, O_WRONLY | O_CREAT));
  return SyncDirectory(path_);
}

Result<RaftPosition> MemberDirectory::ReadPosition() const {
  if (IsMarkedForRebuild()) return RaftPosition{};
  return ReadRaftPosition(GetEtcdPath());
}

uint64_t MemberDirectory::ReadClusterToken() const {
  return ParseNumber<uint64_t>(ReadWholeFile(GetTokenPath()).ValueOr("")).value_or(0);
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
  return RenameInDirectory(GetEtcdPath(), GetPreviousPath());
}

}  // namespace buftree
