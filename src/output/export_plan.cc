#include "output/export_plan.h"

#include <fcntl.h>
#include <sys/file.h>
#include <unistd.h>

#include <utility>

#include "os/files.h"
#include "os/local_file.h"
#include "output/output_directory.h"

namespace buftree {

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(ExportPin, id, sequence, tickets)
// A plan of 0.2.0 has no selection.
template <typename Json>
// NOLINTNEXTLINE(readability-identifier-naming): nlohmann::json looks for this name.
void from_json(const Json& object, ExportPlan& plan) {
  object.at("version").get_to(plan.version);
  object.at("table").get_to(plan.table);
  plan.schema = object.at("schema");
  object.at("pin").get_to(plan.pin);
  plan.id = object.value("id", plan.pin.id);
  plan.table_id = object.value("table_id", "");
  plan.lineage = object.value("lineage", "");
  plan.range_bytes = object.value("range_bytes", std::vector<uint64_t>());
  plan.range_bytes.resize(plan.pin.tickets.size());
  plan.selection = nlohmann::json(object.value("selection", Json::object()));
}

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_ONLY_SERIALIZE(ExportPlan, version, id, table, table_id, schema,
                                                  pin, selection, lineage, range_bytes)

namespace {

struct RangeLogEntry {
  std::string export_id;
  std::vector<PartDescription> parts;
  std::string ticket;
};

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(RangeLogEntry, export_id, parts, ticket)

}  // namespace

Result<bool> CreatePlan(const std::filesystem::path& directory, const ExportPlan& plan) {
  ARROW_ASSIGN_OR_RAISE(const auto file, AtomicFile::Create(directory / kPlanName));
  ARROW_RETURN_NOT_OK(file->output()->Write(nlohmann::ordered_json(plan).dump(2) + '\n'));
  return file->CommitIfAbsent();
}

Result<OpenedPlan> OpenedPlan::Open(const std::filesystem::path& directory) {
  const std::filesystem::path path = directory / kPlanName;
  OpenedPlan opened;
  ARROW_ASSIGN_OR_RAISE(opened.lock, OpenDescriptor(path, O_RDONLY));
  TryLock(opened.lock, LOCK_SH);
  ARROW_ASSIGN_OR_RAISE(const std::string text, ReadWholeFile(path));
  ARROW_ASSIGN_OR_RAISE(opened.plan, ParseJsonFile<ExportPlan>(text, path));
  if (opened.plan.version < 1 || opened.plan.version > ExportPlan().version) {
    return Status::Invalid("'", path.string(), "' has the unsupported version ",
                           opened.plan.version);
  }
  return opened;
}

Result<std::optional<RangeLog>> RangeLog::Claim(const std::filesystem::path& directory,
                                                const ExportPlan& plan, size_t range_index,
                                                bool is_blocking) {
  RangeLog log;
  log.path_ = directory / FormatRangeLogName(range_index);
  log.export_id_ = plan.id;
  log.ticket_ = plan.pin.tickets.at(range_index);
  ARROW_ASSIGN_OR_RAISE(log.file_, OpenDescriptor(log.path_, O_RDWR | O_CREAT | O_APPEND));
  if (!TryLock(log.file_, is_blocking ? LOCK_EX : LOCK_EX | LOCK_NB)) return std::nullopt;
  ARROW_RETURN_NOT_OK(log.ReadEntries(range_index));
  // The writer that completes an export removes its plan before the logs. So if the plan exists
  // now, the entries above were all there are.
  ARROW_ASSIGN_OR_RAISE(const OpenedPlan current, OpenedPlan::Open(directory));
  if (current.plan.id != plan.id) return Status::IOError("another export has replaced this one");
  if (PathExists(directory / kManifestName)) return Status::IOError("the export is complete");
  return log;
}

Status RangeLog::ReadEntries(size_t range_index) {
  ARROW_ASSIGN_OR_RAISE(const std::string text, ReadWholeFile(path_));
  size_t begin = 0;
  for (size_t end = 0; (end = text.find('\n', begin)) != std::string::npos; begin = end + 1) {
    ARROW_ASSIGN_OR_RAISE(auto entry,
                          ParseJsonFile<RangeLogEntry>(text.substr(begin, end - begin), path_));
    if (entry.export_id != export_id_) {
      return Status::Invalid("'", path_.string(), "' belongs to another export than ", kPlanName);
    }
    for (PartDescription& part : entry.parts) {
      if (part.file != FormatPartName(range_index, parts_.size())) {
        return Status::IOError("two writers have written '", part.file,
                               "'; a shared directory needs a file system with locks");
      }
      parts_.push_back(std::move(part));
    }
    ticket_ = std::move(entry.ticket);
  }
  // What a crash has left of an entry.
  if (begin < text.size() && ftruncate(file_.get(), static_cast<off_t>(begin)) != 0) {
    return MakeSystemError("truncate", path_);
  }
  return Status::OK();
}

Status RangeLog::Append(const std::vector<PartDescription>& parts, const std::string& ticket) {
  const RangeLogEntry entry{export_id_, parts, ticket};
  const std::string line = nlohmann::ordered_json(entry).dump() + '\n';
  // A short write sets no error number.
  errno = ENOSPC;
  if (write(file_.get(), line.data(), line.size()) != std::ssize(line) ||
      fdatasync(file_.get()) != 0) {
    return MakeSystemError("write", path_);
  }
  parts_.append_range(parts);
  ticket_ = ticket;
  return Status::OK();
}

}  // namespace buftree
