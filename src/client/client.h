#pragma once

#include <chrono>
#include <cstdint>
#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include <nlohmann/json.hpp>

#include "base/runtime.h"
#include "base/status.h"
#include "security/credentials.h"

namespace buftree {

class GatewayPool;

struct ClientOptions {
  // How long a request is repeated while the cluster refuses it.
  Duration refusal_timeout = std::chrono::seconds(5);
  // How long a request is repeated while no gateway answers it or its outcome is unknown.
  Duration retry_timeout = std::chrono::seconds(10);
  // With these, connections use TLS and calls carry the token.
  std::optional<ClientCredentials> credentials;
  // If set, precedes each try of an action until one has succeeded. Its error ends the action.
  std::function<Status()> check_addresses;
};

struct TableDescription {
  // Returns how many of the last columns were added after `sequence`.
  size_t CountLaterColumns(uint64_t sequence) const;
  // Removes those columns.
  void RevertSchemaTo(uint64_t sequence);

  std::string name;
  nlohmann::json schema;  // {"columns": [{"name", "type"}], "key": [...]}
  // Differs for each table that is created, in any cluster.
  std::string id;
  // Of the last columns of `schema`, which AddColumn has added.
  std::vector<uint64_t> added_column_sequences;
};

// A handle to a cluster; copies share their connections. Requests rotate over the gateways and are
// repeated through other gateways within the timeouts of ClientOptions. Errors use the classes of
// base/status.h. Thread-safe.
//
// See session.h for batches, result_stream.h for their results and table_export.h for exports.
class Client {
 public:
  // Each address is "host:port". Connections are made on first use.
  static Result<Client> Connect(const std::vector<std::string>& gateway_addresses,
                                const ClientOptions& options = {});

  // Succeeds without a change if the table exists with the same schema.
  Status CreateTable(const std::string& name, const nlohmann::json& schema) const;
  // Returns the sequence number of the change, or of an earlier one with the same arguments.
  Result<uint64_t> AddColumn(const std::string& table, const std::string& column,
                             const std::string& type) const;
  Result<TableDescription> DescribeTable(const std::string& name) const;
  Result<std::vector<TableDescription>> ListTables() const;
  Status DropTable(const std::string& name) const;

  // Returns the `has_batches` of check_lineage in docs/protocol.md.
  Result<bool> CheckLineage(const std::string& table, uint64_t sequence,
                            const std::string& lineage) const;

  // Returns the table of a batch whose results are unconfirmed, or Invalid if there is none.
  Result<TableDescription> FindResultTable(uint64_t sequence) const;

  // Lets the cluster discard the queries of these batches.
  Status ConfirmResults(const std::vector<uint64_t>& sequences) const;

  // Returns the document of the `status` action in docs/protocol.md.
  Result<nlohmann::json> GetStatus() const;

  // `mode` is "active", "draining" or "removed"; see `set_node_mode` in docs/protocol.md.
  Status SetNodeMode(uint32_t node, const std::string& mode) const;

  // Calls an action that takes a revision, so that no copy of the request undoes a later one.
  Result<nlohmann::json> CallFencedAction(const std::string& type, nlohmann::json body) const;

  GatewayPool& gateways() const { return *gateways_; }

 private:
  explicit Client(std::shared_ptr<GatewayPool> gateways) : gateways_(std::move(gateways)) {}

  std::shared_ptr<GatewayPool> gateways_;
};

}  // namespace buftree
