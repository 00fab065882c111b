#pragma once

#include <algorithm>
#include <string>
#include <string_view>

#include "io/file_system.h"

// File access for tests, in which each character stands for one page filled with it.

namespace buftree {

inline Status WritePages(File& file, uint64_t page_index, std::string_view pages) {
  const AlignedBuffer buffer(pages.size() * kIoAlignment);
  for (size_t index = 0; index < pages.size(); ++index) {
    std::ranges::fill(buffer.span().subspan(index * kIoAlignment, kIoAlignment), pages[index]);
  }
  return file.Write(page_index * kIoAlignment, buffer.span(), IoPriority::kForeground);
}

// Shows a page of zeros as '.', and a page of mixed bytes as '?'.
inline std::string ReadPages(File& file) {
  const AlignedBuffer buffer(file.GetSize().ValueOrDie());
  const Status status = file.Read(0, buffer.span(), IoPriority::kForeground);
  if (!status.ok()) return status.ToString();
  std::string pages;
  for (size_t offset = 0; offset < buffer.size(); offset += kIoAlignment) {
    const std::string_view page(buffer.data() + offset, kIoAlignment);
    if (page.find_first_not_of(page[0]) != std::string_view::npos) {
      pages += '?';
    } else {
      pages += page[0] == '\0' ? '.' : page[0];
    }
  }
  return pages;
}

inline std::string ReadPages(FileSystem& file_system, const std::string& name) {
  return ReadPages(*file_system.OpenFile(name).ValueOrDie());
}

}  // namespace buftree
