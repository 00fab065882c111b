#include "tree_model/model_disk.h"

#include <algorithm>
#include <chrono>
#include <cstring>
#include <ranges>
#include <utility>

#include "base/bytes.h"

namespace buftree::tree_model {
namespace {

constexpr double kRequestSeconds = 0.3e-3;
constexpr double kTransferSecondsPerByte = 5e-9;
constexpr Duration kSyncDuration = std::chrono::milliseconds(5);
constexpr size_t kChunkBytes = kMiB;

}  // namespace

void DiskChannel::StartRequest(size_t size, IoPriority priority, Callback completion) {
  waiting_requests_.emplace(queue_.AddRequest(size, priority),
                            Request{size, std::move(completion)});
  StartDueRequests();
}

void DiskChannel::StartDueRequests() {
  const Time now = runtime_.GetTime();
  if (timer_time_ <= now) timer_time_ = Time::max();
  while (!queue_.IsEmpty()) {
    const auto [id, earliest_start_time] = queue_.GetNextRequest();
    const Time start_time = std::chrono::ceil<Duration>(earliest_start_time);
    if (start_time > now) {
      if (start_time >= timer_time_) return;
      timer_time_ = start_time;
      runtime_.Schedule(start_time - now, [this] { StartDueRequests(); });
      return;
    }
    queue_.StartNextRequest(now);
    Request request = std::move(waiting_requests_.extract(id).mapped());
    byte_count_ += request.size;
    ++request_count_;
    const std::chrono::duration<double> delay(
        kRequestSeconds + (request.size * (kTransferSecondsPerByte + cpu_seconds_per_byte_)));
    runtime_.Schedule(std::chrono::ceil<Duration>(delay), std::move(request.completion));
  }
}

class ModelDisk::ModelFile final : public File {
 public:
  ModelFile(ModelDisk& disk, uint32_t byte_scale) : disk_(disk), byte_scale_(byte_scale) {}

  Status Read(uint64_t offset, std::span<char> output, IoTag tag) override {
    if (offset + output.size() > size_) return MakeCorruption("read beyond the end of the file");
    // A read is padded by one page on average, and that page is not scaled.
    Transfer(disk_.reads_, output.size(), kIoAlignment, tag.priority);
    VisitChunks(offset, output.size(), [&](size_t position, std::span<char> part) {
      std::memcpy(&output[position], part.data(), part.size());
    });
    return Status::OK();
  }

  Status Write(uint64_t offset, std::span<const char> data, IoTag tag) override {
    Transfer(disk_.writes_, data.size(), kIoAlignment / 2, tag.priority);
    VisitChunks(offset, data.size(), [&](size_t position, std::span<char> part) {
      std::memcpy(part.data(), &data[position], part.size());
    });
    return Allocate(offset + data.size());
  }

  Status Sync() override {
    FiberRuntime& runtime = disk_.runtime_;
    runtime.SuspendFiber(
        [&](Callback resume) { runtime.Schedule(kSyncDuration, std::move(resume)); });
    return Status::OK();
  }

  Status Allocate(uint64_t size) override {
    size_ = std::max(size_, size);
    return Status::OK();
  }

  Status PunchHole(uint64_t /*offset*/, uint64_t /*size*/) override { return Status::OK(); }
  Result<uint64_t> GetSize() override { return size_; }

 private:
  void Transfer(DiskChannel& channel, size_t size, size_t padding_bytes, IoPriority priority) {
    const size_t unscaled_size = ((size - padding_bytes) * byte_scale_) + padding_bytes;
    const size_t request_count = 1 + ((unscaled_size - 1) / kMaxIoRequestBytes);
    for (size_t index = 0; index < request_count; ++index) {
      disk_.runtime_.SuspendFiber([&](Callback resume) {
        channel.StartRequest(unscaled_size / request_count, priority, std::move(resume));
      });
    }
  }

  template <typename Visit>
  void VisitChunks(uint64_t offset, size_t size, Visit visit) {
    while (chunks_.size() * kChunkBytes < offset + size) chunks_.emplace_back(kChunkBytes);
    for (size_t position = 0; position < size;) {
      const uint64_t start = offset + position;
      std::span<char> part = std::span(chunks_[start / kChunkBytes]).subspan(start % kChunkBytes);
      part = part.first(std::min(part.size(), size - position));
      visit(position, part);
      position += part.size();
    }
  }

  ModelDisk& disk_;
  const uint32_t byte_scale_;
  std::vector<std::vector<char>> chunks_;
  uint64_t size_ = 0;
};

ModelDisk::ModelDisk(FiberRuntime& runtime, const IoLimits& limits, uint32_t byte_scale,
                     double read_cpu_nanoseconds)
    : runtime_(runtime),
      byte_scale_(byte_scale),
      reads_(runtime, limits, read_cpu_nanoseconds / 1e9),
      writes_(runtime, limits, 0) {}

Result<std::shared_ptr<File>> ModelDisk::CreateFile(const std::string& name) {
  // The manifest describes as many extents and granules as at full size.
  return files_[name] = std::make_shared<ModelFile>(*this, name == "tree-data" ? byte_scale_ : 1);
}

Result<std::shared_ptr<File>> ModelDisk::OpenFile(const std::string& name) {
  const auto file = files_.find(name);
  if (file == files_.end()) return Status::IOError("there is no file ", name);
  return file->second;
}

Status ModelDisk::RenameFile(const std::string& old_name, const std::string& new_name) {
  ARROW_ASSIGN_OR_RAISE(files_[new_name], OpenFile(old_name));
  return RemoveFile(old_name);
}

Status ModelDisk::RemoveFile(const std::string& name) {
  files_.erase(name);
  return Status::OK();
}

Result<std::vector<std::string>> ModelDisk::ListFiles() {
  return std::vector<std::string>(std::from_range, files_ | std::views::keys);
}

IoCounters ModelDisk::GetCounters() const {
  return {reads_.byte_count(), writes_.byte_count(), reads_.request_count(),
          writes_.request_count()};
}

}  // namespace buftree::tree_model
