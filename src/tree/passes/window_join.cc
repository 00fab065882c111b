#include "tree/passes/window_join.h"

#include <algorithm>
#include <utility>

#include "tree/passes/stream_windows.h"

namespace buftree::tree {

WindowJoin::WindowJoin(size_t memory_bytes, size_t max_output_bytes, JoinOutput& output,
                       size_t& output_bytes)
    : memory_bytes_(memory_bytes),
      max_output_bytes_(max_output_bytes),
      output_(output),
      output_bytes_(output_bytes) {}

WindowJoin::~WindowJoin() = default;

bool WindowJoin::AdvanceToKey(std::string_view key) {
  if (has_results_ && !WriteResults()) return false;
  const bool is_new_key = !key_.Equals(key);
  if (is_new_key) {
    key_.Assign(key);
    last_stamp_ = Visibility::kUnbounded;
  }
  size_t row_bytes = 0;
  size_t closed_bytes = 0;
  for (const auto& stream : streams_) {
    if (is_new_key) stream->StartKey(key);
    row_bytes += stream->GetRowBytes();
    closed_bytes += stream->closed_bytes();
  }
  for (const auto& stream : streams_) {
    const bool is_cut =
        row_bytes > memory_bytes_ && stream->GetRowBytes() >= row_bytes / streams_.size();
    if (is_cut) stream->CutWindows(key);
    if (is_cut || !stream->HasOpenWindows() || closed_bytes > memory_bytes_ / 2) {
      stream->BeginResults();
      has_results_ = true;
    }
  }
  return !has_results_ || WriteResults();
}

bool WindowJoin::WriteResults() {
  if (!WritePendingEntries()) return false;
  for (const auto& stream : streams_) {
    pending_stream_id_ = stream->stream_id();
    while (stream->AppendNextResult(pending_entries_)) {
      if (!WritePendingEntries()) return false;
    }
  }
  std::erase_if(streams_, [](const auto& stream) { return stream->IsEmpty(); });
  has_results_ = false;
  return true;
}

bool WindowJoin::WritePendingEntries() {
  const std::string_view entries = std::string_view(pending_entries_).substr(pending_offset_);
  size_t size = 0;
  while (size < entries.size() && output_bytes_ + size < max_output_bytes_) {
    size += GetPackedSize(ReadEntry(entries.data() + size));
  }
  if (size > 0) output_.rows_by_stream[pending_stream_id_] += entries.substr(0, size);
  output_bytes_ += size;
  pending_offset_ += size;
  if (size < entries.size()) return false;
  pending_entries_.clear();
  pending_offset_ = 0;
  return true;
}

bool WindowJoin::AddQuery(const StoredQuery& query, const Pushdown& pushdown,
                          std::string_view key) {
  if (query.is_range ? query.upper <= key || query.limits.remaining_count == 0 : query.key != key) {
    SkipKeys(query, pushdown, kEndKey);
    return true;
  }
  size_t open_bytes = 0;
  for (const auto& stream : streams_) open_bytes += stream->open_bytes();
  if (open_bytes > memory_bytes_ / 2) return false;
  if (streams_.empty()) {
    key_.Assign(key);
    last_stamp_ = Visibility::kUnbounded;
  }
  auto stream = std::ranges::find(streams_, query.origin.stream_id, &StreamWindows::stream_id);
  if (stream == streams_.end()) {
    stream = streams_.insert(
        stream, std::make_unique<StreamWindows>(query.origin.stream_id, pushdown, last_stamp_));
  }
  (*stream)->OpenWindow(query);
  return true;
}

void WindowJoin::SkipKeys(const StoredQuery& query, const Pushdown& pushdown,
                          std::string_view key) {
  if (!pushdown.HasAggregates()) return;
  StoredQuery part = query;
  if (query.is_range && key < query.upper) {
    part.upper = key;
    part.is_whole = false;
  }
  StreamWindows stream(query.origin.stream_id, pushdown, last_stamp_);
  stream.OpenWindow(part);
  stream.StartKey(kEndKey);
  stream.BeginResults();
  std::string& rows = output_.rows_by_stream[query.origin.stream_id];
  const size_t previous_size = rows.size();
  stream.AppendNextResult(rows);
  output_bytes_ += rows.size() - previous_size;
}

bool WindowJoin::AddVersion(MergingCursor& versions) {
  const Stamp stamp = versions.entry().stamp;
  const bool is_record = VersionResolver::IsRecord(versions.entry());
  size_t copied_bytes = 0;
  for (size_t index = 0; index < streams_.size();) {
    // Each stream copies the record, so a large one is sent before further streams take it.
    if (copied_bytes > memory_bytes_) {
      if (!AdvanceToKey(key_.GetView())) return false;
      copied_bytes = index = 0;
      continue;
    }
    StreamWindows& stream = *streams_[index++];
    if (is_record) {
      const size_t needed_bytes = stream.GetNeededBytes(stamp);
      if (!versions.LoadValuePrefix(needed_bytes)) return false;
      copied_bytes += std::min(needed_bytes, versions.entry().value.size());
      stream.AddRecord(versions.entry(), scratch_);
    }
    stream.PassVersion(stamp);
  }
  last_stamp_ = stamp;
  return true;
}

void WindowJoin::RemoveQueries(const std::function<bool(const StoredQuery&)>& is_removed) {
  for (const auto& stream : streams_) stream->RemoveWindows(is_removed);
}

bool WindowJoin::DeferQueries() {
  if (!WriteResults()) return false;
  const size_t previous_size = output_.deferred_queries.size();
  for (const auto& stream : streams_) {
    stream->CutWindows(key_.GetView());
    stream->TakeOpenWindows(output_.deferred_queries);
    stream->BeginResults();
  }
  output_bytes_ += output_.deferred_queries.size() - previous_size;
  has_results_ = true;
  return WriteResults();
}

}  // namespace buftree::tree
