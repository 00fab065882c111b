#include "control/control_replica.h"

#include <algorithm>
#include <utility>

#include "control/recovery_transitions.h"
#include "control/transitions.h"
#include "control/view.h"
#include "control/view_encoder.h"
#include "control/view_snapshots.h"

namespace buftree {
namespace {

constexpr size_t kWindowBytes = 2 * kMiB;
// A follower that is further behind than its aggregator's window turns to a coordinator's. An entry
// that is larger than that is replaced by a snapshot, so every entry fits in a frame.
constexpr size_t kFollowerWindowBytes = 2 * kMiB;
constexpr size_t kViewWindowBytes = kMaxFrameBytes / 2;
constexpr size_t kResponseBytes = 256 * kKiB;
constexpr size_t kResponseEntries = 256;

}  // namespace

struct ControlReplica::ViewSource {
  ViewEncoder encoder;
  ViewSnapshots snapshots;
};

ControlReplica::ControlReplica(Rpc& rpc)
    : rpc_(rpc),
      changed_(rpc.runtime()),
      view_source_(std::make_unique<ViewSource>(ViewEncoder(state_), ViewSnapshots(rpc.runtime()))),
      entries_(kWindowBytes),
      view_entries_(kViewWindowBytes) {}

ControlReplica::ControlReplica(Rpc& rpc, wire::Role role, uint32_t id)
    : rpc_(rpc), changed_(rpc.runtime()), entries_(0), view_entries_(kFollowerWindowBytes) {
  follower_.emplace().set_role(role);
  follower_->set_id(id);
}

ControlReplica::~ControlReplica() = default;

Result<std::vector<wire::Outcome>> ControlReplica::AppendEntry(const Bytes& entry) {
  const uint64_t previous_index = state_.cluster.index();
  ARROW_ASSIGN_OR_RAISE(auto outcomes, ApplyEntry(state_, ViewBytes(entry)));
  if (state_.cluster.index() == previous_index + 1) {
    entries_.AddEntry(entry);
    view_entries_.AddEntry(MakeBytes(view_source_->encoder.EncodeEntry(state_, ViewBytes(entry))));
  } else {
    // A recovery skips indexes.
    DiscardEntries();
  }
  if (!HasEntriesAfter(outgoing_snapshot_index_)) outgoing_snapshot_.reset();
  view_source_->snapshots.RemoveIdleTransfers();
  PublishChange();
  return outcomes;
}

Status ControlReplica::AppendViewEntry(const Bytes& entry) {
  ARROW_RETURN_NOT_OK(ApplyViewEntry(state_, follower_.value(), ViewBytes(entry)));
  view_entries_.AddEntry(entry);
  PublishChange();
  return Status::OK();
}

Status ControlReplica::LoadSnapshot(std::string_view snapshot) {
  ARROW_ASSIGN_OR_RAISE(ControlState state, ControlState::ParseSnapshot(snapshot));
  if (state.cluster.index() <= state_.cluster.index()) return Status::OK();
  state_ = follower_ ? MakeView(state, *follower_) : std::move(state);
  DiscardEntries();
  PublishChange();
  return Status::OK();
}

void ControlReplica::DiscardState() {
  state_ = {};
  incoming_snapshot_ = {};
  DiscardEntries();
  PublishChange();
}

void ControlReplica::DiscardEntries() {
  entries_.Reset(state_.cluster.index());
  view_entries_.Reset(state_.cluster.index());
  if (view_source_) {
    view_source_ = std::make_unique<ViewSource>(ViewEncoder(state_), ViewSnapshots(rpc_.runtime()));
  }
  outgoing_snapshot_.reset();
}

void ControlReplica::PublishChange() {
  rpc_.SetClusterId(GetRpcClusterId(state_));
  changed_.NotifyAll();
}

Task<Status> ControlReplica::FollowLog(std::vector<std::string> peers, CallTimeouts timeouts,
                                       Duration poll_interval) {
  wire::FollowLog request;
  *request.mutable_position() = state_.GetPosition();
  request.set_snapshot_id(incoming_snapshot_.id);
  request.set_snapshot_offset(incoming_snapshot_.contents.size());
  request.set_poll_interval(poll_interval.count());
  if (follower_) *request.mutable_follower() = *follower_;
  BUFTREE_CO_ASSIGN(const auto response,
                    co_await rpc_.CallAny(std::move(peers), request, timeouts));
  if (response.body.is_state_obsolete()) {
    co_return Status::Cancelled("the control log was recovered, so this process must start again");
  }
  if (response.body.snapshot_size() != 0) co_return ReceiveSnapshotPart(response);
  incoming_snapshot_ = {};
  for (const Bytes& entry : response.payloads) {
    BUFTREE_CO_RETURN_NOT_OK(follower_ ? AppendViewEntry(entry) : AppendEntry(entry).status());
  }
  co_return Status::OK();
}

Status ControlReplica::ReceiveSnapshotPart(const Message<wire::FollowLog::Response>& response) {
  if (response.body.snapshot_offset() == 0) {
    incoming_snapshot_ = {.id = response.body.snapshot_id()};
  }
  for (const Bytes& part : response.payloads) incoming_snapshot_.contents += ViewBytes(part);
  if (incoming_snapshot_.contents.size() < response.body.snapshot_size()) return Status::OK();
  return LoadSnapshot(std::exchange(incoming_snapshot_, {}).contents);
}

Task<Reply<wire::FollowLog>> ControlReplica::ServeFollowLog(wire::FollowLog request) {
  if (follower_ && !request.has_follower()) co_return Status::IOError("a node has only a view");
  const uint64_t index = request.position().index();
  co_await changed_.WaitUntil([&] { return state_.cluster.index() > index; },
                              Duration(request.poll_interval()));
  Message<wire::FollowLog::Response> response;
  if (PrecedesRecovery(state_, request.position())) {
    response.body.set_is_state_obsolete(true);
    co_return response;
  }
  if (!state_.ContainsPosition(request.position())) {
    co_return Status::IOError("this copy of the control log lacks entry ", index);
  }
  const EntryWindow& window = request.has_follower() ? view_entries_ : entries_;
  if (!window.HasEntriesAfter(index)) {
    if (follower_) co_return Status::IOError("only a coordinator has the entries after ", index);
    if (!request.has_follower()) co_return GetSnapshotPart(request);
    co_return view_source_->snapshots.GetNextPart(state_, request);
  }

  size_t byte_count = 0;
  for (const Bytes& entry : window.GetEntriesAfter(index)) {
    if (byte_count >= kResponseBytes || response.payloads.size() >= kResponseEntries) break;
    response.payloads.push_back(entry);
    byte_count += entry->size();
  }
  co_return response;
}

Message<wire::FollowLog::Response> ControlReplica::GetSnapshotPart(const wire::FollowLog& request) {
  if (outgoing_snapshot_ == nullptr) {
    outgoing_snapshot_ = MakeBytes(state_.SerializeSnapshot());
    outgoing_snapshot_index_ = state_.cluster.index();
    outgoing_snapshot_id_ = rpc_.runtime().GenerateRandom();
  }
  const auto size = static_cast<uint64_t>(outgoing_snapshot_->size());
  const bool continues =
      request.snapshot_id() == outgoing_snapshot_id_ && request.snapshot_offset() < size;
  const uint64_t offset = continues ? request.snapshot_offset() : 0;
  Message<wire::FollowLog::Response> response;
  response.body.set_snapshot_id(outgoing_snapshot_id_);
  response.body.set_snapshot_offset(offset);
  response.body.set_snapshot_size(size);
  response.payloads.push_back(
      arrow::SliceBuffer(outgoing_snapshot_, static_cast<int64_t>(offset),
                         static_cast<int64_t>(std::min(size - offset, kResponseBytes))));
  return response;
}

}  // namespace buftree
