#pragma once

#include <cstddef>
#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "base/key_range.h"
#include "block/stored_key.h"
#include "control/state.pb.h"

// Where keys are stored. A table key is normally its own stored key. In a striped interval, the
// stored key has a prefix that names the striping and the stripe. Each stripe is thus an ordinary
// range of stored keys, which the directory, the backfill and the local tree treat like any other.
// docs/internals/hot-ranges.md has the design.

namespace buftree {

constexpr uint32_t kMaxStripeCount = 4096;

// Returns the table id of a table key or a stored key.
uint32_t GetTableId(std::string_view key);

// Appends the table key of a stored key to `output`.
void AppendTableKey(std::string_view stored_key, std::string& output);

// Returns the stored keys of a table's stripings with ids in [first_id, end_id).
KeyRange GetStripeArea(uint32_t table_id, uint32_t first_id, uint32_t end_id);
KeyRange GetStripeArea(const wire::Striping& striping);

// Returns the index in a stored key's prefix.
uint32_t GetStripeIndex(std::string_view stored_key);
// Returns the stripe of a table key.
uint32_t ChooseStripe(const wire::Striping& striping, std::string_view key);
// Returns the stripes that may hold keys of `range`, in ascending order, if they are few.
std::optional<std::vector<uint32_t>> ChooseStripes(const wire::Striping& striping,
                                                   std::string_view lower, std::string_view upper);

// Appends the stored key that the table key `key` has in a stripe. The end of the table becomes
// the end of the stripe.
void AppendStoredKey(const wire::Striping& striping, uint32_t stripe, std::string_view key,
                     std::string& output);
KeyRange GetStoredRange(const wire::Striping& striping, uint32_t stripe, const KeyRange& range);
// Returns the table keys from the lower bound of `stored_range` to its upper bound, which may lie
// in a later stripe.
KeyRange GetTableKeys(const KeyRange& stored_range);

// The striped intervals of all tables at one time.
class Layout {
 public:
  // Table keys that are stored alike. Valid as long as the layout is unchanged.
  struct Interval {
    KeyRange range;
    // Null if they are not striped.
    const wire::Striping* striping = nullptr;

    // Returns one range per stripe, or `range` itself.
    std::vector<KeyRange> GetStoredRanges() const;
  };

  // Disjoint and ascending. Several share an id if a later striping has cut theirs apart.
  const std::vector<wire::Striping>& stripings() const { return stripings_; }

  // Returns the first striping whose upper bound is greater than `key`.
  std::vector<wire::Striping>::const_iterator FindNextStriping(std::string_view key) const;
  // Returns null if `key` is not striped.
  const wire::Striping* FindStriping(std::string_view key) const;
  // Returns the intervals that make up `range`, in order.
  std::vector<Interval> SplitRange(const KeyRange& range) const;
  RangeSet GetStoredRanges(const KeyRange& range) const;
  std::string GetStoredKey(std::string_view key) const;

  // Replaces whatever applied to the striping's range. A stripe_count of 0 leaves it unstriped.
  void SetStriping(const wire::Striping& striping);

 private:
  std::vector<wire::Striping> stripings_;
};

}  // namespace buftree
