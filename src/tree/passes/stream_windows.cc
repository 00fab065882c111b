#include "tree/passes/stream_windows.h"

#include <cmath>

#include "pushdown/raw_bytes.h"
#include "tree/storage/extent.h"

namespace buftree::tree {
namespace {

// The links and the key of an element of OpenWindows.
constexpr size_t kOpenWindowOverheadBytes = 80;

}  // namespace

size_t StreamWindows::Window::CountBytes() const {
  return sizeof(Window) + kOpenWindowOverheadBytes + lower.size() + (2 * upper.size()) +
         bounds.size();
}

StoredQuery StreamWindows::Window::GetQuery() const {
  StoredQuery result = query;
  result.key = lower;
  result.upper = upper;
  if (std::string_view input = bounds; !input.empty()) {
    result.whole_lower = TakeString(input);
    result.whole_upper = TakeString(input);
  }
  return result;
}

StreamWindows::StreamWindows(uint64_t stream_id, const Pushdown& pushdown, Stamp last_stamp)
    : stream_id_(stream_id),
      pushdown_(pushdown),
      value_prefix_bytes_(pushdown.GetValuePrefixBytes()),
      rows_(pushdown.HasAggregates() ? pushdown.aggregated_columns.size() : 1),
      last_stamp_(last_stamp) {}

uint64_t StreamWindows::GetLimit(const Window& window) const {
  const auto [limit, remaining_count] = window.query.limits;
  if (!window.query.is_range) return kNoLimit;
  return pushdown_.is_descending ? remaining_count : limit;
}

std::string StreamWindows::EncodeBounds(std::string_view lower, std::string_view upper) const {
  std::string bounds;
  if (!pushdown_.HasAggregates()) return bounds;
  AppendString(lower, bounds);
  AppendString(upper, bounds);
  return bounds;
}

void StreamWindows::OpenWindow(const StoredQuery& query) {
  Window window{.lower = std::string(query.key),
                .upper = query.is_range ? std::string(query.upper) : GetSuccessor(query.key),
                .query = query,
                .rows = {.begin = rows_.GetRowCount(), .stamp = query.stamp}};
  if (!query.is_whole) window.bounds = EncodeBounds(query.whole_lower, query.whole_upper);
  window.query.key = window.query.upper = window.query.whole_lower = window.query.whole_upper = {};
  min_stamp_ = std::min(min_stamp_, query.stamp);
  max_stamp_ = std::max(max_stamp_, query.stamp);
  open_bytes_ += window.CountBytes();
  const bool has_limit = GetLimit(window) != kNoLimit;
  keyed_window_count_ += has_limit ? 1 : 0;
  OpenWindows::key_type key(window.upper, ++last_window_number_);
  const auto entry = open_windows_.emplace(std::move(key), std::move(window)).first;
  if (has_limit && !pushdown_.is_descending) limited_windows_[last_window_number_] = entry;
}

void StreamWindows::AddRecord(const Entry& record, std::string& scratch) {
  const RowBuffer::Readers readers{record.stamp, last_stamp_};
  if (!MayBeRead(readers) || !pushdown_.Accepts(record.key, record.value, scratch)) return;
  if (pushdown_.HasAggregates()) {
    rows_.AddRow(readers, keyed_window_count_ > 0 ? record.key : "",
                 [&](size_t index, std::string& cells) {
                   pushdown_.aggregated_columns[index].AppendCell(record.key, record.value, cells);
                 });
  } else {
    rows_.AddRow(readers, record.key, [&](size_t, std::string& cells) { cells += record.value; });
  }
  CountLimitedRow(readers);
}

void StreamWindows::CountLimitedRow(const RowBuffer::Readers& readers) {
  for (auto next = limited_windows_.begin(); next != limited_windows_.end();) {
    const OpenWindows::iterator entry = next++->second;
    Window& window = entry->second;
    if (readers.Contains(window.query.stamp) &&
        ++window.row_count == window.query.limits.remaining_count) {
      CloseWindow(entry);
    }
  }
}

StreamWindows::OpenWindows::iterator StreamWindows::EraseWindow(OpenWindows::iterator entry) {
  open_bytes_ -= entry->second.CountBytes();
  keyed_window_count_ -= GetLimit(entry->second) != kNoLimit ? 1 : 0;
  limited_windows_.erase(entry->first.second);
  return open_windows_.erase(entry);
}

StreamWindows::OpenWindows::iterator StreamWindows::CloseWindow(OpenWindows::iterator entry) {
  AddClosedWindow(entry->second);
  return EraseWindow(entry);
}

void StreamWindows::AddClosedWindow(Window window) {
  RowWindow& rows = window.rows;
  rows.end = rows_.GetRowCount();
  if (const uint64_t limit = GetLimit(window);
      pushdown_.is_descending && limit < rows.end - rows.begin) {
    uint32_t row = rows.end;
    for (uint64_t count = 0; count < limit && row > rows.begin;) {
      count += rows_.GetReaders(--row).Contains(rows.stamp) ? 1 : 0;
    }
    rows.begin = row;
  }
  closed_bytes_ += window.CountBytes();
  closed_windows_.push_back(std::move(window));
}

void StreamWindows::CutWindows(std::string_view key) {
  const std::string next_key = GetSuccessor(key);
  for (auto entry = open_windows_.begin(); entry != open_windows_.end();) {
    Window& window = entry->second;
    const std::string_view resume_key =
        VersionResolver::PrecedesReader(last_stamp_, window.query.stamp) ? next_key : key;
    if (window.upper <= resume_key) {
      entry = CloseWindow(entry);
      continue;
    }
    if (window.lower < resume_key) {
      if (std::exchange(window.query.is_whole, false)) {
        window.bounds = EncodeBounds(window.lower, window.upper);
        open_bytes_ += window.bounds.size();
      }
      Window part = window;
      part.upper = resume_key;
      AddClosedWindow(std::move(part));
      open_bytes_ += resume_key.size() - window.lower.size();
      window.lower = resume_key;
      window.query.limits.remaining_count -= std::exchange(window.row_count, 0);
    }
    window.rows.begin = 0;
    ++entry;
  }
  is_cut_ = true;
}

void StreamWindows::TakeOpenWindows(std::string& packed) {
  for (auto entry = open_windows_.begin(); entry != open_windows_.end();
       entry = EraseWindow(entry)) {
    entry->second.GetQuery().AppendTo(packed);
  }
}

void StreamWindows::RemoveWindows(const std::function<bool(const StoredQuery&)>& is_removed) {
  for (auto entry = open_windows_.begin(); entry != open_windows_.end();) {
    entry = is_removed(entry->second.GetQuery()) ? EraseWindow(entry) : std::next(entry);
  }
  std::erase_if(closed_windows_,
                [&](const Window& window) { return is_removed(window.GetQuery()); });
}

void StreamWindows::BeginResults() {
  is_writing_ = true;
  if (!pushdown_.HasAggregates() || closed_windows_.empty()) return;
  const auto rows_per_block =
      1 + static_cast<uint32_t>(rows_.GetRowCount() / std::sqrt(closed_windows_.size()));
  std::ranges::sort(closed_windows_, std::greater(), [&](const Window& window) {
    return GetWindowOrder(window.rows, rows_per_block);
  });
  aggregator_.emplace(pushdown_, rows_, min_stamp_, max_stamp_);
}

bool StreamWindows::AppendNextResult(std::string& packed) {
  if (!is_writing_) return false;
  if (closed_windows_.empty()) {
    if (aggregator_) aggregator_->AppendSharedEntries(packed);
    EndResults();
    return true;
  }
  AppendEntries(closed_windows_.back(), packed);
  closed_windows_.pop_back();
  return true;
}

void StreamWindows::AppendEntries(const Window& window, std::string& packed) {
  if (!aggregator_) return AppendRecords(window, packed);
  aggregator_->MoveToWindow(window.rows);
  if (window.query.is_whole && aggregator_->AppendFinalEntry(packed)) return;
  const Stamp stamp = window.query.stamp;
  if (!window.query.is_whole) {
    AppendResult(stamp, StartValue(AggregateTag::kBounds) + window.bounds, packed);
  }
  if (GetLimit(window) == kNoLimit) {
    return aggregator_->AppendPartialEntries(window.lower, window.upper, packed);
  }
  // Only the gateway can tell which records of the parts are within the limit.
  AppendRecords(window, packed);
  AppendResult(stamp, StartInterval(AggregateTag::kRecordInterval, window.lower, window.upper),
               packed);
}

void StreamWindows::AppendRecords(const Window& window, std::string& packed) const {
  const auto [begin, end, stamp] = window.rows;
  const uint64_t limit = GetLimit(window);
  std::string value;
  for (uint32_t row = begin; row < end; ++row) {
    if (!rows_.GetReaders(row).Contains(stamp)) continue;
    EntryKind kind = EntryKind::kResult;
    if (pushdown_.HasAggregates()) {
      value = StartValue(AggregateTag::kRecord);
      AppendRaw(limit, value);
      for (size_t index = 0; index < pushdown_.aggregated_columns.size(); ++index) {
        AppendString(rows_.GetCell(row, index), value);
      }
    } else {
      value = rows_.GetCell(row, 0);
      if (limit != kNoLimit) {
        kind = EntryKind::kLimitedResult;
        AppendRaw(limit, value);
      }
    }
    AppendEntry({rows_.GetKey(row), value, stamp, kind}, packed);
  }
}

void StreamWindows::EndResults() {
  is_writing_ = false;
  aggregator_.reset();
  closed_bytes_ = 0;
  // Thousands of streams must not each keep the capacity of the whole join.
  if (std::exchange(is_cut_, false)) rows_.Release();
}

}  // namespace buftree::tree
