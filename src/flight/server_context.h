#pragma once

#include <cstddef>
#include <cstdint>
#include <map>
#include <memory>
#include <type_traits>
#include <utility>
#include <variant>
#include <vector>

#include "base/runtime.h"
#include "base/task.h"
#include "control/quotas.h"
#include "flight/budget.h"
#include "flight/schema_cache.h"
#include "gateway/gateway.h"
#include "pushdown/partial_combiner.h"
#include "security/token_list.h"

namespace buftree {

// What the calls of one Flight server share. Used on the server's own event loop, so that client
// traffic does not delay the gateway's. docs/protocol.md states the resulting limits.
class ServerContext {
 public:
  ServerContext(Runtime& server_runtime, Runtime& gateway_runtime, Gateway& gateway,
                size_t memory_bytes);

  // Runs a Gateway method on the gateway's event loop. Methods start in the order of these tasks.
  template <typename T, typename... Parameters>
  Task<T> CallGateway(Task<T> (Gateway::*method)(Parameters...),
                      std::type_identity_t<Parameters>... arguments) {
    using Value = std::conditional_t<std::is_void_v<T>, std::monostate, T>;
    auto start = [=, this, ... moved = std::move(arguments)]() mutable {
      return (gateway_.*method)(std::move(moved)...);
    };
    [[maybe_unused]] Value value = co_await AwaitCallback<Value>([&](auto resume) {
      gateway_runtime_.Post([this, start = std::move(start), resume]() mutable {
        gateway_scope_.Spawn(ForwardResult(start(), resume));
      });
    });
    if constexpr (!std::is_void_v<T>) co_return value;
  }

  // Runs CPU-bound `work` on one of a few threads.
  template <typename Work>
  Task<std::invoke_result_t<Work>> RunOnWorker(uint64_t owner, Work work) {
    const Budget::Reservation worker = co_await workers_.Reserve(owner, 1);
    co_return co_await Offload(runtime, std::move(work));
  }

  // Waits for the memory of a reply that takes up to `size`, and of the copies that it is built
  // from.
  Task<Budget::Reservation> ReserveReply(uint64_t owner, size_t ReplySizes::* size);

  // Runs `task` until it finishes or DestroyTasks is called.
  void Spawn(Task<> task) { scope_->Spawn(std::move(task)); }

  // REQUIRES: `runtime` has stopped.
  void DestroyTasks() { scope_.reset(); }

  Runtime& runtime;
  // Of the tokens that the server accepts.
  TokenCounts token_counts;
  std::vector<Caller> token_callers;

  // Only `incoming`, `outgoing`, `comparisons` and `replies` are held while waiting for a client; a
  // holder that delays others is ended by GrpcCall::CheckTransferTime. A budget has guarantees if
  // an idle client can hold it and a call has no substitute for it.
  Budget incoming;       // Bytes of requests, and of messages of uploads without an encoder.
  Budget encoder_input;  // Bytes of messages of uploads with an encoder. Never waited for.
  Budget dictionaries;   // Bytes that uploads keep between messages. Never waited for.
  Budget encoders;       // Uploads that may hold incomplete segments.
  Budget paused_rows;    // Bytes of the incomplete segments of other uploads. Never waited for.
  Budget stores;         // Bytes of segments that are not yet durable.
  Budget comparisons;    // Bytes that exports since a snapshot keep between messages.
  Budget outgoing;       // Bytes of results and exports.
  Budget replies;        // Bytes of descriptions, lists and status documents.

  SchemaCache schemas;
  CombinerMemory partial_aggregates;

  // GetOwnerId of the caller of each open result stream, by the stream's id.
  std::map<uint64_t, uint64_t> stream_owners;
  // For Gateway::ReadPairedExport.
  uint64_t last_pair_id = 0;

 private:
  template <typename T, typename Resume>
  Task<> ForwardResult(Task<T> task, Resume resume) {
    if constexpr (std::is_void_v<T>) {
      co_await task;
      runtime.Post([resume] { resume({}); });
    } else {
      T result = co_await task;
      runtime.Post([resume, result = std::move(result)]() mutable { resume(std::move(result)); });
    }
  }

  Runtime& gateway_runtime_;
  Gateway& gateway_;
  Budget workers_;
  TaskScope gateway_scope_;  // Used on the gateway's event loop only.
  std::unique_ptr<TaskScope> scope_;
};

}  // namespace buftree
