#include "sim_runtime/file_image.h"

#include <algorithm>
#include <cstring>
#include <iterator>
#include <string_view>
#include <utility>

#include "io/file_system.h"

namespace buftree {
namespace {

constexpr uint64_t kPageBytes = kIoAlignment;

std::shared_ptr<const std::string> MakePage(std::string_view contents) {
  static constexpr char kZeros[64] = {};
  while (contents.ends_with(std::string_view(kZeros, sizeof(kZeros)))) {
    contents.remove_suffix(sizeof(kZeros));
  }
  const size_t size = contents.find_last_not_of('\0') + 1;
  return size == 0 ? nullptr : std::make_shared<const std::string>(contents.substr(0, size));
}

}  // namespace

uint64_t FileImage::GetSize() const { return is_allocated_.size() * kPageBytes; }

uint64_t FileImage::GetAllocatedBytes() const { return allocated_page_count_ * kPageBytes; }

uint64_t FileImage::CountUnallocatedBytes(uint64_t offset, uint64_t size) const {
  const uint64_t end_index = std::min(offset + size, GetSize()) / kPageBytes;
  for (uint64_t index = offset / kPageBytes; index < end_index; ++index) {
    if (is_allocated_[index]) size -= kPageBytes;
  }
  return size;
}

void FileImage::Read(uint64_t offset, std::span<char> output) const {
  if (output.empty()) return;
  std::memset(output.data(), 0, output.size());
  const auto end = pages_.lower_bound((offset + output.size()) / kPageBytes);
  for (auto page = pages_.lower_bound(offset / kPageBytes); page != end; ++page) {
    std::ranges::copy(*page->second, output.data() + (page->first * kPageBytes - offset));
  }
}

void FileImage::Write(uint64_t offset, std::span<const char> data) {
  Allocate(offset, data.size());
  std::erase_if(read_faults_, [&](const ReadFault& fault) {
    return fault.ends_at_write && offset <= fault.offset && fault.offset < offset + data.size();
  });
  for (uint64_t position = 0; position < data.size(); position += kPageBytes) {
    OverwritePage((offset + position) / kPageBytes, MakePage({&data[position], kPageBytes}));
  }
}

void FileImage::Allocate(uint64_t offset, uint64_t size) {
  if (size == 0) return;
  allocated_page_count_ += CountUnallocatedBytes(offset, size) / kPageBytes;
  is_allocated_.resize(std::max(offset + size, GetSize()) / kPageBytes);
  std::fill_n(is_allocated_.begin() + static_cast<ptrdiff_t>(offset / kPageBytes),
              size / kPageBytes, true);
}

void FileImage::PunchHole(uint64_t offset, uint64_t size) {
  const uint64_t end_index = std::min(offset + size, GetSize()) / kPageBytes;
  for (uint64_t index = offset / kPageBytes; index < end_index; ++index) {
    if (is_allocated_[index]) --allocated_page_count_;
    is_allocated_[index] = false;
    if (pages_.contains(index)) OverwritePage(index, nullptr);
  }
}

void FileImage::Sync() {
  overwritten_pages_.clear();
  durable_page_count_ = is_allocated_.size();
}

void FileImage::DropUnsyncedChanges(SeededRandom& random) {
  const double keep_probability = static_cast<double>(random.GenerateBelow(5)) / 4;
  for (const auto& [index, versions] : overwritten_pages_) {
    if (!random.GenerateBool(keep_probability)) {
      SetPage(index, versions[random.GenerateBelow(versions.size())]);
    }
  }
  if (!random.GenerateBool(keep_probability)) {
    is_allocated_.resize(random.GenerateBetween(durable_page_count_, is_allocated_.size()));
    pages_.erase(pages_.lower_bound(is_allocated_.size()), pages_.end());
    allocated_page_count_ = std::count(is_allocated_.begin(), is_allocated_.end(), true);
  }
  Sync();
}

void FileImage::FlipBit(uint64_t offset, int bit_index) {
  std::string contents(kPageBytes, '\0');
  Read(offset - offset % kPageBytes, contents);
  char& byte = contents[offset % kPageBytes];
  byte = static_cast<char>(byte ^ (1 << bit_index));
  SetPage(offset / kPageBytes, MakePage(contents));
}

uint64_t FileImage::PickDataOffset(SeededRandom& random) const {
  const auto page =
      std::next(pages_.begin(), static_cast<ptrdiff_t>(random.GenerateBelow(pages_.size())));
  return page->first * kPageBytes + random.GenerateBelow(page->second->size());
}

bool FileImage::ConsumeReadFault(uint64_t offset, uint64_t size) {
  for (ReadFault& fault : read_faults_) {
    if (fault.failure_count > 0 && fault.offset < offset + size &&
        offset < fault.offset + fault.size) {
      --fault.failure_count;
      return true;
    }
  }
  return false;
}

FileImage::Page FileImage::GetPage(uint64_t index) const {
  const auto match = pages_.find(index);
  return match == pages_.end() ? nullptr : match->second;
}

void FileImage::SetPage(uint64_t index, Page page) {
  if (page) {
    pages_[index] = std::move(page);
  } else {
    pages_.erase(index);
  }
}

void FileImage::OverwritePage(uint64_t index, Page page) {
  overwritten_pages_[index].push_back(GetPage(index));
  SetPage(index, std::move(page));
}

}  // namespace buftree
