#pragma once

#include <cstdint>
#include <string>
#include <string_view>

namespace buftree {

// The kind of a JSON value. Mixed columns are examined in this order.
enum class JsonKind : uint8_t { kNested = '0', kString, kNumber, kBool, kNull };

// Prepares JSON objects for Arrow's parser, which rejects a member whose kind changes, recurses
// into nested values, and builds a column for each name in them. Appends the JsonKind of each
// member's value to its name, and replaces each nested value with an empty array, and null with
// true, which Arrow tells from an absent member. Of a nested value on one line, only the brackets
// and quotes are checked.
std::string TagJsonMembers(std::string_view objects);

}  // namespace buftree
