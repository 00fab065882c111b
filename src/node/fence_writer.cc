#include "node/fence_writer.h"

#include <algorithm>
#include <cstddef>
#include <cstring>
#include <string_view>
#include <vector>

#include <arrow/util/string.h>
#include <spdlog/spdlog.h>
#include <xxhash.h>

#include "control/control_timeouts.h"

namespace buftree {
namespace {

// The name has the format version.
constexpr char kFileName[] = "control-fence-v1";
constexpr std::string_view kRecordNamePrefix = "control-fence-v1-";

Status ReportAsCorruption(const Status& sync_status) {
  if (sync_status.ok()) return sync_status;
  return MakeCorruption("cannot sync ", kFileName, ": ", sync_status.message());
}

}  // namespace

uint64_t FenceWriter::Record::ComputeChecksum() const {
  return XXH3_64bits(this, offsetof(Record, checksum));
}

FenceWriter::FenceWriter(Runtime& runtime, FileSystem& file_system, LocalReplica& local)
    : runtime_(runtime),
      file_system_(file_system),
      local_(local),
      file_name_(kFileName),
      scope_(runtime) {
  if (const Status status = ReadRecord(); !status.ok()) {
    spdlog::warn("ignoring {}: {}", kFileName, status.message());
  }
  scope_.Spawn(SyncPositions());
}

wire::LogPosition FenceWriter::GetPosition(uint64_t cluster_id, uint64_t term) const {
  wire::LogPosition position;
  if (stored_.cluster_id != cluster_id) return position;
  // The high half counts terms.
  const Position& required =
      term >> 32 < stored_.latest.term >> 32 ? stored_.latest : stored_.served;
  position.set_recovery_count(static_cast<uint32_t>(required.recovery_count));
  position.set_index(required.index);
  position.set_term(required.term);
  return position;
}

Task<Status> FenceWriter::SyncCurrentPosition() {
  const uint64_t index = requested_index_ = local_.state().cluster.index();
  local_.changed().NotifyAll();
  const auto is_synced = [&] { return fenced_index_ >= index && stored_.served == stored_.latest; };
  if (co_await local_.changed().WaitUntil(is_synced, kControlStallTimeout)) co_return Status::OK();
  co_return MakeRefusal("node ", local_.id(), " has not synced ", kFileName);
}

Status FenceWriter::ReadRecord() {
  ARROW_ASSIGN_OR_RAISE(const std::vector<std::string> names, file_system_.ListFiles());
  const auto name = std::ranges::lower_bound(names, std::string(kFileName));
  if (name == names.end() || !name->starts_with(kFileName)) return Status::OK();
  file_name_ = *name;
  ARROW_ASSIGN_OR_RAISE(file_, file_system_.OpenFile(file_name_));
  Record record;
  if (file_name_.size() == kRecordNamePrefix.size() + 2 * sizeof(record)) {
    ARROW_RETURN_NOT_OK(arrow::ParseHexValues(file_name_.substr(kRecordNamePrefix.size()),
                                              reinterpret_cast<uint8_t*>(&record)));
  } else {
    const AlignedBuffer page(kIoAlignment);
    ARROW_RETURN_NOT_OK(file_->Read(0, page.span(), IoPriority::kForeground));
    std::memcpy(&record, page.data(), sizeof(record));
  }
  if (record.checksum != record.ComputeChecksum()) return MakeCorruption("checksum mismatch");
  stored_ = record;
  return Status::OK();
}

// The page is overwritten in place. If the disk has no space for it, the file name holds `record`.
Status FenceWriter::WriteRecord(const Record& record) {
  if (file_ == nullptr) {
    ARROW_ASSIGN_OR_RAISE(file_, file_system_.CreateFile(file_name_));
  }
  const AlignedBuffer page(kIoAlignment);
  std::ranges::fill(page.span(), 0);
  std::memcpy(page.data(), &record, sizeof(record));
  std::string name = kFileName;
  if (const Status status = file_->Write(0, page.span(), IoPriority::kLog); IsDiskFull(status)) {
    name = std::string(kRecordNamePrefix) + arrow::HexEncode(page.data(), sizeof(record));
  } else {
    ARROW_RETURN_NOT_OK(status);
    ARROW_RETURN_NOT_OK(ReportAsCorruption(file_->Sync()));
  }
  if (name != file_name_) {
    ARROW_RETURN_NOT_OK(file_system_.RenameFile(file_name_, name));
    file_name_ = name;
  } else if (fenced_index_ != 0) {
    return Status::OK();
  }
  // An earlier process may also have ended before the name was durable.
  return ReportAsCorruption(file_system_.SyncDirectory());
}

Task<> FenceWriter::SyncPositions() {
  const ControlState& state = local_.state();
  while (true) {
    // Only the registration shows that the log contains the position which is overwritten.
    co_await local_.changed().WaitUntil([&] {
      return local_.incarnation() != 0 && !state.cluster.is_halted() &&
             (fenced_index_ < std::max(state.cluster.fence_index(), requested_index_) ||
              (!state.cluster.awaits_fence() && stored_.served != stored_.latest));
    });
    const wire::LogPosition position = state.GetPosition();
    Record record{state.cluster.cluster_id(),
                  {position.recovery_count(), position.index(), position.term()}};
    if (!state.cluster.awaits_fence()) {
      record.served = record.latest;
    } else if (stored_.cluster_id == record.cluster_id) {
      record.served = stored_.served;
    }
    record.checksum = record.ComputeChecksum();
    const Status status = co_await Offload(runtime_, [&] { return WriteRecord(record); });
    if (IsCorruption(status)) runtime_.Crash(status);
    if (!status.ok()) {
      spdlog::warn("cannot write {}: {}", kFileName, status.message());
      co_await Sleep(runtime_, kMaxRetryDelay);
      continue;
    }
    stored_ = record;
    fenced_index_ = record.latest.index;
    local_.changed().NotifyAll();
  }
}

}  // namespace buftree
