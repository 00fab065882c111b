#include "gateway/change_reader.h"

#include <algorithm>
#include <utility>

namespace buftree {

Task<Status> ChangeReader::FillBuffers() {
  for (Side* side : {&earlier_, &later_}) {
    if (!side->packed.empty() || side->unread_range.IsEmpty()) continue;
    BUFTREE_CO_ASSIGN(ExportChunk chunk, co_await read_(side->export_id, side->unread_range));
    side->unread_range.lower = std::move(chunk.remaining_range.lower);
    side->chunk = std::move(chunk.packed);
    if (side->chunk != nullptr) side->packed = ViewBytes(side->chunk);
  }
  co_return Status::OK();
}

ExportChunk ChangeReader::TakeChanges() {
  // Both pins have been read up to here.
  const std::string end_key = std::min(earlier_.GetUnreadStart(), later_.GetUnreadStart());
  const auto peek_entry = [&](const Side& side) {
    return side.packed.empty() ? Entry{.key = end_key} : ReadEntry(side.packed.data());
  };
  std::string changes;
  while (true) {
    const Entry earlier = peek_entry(earlier_);
    const Entry later = peek_entry(later_);
    const int order = earlier.key.compare(later.key);
    if ((order < 0 ? earlier.key : later.key) >= end_key) break;
    if (order < 0) {
      AppendEntry({.key = earlier.key, .kind = EntryKind::kDelete}, changes);
    } else if (order > 0 || earlier.value != later.value) {
      AppendEntry(later, changes);
    }
    if (order <= 0) earlier_.packed.remove_prefix(GetPackedSize(earlier));
    if (order >= 0) later_.packed.remove_prefix(GetPackedSize(later));
  }
  for (Side* side : {&earlier_, &later_}) {
    if (side->packed.empty()) side->chunk = nullptr;
  }
  return {MakeBytes(std::move(changes)), {end_key, later_.unread_range.upper}};
}

}  // namespace buftree
