#include "block/entry_sort.h"

#include <algorithm>
#include <bit>
#include <cstring>
#include <optional>
#include <ranges>
#include <span>

#include "block/entry.h"
#include "block/radix_sorter.h"

namespace buftree {
namespace {

constexpr size_t kWordBytes = sizeof(uint64_t);
constexpr size_t kTableIdBytes = sizeof(uint32_t);

// The keys of packed entries for RadixSorter.
class EntryKeys {
 public:
  struct Item {
    uint64_t word;  // Key bytes from the depth, big-endian and padded with zeros.
    uint32_t offset;
    uint32_t key_size;
  };

  // In bytes.
  using Depth = size_t;

  explicit EntryKeys(std::string_view packed) : packed_(packed) {}

  // Loads the first words in the only pass over all entries, and returns their depth. The table id
  // is skipped if all keys have the same one.
  size_t CollectItems(std::vector<Item>& items) const {
    const std::string_view first_key = ReadEntry(packed_.data()).key;
    bool has_one_table = first_key.size() >= kTableIdBytes;
    for (size_t offset = 0; offset < packed_.size();) {
      PrefetchLaterEntries(packed_.data() + offset);
      const Entry entry = ReadEntry(packed_.data() + offset);
      has_one_table = has_one_table && entry.key.size() >= kTableIdBytes &&
                      std::memcmp(entry.key.data(), first_key.data(), kTableIdBytes) == 0;
      items.push_back({LoadWord(entry.key, kTableIdBytes), static_cast<uint32_t>(offset),
                       static_cast<uint32_t>(entry.key.size())});
      offset += GetPackedSize(entry);
    }
    if (has_one_table) return kTableIdBytes;
    LoadWords(items, 0);
    return 0;
  }

  std::optional<size_t> LoadNextWords(std::span<Item> items, size_t depth) const {
    depth += kWordBytes;
    if (std::ranges::any_of(items, [&](const Item& item) { return item.key_size > depth; })) {
      LoadWords(items, depth);
      return depth;
    }
    if (!std::ranges::is_sorted(items, {}, &Item::key_size)) {
      // The keys differ only in trailing zeros.
      std::ranges::stable_sort(items, {}, &Item::key_size);
    }
    return std::nullopt;
  }

 private:
  static uint64_t LoadWord(std::string_view key, size_t depth) {
    uint64_t word = 0;
    if (key.size() >= depth + kWordBytes) {
      std::memcpy(&word, key.data() + depth, kWordBytes);
    } else if (key.size() > depth) {
      std::memcpy(&word, key.data() + depth, key.size() - depth);
    }
    return std::byteswap(word);
  }

  void LoadWords(std::span<Item> items, size_t depth) const {
    for (Item& item : items) {
      item.word =
          LoadWord({packed_.data() + item.offset + sizeof(EntryHeader), item.key_size}, depth);
    }
  }

  const std::string_view packed_;
};

}  // namespace

std::vector<uint32_t> SortEntryOffsets(std::string_view packed) {
  if (packed.empty()) return {};
  const EntryKeys keys(packed);
  std::vector<EntryKeys::Item> items;
  const size_t depth = keys.CollectItems(items);
  // A stable sort of the reversed input leaves equal keys in descending stamp order.
  std::ranges::reverse(items);
  RadixSorter(keys).Sort(items, depth);
  return std::ranges::to<std::vector>(std::views::transform(items, &EntryKeys::Item::offset));
}

}  // namespace buftree
