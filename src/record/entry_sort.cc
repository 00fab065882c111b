#include "record/entry_sort.h"

#include <algorithm>
#include <bit>
#include <cstring>
#include <memory>
#include <numeric>
#include <span>

#include "record/entry.h"

namespace buftree {
namespace {

constexpr size_t kWordBytes = sizeof(uint64_t);
constexpr size_t kMaxInsertionSortItems = 24;
constexpr int kMaxRadixBits = 12;

struct Item {
  uint64_t word;  // Key bytes from the group's depth, big-endian and padded with zeros.
  uint32_t offset;
  uint32_t key_size;
};

// Items whose zero-padded keys are equal before `depth`.
struct Group {
  std::span<Item> items;
  size_t depth;
};

// A stable most-significant-digit radix sort on 8-byte words. Each pass divides the interval
// between a group's lowest and highest word, so constant leading bits cost no pass.
class RadixSorter {
 public:
  explicit RadixSorter(std::string_view packed) : packed_(packed) {}

  void Sort(std::span<Item> items) {
    scratch_ = std::make_unique_for_overwrite<Item[]>(items.size());
    LoadWords(items, 0);
    // Skipping the common prefix, such as the table id, fits more of each key into its word.
    const auto [lowest, highest] = FindWordRange(items);
    const size_t depth = std::countl_zero(lowest ^ highest) / 8;
    LoadWords(items, depth);
    pending_.push_back({items, depth});
    while (!pending_.empty()) {
      const Group group = pending_.back();
      pending_.pop_back();
      SortGroup(group);
    }
  }

 private:
  std::string_view GetKey(const Item& item) const {
    return {packed_.data() + item.offset + sizeof(EntryHeader), item.key_size};
  }

  void LoadWords(std::span<Item> items, size_t depth) const {
    for (Item& item : items) {
      uint64_t word = 0;
      if (item.key_size >= depth + kWordBytes) {
        std::memcpy(&word, GetKey(item).data() + depth, kWordBytes);
      } else if (item.key_size > depth) {
        std::memcpy(&word, GetKey(item).data() + depth, item.key_size - depth);
      }
      item.word = std::byteswap(word);
    }
  }

  static std::pair<uint64_t, uint64_t> FindWordRange(std::span<const Item> items) {
    uint64_t lowest = ~uint64_t{0};
    uint64_t highest = 0;
    for (const Item& item : items) {
      lowest = std::min(lowest, item.word);
      highest = std::max(highest, item.word);
    }
    return {lowest, highest};
  }

  void SortByInsertion(std::span<Item> items) const {
    for (size_t end = 1; end < items.size(); ++end) {
      const Item item = items[end];
      size_t index = end;
      for (; index > 0 && item.word <= items[index - 1].word; --index) {
        if (item.word == items[index - 1].word && GetKey(item) >= GetKey(items[index - 1])) break;
        items[index] = items[index - 1];
      }
      items[index] = item;
    }
  }

  void SortGroup(const Group& group) {
    const auto [lowest, highest] = FindWordRange(group.items);
    const size_t next_depth = group.depth + kWordBytes;
    if (lowest != highest) {
      Distribute(group, lowest, highest);
    } else if (std::ranges::max(group.items, {}, &Item::key_size).key_size > next_depth) {
      LoadWords(group.items, next_depth);
      pending_.push_back({group.items, next_depth});
    } else {
      // The keys differ at most in trailing zeros.
      std::ranges::stable_sort(group.items, {}, &Item::key_size);
    }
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
        SortByInsertion(group.items.subspan(run_begin, begin - run_begin));
        pending_.push_back({group.items.subspan(begin, end - begin), group.depth});
        run_begin = end;
      }
      begin = end;
    }
    SortByInsertion(group.items.subspan(run_begin));
  }

  const std::string_view packed_;
  std::unique_ptr<Item[]> scratch_;
  std::vector<uint32_t> bucket_offsets_;
  std::vector<Group> pending_;
};

}  // namespace

std::vector<uint32_t> SortEntryOffsets(std::string_view packed) {
  std::vector<uint32_t> offsets;
  for (const Entry entry : EntryRange(packed)) {
    offsets.push_back(entry.key.data() - sizeof(EntryHeader) - packed.data());
  }
  if (offsets.empty()) return offsets;
  // A stable sort of the reversed input leaves equal keys in descending stamp order.
  std::vector<Item> items;
  items.reserve(offsets.size());
  for (auto offset = offsets.rbegin(); offset != offsets.rend(); ++offset) {
    const auto key_size = static_cast<uint32_t>(ReadEntry(packed.data() + *offset).key.size());
    items.push_back({.word = 0, .offset = *offset, .key_size = key_size});
  }
  RadixSorter(packed).Sort(items);
  std::ranges::transform(items, offsets.begin(), &Item::offset);
  return offsets;
}

}  // namespace buftree
