#include "round/sorted_entries.h"

#include <algorithm>
#include <format>

#include <gtest/gtest.h>

#include "sim_runtime/random.h"

namespace buftree {
namespace {

TEST(SortedEntriesTest, PartsOfAnySizeAddUpToTheSlice) {
  for (uint64_t seed = 0; seed < 300; ++seed) {
    SeededRandom random(seed);
    // The digits are before, across or after the end of the indexed prefix.
    const std::string prefix(seed % 16, seed % 3 == 0 ? '\0' : '\x80');
    const auto format_key = [&](uint64_t number) { return std::format("{}{:03}", prefix, number); };
    // Some keys differ only in their number of trailing zero bytes.
    const auto pad_key = [&](std::string key) { return key.append(random.GenerateBelow(3), '\0'); };
    const auto generate_key = [&] { return pad_key(format_key(random.GenerateBelow(200))); };
    RangeSet ranges;
    for (uint64_t count = random.GenerateBelow(20); count > 0; --count) {
      const uint64_t lower = random.GenerateBelow(200);
      ranges.Add(
          {pad_key(format_key(lower)), pad_key(format_key(lower + random.GenerateBelow(10)))});
    }
    std::vector<std::string> keys(random.GenerateBelow(300));
    std::ranges::generate(keys, generate_key);
    std::ranges::sort(keys);
    std::string packed;
    std::string expected;
    size_t max_entry_bytes = 0;
    Stamp stamp = keys.size();
    for (const std::string& key : keys) {
      const bool is_range = random.GenerateBool(0.2);
      const std::string upper = std::max(key + '\0', is_range ? generate_key() : "");
      const std::string value = is_range ? EncodeRangeValue({upper}) : "";
      const Entry entry{key, value, stamp--, is_range ? EntryKind::kRange : EntryKind::kLookup};
      AppendEntry(entry, packed);
      max_entry_bytes = std::max(max_entry_bytes, GetPackedSize(entry));
      if (ranges.Overlaps(key, upper)) AppendEntry(entry, expected);
    }

    const SortedEntries entries(packed);
    const size_t byte_limit = random.GenerateBelow(2000);
    std::string slice;
    std::optional<Entry> resume_entry;
    do {
      const size_t offset = slice.size();
      resume_entry = entries.AppendSlice(ranges, resume_entry, byte_limit, slice);
      ASSERT_LE(slice.size() - offset, std::max<size_t>(byte_limit, max_entry_bytes))
          << "seed " << seed;
    } while (resume_entry);
    ASSERT_EQ(slice, expected) << "seed " << seed;
  }
}

}  // namespace
}  // namespace buftree
