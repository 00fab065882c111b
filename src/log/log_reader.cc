#include "log/log_reader.h"

#include <algorithm>
#include <tuple>
#include <utility>

namespace buftree {

LogReader::LogReader(Runtime& runtime, IoPriority priority)
    : runtime_(runtime), window_(priority), request_added_(runtime), scope_(runtime) {
  scope_.Spawn(RunReadLoop());
}

Task<Result<Bytes>> LogReader::ReadSegment(SegmentLocation location) {
  Request request{std::move(location), Notifier(runtime_)};
  queue_.push_back(&request);
  request_added_.NotifyAll();
  co_await request.finished.Wait();
  co_return std::move(*request.result);
}

Task<> LogReader::RunReadLoop() {
  while (true) {
    co_await request_added_.WaitUntil([this] { return !queue_.empty(); });
    const std::vector<Request*> batch = TakeBatch();
    co_await Offload(runtime_, [&] {
      for (Request* request : batch) {
        request->result = request->location.file->ReadRecord(request->location.record, window_);
      }
      return true;
    });
    for (Request* request : batch) request->finished.NotifyAll();
  }
}

std::vector<LogReader::Request*> LogReader::TakeBatch() {
  std::vector<Request*> batch;
  for (size_t batch_bytes = 0; !queue_.empty(); queue_.pop_front()) {
    batch_bytes += queue_.front()->location.record.size;
    if (!batch.empty() && batch_bytes > kMaxIoRequestBytes) break;
    batch.push_back(queue_.front());
  }
  std::ranges::stable_sort(batch, {}, [](const Request* request) {
    return std::tie(request->location.file->name(), request->location.record.offset);
  });
  return batch;
}

}  // namespace buftree
