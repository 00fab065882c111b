#pragma once

#include <cstdint>
#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <utility>
#include <vector>

#include <arrow/record_batch.h>

#include "base/status.h"
#include "client/client.h"

namespace buftree {

// The optional fields "columns" and "range" of the export command in docs/protocol.md.
using ExportSelection = nlohmann::json::object_t;

// What another process needs to continue an export.
struct ExportPin {
  std::string id;
  uint64_t sequence = 0;
  // One for each key range, in key order.
  std::vector<std::string> tickets;
};

// Releases a pin, if the cluster can be reached. An unused pin also expires.
void EndExport(const Client& client, const std::string& export_id);

// A table as of one sequence number, divided into key ranges. Thread-safe.
class TableExport {
 public:
  // `next_ticket` is for the range's rows after `rows`.
  using RowHandler = std::function<Status(const std::shared_ptr<arrow::RecordBatch>& rows,
                                          const std::string& next_ticket)>;

  // Pins `sequence`, by default the latest acknowledged batch, until destruction, or until it is
  // unused for `idle_timeout` and at least 10 minutes.
  static Result<std::unique_ptr<TableExport>> Begin(const Client& client, const std::string& table,
                                                    std::optional<uint64_t> sequence = std::nullopt,
                                                    Duration idle_timeout = {},
                                                    const ExportSelection& selection = {});

  // Reads the tickets of a pin that another process keeps. Its id may be empty.
  static std::unique_ptr<TableExport> Attach(const Client& client, ExportPin pin);

  // As Attach. If the pin has expired, pins its sequence number again until
  // destruction, or returns Invalid if the cluster no longer has that version of the table.
  // `table_id` may be empty.
  static Result<std::unique_ptr<TableExport>> Resume(const Client& client, const std::string& table,
                                                     const std::string& table_id,
                                                     const ExportPin& pin,
                                                     const ExportSelection& selection);

  TableExport(const TableExport&) = delete;
  TableExport& operator=(const TableExport&) = delete;
  ~TableExport();

  const ExportPin& pin() const { return pin_; }

  // TableDescription::id of the pinned table. Empty after Attach.
  const std::string& table_id() const { return table_id_; }

  // For check_lineage in docs/protocol.md. Empty after Attach, and from a gateway up to 0.3.1.
  const std::string& lineage() const { return lineage_; }

  // An estimate for each ticket. Empty after Attach.
  const std::vector<uint64_t>& range_bytes() const { return range_bytes_; }

  // Leaves the pin in place on destruction.
  void KeepPin() { owns_pin_ = false; }

  // Returns Invalid if the pin has ended, or if its id belongs to another snapshot than its
  // tickets, as it may in another cluster or in a copy of this one.
  Status CheckPin() const;

  // Calls `handle_rows` with the ticket's records in key order, each exactly once, in non-empty
  // record batches with aligned buffers. Resumes through another gateway if the stream breaks.
  Status ReadRows(const std::string& ticket, const RowHandler& handle_rows) const;

 private:
  TableExport(Client client, ExportPin pin, bool owns_pin)
      : client_(std::move(client)), pin_(std::move(pin)), owns_pin_(owns_pin) {}

  Client client_;
  ExportPin pin_;
  std::string table_id_;
  std::string lineage_;
  std::vector<uint64_t> range_bytes_;
  bool owns_pin_;
};

}  // namespace buftree
