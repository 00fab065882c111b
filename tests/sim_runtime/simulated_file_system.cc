#include "sim_runtime/simulated_file_system.h"

#include <algorithm>
#include <ranges>
#include <utility>

#include "base/check.h"

namespace buftree {

class SimulatedFileSystem::Handle final : public File {
 public:
  Handle(SimulatedFileSystem& disk, std::shared_ptr<FileImage> image)
      : disk_(disk), image_(std::move(image)), process_generation_(disk.process_generation_) {}

  Status Read(uint64_t offset, std::span<char> output, IoTag tag) override {
    BUFTREE_CHECK(IsIoAligned(offset, output));
    const std::scoped_lock lock(disk_.mutex_);
    ARROW_RETURN_NOT_OK(CheckOpen());
    if (offset + output.size() > image_->GetSize()) {
      return MakeCorruption("file ends before offset ", offset + output.size());
    }
    if (disk_.is_unreadable_ || image_->ConsumeReadFault(offset, output.size())) {
      return Status::IOError("injected read error at offset ", offset);
    }
    image_->Read(offset, output);
    disk_.counters_.read_bytes += output.size();
    disk_.counters_.read_count += CountRequests(output.size());
    IoVolume& volume = disk_.counters_.reads_by_purpose[std::to_underlying(tag.purpose)];
    volume.byte_count += output.size();
    volume.request_count += CountRequests(output.size());
    return Status::OK();
  }

  Status Write(uint64_t offset, std::span<const char> data, IoTag /*tag*/) override {
    BUFTREE_CHECK(IsIoAligned(offset, data));
    const std::scoped_lock lock(disk_.mutex_);
    ARROW_RETURN_NOT_OK(BeginMutation());
    ARROW_RETURN_NOT_OK(disk_.CheckSpace(image_->CountUnallocatedBytes(offset, data.size())));
    image_->Write(offset, data);
    disk_.counters_.written_bytes += data.size();
    disk_.counters_.write_count += CountRequests(data.size());
    return Status::OK();
  }

  Status Sync() override {
    const std::scoped_lock lock(disk_.mutex_);
    ARROW_RETURN_NOT_OK(BeginMutation());
    ++disk_.sync_count_;
    if (std::exchange(disk_.fails_next_sync_, false)) {
      image_->DropUnsyncedChanges(disk_.random_);
      return Status::IOError("injected sync failure");
    }
    image_->Sync();
    return Status::OK();
  }

  Status Allocate(uint64_t size) override {
    const std::scoped_lock lock(disk_.mutex_);
    ARROW_RETURN_NOT_OK(BeginMutation());
    size = RoundUpToIoAlignment(size);
    ARROW_RETURN_NOT_OK(disk_.CheckSpace(image_->CountUnallocatedBytes(0, size)));
    image_->Allocate(0, size);
    return Status::OK();
  }

  Status PunchHole(uint64_t offset, uint64_t size) override {
    BUFTREE_CHECK(offset % kIoAlignment == 0 && size % kIoAlignment == 0);
    const std::scoped_lock lock(disk_.mutex_);
    ARROW_RETURN_NOT_OK(BeginMutation());
    image_->PunchHole(offset, size);
    return Status::OK();
  }

  Result<uint64_t> GetSize() override {
    const std::scoped_lock lock(disk_.mutex_);
    ARROW_RETURN_NOT_OK(CheckOpen());
    return image_->GetSize();
  }

 private:
  static uint64_t CountRequests(uint64_t size) {
    return (size + kMaxIoRequestBytes - 1) / kMaxIoRequestBytes;
  }

  Status CheckOpen() const {
    if (process_generation_ != disk_.process_generation_) {
      return Status::IOError("file was opened by a process that has ended");
    }
    return disk_.CheckNotInterrupted();
  }

  Status BeginMutation() {
    ARROW_RETURN_NOT_OK(CheckOpen());
    return disk_.BeginMutation();
  }

