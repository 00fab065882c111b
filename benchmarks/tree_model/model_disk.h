#pragma once

#include <cstdint>
#include <map>
#include <memory>
#include <string>
#include <utility>
#include <vector>

#include "io/file_system.h"
#include "io/io_queue.h"
#include "tree_model/fiber_runtime.h"
#include "tree_model/model_options.h"

namespace buftree::tree_model {

// One direction of a disk in virtual time, behind the production queue. Sizes are unscaled.
class DiskChannel {
 public:
  // After a request has started, its caller waits for the device, and `cpu_seconds_per_byte`.
  DiskChannel(Runtime& runtime, const IoLimits& limits, double cpu_seconds_per_byte)
      : runtime_(runtime), queue_(limits), cpu_seconds_per_byte_(cpu_seconds_per_byte) {}

  // REQUIRES: size <= kMaxIoRequestBytes.
  void StartRequest(size_t size, IoPriority priority, Callback completion);

  uint64_t byte_count() const { return byte_count_; }
  uint64_t request_count() const { return request_count_; }

 private:
  struct Request {
    size_t size;
    Callback completion;
  };

  void StartDueRequests();

  Runtime& runtime_;
  IoQueue queue_;
  const double cpu_seconds_per_byte_;
  std::map<uint64_t, Request> waiting_requests_;
  Time timer_time_ = Time::max();
  uint64_t byte_count_ = 0;
  uint64_t request_count_ = 0;
};

// A tree's files in memory, whose reads and writes suspend their fiber. Each byte of the data file
// stands for `byte_scale` bytes. Holes keep their contents, and nothing fails.
class ModelDisk final : public FileSystem {
 public:
  ModelDisk(FiberRuntime& runtime, const ModelOptions& options);

  // Sends later requests for extents and the manifest to `disks`, and adds those for their parity.
  // Spilled queries stay on this disk. REQUIRES: options.extent_data_fragment_count > 0.
  void StripeExtents(std::vector<ModelDisk*> disks) { stripe_disks_ = std::move(disks); }

  DiskChannel& reads() { return reads_; }
  DiskChannel& writes() { return writes_; }

  Result<std::shared_ptr<File>> CreateFile(const std::string& name) override;
  Result<std::shared_ptr<File>> OpenFile(const std::string& name) override;
  Status RenameFile(const std::string& old_name, const std::string& new_name) override;
  Status RemoveFile(const std::string& name) override;
  Result<std::vector<std::string>> ListFiles() override;
  Status SyncDirectory() override { return Status::OK(); }
  Result<DiskSpace> GetDiskSpace() override { return DiskSpace{UINT64_MAX, UINT64_MAX}; }
  IoCounters GetCounters() const override;

 private:
  class ModelFile;

  FiberRuntime& runtime_;
  const ModelOptions options_;
  std::vector<ModelDisk*> stripe_disks_;
  DiskChannel reads_;
  DiskChannel writes_;
  std::map<std::string, std::shared_ptr<File>> files_;
};

}  // namespace buftree::tree_model
