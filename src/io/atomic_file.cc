#include "io/atomic_file.h"

#include <algorithm>
#include <cstddef>
#include <cstring>

#include <xxhash.h>

namespace buftree {
namespace {

constexpr uint32_t kMagic = 0x46415442;  // "BTAF"
constexpr uint32_t kVersion = 1;

// Little-endian. The contents follow, then zeros up to kIoAlignment.
struct Header {
  // XXH3 of the remaining fields and the contents.
  uint64_t checksum;
  uint32_t magic;
  uint32_t version;
  uint64_t size;
};

uint64_t ComputeChecksum(const AlignedBuffer& buffer, uint64_t size) {
  constexpr size_t kStart = offsetof(Header, magic);
  return XXH3_64bits(buffer.data() + kStart, sizeof(Header) - kStart + size);
}

}  // namespace

Status WriteAtomicFile(FileSystem& file_system, const std::string& name, std::string_view contents,
                       IoPriority priority) {
  const AlignedBuffer buffer(sizeof(Header) + contents.size());
  Header header{.magic = kMagic, .version = kVersion, .size = contents.size()};
  std::memcpy(buffer.data(), &header, sizeof(header));
  char* const end = std::ranges::copy(contents, buffer.data() + sizeof(header)).out;
  std::fill(end, buffer.data() + buffer.size(), '\0');
  header.checksum = ComputeChecksum(buffer, header.size);
  std::memcpy(buffer.data(), &header, sizeof(header));

  const std::string temporary_name = name + ".tmp";
  ARROW_ASSIGN_OR_RAISE(const auto file, file_system.CreateFile(temporary_name));
  ARROW_RETURN_NOT_OK(file->Write(0, buffer.span(), priority));
  ARROW_RETURN_NOT_OK(file->Sync());
  ARROW_RETURN_NOT_OK(file_system.RenameFile(temporary_name, name));
  return file_system.SyncDirectory();
}

Result<std::optional<std::string>> ReadAtomicFile(FileSystem& file_system,
                                                  const std::string& name) {
  ARROW_ASSIGN_OR_RAISE(const auto names, file_system.ListFiles());
  if (!std::ranges::binary_search(names, name)) return std::nullopt;
  ARROW_ASSIGN_OR_RAISE(const auto file, file_system.OpenFile(name));
  ARROW_ASSIGN_OR_RAISE(const uint64_t file_size, file->GetSize());
  if (file_size < sizeof(Header)) return MakeCorruption("file ", name, " has no header");
  const AlignedBuffer buffer(file_size);
  ARROW_RETURN_NOT_OK(file->Read(0, buffer.span(), IoPriority::kForeground));

  Header header{};
  std::memcpy(&header, buffer.data(), sizeof(header));
  if (header.magic != kMagic || header.size > file_size - sizeof(header) ||
      header.checksum != ComputeChecksum(buffer, header.size)) {
    return MakeCorruption("file ", name, " fails its checksum");
  }
  if (header.version != kVersion) {
    return Status::NotImplemented("file ", name, " has format version ", header.version,
                                  ", expected ", kVersion);
  }
  return std::string(buffer.data() + sizeof(header), header.size);
}

}  // namespace buftree
