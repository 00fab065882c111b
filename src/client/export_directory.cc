#include "client/export_directory.h"

#include <dirent.h>
#include <fnmatch.h>
#include <sys/file.h>
#include <unistd.h>

#include <atomic>
#include <format>
#include <memory>
#include <utility>
#include <vector>

#include "client/local_file.h"
#include "client/parquet_writer.h"
#include "client/table_export.h"
#include "record/schema.h"

namespace buftree {
namespace {

namespace fs = std::filesystem;

constexpr const char* kManifestName = "_manifest.json";
constexpr int kManifestVersion = 1;

using DirectoryLock = std::unique_ptr<DIR, decltype([](DIR* handle) { closedir(handle); })>;

Result<DirectoryLock> LockDirectory(const fs::path& directory) {
  DirectoryLock handle(opendir(directory.c_str()));
  if (handle == nullptr) return MakeFileError("open", directory);
  // A file system without locks reports another error, and is used without one.
  if (flock(dirfd(handle.get()), LOCK_EX | LOCK_NB) != 0 && errno == EWOULDBLOCK) {
    return Status::Invalid("another export is writing to '", directory.string(), "'");
  }
  return handle;
}

std::string FormatPartName(size_t endpoint_index, size_t part_index) {
  return std::format("part-{:07}-{:06}.parquet", endpoint_index, part_index);
}

bool IsExportFile(const fs::path& path) {
  for (const char* pattern : {kManifestName, R"(part-???????-??????.parquet)",
                              ".part-*.parquet.*.tmp", "._manifest.json.*.tmp"}) {
    if (fnmatch(pattern, path.filename().c_str(), 0) == 0) return true;
  }
  return false;
}

Result<std::vector<fs::path>> ListDirectory(const fs::path& directory) {
  std::error_code error;
  std::vector<fs::path> paths;
  for (fs::directory_iterator entry(directory, error); !error && entry != fs::directory_iterator();
       entry.increment(error)) {
    paths.push_back(entry->path());
  }
  if (error) return Status::IOError("cannot list '", directory.string(), "': ", error.message());
  return paths;
}

Status CheckDirectory(const ExportOptions& options) {
  ARROW_ASSIGN_OR_RAISE(const auto paths, ListDirectory(options.directory));
  for (const fs::path& path : paths) {
    if (!IsExportFile(path)) {
      return Status::Invalid("'", path.string(),
                             "' is not part of an export; choose a new or empty directory");
    }
    if (path.filename() == kManifestName && !options.overwrites) {
      return Status::Invalid("'", options.directory.string(),
                             "' holds an earlier export; choose another directory, or replace it "
                             "with --overwrite");
    }
  }
  return Status::OK();
}

// The manifest goes first, so that it never describes missing parts.
Status RemoveExportFiles(const fs::path& directory) {
  const auto remove_file = [](const fs::path& path) {
    return unlink(path.c_str()) == 0 || errno == ENOENT ? Status::OK()
                                                        : MakeFileError("remove", path);
  };
  ARROW_RETURN_NOT_OK(remove_file(directory / kManifestName));
  ARROW_RETURN_NOT_OK(SyncDirectory(directory));
  ARROW_ASSIGN_OR_RAISE(const auto paths, ListDirectory(directory));
  for (const fs::path& path : paths) {
    if (IsExportFile(path)) ARROW_RETURN_NOT_OK(remove_file(path));
  }
  return Status::OK();
}

class ExportWriter {
 public:
  ExportWriter(const TableExport& table_export, const TableSchema& schema,
               const ExportOptions& options)
      : export_(table_export),
        schema_(schema.GetArrowSchema()),
        options_(options),
        part_row_counts_(std::max<size_t>(table_export.endpoint_count(), 1)) {}

  Result<ExportSummary> WriteFiles(const TableDescription& table) {
    ARROW_RETURN_NOT_OK(export_.ForEachEndpoint(options_.thread_count, [&](size_t index) {
      Status status = WriteEndpoint(index);
      if (!status.ok()) has_failed_ = true;
      // The error that matters is that of the endpoint which failed first.
      return status.IsCancelled() ? Status::OK() : status;
    }));
    if (row_count_ == 0) {
      // Readers take the schema from a part.
      ARROW_ASSIGN_OR_RAISE(auto writer, CreatePart(0));
      ARROW_RETURN_NOT_OK(CommitPart(0, std::move(writer)));
    }
    return WriteManifest(table);
  }

