#include "tree/storage/state_file.h"

#include <xxhash.h>

#include <algorithm>
#include <cstring>
#include <utility>
#include <vector>

#include "tree/storage/manifest.h"

namespace buftree::tree {
namespace {

constexpr const char* kFileName = "commit-state";
// The distance between the slots.
constexpr uint64_t kMaxSlotBytes = kMaxIoRequestBytes;

// Followed by the state.
struct SlotHeader {
  uint64_t checksum;  // Of the other fields and the state, seeded with the commit id.
  uint64_t sequence;
  uint64_t state_bytes;
};

uint64_t ComputeChecksum(const AlignedBuffer& slot, size_t state_bytes, uint64_t commit_id) {
  constexpr size_t kOffset = offsetof(SlotHeader, sequence);
  return XXH3_64bits_withSeed(slot.data() + kOffset, sizeof(SlotHeader) - kOffset + state_bytes,
                              commit_id);
}

// Returns the sequence and the state of a slot that follows `commit_id`.
std::optional<std::pair<uint64_t, std::string>> ReadSlot(File& file, uint64_t offset,
                                                         uint64_t commit_id) {
  AlignedBuffer slot(sizeof(SlotHeader));
  if (!file.Read(offset, slot.span(), IoPriority::kForeground).ok()) return std::nullopt;
  SlotHeader header;
  std::memcpy(&header, slot.data(), sizeof header);
  if (header.sequence == 0 || header.state_bytes > kMaxSlotBytes - sizeof header) {
    return std::nullopt;
  }
  slot = AlignedBuffer(sizeof header + header.state_bytes);
  if (!file.Read(offset, slot.span(), IoPriority::kForeground).ok() ||
      header.checksum != ComputeChecksum(slot, header.state_bytes, commit_id)) {
    return std::nullopt;
  }
  return std::pair(header.sequence, std::string(slot.data() + sizeof header, header.state_bytes));
}

AlignedBuffer MakeZeroBuffer(size_t size) {
  AlignedBuffer buffer(size);
  std::ranges::fill(buffer.span(), '\0');
  return buffer;
}

}  // namespace

Result<std::optional<std::string>> StateFile::Recover(uint64_t commit_id) {
  ARROW_ASSIGN_OR_RAISE(const std::vector<std::string> names, file_system_.ListFiles());
  if (!std::ranges::contains(names, kFileName)) return std::nullopt;
  ARROW_ASSIGN_OR_RAISE(file_, file_system_.OpenFile(kFileName));
  auto latest =
      std::max(ReadSlot(*file_, 0, commit_id), ReadSlot(*file_, kMaxSlotBytes, commit_id));
  if (!latest) return std::nullopt;
  // A process may have crashed before its sync.
  ARROW_RETURN_NOT_OK(file_->Sync());
  sequence_ = latest->first;
  return std::move(latest->second);
}

Status StateFile::AllocateSlots(size_t state_bytes) {
  const size_t size =
      std::min(RoundUpToIoAlignment(sizeof(SlotHeader) + (2 * state_bytes)), kMaxSlotBytes);
  if (size <= slot_bytes_) return Status::OK();
  if (file_ == nullptr) {
    ARROW_ASSIGN_OR_RAISE(file_, file_system_.CreateFile(kFileName));
    ARROW_RETURN_NOT_OK(ForbidRetry(file_system_.SyncDirectory()));
  }
  const AlignedBuffer zeros = MakeZeroBuffer(size);
  for (const uint64_t offset : {uint64_t{0}, kMaxSlotBytes}) {
    ARROW_RETURN_NOT_OK(file_->Write(offset, zeros.span(), IoPriority::kForeground));
  }
  ARROW_RETURN_NOT_OK(ForbidRetry(file_->Sync()));
  slot_bytes_ = size;
  return Status::OK();
}

Status StateFile::WriteState(uint64_t commit_id, std::string_view state) {
  SlotHeader header{.sequence = sequence_ + 1, .state_bytes = state.size()};
  if (file_ == nullptr || sizeof header + state.size() > kMaxSlotBytes) {
    return MakeDiskFull(kFileName, " has no slot for a state of ", state.size(), " bytes");
  }
  const AlignedBuffer slot = MakeZeroBuffer(sizeof header + state.size());
  std::memcpy(slot.data(), &header, sizeof header);
  std::ranges::copy(state, slot.data() + sizeof header);
  header.checksum = ComputeChecksum(slot, state.size(), commit_id);
  std::memcpy(slot.data(), &header, sizeof header);
  ARROW_RETURN_NOT_OK(
      file_->Write(header.sequence % 2 * kMaxSlotBytes, slot.span(), IoPriority::kForeground));
  ARROW_RETURN_NOT_OK(ForbidRetry(file_->Sync()));
  sequence_ = header.sequence;
  return Status::OK();
}

}  // namespace buftree::tree
