#include "base/check.h"

#include <cstdlib>

#include <spdlog/spdlog.h>

namespace buftree {

void FailCheck(const char* condition, std::source_location location) {
  spdlog::critical("{}:{}: check failed: {}", location.file_name(), location.line(), condition);
  spdlog::default_logger()->flush();
  std::abort();
}

}  // namespace buftree
