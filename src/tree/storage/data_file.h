#pragma once

#include <algorithm>
#include <atomic>
#include <cstdint>
#include <map>
#include <memory>
#include <mutex>
#include <optional>
#include <set>
#include <span>
#include <utility>
#include <vector>

#include "base/status.h"
#include "io/file_system.h"
#include "tree/storage/table_span.h"

namespace buftree::tree {

// Fills `output` from `file`. Stored bytes that cannot be read are as lost as those that fail their
// checksum, so every failure is a corruption error. An I/O error may be transient, so the read is
// attempted twice.
Status ReadStoredBytes(File& file, uint64_t offset, std::span<char> output, IoTag tag);

// The recording of the granules' checksums of the extents that have no write number.
enum class ChecksumMigration : uint8_t {
  kComplete,
  // The checksums are not stored yet, because the data file may still prove to be outdated.
  kRunning,
  // It is outdated, so all those extents are damaged until a start finds the current file.
  kFailed,
};

// The sparse file that holds all blocks, and the allocator of its pages. A page is reference
// counted; once it has no reference, ReclaimPages returns it to the file system and permits its
// reuse. Thread-safe.
class DataFile {
 public:
  explicit DataFile(std::shared_ptr<File> file) : file_(std::move(file)) {}

  File& file() const { return *file_; }

  // Returns the offset of enough consecutive pages, which have one reference each.
  uint64_t Allocate(uint64_t size);

  // Adds `delta` to the reference count of each page that the byte range touches.
  // REQUIRES: after FinishRecovery, every such page has a reference.
  void ChangeReferences(uint64_t offset, uint64_t size, int delta);

  // These track which writes still have an Extent object, in the tree or in any reader.
  void RegisterExtent(uint64_t write_number, TableSpan tables);
  void UnregisterExtent(uint64_t write_number);
  bool HasExtent(uint64_t write_number) const;
  std::vector<uint64_t> ListWriteNumbers(TableSpan tables) const;

  // Returns a number above those of all earlier calls and of RaiseWriteNumber.
  uint64_t TakeWriteNumber() { return ++write_number_; }
  // These two require that no other thread uses the file.
  void RaiseWriteNumber(uint64_t number) { write_number_ = std::max(write_number_.load(), number); }
  void SkipWriteNumbers(uint32_t count) { write_number_ += count; }

  // Treats every page that has no reference now as released. Blocks.
  Status FinishRecovery();
  // The size of the file at FinishRecovery.
  uint64_t recovered_bytes() const { return recovered_bytes_; }

  ChecksumMigration checksum_migration() const { return checksum_migration_; }
  void BeginChecksumMigration() { checksum_migration_ = ChecksumMigration::kRunning; }
  // Returns false, and changes nothing, unless the migration is running.
  bool EndChecksumMigration(ChecksumMigration outcome) {
    auto expected = ChecksumMigration::kRunning;
    return checksum_migration_.compare_exchange_strong(expected, outcome);
  }
  // Makes a running migration fail, because the granule at `offset` contradicts its index.
  void FailChecksumMigration(uint64_t offset) {
    outdated_granule_offset_ = offset;
    EndChecksumMigration(ChecksumMigration::kFailed);
  }
  // Returns that offset if the migration has failed.
  std::optional<uint64_t> GetOutdatedGranuleOffset() const {
    if (checksum_migration_ != ChecksumMigration::kFailed) return std::nullopt;
    return outdated_granule_offset_.load();
  }

  bool HasReleasedPages() const;

  // Blocks. After an error the remaining pages stay released. One call at a time.
  Status ReclaimPages();

  // Referenced and released pages.
  uint64_t GetUsedBytes() const;

  // The memory that the metadata of this file's extents occupies.
  std::atomic<size_t>& index_bytes() { return index_bytes_; }
  // The part of that which is in filters.
  std::atomic<size_t>& filter_bytes() { return filter_bytes_; }

 private:
  // Maps the start of each range to its end.
  using RangeMap = std::map<uint64_t, uint64_t>;

  struct Write {
    TableSpan tables;
    size_t extent_count = 0;
  };

  // These require `mutex_`.
  void ChangePageReferences(uint64_t begin, uint64_t end, int delta);
  void AddFreeRange(uint64_t begin, uint64_t end);
  void EraseFreeRange(RangeMap::iterator range);

  const std::shared_ptr<File> file_;
  std::atomic<size_t> index_bytes_ = 0;
  std::atomic<size_t> filter_bytes_ = 0;
  std::atomic<uint64_t> write_number_ = 0;
  std::atomic<ChecksumMigration> checksum_migration_ = ChecksumMigration::kComplete;
  std::atomic<uint64_t> outdated_granule_offset_ = 0;
  uint64_t recovered_bytes_ = 0;

  mutable std::mutex mutex_;
  // Each count applies from its offset up to the next one.
  std::map<uint64_t, int> reference_counts_{{0, 0}};
  std::map<uint64_t, Write> writes_by_number_;
  std::vector<std::pair<uint64_t, uint64_t>> released_ranges_;
  RangeMap free_ranges_;
  std::set<std::pair<uint64_t, uint64_t>> free_sizes_;  // (size, offset) of each free range.
  uint64_t free_bytes_ = 0;
  uint64_t end_offset_ = 0;
};

}  // namespace buftree::tree
