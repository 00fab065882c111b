#include "tree/storage/sparse_reader.h"

#include <algorithm>
#include <ranges>
#include <tuple>
#include <utility>

#include "base/bytes.h"
#include "tree/key_prefix.h"
#include "tree/storage/key_filter.h"

namespace buftree::tree {
namespace {

// A longer range goes on with the read-ahead of its cursors.
constexpr size_t kMaxSelectionBytes = 64 * kKiB;

uint32_t GetBeginOffset(const SparseReader::Selection& selection) {
  return selection.extent->index().GetBeginOffset(selection.first);
}

uint32_t GetEndOffset(const SparseReader::Selection& selection) {
  return selection.extent->index().GetBeginOffset(selection.end);
}

uint64_t GetFileOffset(const SparseReader::Selection& selection) {
  return selection.extent->offset() + GetBeginOffset(selection);
}

size_t GetSize(const SparseReader::Selection& selection) {
  return GetEndOffset(selection) - GetBeginOffset(selection);
}

}  // namespace

SparseReader::SparseReader(std::span<const Probe> probes, const std::vector<ExtentList>& sources,
                           size_t memory_bytes)
    : max_batch_bytes_(memory_bytes / 2) {
  std::vector<uint64_t> hashes;
  hashes.reserve(probes.size());
  for (const Probe& probe : probes) hashes.push_back(HashFilterKey(probe.key));
  for (const ExtentList& source : sources) SelectGranules(probes, hashes, source);
  for (auto& [extent, selections] : selections_) {
    if (extent->IsResident() || extent->GetCachedBytes() != nullptr) continue;
    for (Selection& selection : selections) reads_.push_back(&selection);
  }
  std::ranges::sort(reads_, {}, [](const Selection* selection) {
    return std::tuple(selection->probe_index, GetFileOffset(*selection), GetSize(*selection));
  });
}

void SparseReader::SelectGranules(std::span<const Probe> probes, std::span<const uint64_t> hashes,
                                  const ExtentList& source) {
  size_t probe_index = 0;
  for (const ExtentPtr& extent : source) {
    const ExtentIndex& index = extent->index();
    std::vector<Selection> selections;
    for (size_t granule = 0;
         probe_index < probes.size() && CompareKeys(probes[probe_index].key, index.range.upper) < 0;
         ++probe_index) {
      const auto& [key, expected_upper] = probes[probe_index];
      if (granule + 1 < index.granules.size() &&
          CompareKeys(index.GetLowerKey(granule + 1), key) <= 0) {
        granule = index.FindGranule(key);
      }
      if (expected_upper ? *expected_upper <= index.range.lower
                         : !PassesFilter(hashes[probe_index], index.GetFilter(granule)) ||
                               key < index.range.lower) {
        continue;
      }
      if (selections.empty() || selections.back().end < granule ||
          (selections.back().end == granule && GetSize(selections.back()) >= kMaxSelectionBytes)) {
        selections.push_back({extent, granule, granule, probe_index});
      }
      Selection& selection = selections.back();
      selection.end = std::max(selection.end, granule + 1);
      while (expected_upper && selection.end < index.granules.size() &&
             index.GetLowerKey(selection.end) < *expected_upper &&
             GetSize(selection) < kMaxSelectionBytes) {
        ++selection.end;
      }
    }
    if (!selections.empty()) selections_.emplace(extent.get(), std::move(selections));
  }
}

SparseReader::Selection* SparseReader::FindSelection(const Extent& extent, size_t granule_index) {
  const auto item = selections_.find(&extent);
  if (item == selections_.end()) return nullptr;
  const auto selection = std::ranges::upper_bound(item->second, granule_index, {}, &Selection::end);
  return selection != item->second.end() ? &*selection : nullptr;
}

Result<std::string_view> SparseReader::ReadSelection(Selection& selection, IoTag tag,
                                                     AlignedBuffer& buffer) {
  const auto precedes_selection = [&](size_t index) {
    return index < reads_.size() && reads_[index]->probe_index < selection.probe_index;
  };
  if (selection.pages.size() == 0 && read_count_ < reads_.size() &&
      reads_[read_count_]->probe_index <= selection.probe_index) {
    // The cursors have mostly passed these.
    for (; precedes_selection(released_count_); ++released_count_)
      reads_[released_count_]->pages = {};
    read_count_ = std::max(read_count_, released_count_);
    ReadNextBatch(tag);
  }
  const Extent& extent = *selection.extent;
  if (selection.pages.size() == 0) {
    return extent.Read(GetBeginOffset(selection), GetEndOffset(selection), tag, buffer);
  }
  extent.set_was_read(true);
  buffer = std::exchange(selection.pages, {});
  return std::string_view(buffer.data() + (GetFileOffset(selection) % kIoAlignment),
                          GetSize(selection));
}

void SparseReader::ReadNextBatch(IoTag tag) {
  const std::span<Selection*> unread = std::span(reads_).subspan(read_count_);
  std::vector<ReadRequest> requests;
  size_t byte_count = 0;
  for (Selection* selection : unread | std::views::take(kMaxReadBatchSize)) {
    const uint64_t offset = GetFileOffset(*selection);
    const size_t padding = offset % kIoAlignment;
    byte_count += RoundUpToIoAlignment(padding + GetSize(*selection));
    if (byte_count > max_batch_bytes_) break;
    selection->pages = AlignedBuffer(padding + GetSize(*selection));
    requests.push_back({offset - padding, selection->pages.span()});
  }
  if (requests.empty()) return;
  read_count_ += requests.size();
  if (unread.front()->extent->file().file().ReadBatch(requests, tag).ok()) return;
  // The cursors repeat the reads one by one, which tells the damaged granule.
  for (Selection* selection : unread.first(requests.size())) selection->pages = {};
}

}  // namespace buftree::tree
