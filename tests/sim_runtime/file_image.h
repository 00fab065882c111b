#pragma once

#include <cstdint>
#include <map>
#include <memory>
#include <span>
#include <string>
#include <vector>

#include "sim_runtime/random.h"

namespace buftree {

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

 private:
  // Without its trailing zero bytes, and null if nothing else remains.
  using Page = std::shared_ptr<const std::string>;

  Page GetPage(uint64_t index) const;
  void SetPage(uint64_t index, Page page);
  void OverwritePage(uint64_t index, Page page);

  std::map<uint64_t, Page> pages_;
  std::map<uint64_t, std::vector<Page>> overwritten_pages_;
  // One element for each page of the file.
  std::vector<bool> is_allocated_;
  uint64_t allocated_page_count_ = 0;
  uint64_t durable_page_count_ = 0;
};

}  // namespace buftree
