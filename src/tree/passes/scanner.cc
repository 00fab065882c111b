#include "tree/passes/scanner.h"

#include <algorithm>
#include <chrono>
#include <deque>
#include <optional>
#include <ranges>
#include <utility>
#include <vector>

#include "base/data_scale.h"
#include "block/stored_key.h"
#include "tree/passes/history_cursor.h"
#include "tree/passes/merging_cursor.h"
#include "tree/passes/version_writer.h"
#include "tree/version_resolver.h"

namespace buftree::tree {
namespace {

// While others wait, a scan loses its reader once it has been idle for as long as the reader's
// first read took, which is the cost of replacing it, but at most for kMaxContendedIdleTime.
constexpr Duration kMaxContendedIdleTime = std::chrono::seconds(2);
constexpr Duration kReclaimInterval = std::chrono::milliseconds(10);
// It also loses the reader once it has returned this many times `reader_bytes_`.
constexpr size_t kTurnLengthFactor = 32;
// A small reader has this part of the scans' memory for its reads, within these bounds.
constexpr size_t kSmallReadDivisor = 64;
constexpr size_t kMinSmallReadBytes = 64 * kKiB;
constexpr size_t kMaxSmallReadBytes = 256 * kKiB;
// With a block of each run, it has at most this multiple of that.
constexpr size_t kSmallReaderFactor = 10;

// Appends versions to `packed` and advances `request` past them. Returns false at the cursor's end.
bool ReadVersions(auto& cursor, ScanRequest& request, size_t byte_limit, std::string& packed) {
  VersionResolver resolver;
  const Stamp min_read_stamp = request.min_read_stamp.value_or(0);
  std::optional<Stamp> resume_stamp = request.resume_stamp;
  // Such a version hides the older ones.
  if (resume_stamp && *resume_stamp < min_read_stamp) resume_stamp = 0;
  for (size_t count = 0;
       cursor.IsValid() && packed.size() < byte_limit && count < kMaxStepEntryCount;
       ++count, cursor.Next()) {
    const Entry entry = cursor.entry();
    if (cursor.IsPlaceholder() ||
        !VersionResolver::PrecedesReader(entry.stamp, request.end_stamp) ||
        (resume_stamp && entry.stamp >= *resume_stamp && entry.key == request.range.lower)) {
      continue;
    }
    resume_stamp.reset();
    const Visibility visibility = resolver.ResolveVersion(entry, cursor.GetKeyPrefix());
    if (request.includes_history
            ? visibility.IsVisibleFrom(min_read_stamp)
            : visibility.IsVisibleFrom(request.end_stamp) && VersionResolver::IsRecord(entry)) {
      if (!cursor.LoadValue()) break;
      const bool keeps_patch =
          request.min_read_stamp && entry.stamp >= min_read_stamp && cursor.IsPatched();
      AppendEntry(keeps_patch ? cursor.GetPatch() : entry, packed);
    }
  }
  if (!resolver.GetLastKey().empty()) {
    request.range.lower = resolver.GetLastKey();
    request.resume_stamp = request.includes_history ? resolver.GetLastStamp() : 0;
  }
  return cursor.IsValid();
}

// Leaves out the extents that have no version below `end_stamp`.
std::vector<ExtentList> RemoveLaterExtents(std::vector<ExtentList> sources, Stamp end_stamp) {
  for (ExtentList& source : sources) {
    std::erase_if(
        source, [&](const ExtentPtr& extent) { return extent->summary().min_stamp >= end_stamp; });
  }
  std::erase_if(sources, [](const ExtentList& source) { return source.empty(); });
  return sources;
}

}  // namespace

struct Scanner::Reader {
  // Adds an input for the readers up to `last_stamp`.
  void AddInput(RangeSnapshot snapshot, Stamp last_stamp) {
    snapshots.push_back(std::move(snapshot));
    last_stamps.push_back(last_stamp);
  }

  // As ReadVersions. Blocks.
  bool Read(ScanRequest& request, size_t byte_limit, IoPriority priority, const TreeLimits& limits,
            std::string& packed) {
    for (size_t index = cursors.size(); index < snapshots.size(); ++index) {
      cursors.emplace_back(
          RemoveLaterExtents(snapshots[index].TakeSources(limits), last_stamps[index]), range,
          memory_bytes / snapshots.size(), limits, std::move(snapshots[index].tombstones));
    }
    for (MergingCursor& cursor : cursors) {
      cursor.context().priority = priority;
      cursor.context().purpose =
          request.includes_history ? IoPurpose::kBackfill : IoPurpose::kExport;
    }
    if (cursors.size() == 1) return ReadVersions(cursors.front(), request, byte_limit, packed);
    if (!history) history.emplace(cursors, last_stamps);
    return ReadVersions(*history, request, byte_limit, packed);
  }

