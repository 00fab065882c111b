#include "node/quota_file_system.h"

#include <algorithm>
#include <chrono>
#include <utility>

#include <spdlog/spdlog.h>

namespace buftree {
namespace {

constexpr Duration kProbeInterval = std::chrono::seconds(1);
constexpr const char* kProbeName = "quota-probe";

}  // namespace

class QuotaFileSystem::QuotaFile final : public File {
 public:
  QuotaFile(QuotaFileSystem& owner, std::shared_ptr<File> file)
      : owner_(owner), file_(std::move(file)) {}

  Status Read(uint64_t offset, std::span<char> output, IoTag tag) override {
    return file_->Read(offset, output, tag);
  }
  Status ReadBatch(std::span<const ReadRequest> requests, IoTag tag) override {
    return file_->ReadBatch(requests, tag);
  }
  Status Write(uint64_t offset, std::span<const char> data, IoTag tag) override {
    return owner_.RecordWrite(file_->Write(offset, data, tag), data.size());
  }
  Status Sync() override { return file_->Sync(); }
  Status Allocate(uint64_t size) override {
    return owner_.RecordWrite(file_->Allocate(size), RoundUpToIoAlignment(size));
  }
  Status PunchHole(uint64_t offset, uint64_t size) override {
    return file_->PunchHole(offset, size);
  }
  Result<uint64_t> GetSize() override { return file_->GetSize(); }

 private:
  QuotaFileSystem& owner_;
  const std::shared_ptr<File> file_;
};

Result<std::shared_ptr<File>> QuotaFileSystem::CreateFile(const std::string& name) {
  Result<std::shared_ptr<File>> file = file_system_.CreateFile(name);
  ARROW_RETURN_NOT_OK(RecordWrite(file.status(), 0));
  return std::make_shared<QuotaFile>(*this, *std::move(file));
}

Result<std::shared_ptr<File>> QuotaFileSystem::OpenFile(const std::string& name) {
  ARROW_ASSIGN_OR_RAISE(std::shared_ptr<File> file, file_system_.OpenFile(name));
  return std::make_shared<QuotaFile>(*this, std::move(file));
}

Result<DiskSpace> QuotaFileSystem::GetDiskSpace() {
  ARROW_ASSIGN_OR_RAISE(DiskSpace space, file_system_.GetDiskSpace());
  if (is_limit_reached_) space.available_bytes = 0;
  return space;
}

Status QuotaFileSystem::RecordWrite(Status status, uint64_t byte_count) {
  if (IsDiskFull(status) &&
      file_system_.GetDiskSpace().ValueOr(DiskSpace()).available_bytes > byte_count &&
      !is_limit_reached_.exchange(true)) {
    spdlog::warn("{}, although the file system has free space; the disk counts as full",
                 status.message());
  }
  return status;
}

Status QuotaFileSystem::AllocateProbe(uint64_t byte_count) {
  ARROW_ASSIGN_OR_RAISE(const std::shared_ptr<File> file, file_system_.CreateFile(kProbeName));
  // The space returns when `file` is closed.
  ARROW_RETURN_NOT_OK(file_system_.RemoveFile(kProbeName));
  ARROW_ASSIGN_OR_RAISE(const DiskSpace space, file_system_.GetDiskSpace());
  // A disk that is nearly full must not lose its remaining space to the probe.
  return file->Allocate(std::min(byte_count, space.available_bytes / 2));
}

Task<> QuotaFileSystem::RunProbes(Runtime& runtime, uint64_t byte_count) {
  while (true) {
    co_await Sleep(runtime, kProbeInterval);
    if (!is_limit_reached_) continue;
    const Status status = co_await Offload(runtime, [&] { return AllocateProbe(byte_count); });
    if (!status.ok()) continue;
    is_limit_reached_ = false;
    spdlog::info("the disk takes writes again");
  }
}

}  // namespace buftree
