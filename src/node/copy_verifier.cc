#include "node/copy_verifier.h"

#include <algorithm>
#include <chrono>
#include <utility>
#include <vector>

namespace buftree {
namespace {

constexpr Duration kCallTimeout = std::chrono::seconds(2);

}  // namespace

CopyVerifier::CopyVerifier(Rpc& rpc, LocalReplica& local)
    : rpc_(rpc), local_(local), state_(local.state()) {
  rpc.Serve<wire::GetIncarnation>(
      [this](const Message<wire::GetIncarnation>&) { return ServeIncarnation(); });
}

Task<Reply<wire::GetIncarnation>> CopyVerifier::ServeIncarnation() const {
  Message<wire::GetIncarnation::Response> response;
  response.body.set_incarnation(local_.incarnation());
  co_return response;
}

Task<> CopyVerifier::FetchIncarnation(NodeId node, std::set<uint64_t>& incarnations) {
  const auto response = co_await rpc_.Call(state_.nodes.at(node).process().address(),
                                           wire::GetIncarnation(), kCallTimeout);
  if (response.ok()) incarnations.insert(response->body.incarnation());
}

Task<bool> CopyVerifier::IsReplacementRunning() {
  std::set<uint64_t> incarnations;
  co_await FetchIncarnation(local_.id(), incarnations);
  const wire::NodeRecord* record = state_.FindNode(local_.id());
  if (record == nullptr || record->incarnation() == local_.incarnation()) co_return false;
  co_return incarnations.contains(record->incarnation());
}

Task<RangeSet> CopyVerifier::FindUnconfirmedRanges(RangeSet ranges) {
  std::set<NodeId> nodes;
  for (const KeyRange& range : ranges) {
    for (const size_t index : state_.directory->FindShards(range)) {
      nodes.insert_range(GetCompleteNodes(state_.directory->GetShard(index)));
    }
  }
  std::set<uint64_t> incarnations;
  std::vector<Task<>> calls;
  for (const NodeId node : nodes) {
    if (node != local_.id() && !state_.IsDown(node)) {
      calls.push_back(FetchIncarnation(node, incarnations));
    }
  }
  if (!calls.empty()) co_await AwaitAll(rpc_.runtime(), std::move(calls));

  const auto has_answered = [&](NodeId node) {
    return incarnations.contains(state_.nodes.at(node).incarnation());
  };
  RangeSet unconfirmed_ranges;
  for (const KeyRange& range : ranges) {
    for (const size_t index : state_.directory->FindShards(range)) {
      const wire::Shard& shard = state_.directory->GetShard(index);
      if (!shard.replicas().empty() &&
          std::ranges::none_of(GetCompleteNodes(shard), has_answered)) {
        unconfirmed_ranges.Add(state_.directory->GetRange(index).Intersect(range));
      }
    }
  }
  co_return unconfirmed_ranges;
}

}  // namespace buftree
