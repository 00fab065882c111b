#include "gateway/query_checker.h"

#include <algorithm>
#include <chrono>
#include <string>
#include <utility>

#include "control/unreachable_keys.h"
#include "record/segment.h"
#include "round/segment_fetch.h"
#include "round/stored_entries.h"

namespace buftree {
namespace {

constexpr Duration kCheckInterval = std::chrono::seconds(1);
constexpr int kMaxBatchesPerCommand = 256;

}  // namespace

QueryChecker::QueryChecker(Rpc& rpc, ClusterLink& link)
    : rpc_(rpc), link_(link), state_(link.state()), scope_(rpc.runtime()) {
  scope_.Spawn(CheckPeriodically());
}

Task<> QueryChecker::CheckPeriodically() {
  while (true) {
    co_await Sleep(rpc_.runtime(), kCheckInterval);
    if (state_.directory->GetUnreachableRanges().IsEmpty() &&
        state_.directory->GetDamagedRanges().IsEmpty()) {
      checked_keys_.clear();
      continue;
    }
    std::erase_if(checked_keys_, [&](const auto& entry) { return !state_.FindBatch(entry.first); });
    for (auto& [ids, sequences] : FindAwaitedBatches()) {
      RangeSet keys = FindUnreachableKeys(state_, ids.first, ids.second);
      if (!keys.IsEmpty()) co_await CheckBatches(std::move(sequences), std::move(keys));
    }
  }
}

QueryChecker::SequencesByLayout QueryChecker::FindAwaitedBatches() const {
  const auto is_awaited = [&](const wire::Subscription& subscription) {
    const wire::MovedStream* moved = state_.FindMovedStream(subscription.stream_id());
    return !subscription.is_complete() &&
           link_.HasIssued(moved != nullptr ? moved->lease_id() : subscription.stream_id());
  };
  SequencesByLayout sequences;
  for (const auto& [sequence, batch] : state_.batches) {
    if (std::ranges::any_of(batch.subscriptions(), is_awaited) && state_.CanReadQueries(batch)) {
      sequences[{batch.table_id(), batch.layout_id()}].push_back(sequence);
    }
  }
  return sequences;
}

Task<> QueryChecker::CheckBatches(std::vector<uint64_t> sequences, RangeSet unreachable_keys) {
  const auto keys = std::make_shared<const RangeSet>(std::move(unreachable_keys));
  wire::ClientRequest request;
  wire::ExcludeRanges& command = *request.mutable_exclude_ranges();
  for (const uint64_t sequence : sequences) {
    if (command.sequences_size() == kMaxBatchesPerCommand) break;
    const wire::BatchRecord* batch = state_.FindBatch(sequence);
    const auto checked = checked_keys_.find(sequence);
    if (batch == nullptr || (checked != checked_keys_.end() && *checked->second == *keys)) continue;
    const Result<bool> reads_any_key = co_await ReadsAnyKey(*batch, *keys);
    if (!reads_any_key.ok()) continue;
    if (*reads_any_key) {
      checked_keys_[sequence] = keys;
    } else {
      command.add_sequences(sequence);
    }
  }
  if (command.sequences().empty()) co_return;
  *command.mutable_ranges() = ToWire(*keys);
  if (!(co_await link_.Execute(request)).ok()) co_return;
  for (const uint64_t sequence : command.sequences()) checked_keys_[sequence] = keys;
}

Task<Result<bool>> QueryChecker::ReadsAnyKey(wire::BatchRecord batch, RangeSet keys) {
  const std::shared_ptr<const Layout> layout = state_.GetLayout(batch.layout_id());
  for (int index = 0; index < batch.segments_size(); ++index) {
    if (!batch.segments(index).holds_queries()) continue;
    BUFTREE_CO_ASSIGN(const Bytes contents,
                      co_await FetchSegment(rpc_, state_, GetSegmentId(batch, index),
                                            batch.segments(index), /*is_for_round=*/false));
    BUFTREE_CO_ASSIGN(const bool touches_keys,
                      co_await Offload(rpc_.runtime(), [&]() -> Result<bool> {
                        std::string packed;
                        ARROW_RETURN_NOT_OK(DecodeSegment(ViewBytes(contents), 0, packed));
                        return TouchesKeys(packed, keys, *layout);
                      }));
    if (touches_keys) co_return true;
  }
  co_return false;
}

}  // namespace buftree
