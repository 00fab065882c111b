#include "round/slice_fetcher.h"

#include <algorithm>
#include <span>

#include "block/entry.h"
#include "round/entry_transfer.h"

namespace buftree {
namespace {

// Returns a corruption error unless `response` has valid parts of `item_indexes`, in their order.
Result<std::vector<SlicePart>> ParseParts(Message<wire::FetchSlices::Response> response,
                                          std::span<const uint32_t> item_indexes,
                                          bool is_compressed) {
  const wire::FetchSlices::Response& body = response.body;
  if (response.payloads.size() != 1 || body.item_indexes_size() != body.part_bytes_size()) {
    return MakeCorruption("malformed FetchSlices response");
  }
  ARROW_ASSIGN_OR_RAISE(const Bytes packed,
                        DecompressPayload(std::move(response.payloads.front()), is_compressed));
  std::vector<SlicePart> parts;
  parts.reserve(body.item_indexes_size());
  int64_t offset = 0;
  auto next_item = item_indexes.begin();
  for (int index = 0; index < body.item_indexes_size(); ++index) {
    const int64_t byte_count = body.part_bytes(index);
    next_item = std::ranges::find(next_item, item_indexes.end(), body.item_indexes(index));
    if (next_item == item_indexes.end() || byte_count > packed->size() - offset) {
      return MakeCorruption("a FetchSlices response has an invalid part of item ",
                            body.item_indexes(index));
    }
    parts.push_back({*next_item++, arrow::SliceBuffer(packed, offset, byte_count), true});
    ARROW_RETURN_NOT_OK(ValidateEntries(ViewBytes(parts.back().packed)));
    offset += byte_count;
  }
  if (body.has_resume_position() && !parts.empty()) parts.back().is_last = false;
  return parts;
}

}  // namespace

Task<Result<std::vector<SlicePart>>> SliceFetcher::FetchParts(wire::FetchSlices request,
                                                              size_t item_count,
                                                              std::vector<std::string> sources,
                                                              CallTimeouts timeouts) {
  const auto requested = std::span(item_indexes_).first(std::min(item_count, kMaxItemsPerFetch));
  request.mutable_item_indexes()->Assign(requested.begin(), requested.end());
  for (const auto& [item_index, position] : resume_positions_) {
    wire::FetchSlices::ItemPosition* item_position = request.add_resume_positions();
    item_position->set_item_index(item_index);
    *item_position->mutable_position() = position;
  }
  BUFTREE_CO_ASSIGN(auto response, co_await rpc_.CallAny(std::move(sources), request, timeouts));
  wire::EntryPosition resume_position = response.body.resume_position();
  BUFTREE_CO_ASSIGN(std::vector<SlicePart> parts,
                    ParseParts(std::move(response), requested, request.is_compressed()));

  auto part = parts.begin();
  SkipItems([&](uint32_t item_index) {
    if (part == parts.end() || part->item_index != item_index) return false;
    resume_positions_.erase(item_index);
    return part++->is_last;
  });
  if (!parts.empty() && !parts.back().is_last) {
    resume_positions_[parts.back().item_index] = std::move(resume_position);
  }
  co_return parts;
}

}  // namespace buftree
