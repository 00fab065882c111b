#pragma once

#include <deque>
#include <optional>
#include <vector>

#include "base/task.h"
#include "log/log_index.h"
#include "log/read_window.h"

namespace buftree {

// Reads the segments of one priority on one worker thread at a time. Small segments that are
// requested together, or in file order, share their disk requests. Used on the event loop only.
class LogReader {
 public:
  LogReader(Runtime& runtime, IoPriority priority);

  Task<Result<Bytes>> ReadSegment(SegmentLocation location);

 private:
  struct Request {
    SegmentLocation location;
    Notifier finished;
    std::optional<Result<Bytes>> result;
  };

  Task<> RunReadLoop();
  // Returns the next requests in file order.
  std::vector<Request*> TakeBatch();

  Runtime& runtime_;
  ReadWindow window_;
  // The requests live in the frames of the tasks that wait for them.
  std::deque<Request*> queue_;
  Notifier request_added_;
  TaskScope scope_;
};

}  // namespace buftree
