#pragma once

#include <cstdint>
#include <string_view>

namespace buftree {

// Recognizes dates and times that RewriteDateTime may not, so that they are not sorted as text.
// Every function takes text without surrounding white space.

enum class TimeShape : uint8_t {
  kNone,
  // For example 1/31/24, "9. Januar 2024", Jan-24, "9:05 PM" or "09/Jan/2024:09:05:00 -0800".
  kDateOrTime,
  // As kDateOrTime, with a word after the time, such as PST.
  kZoneName,
};

TimeShape FindTimeShape(std::string_view text);

// Returns whether `text` is hh:mm or hh:mm:ss with any fraction, whose text order is time order.
bool IsPaddedTimeOfDay(std::string_view text);

}  // namespace buftree
