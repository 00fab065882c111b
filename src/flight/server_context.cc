#include "flight/server_context.h"

#include <algorithm>

#include "os/machine.h"

namespace buftree {
namespace {

// An encoder needs up to 10 MiB, and a worker up to 8 MiB while it builds a segment.
constexpr size_t kMemoryPerEncoder = 64 * kMiB;

size_t GetEncoderCount(size_t memory_bytes) {
  return std::max<size_t>(1, memory_bytes / kMemoryPerEncoder);
}

}  // namespace

ServerContext::ServerContext(Runtime& server_runtime, Runtime& gateway_runtime, Gateway& gateway,
                             size_t memory_bytes)
    : runtime(server_runtime),
      incoming(runtime, token_counts, memory_bytes / 16, /*guaranteed_total=*/memory_bytes / 32),
      encoder_input(runtime, token_counts, memory_bytes / 32),
      dictionaries(runtime, token_counts, memory_bytes / 32,
                   /*guaranteed_total=*/memory_bytes / 32),
      encoders(runtime, token_counts, GetEncoderCount(memory_bytes)),
      paused_rows(runtime, token_counts, memory_bytes / 32, /*guaranteed_total=*/memory_bytes / 64),
      stores(runtime, token_counts, memory_bytes / 16),
      comparisons(runtime, token_counts, memory_bytes / 16, /*guaranteed_total=*/memory_bytes / 32),
      outgoing(runtime, token_counts, memory_bytes / 8, /*guaranteed_total=*/memory_bytes / 16),
      replies(runtime, token_counts, memory_bytes / 16, /*guaranteed_total=*/memory_bytes / 32),
      schemas(runtime, token_counts, memory_bytes / 16),
      partial_aggregates{.limit_bytes = memory_bytes / 8},
      gateway_runtime_(gateway_runtime),
      gateway_(gateway),
      workers_(runtime, token_counts,
               std::min<size_t>(GetEncoderCount(memory_bytes), GetCoreCount() + 1)),
      gateway_scope_(gateway_runtime),
      scope_(std::make_unique<TaskScope>(runtime)) {}

Task<Budget::Reservation> ServerContext::ReserveReply(uint64_t owner, size_t ReplySizes::* size) {
  constexpr size_t kCopyCount = 2;
  // A part of what every open call may take.
  constexpr size_t kUnreservedBytes = 8 * kKiB;
  const size_t byte_count = (co_await CallGateway(&Gateway::EstimateReplySizes)).*size;
  if (byte_count <= kUnreservedBytes) co_return Budget::Reservation();
  co_return co_await replies.Reserve(owner, kCopyCount * byte_count);
}

}  // namespace buftree
