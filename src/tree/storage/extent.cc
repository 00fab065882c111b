#include "tree/storage/extent.h"

#include <algorithm>
#include <cstring>
#include <ranges>

namespace buftree::tree {
namespace {

// The shared pointer, the allocator's map nodes and the heap's headers.
constexpr size_t kExtentOverheadBytes = 192;

ExtentSummary ScaleSummary(ExtentSummary summary, uint64_t bytes) {
  const auto scale = [&](uint64_t count) {
    return ((count * bytes) + summary.bytes - 1) / summary.bytes;
  };
  summary.entry_count = scale(summary.entry_count);
  summary.obsolete_count = scale(summary.obsolete_count);
  summary.bytes = bytes;
  return summary;
}

void ReserveBytes(size_t size, AlignedBuffer& buffer) {
  if (buffer.size() >= size) return;
  buffer = {};
  buffer = AlignedBuffer(size);
}

}  // namespace

void ExtentSummary::Add(const ExtentSummary& other) {
  bytes += other.bytes;
  entry_count += other.entry_count;
  obsolete_count += other.obsolete_count;
  min_stamp = std::min(min_stamp, other.min_stamp);
  max_stamp = std::max(max_stamp, other.max_stamp);
}

KeyRange ExtentIndex::GetGranuleRange(size_t index) const {
  KeyRange result{std::string(GetLowerKey(index)), range.upper};
  if (index + 1 < granules.size()) {
    const std::string_view next_key = GetLowerKey(index + 1);
    result.upper = granules[index + 1].continues_key ? GetSuccessor(next_key) : next_key;
  }
  return result;
}

size_t ExtentIndex::FindGranule(std::string_view key) const {
  const auto indexes = std::views::iota(size_t{1}, granules.size());
  const auto is_predecessor_skipped = [&](size_t index) {
    const int order = GetLowerKey(index).compare(key);
    return order < 0 || (order == 0 && !granules[index].continues_key);
  };
  return std::ranges::partition_point(indexes, is_predecessor_skipped) - indexes.begin();
}

std::pair<size_t, size_t> ExtentIndex::FindGranules(const KeyRange& bounds) const {
  const auto indexes = std::views::iota(size_t{0}, granules.size());
  const auto end = std::ranges::partition_point(
      indexes, [&](size_t index) { return GetLowerKey(index) < bounds.upper; });
  return {FindGranule(bounds.lower), end - indexes.begin()};
}

ExtentSummary ExtentIndex::Summarize(const KeyRange& bounds) const {
  const bool is_lower_cut = bounds.lower > range.lower;
  const bool is_upper_cut = bounds.upper < range.upper;
  if (!is_lower_cut && !is_upper_cut) return summary;
  // A granule that a bound cuts counts half.
  const auto [first, end] = FindGranules(bounds);
  const auto get_half = [&](size_t index) {
    return (granules[index].end_offset - GetBeginOffset(index)) / 2;
  };
  uint64_t bytes = GetBeginOffset(end) - GetBeginOffset(first);
  if (is_lower_cut) bytes -= get_half(first);
  if (is_upper_cut && (end - first > 1 || !is_lower_cut)) bytes -= get_half(end - 1);
  return ScaleSummary(summary, bytes);
}

bool ExtentIndex::IsValid() const {
  if (range.IsEmpty() || granules.empty() || granules.back().end_offset != summary.bytes ||
      granules.front().key_end != 0 || granules.front().end_offset == 0 ||
      filters.size() % granules.size() != 0) {
    return false;
  }
  for (size_t index = 1; index < granules.size(); ++index) {
    if (granules[index].end_offset <= granules[index - 1].end_offset ||
        granules[index].key_end < granules[index - 1].key_end ||
        granules[index].key_end > keys.size() || GetLowerKey(index) < GetLowerKey(index - 1) ||
        GetLowerKey(index) >= range.upper) {
      return false;
    }
  }
  return true;
}

Extent::Extent(ExtentIndex index, std::shared_ptr<DataFile> file, uint64_t offset)
    : index_(std::move(index)), offset_(offset), file_(std::move(file)) {
  file_->ChangeReferences(offset_, summary().bytes, 1);
  file_->RegisterExtent(index_.write_number, index_.tables);
  file_->index_bytes() += GetIndexBytes();
  file_->filter_bytes() += index_.filters.size();
}

Extent::Extent(ExtentIndex index, std::shared_ptr<const std::string> contents, uint64_t offset)
    : index_(std::move(index)), offset_(offset), contents_(std::move(contents)) {}

Extent::~Extent() {
  if (IsResident()) return;
  file_->ChangeReferences(offset_, summary().bytes, -1);
  file_->UnregisterExtent(index_.write_number);
  file_->index_bytes() -= GetIndexBytes();
  file_->filter_bytes() -= index_.filters.size();
}

size_t Extent::GetIndexBytes() const {
  return sizeof(Extent) + kExtentOverheadBytes + range().lower.size() + range().upper.size() +
         (index_.granules.size() * sizeof(Granule)) + index_.keys.size() + index_.filters.size() +
         index_.GetGranuleChecksums().size_bytes();
}

ExtentPtr Extent::Clip(const KeyRange& bounds) const {
  const auto [first, end] = index_.FindGranules(bounds);
  const uint32_t begin_offset = index_.GetBeginOffset(first);
  const uint32_t key_begin = index_.granules[first].key_end;
  ExtentIndex clipped{
      .range = range().Intersect(bounds),
      .summary = ScaleSummary(summary(), index_.GetBeginOffset(end) - begin_offset),
      .granules = {std::from_range, std::span(index_.granules).subspan(first, end - first)},
      .keys = index_.keys.substr(key_begin, index_.granules[end - 1].key_end - key_begin),
      .write_number = index_.write_number,
      .filters = {std::from_range, index_.GetFilter(first, end - first)},
      .tables = index_.tables};
  if (index_.granule_checksums != nullptr) {
    clipped.granule_checksums = {index_.granule_checksums, &index_.GetGranuleChecksums()[first]};
  }
  for (Granule& granule : clipped.granules) {
    granule.end_offset -= begin_offset;
    granule.key_end -= key_begin;
  }
  if (clipped.range.lower != index_.GetLowerKey(first)) clipped.granules[0].first_stamp = kMaxStamp;
  if (IsResident()) {
    return std::make_shared<Extent>(std::move(clipped), contents_, offset_ + begin_offset);
  }
  auto extent = std::make_shared<Extent>(std::move(clipped), file_, offset_ + begin_offset);
  extent->SetCachedBytes(cached_bytes_.load());
  extent->set_was_read(was_read_);
  return extent;
}

Result<std::string_view> Extent::Read(uint32_t begin, uint32_t end, IoTag tag,
                                      AlignedBuffer& buffer) const {
  const uint64_t position = offset_ + begin;
  if (IsResident()) return std::string_view(*contents_).substr(position, end - begin);
  was_read_ = true;
  const std::shared_ptr<const CachedBytes> cached = GetCachedBytes();
  if (cached == nullptr) return ReadFromDisk(begin, end, tag, buffer);
  ReserveBytes(end - begin, buffer);
  std::memcpy(buffer.data(), cached->buffer.data() + (position - cached->offset), end - begin);
  return std::string_view(buffer.data(), end - begin);
}

Result<std::string_view> Extent::ReadFromDisk(uint32_t begin, uint32_t end, IoTag tag,
                                              AlignedBuffer& buffer) const {
  const uint64_t position = offset_ + begin;
  const size_t padding = position % kIoAlignment;
  const size_t size = RoundUpToIoAlignment(padding + end - begin);
  ReserveBytes(size, buffer);
  ARROW_RETURN_NOT_OK(
      ReadStoredBytes(file_->file(), position - padding, buffer.span().first(size), tag));
  return std::string_view(buffer.data() + padding, end - begin);
}

}  // namespace buftree::tree
