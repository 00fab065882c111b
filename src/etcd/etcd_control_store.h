#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <stop_token>
#include <string>
#include <string_view>
#include <vector>

#include "coordinator/sequencing/control_store.h"
#include "security/credentials.h"

namespace buftree {

struct EtcdStoreOptions {
  // The members' client addresses, as "host:port". Not empty.
  std::vector<std::string> endpoints;
  // Starts every key, so that several clusters can share one etcd.
  std::string key_prefix = "/buftree/";
  // Makes running and later calls fail quickly.
  std::stop_token stop_token;
  // With these, connections use mutual TLS.
  std::optional<HostCredentials> credentials;
  // Returns whether etcd may have a single voter now. The bundled version then acknowledges a write
  // before syncing it, so each append is followed by a read, which waits for that sync and adds a
  // round trip. Thread-safe. See journal/library-audit.md.
  std::function<bool()> may_have_single_voter = [] { return false; };
  // Set it if `endpoints` lists all of several voters. A member that has diverged gives valid but
  // old answers, so the head, a missing key and a failed comparison then count only once a second
  // member has answered. It is off otherwise, because that one may not exist. See journal/etcd.md.
  bool asks_second_member = false;
  // If not 0, reads see this etcd revision instead of the latest. Every endpoint has applied it.
  int64_t read_revision = 0;
};

// Returns a store on etcd 3.4 or later. Does not wait for a connection.
//
// Keys, after the prefix, with numbers in fixed-width hexadecimal:
//   head                          LogHead
//   entry/<index>                 the id of the append, then the entry
//   checkpoint                    the index, id and chunk count of the current checkpoint
//   chunk/<index>/<id>/<number>   a part of that checkpoint's contents
// Each value is a version byte, the XXH3 of its payload, and the payload. An answer with a value
// that fails its checksum is discarded, and the next member is asked.
std::unique_ptr<ControlStore> CreateEtcdControlStore(const EtcdStoreOptions& options);

// Returns the cluster id of a ControlSnapshot if the etcd `key` and `value` are the first chunk of
// its checkpoint, and otherwise 0.
uint64_t ParseCheckpointClusterId(std::string_view key, std::string_view value);

}  // namespace buftree