  KeyRange range;
  size_t memory_bytes;
  uint64_t drop_count;
  // One element for each input of a HistoryCursor, which a single input does not need.
  std::vector<RangeSnapshot> snapshots;
  std::vector<Stamp> last_stamps;
  std::deque<MergingCursor> cursors;
  std::optional<HistoryCursor> history;
  bool is_small = false;
  // Otherwise it serves one read, and its memory is not counted.
  bool is_kept = true;
  size_t returned_bytes = 0;
  std::optional<Duration> first_read_duration;
};

struct Scanner::Scan {
  ScanRequest request;  // What remains to be read.
  RangeSet dropped_ranges;
  std::unique_ptr<Reader> reader;
  // When the last read ended; unset during a read.
  std::optional<Time> idle_since;
};

class Scanner::Handle final : public TreeScan {
 public:
  Handle(Scanner& scanner, std::shared_ptr<Scan> scan)
      : scanner_(scanner), scan_(std::move(scan)) {}

  void ReadChunk(size_t byte_limit,
                 std::move_only_function<void(Result<ScanChunk>)> completion) override {
    scanner_.scope_.Spawn(scanner_.ServeRead(scan_, byte_limit, std::move(completion)));
  }

 private:
  Scanner& scanner_;
  std::shared_ptr<Scan> scan_;
};

Scanner::Scanner(TreeContext& context, VersionStore& store, bool serves_repairs)
    : context_(context),
      store_(store),
      serves_repairs_(serves_repairs),
      reader_count_(serves_repairs ? 1 : context.limits.scan_reader_count),
      reader_bytes_(serves_repairs ? context.GetRepairReadBytes() : context.limits.scan_read_bytes),
      has_open_scans_(serves_repairs ? context.has_open_repairs : context.has_open_scans),
      reader_released_(context.runtime),
      read_ended_(context.runtime),
      scope_(context.runtime) {}

Scanner::~Scanner() = default;

std::unique_ptr<TreeScan> Scanner::OpenScan(ScanRequest request) {
  auto scan = std::make_shared<Scan>(std::move(request));
  scans_.emplace(next_scan_id_++, scan);
  has_open_scans_ = true;
  return std::make_unique<Handle>(*this, std::move(scan));
}

void Scanner::DropRange(const KeyRange& range) {
  for (const std::weak_ptr<Scan>& item : scans_ | std::views::values) {
    if (const std::shared_ptr<Scan> scan = item.lock()) scan->dropped_ranges.Add(range);
  }
}

void Scanner::ReleaseIdleReaders(Duration idle_time) {
  has_open_scans_ = false;
  for (const std::weak_ptr<Scan>& item : scans_ | std::views::values) {
    const std::shared_ptr<Scan> scan = item.lock();
    has_open_scans_ |= scan != nullptr;
    if (scan && scan->idle_since && context_.runtime.GetTime() - *scan->idle_since >= idle_time) {
      scan->reader.reset();
    }
  }
}

size_t Scanner::CountRuns(const Scan& scan) const {
  const KeyRange range =
      scan.request.range.Intersect(store_.nodes().FindLeafParent(scan.request.range.lower).range);
  return store_.nodes().CollectRunIds(range).size() + 1;
}

std::optional<size_t> Scanner::ChooseSmallReaderBytes(const Scan& scan) const {
  const ScanRequest& request = scan.request;
  const size_t read_bytes =
      std::min(total_bytes_ / kSmallReadDivisor, ScaleDataBytes(kMaxSmallReadBytes));
  if (serves_repairs_ || scans_.size() == 1 || request.includes_history ||
      request.range.IsEmpty() || !IsStripedKey(request.range.lower) ||
      read_bytes < ScaleDataBytes(kMinSmallReadBytes)) {
    return std::nullopt;
  }
  const size_t byte_count =
      read_bytes + (CountRuns(scan) * context_.limits.run_block_bytes * 3 / 2);
  return byte_count <= kSmallReaderFactor * read_bytes ? std::optional(byte_count) : std::nullopt;
}

size_t Scanner::CountSmallReaderBytes() const {
  size_t byte_count = 0;
  for (const std::weak_ptr<Scan>& item : scans_ | std::views::values) {
    const std::shared_ptr<Scan> scan = item.lock();
    if (scan && scan->reader && scan->reader->is_small && scan->reader->is_kept) {
      byte_count += scan->reader->memory_bytes;
    }
  }
  return byte_count;
}

size_t Scanner::ChooseReaderBytes(const Scan& scan) const {
  const TreeLimits& limits = context_.limits;
  const size_t equal_bytes = total_bytes_ / scans_.size();
  if (scan.request.range.IsEmpty()) return 0;
  if (scans_.size() == 1) return equal_bytes;
  const size_t efficient_bytes = CountRuns(scan) * 2 * (limits.seek_bytes + limits.run_block_bytes);
  return std::min({std::max(equal_bytes, efficient_bytes), reader_bytes_,
                   total_bytes_ - CountSmallReaderBytes()});
}

bool Scanner::ReclaimMemory(size_t byte_count) {
  size_t used_bytes = CountSmallReaderBytes();
  std::vector<std::shared_ptr<Scan>> idle_scans;
  for (const std::weak_ptr<Scan>& item : scans_ | std::views::values) {
    const std::shared_ptr<Scan> scan = item.lock();
    if (!scan || !scan->reader || scan->reader->is_small) continue;
    used_bytes += scan->reader->memory_bytes;
    if (scan->idle_since &&
        context_.runtime.GetTime() - *scan->idle_since >=
            std::min(*scan->reader->first_read_duration, kMaxContendedIdleTime)) {
      idle_scans.push_back(scan);
    }
  }
  for (const std::shared_ptr<Scan>& scan : idle_scans) {
    if (used_bytes + byte_count <= total_bytes_) break;
    used_bytes -= std::exchange(scan->reader, nullptr)->memory_bytes;
  }
  return used_bytes + byte_count <= total_bytes_;
}

Task<> Scanner::ServeRead(std::shared_ptr<Scan> scan, size_t byte_limit,
                          std::move_only_function<void(Result<ScanChunk>)> completion) {
  scan->idle_since.reset();
  Result<ScanChunk> chunk = co_await ReadChunk(*scan, byte_limit);
  scan->idle_since = context_.runtime.GetTime();
  if (!chunk.ok()) scan->reader.reset();
  if (!scan->reader) reader_released_.NotifyAll();
  scan.reset();
  context_.runtime.Post([completion = std::move(completion), chunk = std::move(chunk)]() mutable {
    completion(std::move(chunk));
  });
}

Task<size_t> Scanner::AwaitTurn(const Scan& scan) {
  const uint64_t ticket = next_ticket_++;
  while (ticket != served_ticket_) co_await reader_released_.Wait();
  while (true) {
    std::erase_if(scans_, [](const auto& item) { return item.second.expired(); });
    if (const size_t byte_count = ChooseReaderBytes(scan); ReclaimMemory(byte_count)) {
      ++served_ticket_;
      reader_released_.NotifyAll();
      co_return byte_count;
    }
    co_await reader_released_.Wait(kReclaimInterval);
  }
}

Status Scanner::CheckReadable(const Scan& scan) const {
  const KeyRange& range = scan.request.range;
  if (const Stamp horizon = store_.horizon().GetMaxStamp(range);
      !range.IsEmpty() && horizon > scan.request.end_stamp &&
      (scan.request.includes_history || !store_.IsReadable(range, scan.request.end_stamp))) {
    return Status::Invalid("the horizon ", horizon, " has passed the scan's end_stamp ",
                           scan.request.end_stamp);
  }
  if (scan.dropped_ranges.Overlaps(range.lower, range.upper)) {
    return Status::Cancelled("part of the scan's range has been dropped");
  }
  if (store_.damaged_ranges().Overlaps(range.lower, range.upper)) {
    return MakeCorruption("part of the scan's range is damaged");
  }
  return Status::OK();
}

IoPriority Scanner::ChoosePriority() const {
  if (serves_repairs_) return IoPriority::kRepair;
  return context_.is_sweep_late || context_.has_open_repairs ? IoPriority::kBackground
                                                             : IoPriority::kForeground;
}

std::unique_ptr<Scanner::Reader> Scanner::OpenReader(const ScanRequest& request,
                                                     size_t memory_bytes) {
  auto reader = std::make_unique<Reader>(
      request.range.Intersect(store_.nodes().FindLeafParent(request.range.lower).range),
      memory_bytes, store_.GetDropCount());
  KeyRange& range = reader->range;
  if (!request.includes_history) {
    reader->AddInput(store_.TakeReaderSnapshot(range, request.end_stamp), request.end_stamp);
    return reader;
  }
  // A copy must serve every reader that this tree can. The range ends where its snapshots change.
  for (const FrozenSnapshot* frozen : store_.frozen_snapshots().Select(range)) {
    range.upper = std::min(
        range.upper, frozen->range.lower > range.lower ? frozen->range.lower : frozen->range.upper);
  }
  reader->AddInput(store_.TakeSnapshot(range, store_.GetHorizon(range)), request.end_stamp);
  for (const FrozenSnapshot* frozen :
       store_.frozen_snapshots().Select(range) | std::views::reverse) {
    reader->AddInput(store_.TakeReaderSnapshot(range, frozen->stamps.first),
                     frozen->stamps.end - 1);
  }
  return reader;
}

Task<Result<ScanChunk>> Scanner::ReadChunk(Scan& scan, size_t byte_limit) {
  ScanRequest& request = scan.request;
  std::erase_if(scans_, [](const auto& item) { return item.second.expired(); });
  const std::optional<size_t> small_bytes =
      scan.reader ? std::nullopt : ChooseSmallReaderBytes(scan);
  size_t memory_bytes = scan.reader ? scan.reader->memory_bytes : small_bytes.value_or(0);
  if (!scan.reader && !small_bytes) memory_bytes = co_await AwaitTurn(scan);
  BUFTREE_CO_RETURN_NOT_OK(CheckReadable(scan));
  if (request.range.IsEmpty()) co_return ScanChunk{.is_last = true};
  if (!scan.reader) {
    // Other readers return the memory that this takes from them when their turns end.
    const bool is_kept =
        !small_bytes || CountSmallReaderBytes() + *small_bytes <= total_bytes_ * 3 / 4;
    scan.reader = OpenReader(request, memory_bytes);
    scan.reader->is_small = small_bytes.has_value();
    scan.reader->is_kept = is_kept;
  }
  Reader& reader = *scan.reader;
  // Each read blocks a worker. The short reads of small readers do not wait for the long ones.
  size_t& running_count = reader.is_small ? running_small_read_count_ : running_read_count_;
  while (running_count >= reader_count_) co_await read_ended_.Wait();
  ++running_count;
  const Time start_time = context_.runtime.GetTime();
  ScanChunk chunk;
  const IoPriority priority = ChoosePriority();
  ScanRequest remainder = request;
  const bool has_more = co_await Offload(context_.runtime, [&] {
    // The caller counts `byte_limit`, which growth by doubling would exceed twofold.
    chunk.packed.reserve(std::min(byte_limit, kMiB) / 16 * 17);
    const bool is_valid = reader.Read(remainder, std::max<size_t>(byte_limit, 1), priority,
                                      context_.limits, chunk.packed);
    if (chunk.packed.size() < chunk.packed.capacity() / 4 * 3) chunk.packed.shrink_to_fit();
    return is_valid;
  });
  --running_count;
  read_ended_.NotifyAll();
  if (!reader.first_read_duration) {
    reader.first_read_duration = context_.runtime.GetTime() - start_time;
  }
  for (MergingCursor& cursor : reader.cursors) {
    if (cursor.status().ok()) continue;
    store_.AddDamage(cursor.context().damaged_range, cursor.status(), reader.drop_count);
    co_return cursor.status();
  }
  request = std::move(remainder);
  if (!has_more) {
    request.range.lower = reader.range.upper;
    request.resume_stamp.reset();
  }
  reader.returned_bytes += chunk.packed.size();
  const bool is_turn_over =
      !reader.is_small && next_ticket_ != served_ticket_ &&
      (memory_bytes > reader_bytes_ || reader.returned_bytes >= kTurnLengthFactor * reader_bytes_);
  if (!has_more || is_turn_over || !reader.is_kept) scan.reader.reset();
  chunk.is_last = request.range.IsEmpty();
  co_return chunk;
}

}  // namespace buftree::tree
