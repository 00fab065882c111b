#pragma once

#include <cstdint>
#include <limits>
#include <map>
#include <memory>
#include <span>
#include <string>
#include <vector>

#include "sim_runtime/random.h"

namespace buftree {

// Reads that overlap `size` bytes at `offset` fail, `failure_count` times. The defaults are a
// lasting error on the whole file.
struct ReadFault {
  uint64_t offset = 0;
  uint64_t size = std::numeric_limits<int64_t>::max();
  uint64_t failure_count = std::numeric_limits<uint64_t>::max();
  // Whether a write that covers `offset` ends the fault, as a disk remaps a bad sector.
  bool ends_at_write = false;
};

// The contents of one simulated file, with the versions that a power loss may bring back. Copies
// share their pages. Offsets and sizes are multiples of kIoAlignment.
class FileImage {
 public:
  uint64_t GetSize() const;
  uint64_t GetAllocatedBytes() const;
  // Returns the disk space that writing or allocating the range would add.
  uint64_t CountUnallocatedBytes(uint64_t offset, uint64_t size) const;

  void Read(uint64_t offset, std::span<char> output) const;
  void Write(uint64_t offset, std::span<const char> data);
  void Allocate(uint64_t offset, uint64_t size);
  void PunchHole(uint64_t offset, uint64_t size);
  void Sync();

  // Gives every unsynced page, and the size, a random one of its values since the last Sync.
  void DropUnsyncedChanges(SeededRandom& random);

  // `offset` is any byte offset in the file, and `bit_index` is below 8.
  void FlipBit(uint64_t offset, int bit_index);
  // Returns the offset of a byte in a page that is not all zero. REQUIRES: HasData().
  uint64_t PickDataOffset(SeededRandom& random) const;
  bool HasData() const { return !pages_.empty(); }

  void AddReadFault(const ReadFault& fault) { read_faults_.push_back(fault); }
  void ClearReadFaults() { read_faults_.clear(); }
  // Returns whether a read of the range fails, and counts that failure.
  bool ConsumeReadFault(uint64_t offset, uint64_t size);

 private:
  // Without its trailing zero bytes, and null if nothing else remains.
  using Page = std::shared_ptr<const std::string>;

  Page GetPage(uint64_t index) const;
  void SetPage(uint64_t index, Page page);
  void OverwritePage(uint64_t index, Page page);

  std::map<uint64_t, Page> pages_;
  std::map<uint64_t, std::vector<Page>> overwritten_pages_;
  std::vector<ReadFault> read_faults_;
  // One element for each page of the file.
  std::vector<bool> is_allocated_;
  uint64_t allocated_page_count_ = 0;
  uint64_t durable_page_count_ = 0;
};

}  // namespace buftree