  SimulatedFileSystem& disk_;
  const std::shared_ptr<FileImage> image_;
  const uint64_t process_generation_;
};

Result<std::shared_ptr<File>> SimulatedFileSystem::CreateFile(const std::string& name) {
  const std::scoped_lock lock(mutex_);
  ARROW_RETURN_NOT_OK(BeginMutation());
  if (refuses_new_files_) {
    ChangeDirectory({{name, nullptr}});
    return MakeDiskFull("cannot create ", name);
  }
  ChangeDirectory({{name, std::make_shared<FileImage>()}});
  return std::make_shared<Handle>(*this, directory_.at(name));
}

Result<std::shared_ptr<File>> SimulatedFileSystem::OpenFile(const std::string& name) {
  const std::scoped_lock lock(mutex_);
  ARROW_RETURN_NOT_OK(CheckNotInterrupted());
  ARROW_RETURN_NOT_OK(CheckFileExists(name));
  return std::make_shared<Handle>(*this, directory_.at(name));
}

Status SimulatedFileSystem::RenameFile(const std::string& old_name, const std::string& new_name) {
  const std::scoped_lock lock(mutex_);
  ARROW_RETURN_NOT_OK(BeginMutation());
  ARROW_RETURN_NOT_OK(CheckFileExists(old_name));
  ChangeDirectory({{new_name, directory_.at(old_name)}, {old_name, nullptr}});
  return Status::OK();
}

Status SimulatedFileSystem::RemoveFile(const std::string& name) {
  const std::scoped_lock lock(mutex_);
  ARROW_RETURN_NOT_OK(BeginMutation());
  ARROW_RETURN_NOT_OK(CheckFileExists(name));
  ChangeDirectory({{name, nullptr}});
  return Status::OK();
}

Result<std::vector<std::string>> SimulatedFileSystem::ListFiles() {
  const std::scoped_lock lock(mutex_);
  ARROW_RETURN_NOT_OK(CheckNotInterrupted());
  return std::ranges::to<std::vector>(std::views::keys(directory_));
}

Status SimulatedFileSystem::SyncDirectory() {
  const std::scoped_lock lock(mutex_);
  ARROW_RETURN_NOT_OK(BeginMutation());
  for (const auto& operation : unsynced_operations_) ApplyOperation(operation, durable_directory_);
  unsynced_operations_.clear();
  return Status::OK();
}

Result<DiskSpace> SimulatedFileSystem::GetDiskSpace() {
  const std::scoped_lock lock(mutex_);
  return DiskSpace{capacity_bytes_, capacity_bytes_ - std::min(capacity_bytes_, CountUsedBytes())};
}

IoCounters SimulatedFileSystem::GetCounters() const {
  const std::scoped_lock lock(mutex_);
  IoCounters counters = counters_;
  if (is_hung_ && blocking_call_count_ > completed_call_count_) {
    counters.oldest_call_id = completed_call_count_ + 1;
  }
  return counters;
}

void SimulatedFileSystem::SetHung(bool is_hung) {
  if (!is_hung_.exchange(is_hung)) completed_call_count_ = blocking_call_count_.load();
}

void SimulatedFileSystem::CrashProcess() {
  const std::scoped_lock lock(mutex_);
  EndProcess();
}

void SimulatedFileSystem::LosePower() {
  const std::scoped_lock lock(mutex_);
  EndProcess();
  const size_t kept_count =
      random_.GenerateBool(0.5) ? 0 : random_.GenerateBetween(0, unsynced_operations_.size());
  for (size_t index = 0; index < kept_count; ++index) {
    ApplyOperation(unsynced_operations_[index], durable_directory_);
  }
  unsynced_operations_.clear();
  directory_ = durable_directory_;
  DropUnsyncedPages();
}

void SimulatedFileSystem::RestoreSnapshot(const Snapshot& snapshot) {
  const std::scoped_lock lock(mutex_);
  EndProcess();
  directory_.clear();
  for (const auto& [name, image] : snapshot) directory_[name] = std::make_shared<FileImage>(image);
  unsynced_operations_.clear();
  durable_directory_ = directory_;
  DropUnsyncedPages();
}

SimulatedFileSystem::Snapshot SimulatedFileSystem::TakeSnapshot() const {
  const std::scoped_lock lock(mutex_);
  Snapshot snapshot;
  for (const auto& [name, image] : directory_) snapshot.emplace(name, *image);
  return snapshot;
}

void SimulatedFileSystem::InterruptAfter(uint64_t operation_count, Callback on_interrupt) {
  const std::scoped_lock lock(mutex_);
  operations_until_interrupt_ = operation_count;
  on_interrupt_ = std::move(on_interrupt);
}

bool SimulatedFileSystem::IsInterrupted() const {
  const std::scoped_lock lock(mutex_);
  return is_interrupted_;
}

void SimulatedFileSystem::FailNextSync() {
  const std::scoped_lock lock(mutex_);
  fails_next_sync_ = true;
}

void SimulatedFileSystem::RefuseNewFiles() {
  const std::scoped_lock lock(mutex_);
  refuses_new_files_ = true;
}

void SimulatedFileSystem::SetCapacity(uint64_t capacity_bytes) {
  const std::scoped_lock lock(mutex_);
  capacity_bytes_ = capacity_bytes;
}

void SimulatedFileSystem::SetQuota(uint64_t quota_bytes) {
  const std::scoped_lock lock(mutex_);
  quota_bytes_ = quota_bytes;
}

uint64_t SimulatedFileSystem::GetUsedBytes() const {
  const std::scoped_lock lock(mutex_);
  return CountUsedBytes();
}

uint64_t SimulatedFileSystem::GetSyncCount() const {
  const std::scoped_lock lock(mutex_);
  return sync_count_;
}

void SimulatedFileSystem::FlipBit(const std::string& name, uint64_t offset, int bit_index) {
  const std::scoped_lock lock(mutex_);
  BUFTREE_CHECK(directory_.contains(name) && offset < directory_.at(name)->GetSize());
  directory_.at(name)->FlipBit(offset, bit_index);
}

bool SimulatedFileSystem::FlipRandomBit(const std::string& name_prefix) {
  const std::scoped_lock lock(mutex_);
  FileImage* image = PickFileWithData(name_prefix);
  if (image == nullptr) return false;
  const uint64_t offset = image->PickDataOffset(random_);
  image->FlipBit(offset, static_cast<int>(random_.GenerateBelow(8)));
  return true;
}

void SimulatedFileSystem::FailReads(const std::string& name, const ReadFault& fault) {
  const std::scoped_lock lock(mutex_);
  BUFTREE_CHECK(directory_.contains(name));
  directory_.at(name)->AddReadFault(fault);
}

bool SimulatedFileSystem::FailReadsOfRandomPage(const std::string& name_prefix,
                                                uint64_t failure_count) {
  const std::scoped_lock lock(mutex_);
  FileImage* image = PickFileWithData(name_prefix);
  if (image == nullptr) return false;
  image->AddReadFault({.offset = image->PickDataOffset(random_),
                       .size = 1,
                       .failure_count = failure_count,
                       .ends_at_write = true});
  return true;
}

void SimulatedFileSystem::ClearReadFaults() {
  const std::scoped_lock lock(mutex_);
  for (const auto& [name, image] : directory_) image->ClearReadFaults();
}

FileImage* SimulatedFileSystem::PickFileWithData(const std::string& name_prefix) {
  std::vector<FileImage*> candidates;
  for (const auto& [name, image] : directory_) {
    if (name.starts_with(name_prefix) && image->HasData()) candidates.push_back(image.get());
  }
  return candidates.empty() ? nullptr : candidates[random_.GenerateBelow(candidates.size())];
}

void SimulatedFileSystem::ApplyOperation(const DirectoryOperation& operation,
                                         Directory& directory) {
  for (const auto& [name, image] : operation) {
    if (image) {
      directory[name] = image;
    } else {
      directory.erase(name);
    }
  }
}

Status SimulatedFileSystem::CheckNotInterrupted() const {
  ++blocking_call_count_;
  return is_interrupted_ ? Status::IOError("injected disk interruption") : Status::OK();
}

Status SimulatedFileSystem::BeginMutation() {
  if (operations_until_interrupt_ && (*operations_until_interrupt_)-- == 0) {
    operations_until_interrupt_.reset();
    is_interrupted_ = true;
    on_interrupt_();
  }
  return CheckNotInterrupted();
}

Status SimulatedFileSystem::CheckFileExists(const std::string& name) const {
  return directory_.contains(name) ? Status::OK() : Status::IOError("no such file: ", name);
}

Status SimulatedFileSystem::CheckSpace(uint64_t size) const {
  const uint64_t limit_bytes = std::min(capacity_bytes_, quota_bytes_);
  if (size == 0 || CountUsedBytes() + size <= limit_bytes) return Status::OK();
  return MakeDiskFull("no space for ", size, " bytes on a disk of ", limit_bytes, " bytes");
}

uint64_t SimulatedFileSystem::CountUsedBytes() const {
  uint64_t used_bytes = 0;
  for (const auto& [name, image] : directory_) used_bytes += image->GetAllocatedBytes();
  return used_bytes;
}

void SimulatedFileSystem::ChangeDirectory(DirectoryOperation operation) {
  ApplyOperation(operation, directory_);
  unsynced_operations_.push_back(std::move(operation));
}

void SimulatedFileSystem::EndProcess() {
  ++process_generation_;
  operations_until_interrupt_.reset();
  is_interrupted_ = false;
  fails_next_sync_ = false;
}

void SimulatedFileSystem::DropUnsyncedPages() {
  for (const auto& [name, image] : directory_) image->DropUnsyncedChanges(random_);
}

}  // namespace buftree
