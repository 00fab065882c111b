// Included first in sanitizer builds. The headers of Abseil, protobuf and gRPC change their ABI
// when they detect a sanitizer, but their libraries are built without one.
#pragma once

#include <absl/base/config.h>

#undef ABSL_HAVE_ADDRESS_SANITIZER
#undef ABSL_HAVE_THREAD_SANITIZER
