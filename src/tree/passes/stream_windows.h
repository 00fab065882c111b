#pragma once

#include <algorithm>
#include <cstddef>
#include <cstdint>
#include <functional>
#include <map>
#include <optional>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include "pushdown/pushdown.h"
#include "pushdown/row_buffer.h"
#include "pushdown/window_aggregator.h"
#include "tree/queries/stored_query.h"
#include "tree/version_resolver.h"

namespace buftree::tree {

// The started queries of one stream with a pushdown, as windows over one buffer of the records that
// pass its filters. A window is *open* until the join has passed its last key or reached its limit,
// and then *closed* until its results are written.
class StreamWindows {
 public:
  // Keeps the reference. `last_stamp` is that of the latest version of the current key.
  StreamWindows(uint64_t stream_id, const Pushdown& pushdown, Stamp last_stamp);
  StreamWindows(const StreamWindows&) = delete;
  StreamWindows& operator=(const StreamWindows&) = delete;

  uint64_t stream_id() const { return stream_id_; }
  bool HasOpenWindows() const { return !open_windows_.empty(); }
  bool IsEmpty() const { return open_windows_.empty() && closed_windows_.empty(); }
  size_t GetRowBytes() const { return rows_.GetByteCount(); }
  size_t open_bytes() const { return open_bytes_; }
  size_t closed_bytes() const { return closed_bytes_; }

  // The query sees the records that are added from now on.
  void OpenWindow(const StoredQuery& query);
  // Returns how many leading bytes of the value AddRecord reads.
  size_t GetNeededBytes(Stamp stamp) const {
    return MayBeRead({stamp, last_stamp_}) ? value_prefix_bytes_ : 0;
  }
  // Has no effect after PassVersion(record.stamp).
  void AddRecord(const Entry& record, std::string& scratch);
  // Follows each version of the current key, also one that is no record.
  void PassVersion(Stamp stamp) { last_stamp_ = stamp; }
  // Closes the windows that end at or before `key`.
  void StartKey(std::string_view key) {
    last_stamp_ = Visibility::kUnbounded;
    while (HasOpenWindows() && open_windows_.begin()->first.first <= key) {
      CloseWindow(open_windows_.begin());
    }
  }
  // Closes the part of each window that precedes the remaining versions of `key`, which is the
  // current one. The next results then empty the buffer.
  void CutWindows(std::string_view key);
  // Appends the open windows to `packed` as stored queries. REQUIRES: they have just been cut.
  void TakeOpenWindows(std::string& packed);
  void RemoveWindows(const std::function<bool(const StoredQuery&)>& is_removed);

  // Starts to write the results of the closed windows. Until AppendNextResult returns false, no
  // window may be opened or closed, and no record added.
  void BeginResults();
  // Appends the entries of one window, which may be none, and at last those that the windows share.
  // Returns false if nothing is left.
  bool AppendNextResult(std::string& packed);

 private:
  struct Window {
    size_t CountBytes() const;
    StoredQuery GetQuery() const;

    std::string lower;
    std::string upper;
    // Of a part of a range with aggregates: StoredQuery::whole_lower and whole_upper, as strings.
    std::string bounds;
    // Without its keys.
    StoredQuery query;
    RowWindow rows;
    // Of an ascending range with a limit: its visible rows.
    uint64_t row_count = 0;
  };
  // By the upper key and a unique number.
  using OpenWindows = std::map<std::pair<std::string, uint64_t>, Window>;

  bool MayBeRead(const RowBuffer::Readers& readers) const {
    return HasOpenWindows() && readers.stamp < std::min(max_stamp_, readers.max_reader_stamp) &&
           readers.max_reader_stamp >= min_stamp_;
  }
  uint64_t GetLimit(const Window& window) const;
  // Returns Window::bounds.
  std::string EncodeBounds(std::string_view lower, std::string_view upper) const;
  // Both return the following window.
  OpenWindows::iterator CloseWindow(OpenWindows::iterator entry);
  OpenWindows::iterator EraseWindow(OpenWindows::iterator entry);
  void AddClosedWindow(Window window);
  void CountLimitedRow(const RowBuffer::Readers& readers);
  void AppendEntries(const Window& window, std::string& packed);
  void AppendRecords(const Window& window, std::string& packed) const;
  void EndResults();

  const uint64_t stream_id_;
  const Pushdown& pushdown_;
  const size_t value_prefix_bytes_;
  // With aggregates, the columns are theirs, and only windows with a limit need keys. Without, the
  // one column is the encoded value.
  RowBuffer rows_;
  Stamp last_stamp_;
  // Of all windows so far.
  Stamp min_stamp_ = UINT64_MAX;
  Stamp max_stamp_ = 0;

  OpenWindows open_windows_;
  uint64_t last_window_number_ = 0;
  // By number: the open windows that end at their limit.
  std::map<uint64_t, OpenWindows::iterator> limited_windows_;
  size_t keyed_window_count_ = 0;
  size_t open_bytes_ = 0;
  // Results are written from the back.
  std::vector<Window> closed_windows_;
  size_t closed_bytes_ = 0;
  bool is_cut_ = false;
  bool is_writing_ = false;
  std::optional<WindowAggregator> aggregator_;
};

}  // namespace buftree::tree
