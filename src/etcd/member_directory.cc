#include "etcd/member_directory.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <cerrno>
#include <cstdio>
#include <format>
#include <regex>

#include "base/parse_number.h"

namespace buftree {
namespace {

constexpr std::string_view kIdentityPrefix = "IDENTITY-";
constexpr std::array kSentinelNames = {"SENTINEL-0", "SENTINEL-1"};

using InodeInfo = struct statx;

// Returns the inode number and `timestamp` as one line, or an empty string if `path` is absent.
std::string DescribeInode(const std::filesystem::path& path,
                          statx_timestamp InodeInfo::* timestamp = &InodeInfo::stx_ctime) {
  InodeInfo info{};
  if (statx(AT_FDCWD, path.c_str(), 0, STATX_BASIC_STATS | STATX_BTIME, &info) != 0) return "";
  const statx_timestamp time = info.*timestamp;
  return std::format("{} {}.{:09}\n", info.stx_ino, time.tv_sec, time.tv_nsec);
}

// Replaces `path` with an empty file whose change time equals its birth time.
Status RecreateEmptyFile(const std::filesystem::path& path) {
  if (unlink(path.c_str()) != 0 && errno != ENOENT) return MakeSystemError("remove", path);
  ARROW_ASSIGN_OR_RAISE(const Descriptor file, OpenDescriptor(path, O_WRONLY | O_CREAT));
  if (fsync(file.get()) != 0) return MakeSystemError("sync", path);
  return SyncDirectory(path.parent_path());
}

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

bool MemberDirectory::AreFilesReplaced() const {
  const std::string inode = DescribeInode(GetMemberPath());
  const std::string record = ReadInodeRecord();
  if (inode.empty() || record.empty()) return true;
  // Version 0.3.0 recorded no sentinel.
  if (record == inode) return false;
  return std::ranges::none_of(kSentinelNames, [&](const char* name) {
    return (DescribeInode(path_ / name) + inode).starts_with(record);
  });
}

bool MemberDirectory::AreFilesCopied() const {
  return HasEtcdFiles() && !ReadInodeRecord().empty() && AreFilesReplaced() &&
         !HaveOnlyAttributesChanged();
}

// The recorded change times equal the sentinel's birth time and the modification time of
// etcd/member/, which chown and chmod keep. A restore cannot reset a birth time.
bool MemberDirectory::HaveOnlyAttributesChanged() const {
  const std::string record = ReadInodeRecord();
  const std::string inode = DescribeInode(GetMemberPath(), &InodeInfo::stx_mtime);
  return !record.empty() && std::ranges::any_of(kSentinelNames, [&](const char* name) {
    return !record.starts_with(DescribeInode(path_ / name)) &&
           (DescribeInode(path_ / name, &InodeInfo::stx_btime) + inode).starts_with(record);
  });
}

Status MemberDirectory::RecordInode() const {
  return WriteInodeRecord(DescribeInode(GetMemberPath()));
}

Status MemberDirectory::ForgetChangeTime() const {
  // The start also sets the modification time, after which the record would indicate a copy.
  if (HaveOnlyAttributesChanged()) return RemovePath(GetInodePath());
  if (AreFilesReplaced()) return Status::OK();
  const std::string inode = DescribeInode(GetMemberPath());
  return WriteInodeRecord(inode.substr(0, inode.find(' ') + 1));
}

std::string MemberDirectory::ReadInodeRecord() const {
  const std::string record = ReadWholeFile(GetInodePath()).ValueOr("");
  return record.contains('\n') ? record : "";
}

// The sentinels alternate, so that INODE matches one of them after a crash at any step.
Status MemberDirectory::WriteInodeRecord(const std::string& member_inode) const {
  std::filesystem::path old_sentinel = path_ / kSentinelNames[0];
  std::filesystem::path new_sentinel = path_ / kSentinelNames[1];
  if (PathExists(new_sentinel) && ReadInodeRecord().starts_with(DescribeInode(new_sentinel))) {
    old_sentinel.swap(new_sentinel);
  }
  ARROW_RETURN_NOT_OK(RecreateEmptyFile(new_sentinel));
  ARROW_RETURN_NOT_OK(ReplaceFile(GetInodePath(), DescribeInode(new_sentinel) + member_inode));
  // This invalidates every copy of the previous INODE.
  return RecreateEmptyFile(old_sentinel);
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
