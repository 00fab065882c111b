#include "coordinator/status/pin_document.h"

#include <algorithm>
#include <chrono>
#include <format>
#include <map>
#include <ranges>
#include <string_view>
#include <unordered_map>
#include <utility>
#include <vector>

#include <nlohmann/json.hpp>

#include "base/runtime.h"
#include "control/session_transitions.h"
#include "control/snapshot_transitions.h"

namespace buftree {
namespace {

using Json = nlohmann::json;

// Keeps the document below a megabyte.
constexpr size_t kMaxListedPins = 1000;
constexpr size_t kMaxDescribedPins = 10;

// An export, a named snapshot, or the unconfirmed results of one table and session.
struct Pin {
  uint64_t stamp = 0;
  uint32_t table_id = 0;
  const wire::ExportRecord* export_record = nullptr;
  const wire::BatchRecord* first_batch = nullptr;
  uint64_t batch_count = 0;
};

std::vector<Pin> CollectPins(const ControlState& state) {
  std::map<std::pair<uint32_t, uint64_t>, Pin> results;
  for (const uint64_t sequence : state.open_sequences) {
    const wire::BatchRecord& batch = state.batches.at(sequence);
    const Pin first{
        .stamp = batch.first_stamp(), .table_id = batch.table_id(), .first_batch = &batch};
    ++results.try_emplace({batch.table_id(), batch.session_hash()}, first)
          .first->second.batch_count;
  }
  std::vector<Pin> pins(std::from_range, results | std::views::values);
  for (const wire::ExportRecord& record : state.exports | std::views::values) {
    pins.push_back(
        {.stamp = record.end_stamp(), .table_id = record.table_id(), .export_record = &record});
  }
  std::ranges::stable_sort(pins, {}, &Pin::stamp);
  return pins;
}

}  // namespace

std::vector<std::string> DescribePins(const ControlState& state, uint32_t table_id,
                                      uint64_t end_stamp) {
  std::vector<std::string> descriptions;
  for (const Pin& pin : CollectPins(state)) {
    if (pin.stamp >= end_stamp || descriptions.size() == kMaxDescribedPins) break;
    if (pin.table_id != table_id) continue;
    if (pin.export_record == nullptr) {
      descriptions.push_back(
          std::format("the unconfirmed results from sequence {}", pin.first_batch->sequence()));
    } else if (IsNamedSnapshot(*pin.export_record)) {
      descriptions.push_back(std::format("snapshot '{}'", pin.export_record->snapshot_name()));
    } else {
      descriptions.push_back(std::format("export {}", pin.export_record->id()));
    }
  }
  return descriptions;
}

std::string BuildPinDocument(const ControlState& state) {
  std::unordered_map<uint64_t, std::string_view> sessions_by_hash;
  for (const std::string& name : state.sessions | std::views::keys) {
    sessions_by_hash[HashSessionName(name)] = name;
  }
  const auto get_seconds_since = [&](uint64_t time) {
    return std::chrono::duration_cast<std::chrono::seconds>(Duration(state.cluster.time() - time))
        .count();
  };
  const std::vector<Pin> pins = CollectPins(state);
  Json list = Json::array();
  for (const Pin& pin : pins | std::views::take(kMaxListedPins)) {
    Json& item = list.emplace_back();
    item["table"] = state.FindTable(pin.table_id)->name();
    item["later_operation_count"] = state.cluster.next_stamp() - pin.stamp;
    if (pin.export_record != nullptr && IsNamedSnapshot(*pin.export_record)) {
      item["kind"] = "snapshot";
      item["snapshot"] = pin.export_record->snapshot_name();
      item["sequence"] = pin.export_record->sequence();
      continue;
    }
    if (pin.export_record != nullptr) {
      item["kind"] = "export";
      item["export"] = std::to_string(pin.export_record->id());
      item["idle_seconds"] = get_seconds_since(pin.export_record->use_time());
      continue;
    }
    const auto session = sessions_by_hash.find(pin.first_batch->session_hash());
    item["kind"] = "results";
    item["session"] = session != sessions_by_hash.end() ? Json(session->second) : Json();
    item["first_sequence"] = pin.first_batch->sequence();
    item["batch_count"] = pin.batch_count;
    item["age_seconds"] = get_seconds_since(pin.first_batch->commit_time());
  }
  return Json{{"pins", std::move(list)}, {"pin_count", pins.size()}}.dump(
      -1, ' ', false, Json::error_handler_t::replace);
}

}  // namespace buftree
