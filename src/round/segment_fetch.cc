#include "round/segment_fetch.h"

#include <algorithm>
#include <chrono>
#include <map>
#include <span>
#include <utility>
#include <vector>

#include "control/calls.pb.h"
#include "control/fragments.h"
#include "round/slice_fetcher.h"

namespace buftree {
namespace {

constexpr CallTimeouts kCopyTimeouts = {std::chrono::seconds(2), std::chrono::seconds(10)};
constexpr CallTimeouts kRoundTimeouts = {kHolderTimeouts.hedge, kCopyTimeouts.call,
                                         2 * kHolderTimeouts.hedge};

class SegmentFetch {
 public:
  SegmentFetch(Rpc& rpc, const ControlState& state, SegmentId id, wire::SegmentRecord segment,
               bool is_for_round)
      : rpc_(rpc), state_(state), segment_(std::move(segment)) {
    request_.set_upload_id(id.upload_id);
    request_.set_index(id.index);
    request_.set_is_for_round(is_for_round);
  }

  Task<Result<Bytes>> Run() {
    const std::span<const NodeId> whole_holders = GetWholeHolders(segment_);
    if (segment_.fragment_count() != 0) {
      const Status status = co_await FetchFragments();
      if (status.ok()) co_return DecodeFragments(fragments_, segment_.coded_bytes());
      if (whole_holders.empty()) co_return status;
    }
    BUFTREE_CO_ASSIGN(const auto response, co_await CallHolders(whole_holders, request_));
    co_return response.payloads.front();
  }

 private:
  Task<Reply<wire::CopySegment>> CallHolders(std::span<const NodeId> holders,
                                             wire::CopySegment request) {
    BUFTREE_CO_ASSIGN(auto response, co_await rpc_.CallAny(
                                         state_.GetAddresses(holders), request,
                                         request.is_for_round() ? kRoundTimeouts : kCopyTimeouts));
    if (response.payloads.size() != 1) co_return MakeCorruption("CopySegment returned no segment");
    co_return response;
  }

  Task<Status> FetchFragments() {
    unread_holders_.assign_range(GetFragmentHolders(segment_));
    // Unless this is the first holder, a round asks it because that one has not answered.
    if (!std::ranges::contains(state_.GetAddresses(GetFragmentHolders(segment_).first(1)),
                               rpc_.transport().GetAddress())) {
      std::ranges::rotate(unread_holders_, unread_holders_.begin() + 1);
    }
    // Two calls may turn to the same spare holder, so one pass may not suffice.
    while (fragments_.size() < segment_.data_fragment_count()) {
      BUFTREE_CO_RETURN_NOT_OK(error_);
      std::erase_if(unread_holders_, [this](NodeId node) { return state_.IsDown(node); });
      const size_t missing_count = segment_.data_fragment_count() - fragments_.size();
      if (unread_holders_.size() < missing_count) {
        co_return Status::IOError("too few holders of the segment's fragments are running");
      }
      std::vector<Task<>> calls;
      for (size_t index = 0; index < missing_count; ++index) {
        std::vector<NodeId> holders = {unread_holders_[index]};
        holders.append_range(std::span(unread_holders_).subspan(missing_count));
        calls.push_back(FetchAnyFragment(std::move(holders)));
      }
      const size_t previous_count = fragments_.size();
      co_await AwaitAll(rpc_.runtime(), std::move(calls));
      if (fragments_.size() == previous_count && error_.ok()) {
        co_return Status::IOError("CopySegment returned only fragments that were already read");
      }
    }
    co_return Status::OK();
  }

  Task<> FetchAnyFragment(std::vector<NodeId> holders) {
    wire::CopySegment request = request_;
    request.set_data_fragment_count(segment_.data_fragment_count());
    for (const NodeId holder : GetFragmentHolders(segment_)) request.add_fragment_holders(holder);
    const auto response = co_await CallHolders(holders, std::move(request));
    if (!response.ok()) {
      error_ = response.status();
      co_return;
    }
    const uint32_t index = response->body.fragment_index();
    if (index < segment_.fragment_count()) {
      fragments_.emplace(index, response->payloads.front());
      std::erase(unread_holders_, segment_.holders(static_cast<int>(index)));
    } else {
      error_ = Status::IOError("CopySegment returned the unexpected fragment ", index);
    }
  }

  Rpc& rpc_;
  const ControlState& state_;
  const wire::SegmentRecord segment_;
  wire::CopySegment request_;
  std::vector<NodeId> unread_holders_;
  std::map<uint32_t, Bytes> fragments_;
  Status error_;
};

}  // namespace

Task<Result<Bytes>> FetchSegment(Rpc& rpc, const ControlState& state, SegmentId id,
                                 wire::SegmentRecord segment, bool is_for_round) {
  SegmentFetch fetch(rpc, state, id, std::move(segment), is_for_round);
  co_return co_await fetch.Run();
}

}  // namespace buftree
