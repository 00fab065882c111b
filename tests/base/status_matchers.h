#pragma once

#include <gmock/gmock.h>

#include "base/status.h"

namespace buftree {

MATCHER(IsOk, "") {
  const Status status = arrow::ToStatus(arg);
  *result_listener << status.ToString();
  return status.ok();
}

MATCHER_P(IsInvalidWith, text, "") {
  const Status status = arrow::ToStatus(arg);
  *result_listener << status.ToString();
  return status.IsInvalid() && status.message().contains(text);
}

}  // namespace buftree
