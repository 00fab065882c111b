#pragma once

#include <algorithm>
#include <bit>
#include <cstddef>
#include <cstdint>
#include <memory>
#include <numeric>
#include <span>
#include <utility>
#include <vector>

namespace buftree {

// A stable most-significant-digit radix sort of keys that are sequences of 8-byte words. Each pass
// divides the interval between a group's lowest and highest word, so constant leading bits cost no
// pass. `Keys` has:
// - `Item`, whose `uint64_t word` is its key's word at the current depth;
// - `Depth`, the position of a word in a key;
// - `std::optional<Depth> LoadNextWords(std::span<Item>, Depth) const`, which is given items that
//   are equal up to that depth. It loads their next words, or returns nothing if they have none.
template <typename Keys>
class RadixSorter {
 public:
  using Item = Keys::Item;
  using Depth = Keys::Depth;

  explicit RadixSorter(const Keys& keys) : keys_(keys) {}

  // REQUIRES: `items` hold their words at `depth`.
  void Sort(std::span<Item> items, Depth depth) {
    scratch_ = std::make_unique_for_overwrite<Item[]>(items.size());
    pending_.push_back({items, depth});
    while (!pending_.empty()) {
      const Group group = pending_.back();
      pending_.pop_back();
      SortGroup(group);
    }
  }

 private:
  static constexpr size_t kMaxInsertionSortItems = 16;
  static constexpr int kMaxRadixBits = 14;

  // Items whose keys are equal before `depth`.
  struct Group {
    std::span<Item> items;
    Depth depth;
  };

  static std::pair<uint64_t, uint64_t> FindWordRange(std::span<const Item> items) {
    uint64_t lowest = ~uint64_t{0};
    uint64_t highest = 0;
    for (const Item& item : items) {
      lowest = std::min(lowest, item.word);
      highest = std::max(highest, item.word);
    }
    return {lowest, highest};
  }

  // Sorts by word, and leaves each run of equal words to the next depth.
  void SortByInsertion(std::span<Item> items, Depth depth) {
    for (size_t end = 1; end < items.size(); ++end) {
      const Item item = items[end];
      size_t index = end;
      for (; index > 0 && item.word < items[index - 1].word; --index)
        items[index] = items[index - 1];
      items[index] = item;
    }
    for (size_t begin = 0, end = 1; begin < items.size(); begin = end++) {
      while (end < items.size() && items[end].word == items[begin].word) ++end;
      if (end - begin > 1) AdvanceDepth(items.subspan(begin, end - begin), depth);
    }
  }

  // REQUIRES: the words of `items` are equal.
  void AdvanceDepth(std::span<Item> items, Depth depth) {
    if (const auto next_depth = keys_.LoadNextWords(items, depth)) {
      pending_.push_back({items, *next_depth});
    }
  }

  void SortGroup(const Group& group) {
    if (group.items.size() <= kMaxInsertionSortItems)
      return SortByInsertion(group.items, group.depth);
    const auto [lowest, highest] = FindWordRange(group.items);
    if (lowest == highest) return AdvanceDepth(group.items, group.depth);
    Distribute(group, lowest, highest);
  }

  void Distribute(const Group& group, uint64_t lowest, uint64_t highest) {
    const int radix_bits = std::min(kMaxRadixBits, std::bit_width(group.items.size()));
    const int shift = std::max(0, std::bit_width(highest - lowest) - radix_bits);
    const auto get_bucket = [=](const Item& item) { return (item.word - lowest) >> shift; };
    bucket_offsets_.assign(((highest - lowest) >> shift) + 1, 0);
    for (const Item& item : group.items) ++bucket_offsets_[get_bucket(item)];
    std::exclusive_scan(bucket_offsets_.begin(), bucket_offsets_.end(), bucket_offsets_.begin(),
                        0U);
    for (const Item& item : group.items) scratch_[bucket_offsets_[get_bucket(item)]++] = item;
    std::copy_n(scratch_.get(), group.items.size(), group.items.begin());

    // One insertion sort finishes each run of consecutive small buckets.
    size_t run_begin = 0;
    size_t begin = 0;
    for (const size_t end : bucket_offsets_) {
      if (end - begin > kMaxInsertionSortItems) {
        SortByInsertion(group.items.subspan(run_begin, begin - run_begin), group.depth);
        pending_.push_back({group.items.subspan(begin, end - begin), group.depth});
        run_begin = end;
      }
      begin = end;
    }
    SortByInsertion(group.items.subspan(run_begin), group.depth);
  }

  const Keys& keys_;
  std::unique_ptr<Item[]> scratch_;
  std::vector<uint32_t> bucket_offsets_;
  std::vector<Group> pending_;
};

}  // namespace buftree
