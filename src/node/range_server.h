#pragma once

#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <string>

#include "base/task.h"
#include "control/calls.pb.h"
#include "control/scan_count.pb.h"
#include "net/rpc.h"
#include "node/local_replica.h"

namespace buftree {

// Reads stored ranges for exports and backfills.
//
// Each request names its own position, so a reader may change replicas at any time. The scan behind
// a response is kept under the request that would continue it, and reads one chunk ahead.
class RangeServer {
 public:
  // `check_progress` returns the refusal for a read that waits for a round, if rounds are blocked.
  RangeServer(Rpc& rpc, LocalReplica& local, std::function<Status()> check_progress = Status::OK);

 private:
  // Keeps a whole chunk, so that a reader with little credit causes no small disk reads.
  struct Reader {
    std::unique_ptr<TreeScan> scan;
    bool is_repair = false;
    ScanChunk chunk;
    size_t offset = 0;
    // Not null from the start of the read that follows `chunk`, and empty until its end.
    std::shared_ptr<std::optional<Result<ScanChunk>>> next_chunk;
  };

  struct Cursor {
    std::unique_ptr<Reader> reader;
    // Empty while the scan is reading.
    std::optional<Status> status;
    // When the read started, or ended.
    Time use_time{};
    size_t chunk_bytes = 0;
    bool is_repair = false;
    // After this long without a request, the cursor gives way to a new one.
    Duration contended_lifetime{};
    // The table key at which the range ends.
    std::string end_key;
    // When the pending call of the scan started. Over deleted keys, one read takes many calls.
    Time progress_time{};
  };

  Task<Reply<wire::ReadRange>> ServeRead(wire::ReadRange request);
  Task<Reply<wire::CountScans>> ServeCount() const;
  bool IsRepair(const wire::ReadRange& request) const;
  size_t ChooseChunkBytes(const wire::ReadRange& request) const;
  // The cursors of repairs have memory of their own.
  bool ReserveCursorMemory(const wire::ReadRange& request);
  std::shared_ptr<Cursor> StartCursor(const wire::ReadRange& request,
                                      std::unique_ptr<Reader> reader);
  void StartRead(Reader& reader, size_t chunk_bytes);
  Task<> ReadChunk(std::shared_ptr<Cursor> cursor);
  Message<wire::ReadRange::Response> TakeEntries(const wire::ReadRange& request,
                                                 std::unique_ptr<Reader> reader);
  Task<> RemoveIdleCursors();

  Runtime& runtime_;
  LocalReplica& local_;
  const std::function<Status()> check_progress_;
  // By position.
  std::map<std::string, std::shared_ptr<Cursor>> cursors_;
  Notifier chunk_read_;
  TaskScope scope_;
};

}  // namespace buftree
