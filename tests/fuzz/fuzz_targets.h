#pragma once

#include <string>
#include <string_view>
#include <vector>

#include "base/status.h"

namespace buftree {

// A parser of untrusted or stored bytes.
struct FuzzTarget {
  std::string name;
  // Returns valid inputs, made by the product's own writers.
  std::vector<std::string> (*make_seeds)();
  // Parses `input` and uses the result as the product would. Any status is acceptable; a crash, a
  // failed check or a large allocation is not.
  Status (*parse)(std::string_view input);
};

const std::vector<FuzzTarget>& GetFuzzTargets();

// The header and the body of each IPC message of one upload, each after its 4-byte size.
std::vector<std::string> MakeUploadSeeds();
std::vector<std::string> MakeUploadLayoutSeeds();
Status ParseUpload(std::string_view input);

}  // namespace buftree
