#include "round/slice_loader.h"

#include <algorithm>
#include <chrono>
#include <map>
#include <ranges>
#include <string>
#include <utility>

#include "base/data_scale.h"
#include "base/work_counters.h"
#include "record/segment.h"
#include "round/entry_transfer.h"
#include "round/slice_fetcher.h"
#include "round/stored_entries.h"

namespace buftree {
namespace {

constexpr Duration kDiskStallTimeout = std::chrono::seconds(1);
constexpr size_t kMinRelayCreditBytes = 16 * kKiB;
// Smaller segments are decoded on the event loop.
constexpr size_t kInlineDecodeBytes = 32 * kKiB;

Result<SliceCache::Entries> DecodeEntries(const Bytes& contents, Stamp first_stamp,
                                          size_t packed_bytes, const Layout& layout) {
  std::string packed;
  // Leaves room for the prefixes of striped keys.
  packed.reserve(packed_bytes + (layout.stripings().empty() ? 0 : packed_bytes / 16));
  ARROW_RETURN_NOT_OK(DecodeSegment(ViewBytes(contents), first_stamp, packed));
  return std::make_shared<const SortedEntries>(ConvertToStoredKeys(std::move(packed), layout));
}

}  // namespace

void SliceLoader::StartSegmentLoad(SliceStore& store, std::shared_ptr<const Round> round,
                                   std::shared_ptr<Load> load) {
  scope_.Spawn(RunLoad(&SliceLoader::LoadSegment, store, std::move(round), std::move(load)));
}

void SliceLoader::StartSliceLoad(SliceStore& store, std::shared_ptr<const Round> round,
                                 std::shared_ptr<Load> load) {
  scope_.Spawn(RunLoad(&SliceLoader::LoadSlices, store, std::move(round), std::move(load)));
}

Task<> SliceLoader::RunLoad(LoadFunction function, SliceStore& store,
                            std::shared_ptr<const Round> round, std::shared_ptr<Load> load) {
  Status status = co_await (this->*function)(store, *round, *load);
  store.FinishLoad(*load, std::move(status));
}

bool SliceLoader::IsDiskStalled() const {
  return !read_numbers_.empty() &&
         rpc_.runtime().GetTime() - read_progress_time_ >= kDiskStallTimeout;
}

Task<Result<Bytes>> SliceLoader::ReadSegment(SegmentId id) {
  if (read_numbers_.empty()) read_progress_time_ = rpc_.runtime().GetTime();
  const auto number = read_numbers_.insert(next_read_number_++).first;
  Result<Bytes> contents = co_await read_segment_(id);
  // A later read may have been served from memory.
  if (number == read_numbers_.begin()) read_progress_time_ = rpc_.runtime().GetTime();
  read_numbers_.erase(number);
  co_return contents;
}

Task<Status> SliceLoader::LoadSegment(SliceStore& store, const Round& round, Load& load) {
  const uint32_t item_index = load.entries.begin()->first;
  const wire::RoundItem& item = round.plan.items(static_cast<int>(item_index));
  const wire::BatchRecord& batch = *state_.FindBatch(item.sequence());
  const SegmentId id = GetSegmentId(batch, item.segment_index());
  const Stamp first_stamp = batch.first_stamp();
  const size_t packed_bytes = batch.segments(static_cast<int>(id.index)).packed_bytes();
  const std::shared_ptr<const Layout> layout = state_.GetLayout(batch.layout_id());

  BUFTREE_CO_RETURN_NOT_OK(co_await store.queue().ReserveBytes(load, packed_bytes));
  BUFTREE_CO_ASSIGN(const Bytes contents, co_await ReadSegment(id));
  const auto decode = [&] { return DecodeEntries(contents, first_stamp, packed_bytes, *layout); };
  SliceCache::Entries entries;
  if (packed_bytes <= ScaleDataBytes(kInlineDecodeBytes)) {
    BUFTREE_CO_ASSIGN(entries, decode());
  } else {
    BUFTREE_CO_ASSIGN(entries, co_await decodes_.RunJob(decode));
  }
  decoded_bytes_ += packed_bytes;
  store.FinishItem(load, round, item_index, std::move(entries));
  co_return Status::OK();
}

Task<Status> SliceLoader::LoadSlices(SliceStore& store, const Round& round, Load& load) {
  // The items with their holders, which the control state may forget while the load waits.
  std::map<uint32_t, std::vector<NodeId>> holders;
  size_t expected_bytes = 0;
  for (const uint32_t item_index : std::views::keys(load.entries)) {
    const wire::SegmentRecord& segment =
        *FindLiveSegment(state_, round.plan.items(static_cast<int>(item_index)));
    holders[item_index] = ListHolders(state_, round, segment);
    expected_bytes += EstimateSliceBytes(state_, segment, load.scope);
  }
  wire::FetchSlices request;
  request.set_round(load.round);
  request.set_destination(load.scope.node);
  request.set_is_for_group(load.is_scheduled);
  request.set_is_compressed(true);

  SliceFetcher fetcher(rpc_, std::views::keys(holders) | std::ranges::to<std::vector>());
  std::map<uint32_t, std::string> partial_slices;
  // The credit is reserved, so a generous one would leave room for few loads at a time.
  size_t credit_bytes =
      std::min(credit_bytes_, ScaleDataBytes(kMinRelayCreditBytes) + expected_bytes * 3 / 2);
  while (!fetcher.item_indexes().empty()) {
    BUFTREE_CO_RETURN_NOT_OK(co_await store.queue().ReserveBytes(load, credit_bytes));
    request.set_credit_bytes(credit_bytes);
    const Time start_time = rpc_.runtime().GetTime();
    BUFTREE_CO_ASSIGN(
        const auto parts,
        co_await fetcher.FetchParts(request, fetcher.item_indexes().size(),
                                    state_.GetAddresses(holders.at(fetcher.item_indexes().front())),
                                    fetch_latency_.ExtendHedgeTimeout(kHolderTimeouts)));
    fetch_latency_.RecordFetch(load.round, rpc_.runtime().GetTime() - start_time);
    for (const SlicePart& part : parts) {
      relayed_bytes_ += part.packed->size();
      CountWork(Work::kRelayedBytes, part.packed->size());
      std::string& packed = partial_slices[part.item_index];
      packed += ViewBytes(part.packed);
      if (!part.is_last) {
        credit_bytes = std::min(credit_bytes_, 2 * credit_bytes);
        continue;
      }
      packed.shrink_to_fit();
      store.FinishItem(load, round, part.item_index,
                       std::make_shared<const SortedEntries>(std::move(packed)));
      partial_slices.erase(part.item_index);
    }
    size_t partial_bytes = 0;
    for (const std::string& packed : std::views::values(partial_slices)) {
      partial_bytes += packed.capacity();
    }
    store.queue().SetReservation(load, partial_bytes);
  }
  co_return Status::OK();
}

}  // namespace buftree
