#pragma once

#include <compare>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

namespace buftree {

struct Pushdown;

// The options of a result stream over the keys and values of WorkloadGenerator. Two bytes of a
// value's name serve as a column.
struct Selection {
  auto operator<=>(const Selection&) const = default;

  // The sequential model of the filter.
  bool Accepts(std::string_view key, std::string_view value) const;
  // The sequential model of the aggregates. Returns them as an encoded value.
  static std::string AggregateRecords(
      const std::vector<std::pair<std::string, std::string>>& records);

  Pushdown MakePushdown() const;

  bool is_filtered = false;
  bool is_descending = false;
  bool has_aggregates = false;
};

}  // namespace buftree
