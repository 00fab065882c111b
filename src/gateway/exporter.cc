#include "gateway/exporter.h"

#include <chrono>
#include <utility>

namespace buftree {
namespace {

using std::chrono::seconds;

constexpr Duration kRenewalAge = seconds(60);
constexpr CallTimeouts kReadTimeouts = {seconds(2), seconds(5)};
constexpr Duration kRetryDelay = std::chrono::milliseconds(50);
constexpr size_t kChunkBytes = kMiB;

}  // namespace

Task<Result<ExportInfo>> Exporter::BeginExport(std::string table_name,
                                               std::optional<uint64_t> sequence) {
  wire::ClientRequest request;
  request.mutable_begin_export()->set_table_name(std::move(table_name));
  if (sequence) request.mutable_begin_export()->set_sequence(*sequence);
  BUFTREE_CO_ASSIGN(const wire::Outcome outcome, co_await link_.Execute(std::move(request)));
  BUFTREE_CO_ASSIGN(const wire::ExportRecord pin, co_await FindExport(outcome.request_id()));
  ExportInfo info{.id = pin.id(), .sequence = outcome.sequence()};
  const KeyRange table_range = GetTableRange(pin.table_id());
  for (const size_t index : state_.directory->FindShards(table_range)) {
    info.ranges.push_back(state_.directory->GetRange(index).Intersect(table_range));
  }
  co_return info;
}

Task<Result<wire::ExportRecord>> Exporter::FindExport(uint64_t export_id) {
  if (!state_.exports.contains(export_id)) BUFTREE_CO_RETURN_NOT_OK(co_await link_.Refresh());
  const auto pin = state_.exports.find(export_id);
  if (pin == state_.exports.end()) {
    co_return Status::Invalid("export ", export_id,
                              " has ended or expired, or its table was dropped");
  }
  co_return pin->second;
}

Task<Result<ExportChunk>> Exporter::ReadExport(uint64_t export_id, KeyRange range) {
  const Time deadline = rpc_.runtime().GetTime() + ClusterLink::kUnavailableTimeout;
  while (true) {
    BUFTREE_CO_ASSIGN(const wire::ExportRecord pin, co_await FindExport(export_id));
    if (Duration(state_.cluster.time() - pin.use_time()) > kRenewalAge) {
      wire::ClientRequest renewal;
      renewal.set_renew_export(export_id);
      BUFTREE_CO_RETURN_NOT_OK((co_await link_.Execute(std::move(renewal))).status());
    }
    range = range.Intersect(GetTableRange(pin.table_id()));
    if (range.IsEmpty()) co_return ExportChunk{MakeBytes(""), range};

    const size_t index = state_.directory->FindShard(range.lower);
    const KeyRange piece = state_.directory->GetRange(index).Intersect(range);
    wire::ReadRange request;
    *request.mutable_range() = ToWire(piece);
    request.set_end_stamp(pin.end_stamp());
    request.set_credit_bytes(kChunkBytes);
    const auto response = co_await rpc_.CallAny(
        state_.GetAddresses(GetCompleteNodes(state_.directory->GetShard(index))), request,
        kReadTimeouts);
    if (response.ok() && response->payloads.size() == 1) {
      BUFTREE_CO_RETURN_NOT_OK(ValidateEntries(ViewBytes(response->payloads.front())));
      const auto& body = response->body;
      range.lower = body.has_next_request() ? body.next_request().range().lower() : piece.upper;
      co_return ExportChunk{response->payloads.front(), range};
    }
    co_await Sleep(rpc_.runtime(), kRetryDelay);
    // A replica that is busy, or is still applying the pinned batches, is no failure.
    if (IsRefusal(response.status()) &&
        !state_.directory->GetUnreachableRanges().Contains(range.lower)) {
      co_return ExportChunk{MakeBytes(""), range};
    }
    if (rpc_.runtime().GetTime() > deadline) {
      co_return MakeRefusal("no replica of an exported range can be read: ",
                            response.status().message());
    }
  }
}

Task<Status> Exporter::EndExport(uint64_t export_id) {
  wire::ClientRequest request;
  request.set_end_export(export_id);
  co_return (co_await link_.Execute(std::move(request))).status();
}

}  // namespace buftree
