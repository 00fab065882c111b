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
// A request to another node also crosses a network of 8 Gbit/s.
constexpr double kRoundTripSeconds = 0.5e-3;
constexpr double kNetworkSecondsPerByte = 1e-9;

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
    const size_t size = UnscaleSize(output.size(), kIoAlignment);
    if (IsStriped(tag)) {
      ReadStriped(offset, size, tag.priority);
    } else {
      Transfer({&disk_.reads_}, size, tag.priority);
    }
    VisitChunks(offset, output.size(), [&](size_t position, std::span<char> part) {
      std::memcpy(&output[position], part.data(), part.size());
    });
    return Status::OK();
  }

  Status Write(uint64_t offset, std::span<const char> data, IoTag tag) override {
    const size_t size = UnscaleSize(data.size(), kIoAlignment / 2);
    if (IsStriped(tag)) {
      WriteStriped(offset, size, tag);
    } else {
      Transfer({&disk_.writes_}, size, tag.priority);
    }
    VisitChunks(offset, data.size(), [&](size_t position, std::span<char> part) {
      std::memcpy(part.data(), &data[position], part.size());
    });
    return Allocate(offset + data.size());
  }

  Status Sync() override {
    SleepFiber(kSyncDuration);
    return Status::OK();
  }

  Status Allocate(uint64_t size) override {
    size_ = std::max(size_, size);
    return Status::OK();
  }

  Status PunchHole(uint64_t /*offset*/, uint64_t /*size*/) override { return Status::OK(); }
  Result<uint64_t> GetSize() override { return size_; }

 private:
  size_t UnscaleSize(size_t size, size_t padding_bytes) const {
    return ((size - padding_bytes) * byte_scale_) + padding_bytes;
  }

  void SleepFiber(Duration duration) {
    FiberRuntime& runtime = disk_.runtime_;
    runtime.SuspendFiber([&](Callback resume) { runtime.Schedule(duration, std::move(resume)); });
  }

  // Transfers `size` bytes on each of `channels` at once.
  void Transfer(const std::vector<DiskChannel*>& channels, size_t size, IoPriority priority) {
    const size_t request_count = 1 + ((size - 1) / kMaxIoRequestBytes);
    for (size_t index = 0; index < request_count; ++index) {
      size_t remaining_count = channels.size();
      Callback resume_fiber;
      disk_.runtime_.SuspendFiber([&](Callback resume) {
        resume_fiber = std::move(resume);
        for (DiskChannel* channel : channels) {
          channel->StartRequest(size / request_count, priority, [&] {
            if (--remaining_count == 0) std::exchange(resume_fiber, nullptr)();
          });
        }
      });
    }
  }

  bool IsStriped(IoTag tag) const {
    return !disk_.stripe_disks_.empty() && tag.purpose != IoPurpose::kQuerySpill;
  }

  // Returns the same sequence for all offsets in one unscaled MiB, which stands for an extent.
  SeededRandom GetPlacementRandom(uint64_t offset) const {
    const uint64_t disk_index =
        std::ranges::find(disk_.stripe_disks_, &disk_) - disk_.stripe_disks_.begin();
    return SeededRandom((disk_index << 32) + (offset * byte_scale_ / kMiB));
  }

  void TransferRemotely(const std::vector<DiskChannel*>& channels, size_t size,
                        IoPriority priority) {
    Transfer(channels, size, priority);
    const std::chrono::duration<double> delay(kRoundTripSeconds +
                                              (channels.size() * size * kNetworkSecondsPerByte));
    SleepFiber(std::chrono::ceil<Duration>(delay));
  }

  void ReadStriped(uint64_t offset, size_t size, IoPriority priority) {
    const std::vector<ModelDisk*>& disks = disk_.stripe_disks_;
    SeededRandom random = GetPlacementRandom(offset);
    std::vector<DiskChannel*> channels = {&disks[random.GenerateBelow(disks.size())]->reads_};
    if (random.GenerateBool(disk_.options_.degraded_read_share)) {
      channels.assign_range(disks |
                            std::views::transform([](auto* disk) { return &disk->reads_; }));
    }
    TransferRemotely(channels, size, priority);
  }

  // The manifest is mirrored. A parity extent is as large as the largest one of its stripe.
  void WriteStriped(uint64_t offset, size_t size, IoTag tag) {
    const std::vector<ModelDisk*>& disks = disk_.stripe_disks_;
    const size_t disk_index = GetPlacementRandom(offset).GenerateBelow(disks.size());
    const uint32_t data_count =
        tag.purpose == IoPurpose::kMetadata ? 1 : disk_.options_.extent_data_fragment_count;
    parity_bytes_ = std::max(parity_bytes_, size);
    const bool ends_stripe = ++write_count_ % data_count == 0;
    const size_t parity_bytes = ends_stripe ? std::exchange(parity_bytes_, 0) : 0;
    TransferRemotely({&disks[disk_index]->writes_}, size, tag.priority);
    if (!ends_stripe) return;
    TransferRemotely({&disks[(disk_index + 1) % disks.size()]->writes_}, parity_bytes,
                     tag.priority);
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
  // Of the writes to other nodes, and the largest size among those of the unfinished stripe.
  uint64_t write_count_ = 0;
  size_t parity_bytes_ = 0;
};

ModelDisk::ModelDisk(FiberRuntime& runtime, const ModelOptions& options)
    : runtime_(runtime),
      options_(options),
      reads_(runtime, options.disk, options.read_cpu_nanoseconds / 1e9),
      writes_(runtime, options.disk, 0) {}

Result<std::shared_ptr<File>> ModelDisk::CreateFile(const std::string& name) {
  // The manifest describes as many extents and granules as at full size.
  return files_[name] =
             std::make_shared<ModelFile>(*this, name == "tree-data" ? options_.byte_scale : 1);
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
