#include "sort/row_sorter.h"

#include <algorithm>
#include <bit>
#include <cstring>
#include <optional>
#include <ranges>
#include <type_traits>
#include <vector>

#include <arrow/array.h>
#include <arrow/type_traits.h>

#include "block/radix_sorter.h"
#include "record/column_view.h"
#include "record/row_gather.h"
#include "sort/sort_key.h"

namespace buftree {
namespace {

// A word of a byte string has this many of its bytes, and then how many remain from the word's
// start, up to one more.
constexpr size_t kBytesPerWord = 7;

uint64_t GetNullWord(const ColumnView& column, uint32_t row, size_t /*offset*/) {
  return column.IsNull(row) ? 1 : 0;
}

// The number is at byte `offset` of the value.
template <typename Number>
uint64_t GetNumberWord(const ColumnView& column, uint32_t row, size_t offset) {
  if (column.IsNull(row)) return 0;
  Number number = 0;
  std::memcpy(&number, column.GetFixed(row) + offset, sizeof number);
  if constexpr (std::is_floating_point_v<Number>) {
    return GetOrderedBits(number);
  } else if constexpr (std::is_signed_v<Number>) {
    return static_cast<uint64_t>(int64_t{number}) ^ uint64_t { 1 } << 63;
  } else {
    return number;
  }
}

uint64_t GetBytesWord(const ColumnView& column, uint32_t row, size_t offset) {
  if (column.IsNull(row)) return 0;
  const std::string_view value =
      (column.GetWidth() == 0 ? column.GetVariable(row)
                              : std::string_view(column.GetFixed(row), column.GetWidth()))
          .substr(offset);
  uint64_t word = 0;
  if (value.size() > kBytesPerWord) {
    std::memcpy(&word, value.data(), sizeof word);
    return (std::byteswap(word) & ~uint64_t{0xff}) | (kBytesPerWord + 1);
  }
  for (int shift = 56; const uint8_t byte : value) {
    word |= uint64_t{byte} << shift;
    shift -= 8;
  }
  return word | value.size();
}

// The keys of rows for RadixSorter. It reads each word from its column, and only if all earlier
// words are equal, so no key is ever encoded.
class RowKeys {
 public:
  struct Item {
    uint64_t word;
    RowIndex index;
  };

  struct Depth {
    uint32_t field_index = 0;
    // Within a byte string.
    uint32_t offset = 0;
  };

  RowKeys(std::span<const RowSlice> slices, std::span<const int> key_indices) {
    columns_.reserve(key_indices.size());
    for (const int key_index : key_indices) {
      std::vector<ColumnView>& views = columns_.emplace_back();
      views.reserve(slices.size());
      for (const RowSlice& slice : slices) {
        const ColumnView& view = views.emplace_back(*slice.rows->column(key_index));
        if (const int width = view.GetType().byte_width(); width > 0) {
          LoadIntoCache(view.GetFixed(slice.begin), slice.size() * width);
        }
      }
      if (std::ranges::any_of(views, &ColumnView::HasNulls)) AddField<GetNullWord>();
      AddValueFields(views.front());
    }
  }

  void LoadWords(std::span<Item> items, Depth depth) const {
    const Field& field = fields_[depth.field_index];
    field.load_words(items, field.views, field.offset + depth.offset);
  }

  std::optional<Depth> LoadNextWords(std::span<Item> items, Depth depth) const {
    if (fields_[depth.field_index].is_byte_string && (items[0].word & 0xff) > kBytesPerWord) {
      depth.offset += kBytesPerWord;
    } else {
      depth = {.field_index = depth.field_index + 1};
      if (depth.field_index == fields_.size()) return std::nullopt;
    }
    LoadWords(items, depth);
    return depth;
  }

 private:
  // One word of a column, or all words of a byte string.
  struct Field {
    void (*load_words)(std::span<Item> items, const ColumnView* views, size_t offset);
    const ColumnView* views;
    size_t offset;
    bool is_byte_string = false;
  };

  template <auto kGetWord>
  Field& AddField(size_t value_offset = 0) {
    const auto load_words = [](std::span<Item> items, const ColumnView* views, size_t offset) {
      for (Item& item : items)
        item.word = kGetWord(views[item.index.batch], item.index.row, offset);
    };
    return fields_.emplace_back(load_words, columns_.back().data(), value_offset);
  }

  template <typename Signed>
  void AddIntegerField(bool is_signed) {
    is_signed ? AddField<GetNumberWord<Signed>>()
              : AddField<GetNumberWord<std::make_unsigned_t<Signed>>>();
  }

  void AddValueFields(const ColumnView& column) {
    const arrow::Type::type type = column.GetType().id();
    const bool is_signed = !arrow::is_unsigned_integer(type);
    if (column.GetWidth() == 0 || type == arrow::Type::FIXED_SIZE_BINARY) {
      AddField<GetBytesWord>().is_byte_string = true;
    } else if (type == arrow::Type::FLOAT) {
      AddField<GetNumberWord<float>>();
    } else if (type == arrow::Type::DOUBLE) {
      AddField<GetNumberWord<double>>();
    } else if (column.GetWidth() == sizeof(int8_t)) {
      AddIntegerField<int8_t>(is_signed);
    } else if (column.GetWidth() == sizeof(int16_t)) {
      AddIntegerField<int16_t>(is_signed);
    } else if (column.GetWidth() == sizeof(int32_t)) {
      AddIntegerField<int32_t>(is_signed);
    } else if (column.GetWidth() == sizeof(int64_t)) {
      AddIntegerField<int64_t>(is_signed);
    } else {
      // A little-endian decimal of 16 or 32 bytes.
      size_t offset = column.GetWidth() - sizeof(int64_t);
      AddField<GetNumberWord<int64_t>>(offset);
      while (offset > 0) AddField<GetNumberWord<uint64_t>>(offset -= sizeof(uint64_t));
    }
  }

  // For each key column, its view in each slice.
  std::vector<std::vector<ColumnView>> columns_;
  std::vector<Field> fields_;
};

std::vector<RowIndex> ComputeOrder(std::span<const RowSlice> slices,
                                   std::span<const int> key_indices) {
  const size_t row_count = CountRows(slices);
  const auto storage = std::make_unique_for_overwrite<RowKeys::Item[]>(row_count);
  const RowKeys keys(slices, key_indices);
  RowKeys::Item* end = storage.get();
  for (uint32_t batch = 0; const RowSlice& slice : slices) {
    for (uint32_t row = slice.begin; row < slice.end; ++row) end++->index = {row, batch};
    keys.LoadWords({end - slice.size(), end}, {});
    ++batch;
  }
  const std::span items(storage.get(), row_count);
  RadixSorter(keys).Sort(items, {});
  return std::ranges::to<std::vector>(std::views::transform(items, &RowKeys::Item::index));
}

}  // namespace

Result<std::shared_ptr<arrow::RecordBatch>> SortRows(std::span<const RowSlice> slices,
                                                     std::span<const int> key_indices) {
  std::vector<const arrow::RecordBatch*> batches;
  batches.reserve(slices.size());
  for (const RowSlice& slice : slices) batches.push_back(slice.rows.get());
  return GatherRows(batches, ComputeOrder(slices, key_indices));
}

}  // namespace buftree
