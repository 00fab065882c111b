#include "simulation/table_administrator.h"

#include <algorithm>
#include <chrono>
#include <format>
#include <utility>

#include <nlohmann/json.hpp>

#include "gateway/change_reader.h"
#include "simulation/simulated_client.h"

namespace buftree {
namespace {

constexpr auto kTableName = SimulatedClient::kTableName;
constexpr Duration kCallTimeout = std::chrono::seconds(12);

}  // namespace

template <typename T>
Task<Result<T>> TableAdministrator::CallGateway(std::function<Task<Result<T>>(Gateway&)> call) {
  return cluster_.CallGateway<T>(cluster_.PickProcess(SimulatedCluster::Role::kGateway),
                                 std::move(call), kCallTimeout);
}

template <typename T>
Task<Result<T>> TableAdministrator::CallUntilAnswered(
    std::function<Task<Result<T>>(Gateway&)> call) {
  while (true) {
    Result<T> result = co_await CallGateway<T>(call);
    if (result.status().IsInvalid()) history_.violations.push_back(result.status().message());
    if (result.ok() || result.status().IsInvalid()) co_return result;
  }
}

Task<> TableAdministrator::AddColumn() {
  const auto get_table = [](Gateway& gateway) { return gateway.GetTable(kTableName); };
  while (true) {
    const Result<TableInfo> table = co_await CallUntilAnswered<TableInfo>(get_table);
    if (!table.ok()) co_return;
    if (table->added_columns.size() > column_sequences_.size()) {
      const uint64_t sequence =
          column_sequences_.emplace_back(table->added_columns.back().sequence);
      if (table->schema != "{}" + std::string(column_sequences_.size(), '+') ||
          !history_.batches.emplace(sequence, SavedBatch()).second) {
        history_.violations.push_back(
            std::format("sequence {} has the schema {}, or is reused", sequence, table->schema));
      }
      co_return;
    }
    std::ignore = co_await CallGateway<uint64_t>(
        [table](Gateway& gateway) { return gateway.AddColumn(*table, "+", std::nullopt); });
  }
}

Task<> TableAdministrator::PurgeTable(std::function<bool()> is_cancelled) {
  std::string id;
  for (int blocked_count = 0; blocked_count < 60 && !is_cancelled();) {
    const auto document = co_await CallUntilAnswered<std::string>([id](Gateway& gateway) {
      return id.empty() ? gateway.BeginPurge(kTableName) : gateway.PollPurge(id);
    });
    if (!document.ok()) co_return;
    const auto reply = nlohmann::json::parse(*document);
    if (reply.at("is_complete")) {
      ++purge_count_;
      co_return;
    }
    id = reply.at("purge");
    blocked_count = reply.at("blockers").empty() ? 0 : blocked_count + 1;
    co_await Sleep(cluster_.runtime(), std::chrono::seconds(1));
  }
}

Task<> TableAdministrator::UpdateBackup() {
  const std::string name = std::format("backup{}", snapshot_count_++);
  const auto revision =
      co_await CallUntilAnswered<uint64_t>([](Gateway& gateway) { return gateway.GetRevision(); });
  if (!revision.ok()) co_return;
  const auto sequence = co_await CallUntilAnswered<uint64_t>([name, revision](Gateway& gateway) {
    return gateway.CreateSnapshot(kTableName, name, std::nullopt, *revision);
  });
  if (!sequence.ok()) co_return;
  const auto pin = co_await CallUntilAnswered<ExportInfo>([sequence](Gateway& gateway) {
    return gateway.BeginExport(kTableName, *sequence, {}, /*owner=*/0);
  });
  if (!pin.ok()) co_return;
  const auto later_column = std::ranges::upper_bound(column_sequences_, *sequence);
  if (pin->table.schema != "{}" + std::string(later_column - column_sequences_.begin(), '+')) {
    history_.violations.push_back(
        std::format("the export of sequence {} has the schema {}", *sequence, pin->table.schema));
  }
  if (!(co_await ReadChanges(*pin)).ok()) co_return;
  history_.exports.emplace(*sequence, TableExport{{kTableName, history_.drop_counts[kTableName]},
                                                  {backup_.begin(), backup_.end()}});
  std::ignore = co_await CallGateway<bool>(
      [id = pin->id](Gateway& gateway) { return AdaptStatus(gateway.EndExport(id)); });
  co_await DropSnapshot();
  snapshot_name_ = name;
}

Task<> TableAdministrator::DropSnapshot() {
  if (!snapshot_name_) co_return;
  std::ignore = co_await CallUntilAnswered<bool>([name = *snapshot_name_](Gateway& gateway) {
    return AdaptStatus(gateway.DropSnapshot(kTableName, name, std::nullopt));
  });
  snapshot_name_.reset();
}

Task<Result<ExportChunk>> TableAdministrator::ReadChunk(uint64_t export_id, KeyRange range) {
  return CallUntilAnswered<ExportChunk>([export_id, range = std::move(range)](Gateway& gateway) {
    return gateway.ReadExport(export_id, range);
  });
}

Task<Status> TableAdministrator::ReadChanges(const ExportInfo& pin) {
  KeyRange range = GetTableRange(pin.table.id);
  if (!snapshot_name_) {
    backup_.clear();
    while (!range.IsEmpty()) {
      BUFTREE_CO_ASSIGN(const ExportChunk chunk, co_await ReadChunk(pin.id, range));
      ApplyChanges(chunk);
      range = chunk.remaining_range;
    }
    co_return Status::OK();
  }
  ChangeReader reader(std::bind_front(&TableAdministrator::ReadChunk, this),
                      pin.table.snapshots.at(*snapshot_name_).export_id, pin.id, range);
  while (!range.IsEmpty()) {
    BUFTREE_CO_RETURN_NOT_OK(co_await reader.FillBuffers());
    const ExportChunk chunk = reader.TakeChanges();
    ApplyChanges(chunk);
    range = chunk.remaining_range;
  }
  co_return Status::OK();
}

void TableAdministrator::ApplyChanges(const ExportChunk& chunk) {
  for (const Entry change : EntryRange(ViewBytes(chunk.packed))) {
    const std::string key(change.key.substr(sizeof(uint32_t)));
    const auto record = backup_.extract(key);
    const bool is_delete = change.kind == EntryKind::kDelete;
    if (is_delete ? record.empty() : !record.empty() && record.mapped() == change.value) {
      history_.violations.push_back(std::format("the change of {} changes nothing", key));
    }
    if (!is_delete) backup_.emplace(key, change.value);
    if (snapshot_name_) ++change_count_;
  }
}

}  // namespace buftree
