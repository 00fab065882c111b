#pragma once

#include <cstddef>
#include <span>
#include <string>
#include <string_view>

#include "base/status.h"

namespace buftree {

// Appends `input` as one Zstandard frame, or unchanged if that would not be smaller. The frame's
// entropy tables start anew at each of the ascending offsets `boundaries`.
void AppendCompressed(std::string_view input, std::span<const size_t> boundaries,
                      std::string& output);

// Fills `output` from what AppendCompressed appended.
Status Decompress(std::string_view stored, std::span<char> output);

}  // namespace buftree
