#include "node/quota_file_system.h"

#include <algorithm>
#include <chrono>
#include <numeric>
#include <utility>

#include <spdlog/spdlog.h>

#include "base/bytes.h"

namespace buftree {
namespace {

constexpr Duration kProbeInterval = std::chrono::seconds(1);
// A probe briefly takes all the remaining space, so it is rare while the node can take inserts.
constexpr Duration kIdleProbeInterval = std::chrono::minutes(1);
constexpr Duration kUsageInterval = std::chrono::milliseconds(100);
// A full file system may report this much as free. XFS reports 16 KiB.
constexpr uint64_t kMaxUnusableBytes = kMiB;
// The limit is measured to this fraction of the largest probe.
constexpr uint64_t kResolutionDivisor = 1024;
constexpr const char* kProbeName = "quota-probe";

}  // namespace

template <typename Write>
Status QuotaFileSystem::RunWrite(const Write& write, uint64_t byte_count) {
  Status status = write();
  if (IsDiskFull(status) && (is_limit_reached_ || limit_bytes_ != UINT64_MAX)) {
    const std::scoped_lock lock(probe_mutex_);
    status = write();
  }
  return RecordWrite(std::move(status), byte_count);
}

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
    return owner_.RunWrite([&] { return file_->Write(offset, data, tag); }, data.size());
  }
  Status Sync() override { return file_->Sync(); }
  Status Allocate(uint64_t size) override {
    return owner_.RunWrite([&] { return file_->Allocate(size); }, RoundUpToIoAlignment(size));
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
  space.capacity_bytes = std::min<uint64_t>(space.capacity_bytes, limit_bytes_);
  space.available_bytes = std::min(space.available_bytes, GetRemainingBytes());
  return space;
}

uint64_t QuotaFileSystem::GetRemainingBytes() const {
  const uint64_t limit_bytes = limit_bytes_;
  return is_limit_reached_ ? 0 : limit_bytes - std::min<uint64_t>(limit_bytes, used_bytes_);
}

Status QuotaFileSystem::RecordWrite(Status status, uint64_t byte_count) {
  if (IsDiskFull(status) &&
      file_system_.GetDiskSpace().ValueOr(DiskSpace()).available_bytes > byte_count &&
      !is_limit_reached_.exchange(true) && limit_bytes_ == UINT64_MAX) {
    spdlog::warn("{}, although the file system has free space; the disk counts as full",
                 status.message());
  }
  return status;
}

Status QuotaFileSystem::AllocateProbe(uint64_t byte_count) {
  ARROW_ASSIGN_OR_RAISE(const std::shared_ptr<File> file, file_system_.CreateFile(kProbeName));
  // The space returns when `file` is closed.
  ARROW_RETURN_NOT_OK(file_system_.RemoveFile(kProbeName));
  return file->Allocate(byte_count);
}

std::optional<uint64_t> QuotaFileSystem::MeasureRemainingBytes(uint64_t ample_bytes) {
  const std::scoped_lock lock(probe_mutex_);
  // A lack of inodes tells nothing about the space. The next probe replaces this file.
  if (!file_system_.CreateFile(kProbeName).ok()) return std::nullopt;
  const uint64_t free_bytes = file_system_.GetDiskSpace().ValueOr(DiskSpace()).available_bytes;
  // A disk that is nearly full must not lose its remaining space to a probe.
  const uint64_t max_bytes = std::max<uint64_t>(std::min(ample_bytes, free_bytes / 2), 1);
  const uint64_t step_bytes = std::max<uint64_t>(max_bytes / kResolutionDivisor, kIoAlignment);
  uint64_t fitting_bytes = GetRemainingBytes();
  // Usually the limit has not been raised, which one probe shows.
  if (!is_limit_reached_ && !AllocateProbe(std::min(fitting_bytes + step_bytes, max_bytes)).ok()) {
    return std::nullopt;
  }
  if (AllocateProbe(max_bytes).ok()) return UINT64_MAX;
  if (free_bytes <= kMaxUnusableBytes) return std::nullopt;
  for (uint64_t failing_bytes = max_bytes; failing_bytes > fitting_bytes + step_bytes;) {
    const uint64_t byte_count = std::midpoint(fitting_bytes, failing_bytes);
    (AllocateProbe(byte_count).ok() ? fitting_bytes : failing_bytes) = byte_count;
  }
  return fitting_bytes;
}

void QuotaFileSystem::SetLimit(uint64_t limit_bytes) {
  const uint64_t previous_bytes = limit_bytes_.exchange(limit_bytes);
  is_limit_reached_ = false;
  if (limit_bytes == UINT64_MAX) {
    spdlog::info("the disk takes writes again, and shows no limit below its free space");
  } else if (previous_bytes == UINT64_MAX) {
    spdlog::warn(
        "a quota or another limit leaves the node {} bytes, which count as its disk's size",
        limit_bytes);
  }
}

Task<> QuotaFileSystem::RunProbes(Runtime& runtime, uint64_t margin_bytes,
                                  std::function<uint64_t()> get_used_bytes) {
  while (true) {
    co_await Sleep(runtime, kProbeInterval);
    uint64_t max_used_bytes = 0;
    for (Time probe_time = runtime.GetTime() - kProbeInterval;
         is_limit_reached_ || limit_bytes_ != UINT64_MAX; co_await Sleep(runtime, kUsageInterval)) {
      const uint64_t used_bytes = used_bytes_ = get_used_bytes();
      max_used_bytes = std::max(max_used_bytes, used_bytes);
      const bool is_space_low = GetRemainingBytes() < limit_bytes_ / 5;
      if (runtime.GetTime() - probe_time < (is_space_low ? kProbeInterval : kIdleProbeInterval)) {
        continue;
      }
      // A node that has lost its data must not forget the limit only because it is empty.
      const uint64_t ample_bytes = (2 * max_used_bytes) + margin_bytes - used_bytes;
      const std::optional<uint64_t> remaining_bytes =
          co_await Offload(runtime, [&] { return MeasureRemainingBytes(ample_bytes); });
      // A size of 0 would mean that it is unknown.
      if (remaining_bytes)
        SetLimit(std::max<uint64_t>(
            used_bytes + std::min(*remaining_bytes, UINT64_MAX - used_bytes), 1));
      probe_time = runtime.GetTime();
    }
  }
}

}  // namespace buftree
