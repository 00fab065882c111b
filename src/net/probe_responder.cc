#include "net/probe_responder.h"

#include "net/rpc.pb.h"

namespace buftree {

std::optional<Frame> RespondToProbe(const Frame& frame) {
  wire::RpcEnvelope envelope;
  if (!envelope.ParseFromString(frame.header) || envelope.kind() != wire::RpcEnvelope::KIND_PROBE) {
    return std::nullopt;
  }
  wire::RpcEnvelope reply;
  reply.set_kind(wire::RpcEnvelope::KIND_PROBE_REPLY);
  return Frame{.header = reply.SerializeAsString()};
}

}  // namespace buftree
