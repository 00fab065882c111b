#pragma once

#include <cstddef>
#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

// The value of a kUpdate entry, which a node applies without a schema. It views a record's value as
// a fixed-width part and a list of strings. docs/internals/formats.md has the format.

namespace buftree {

struct ValuePatch {
  // Two assignments of one table either have the same position and mask, or no bit in common.
  struct Assignment {
    // An offset in the fixed-width part, or `fixed_bytes` plus the index of a string.
    uint32_t position = 0;
    // The bits that are assigned in each byte of the fixed-width part.
    uint8_t mask = 0xFF;
    std::string_view bytes;
  };

  uint32_t fixed_bytes = 0;
  // Every value has this many strings. Further ones are omitted if they are empty and last.
  uint32_t min_string_count = 0;
  std::vector<Assignment> assignments;

  // Replaces the members, which then point into `encoded`. Ignores a malformed end.
  void Decode(std::string_view encoded);
  void AppendTo(std::string& output) const;
};

// Holds the memory for working on patches. An output must not overlap an input. Not thread-safe.
class ValuePatcher {
 public:
  // Sets `output` to `value` with the assignments of `patch`. Appends the patch that restores
  // `value` to `inverse`, unless that is null.
  void ApplyPatch(std::string_view patch, std::string_view value, std::string& output,
                  std::string* inverse = nullptr);

  // As ApplyPatch, in place. Unless the patch assigns a string, the time does not depend on the
  // size of `value`.
  void UpdateValue(std::string_view patch, std::string& value, std::string* inverse = nullptr);

 private:
  ValuePatch patch_;
  std::string scratch_;
  std::vector<std::string_view> strings_;
};

}  // namespace buftree
