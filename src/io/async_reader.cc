#include "io/async_reader.h"

#include <sys/syscall.h>
#include <unistd.h>

#include <cerrno>
#include <cstdint>
#include <utility>

#include "base/check.h"

namespace buftree {

AsyncReader::~AsyncReader() {
  for (const aio_context_t context : idle_contexts_) syscall(SYS_io_destroy, context);
}

aio_context_t AsyncReader::TakeContext() {
  const std::scoped_lock lock(mutex_);
  aio_context_t context = 0;
  if (idle_contexts_.empty()) {
    return syscall(SYS_io_setup, kMaxReadBatchSize, &context) == 0 ? context : 0;
  }
  context = idle_contexts_.back();
  idle_contexts_.pop_back();
  return context;
}

std::vector<bool> AsyncReader::ReadAll(int descriptor, std::span<const ReadRequest> requests) {
  BUFTREE_CHECK(requests.size() <= kMaxReadBatchSize);
  std::vector<bool> is_filled(requests.size());
  const aio_context_t context = TakeContext();
  if (context == 0) return is_filled;
  std::vector<iocb> blocks(requests.size());
  std::vector<iocb*> pointers;
  for (size_t index = 0; index < requests.size(); ++index) {
    iocb& block = blocks[index];
    block.aio_data = index;
    block.aio_lio_opcode = IOCB_CMD_PREAD;
    block.aio_fildes = descriptor;
    block.aio_buf = reinterpret_cast<uintptr_t>(requests[index].output.data());
    block.aio_nbytes = requests[index].output.size();
    block.aio_offset = static_cast<int64_t>(requests[index].offset);
    pointers.push_back(&block);
  }
  std::vector<io_event> events(requests.size());
  int64_t running_count = syscall(SYS_io_submit, context, pointers.size(), pointers.data());
  while (running_count > 0) {
    const int64_t count = TEMP_FAILURE_RETRY(
        syscall(SYS_io_getevents, context, running_count, running_count, events.data(), nullptr));
    // The kernel may still write to the buffers, so the call cannot return.
    BUFTREE_CHECK(count >= 0);
    for (const io_event& event : std::span(events).first(count)) {
      is_filled[event.data] = std::cmp_equal(event.res, requests[event.data].output.size());
    }
    running_count -= count;
  }
  const std::scoped_lock lock(mutex_);
  idle_contexts_.push_back(context);
  return is_filled;
}

}  // namespace buftree
