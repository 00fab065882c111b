#pragma once

#include <linux/aio_abi.h>

#include <mutex>
#include <span>
#include <vector>

#include "io/file_system.h"

namespace buftree {

// Has the kernel run several direct reads at once. It uses Linux AIO, because containers commonly
// forbid io_uring. Thread-safe.
class AsyncReader {
 public:
  AsyncReader() = default;
  AsyncReader(const AsyncReader&) = delete;
  AsyncReader& operator=(const AsyncReader&) = delete;
  ~AsyncReader();

  // Returns, once no read is running, for each request whether it was filled. None is if the kernel
  // offers no AIO. REQUIRES: there are at most kMaxReadBatchSize requests.
  std::vector<bool> ReadAll(int descriptor, std::span<const ReadRequest> requests);

 private:
  // Returns 0 if the kernel refuses another context.
  aio_context_t TakeContext();

  std::mutex mutex_;
  // Destroying a context takes milliseconds, so they are reused.
  std::vector<aio_context_t> idle_contexts_;
};

}  // namespace buftree
