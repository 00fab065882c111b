#include "block/entry.h"

namespace buftree {
namespace {

bool HasValidSizes(const EntryHeader& header) {
  if (header.key_size > kMaxEncodedKeyBytes || header.value_size > kMaxEncodedValueBytes) {
    return false;
  }
  switch (header.kind) {
    case EntryKind::kInsert:
    case EntryKind::kResult:
    case EntryKind::kUpdate:
      return true;
    case EntryKind::kDelete:
    case EntryKind::kLookup:
      return header.value_size == 0;
    case EntryKind::kRange:
    case EntryKind::kLimitedResult:
    case EntryKind::kDeleteRange:
      return header.value_size >= sizeof(uint64_t);
    case EntryKind::kRangePiece:
      break;
  }
  return false;
}

}  // namespace

Status ValidateEntries(std::string_view packed) {
  for (size_t offset = 0; offset < packed.size();) {
    EntryHeader header;
    if (packed.size() - offset < sizeof header) {
      return MakeCorruption("truncated entry header at offset ", offset);
    }
    PrefetchLaterEntries(packed.data() + offset);
    std::memcpy(&header, packed.data() + offset, sizeof header);
    const size_t size = sizeof header + header.key_size + header.value_size;
    if (!HasValidSizes(header) || size > packed.size() - offset) {
      return MakeCorruption("invalid entry at offset ", offset, ": kind ",
                            static_cast<int>(header.kind), ", key_size ", header.key_size,
                            ", value_size ", header.value_size);
    }
    offset += size;
  }
  return Status::OK();
}

}  // namespace buftree
