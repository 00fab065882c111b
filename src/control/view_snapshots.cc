#include "control/view_snapshots.h"

#include <algorithm>
#include <ranges>
#include <set>

#include "control/control_timeouts.h"
#include "control/view.h"

namespace buftree {
namespace {

constexpr int64_t kPartBytes = 256 * kKiB;
// Of the common parts that are held at once, apart from one more.
constexpr int64_t kMaxCommonBytes = 16 * kMiB;

}  // namespace

Result<ViewSnapshots::Transfer> ViewSnapshots::StartTransfer(const ControlState& state,
                                                             const wire::Follower& follower) {
  Transfer transfer{.id = runtime_.GenerateRandom(), .index = state.cluster.index()};
  std::set<uint64_t> indexes;
  int64_t common_bytes = 0;
  for (const Transfer& other : std::views::values(transfers_)) {
    if (other.index == transfer.index) transfer.common_part = other.common_part;
    if (indexes.insert(other.index).second) common_bytes += other.common_part->size();
  }
  const auto is_common = [&](const wire::BatchRecord& batch) { return IsInRounds(state, batch); };
  if (transfer.common_part == nullptr) {
    if (common_bytes > kMaxCommonBytes) {
      return Status::IOError("the coordinator is sending too many snapshots");
    }
    transfer.common_part = MakeBytes(MakeView(state, is_common).SerializeSnapshot());
  }
  // Concatenated messages parse as their union.
  wire::ControlSnapshot own_batches;
  for (const wire::BatchRecord& batch : std::views::values(state.batches)) {
    if (IsOwnBatch(state, batch, follower) && !is_common(batch)) {
      *own_batches.add_batches() = MakeViewRecord(batch);
    }
  }
  transfer.own_part = MakeBytes(own_batches.SerializeAsString());
  return transfer;
}

Reply<wire::FollowLog> ViewSnapshots::GetNextPart(const ControlState& state,
                                                  const wire::FollowLog& request) {
  const std::pair<int, uint32_t> key{request.follower().role(), request.follower().id()};
  auto position = transfers_.find(key);
  const bool continues =
      position != transfers_.end() && position->second.id == request.snapshot_id();
  if (!continues) {
    transfers_.erase(key);
    ARROW_ASSIGN_OR_RAISE(Transfer started, StartTransfer(state, request.follower()));
    position = transfers_.emplace(key, std::move(started)).first;
  }
  Transfer& transfer = position->second;
  transfer.use_time = runtime_.GetTime();
  const int64_t size = transfer.common_part->size() + transfer.own_part->size();
  const auto offset =
      static_cast<int64_t>(continues ? std::min<uint64_t>(request.snapshot_offset(), size) : 0);
  const int64_t end = std::min(size, offset + kPartBytes);

  Message<wire::FollowLog::Response> response;
  response.body.set_snapshot_id(transfer.id);
  response.body.set_snapshot_offset(offset);
  response.body.set_snapshot_size(size);
  for (int64_t start = 0; const Bytes& part : {transfer.common_part, transfer.own_part}) {
    const int64_t first = std::max(offset, start);
    const int64_t last = std::min(end, start + part->size());
    if (first < last)
      response.payloads.push_back(arrow::SliceBuffer(part, first - start, last - first));
    start += part->size();
  }
  if (end == size) transfers_.erase(position);
  return response;
}

void ViewSnapshots::RemoveIdleTransfers() {
  std::erase_if(transfers_, [this](const auto& entry) {
    return runtime_.GetTime() - entry.second.use_time > kControlStallTimeout / 2;
  });
}

}  // namespace buftree
