#pragma once

#include <cstdint>
#include <map>
#include <memory>
#include <optional>

#include "base/task.h"
#include "tree/buffer_tree.h"
#include "tree/storage/version_store.h"

namespace buftree::tree {

// Serves scans. A scan is only a position until it gets a reader, which holds the read-ahead for
// one leaf-parent. The readers divide the scans' memory as long as their reads stay large. Further
// scans take turns, in order of arrival. Repairs have a Scanner of their own, with the memory of
// one reader.
//
// A gateway merges many stripes, and consumes each slowly and only while all of them advance. So a
// stripe with few runs gets a *small* reader at once, and does not lose it to other scans. If the
// memory for those is full, it opens one for each chunk. See journal/export-tail.md.
class Scanner {
 public:
  Scanner(TreeContext& context, VersionStore& store, bool serves_repairs);
  ~Scanner();

  std::unique_ptr<TreeScan> OpenScan(ScanRequest request);
  void DropRange(const KeyRange& range);

  // Takes the readers from scans that have not read for `idle_time`. If no scan is open,
  // lends the scans' memory to the passes.
  void ReleaseIdleReaders(Duration idle_time);

 private:
  class Handle;
  struct Reader;
  struct Scan;

  Task<> ServeRead(std::shared_ptr<Scan> scan, size_t byte_limit,
                   std::move_only_function<void(Result<ScanChunk>)> completion);
  Task<Result<ScanChunk>> ReadChunk(Scan& scan, size_t byte_limit);
  // Returns the memory that the reader of `scan` may use.
  Task<size_t> AwaitTurn(const Scan& scan);
  // Returns nothing if `scan` must take a turn.
  std::optional<size_t> ChooseSmallReaderBytes(const Scan& scan) const;
  size_t CountSmallReaderBytes() const;
  size_t CountRuns(const Scan& scan) const;
  size_t ChooseReaderBytes(const Scan& scan) const;
  // Returns whether `byte_count` bytes are free, after releasing idle readers if necessary.
  bool ReclaimMemory(size_t byte_count);
  Status CheckReadable(const Scan& scan) const;
  IoPriority ChoosePriority() const;
  // Covers the first keys of `request`, up to the end of their leaf-parent.
  std::unique_ptr<Reader> OpenReader(const ScanRequest& request, size_t memory_bytes);

  TreeContext& context_;
  VersionStore& store_;
  const bool serves_repairs_;
  // The memory is that of this many readers of this size.
  const size_t reader_count_;
  const size_t reader_bytes_;
  const size_t total_bytes_ = reader_count_ * reader_bytes_;
  // In `context_`.
  bool& has_open_scans_;
  std::map<uint64_t, std::weak_ptr<Scan>> scans_;
  uint64_t next_scan_id_ = 0;
  uint64_t next_ticket_ = 0;
  uint64_t served_ticket_ = 0;
  size_t running_read_count_ = 0;
  size_t running_small_read_count_ = 0;
  Notifier reader_released_;
  Notifier read_ended_;
  TaskScope scope_;
};

}  // namespace buftree::tree