 private:
  Result<std::unique_ptr<ParquetWriter>> CreatePart(size_t endpoint_index) const {
    const size_t part_index = part_row_counts_[endpoint_index].size();
    return ParquetWriter::Create(options_.directory / FormatPartName(endpoint_index, part_index),
                                 schema_);
  }

  Status CommitPart(size_t endpoint_index, std::unique_ptr<ParquetWriter> writer) {
    part_row_counts_[endpoint_index].push_back(writer->row_count());
    return writer->Commit();
  }

  Status WriteEndpoint(size_t endpoint_index) {
    std::unique_ptr<ParquetWriter> writer;
    ARROW_RETURN_NOT_OK(export_.ReadEndpoint(endpoint_index, [&](const auto& rows) -> Status {
      if (has_failed_) return Status::Cancelled("another endpoint has failed");
      if (!rows->schema()->Equals(*schema_)) {
        return Status::IOError("the table was replaced by one with other columns");
      }
      if (writer == nullptr) {
        ARROW_ASSIGN_OR_RAISE(writer, CreatePart(endpoint_index));
      }
      ARROW_RETURN_NOT_OK(writer->WriteRows(*rows));
      row_count_ += rows->num_rows();
      if (options_.report_progress) {
        options_.report_progress(row_count_, static_cast<double>(finished_endpoint_count_) /
                                                 static_cast<double>(export_.endpoint_count()));
      }
      const bool is_full =
          std::cmp_greater_equal(writer->uncompressed_bytes(), options_.part_bytes);
      return is_full ? CommitPart(endpoint_index, std::move(writer)) : Status::OK();
    }));
    ++finished_endpoint_count_;
    return writer == nullptr ? Status::OK() : CommitPart(endpoint_index, std::move(writer));
  }

  Result<ExportSummary> WriteManifest(const TableDescription& table) const {
    auto parts = nlohmann::ordered_json::array();
    for (size_t endpoint = 0; endpoint < part_row_counts_.size(); ++endpoint) {
      for (size_t part = 0; part < part_row_counts_[endpoint].size(); ++part) {
        parts.push_back({{"file", FormatPartName(endpoint, part)},
                         {"row_count", part_row_counts_[endpoint][part]}});
      }
    }
    const ExportSummary summary{export_.sequence(), row_count_, parts.size()};
    const nlohmann::ordered_json manifest = {
        {"version", kManifestVersion},    {"table", table.name},    {"sequence", summary.sequence},
        {"row_count", summary.row_count}, {"schema", table.schema}, {"parts", std::move(parts)}};
    ARROW_ASSIGN_OR_RAISE(const auto file, AtomicFile::Create(options_.directory / kManifestName));
    ARROW_RETURN_NOT_OK(file->output()->Write(manifest.dump(2) + '\n'));
    ARROW_RETURN_NOT_OK(file->Commit());
    return summary;
  }

  const TableExport& export_;
  const std::shared_ptr<arrow::Schema> schema_;
  const ExportOptions& options_;
  // By endpoint, each written by one thread.
  std::vector<std::vector<int64_t>> part_row_counts_;
  std::atomic<uint64_t> row_count_ = 0;
  std::atomic<size_t> finished_endpoint_count_ = 0;
  std::atomic<bool> has_failed_ = false;
};

}  // namespace

Result<ExportSummary> ExportToDirectory(const Client& client, const std::string& table,
                                        const ExportOptions& options) {
  ARROW_ASSIGN_OR_RAISE(const TableDescription description, client.DescribeTable(table));
  ARROW_ASSIGN_OR_RAISE(const TableSchema schema, TableSchema::Parse(description.schema.dump()));
  ARROW_ASSIGN_OR_RAISE(const auto table_export,
                        TableExport::Begin(client, table, options.sequence));
  ARROW_RETURN_NOT_OK(PrepareOutputDirectory(options.directory));
  ARROW_ASSIGN_OR_RAISE(const DirectoryLock lock, LockDirectory(options.directory));
  ARROW_RETURN_NOT_OK(CheckDirectory(options));
  ARROW_RETURN_NOT_OK(RemoveExportFiles(options.directory));
  auto summary = ExportWriter(*table_export, schema, options).WriteFiles(description);
  if (summary.ok()) return summary;
  ARROW_RETURN_NOT_OK(RemoveExportFiles(options.directory));
  return Status::IOError("the export failed: ", summary.status().message());
}

}  // namespace buftree
