#include <algorithm>
#include <format>
#include <memory>
#include <optional>
#include <ranges>
#include <string>
#include <vector>

#include <parquet/types.h>

#include "cli/commands.h"
#include "cli/common_options.h"
#include "cli/sort_store.h"
#include "cluster/heap_limiter.h"
#include "console/command.h"
#include "console/progress_bar.h"
#include "input/block_mapper.h"
#include "input/file_listing.h"
#include "input/input_survey.h"
#include "input/spilling_pool.h"
#include "input/table_formats.h"
#include "os/local_file.h"
#include "os/machine.h"
#include "output/output_directory.h"
#include "sort/cluster_block_store.h"
#include "sort/file_sorter.h"
#include "sort/prefix_block_store.h"

namespace buftree {
namespace {

constexpr uint64_t kMinMemoryBytes = 16 * kMiB;

struct SortCommandOptions {
  ConnectionOptions connection;
  std::vector<std::string> paths;
  std::vector<std::string> key_names;
  InputOptions input;
  SortOptions output;
  bool overwrites = false;
  bool normalizes = false;
  bool ignores_cluster = false;
  uint64_t memory_bytes = GetMemoryLimit() / 2;
  size_t thread_count = GetCoreCount();
  std::filesystem::path temporary_directory;
};

Result<arrow::Compression::type> ParseCompression(std::string_view text) {
  if (text == "snappy") return arrow::Compression::SNAPPY;
  if (text == "zstd") return arrow::Compression::ZSTD;
  return Status::Invalid("'", text, "' is neither snappy nor zstd");
}

// Includes the subdirectory with an overwritten output.
bool IsInDirectory(const std::string& path, const std::filesystem::path& directory) {
  std::error_code ignored_error;
  auto ancestor = std::filesystem::canonical(path == "-" ? "/dev/stdin" : path, ignored_error);
  while (ancestor.has_relative_path()) {
    ancestor = ancestor.parent_path();
    if (std::filesystem::equivalent(ancestor, directory, ignored_error)) return true;
  }
  return false;
}

// Replaces a partitioned directory by its files.
Result<std::vector<std::string>> ListInputFiles(const std::string& argument, DateOrder date_order) {
  ARROW_ASSIGN_OR_RAISE(const auto entries,
                        ListPartitionedFiles(argument, date_order, IsOutputDirectory));
  if (entries.empty()) return std::vector{argument};
  std::vector<std::string> paths;
  for (const std::string& entry : entries) {
    if (!IsOutputDirectory(entry)) {
      paths.push_back(entry);
      continue;
    }
    ARROW_ASSIGN_OR_RAISE(const Manifest manifest, ReadManifest(entry));
    for (const PartDescription& part : manifest.parts) {
      ARROW_RETURN_NOT_OK(VerifyPart(entry, part, /*reads_contents=*/true));
      paths.push_back(std::filesystem::path(entry) / part.file);
    }
  }
  return paths;
}

Result<std::vector<InputFile>> OpenFiles(const SortCommandOptions& options,
                                         arrow::MemoryPool& ipc_pool) {
  std::vector<std::string> paths;
  for (const std::string& argument : options.paths) {
    ARROW_ASSIGN_OR_RAISE(const std::vector<std::string> file_paths,
                          ListInputFiles(argument, options.input.date_order));
    paths.append_range(file_paths);
  }
  ARROW_RETURN_NOT_OK(CheckAreOutsideTableFormats(paths));
  InputOptions input_options = options.input;
  input_options.keeps_empty_rows = true;
  input_options.ipc_pool = &ipc_pool;
  input_options.peer_files = MakePeerFiles(paths);
  std::vector<InputFile> files;
  for (const std::string& path : paths) {
    if (IsInDirectory(path, options.output.directory)) {
      return Status::Invalid("'", path, "' is in the output directory; choose another --output");
    }
    ARROW_ASSIGN_OR_RAISE(InputFile file, InputFile::Open(path, input_options));
    files.push_back(std::move(file));
  }
  return files;
}

Result<uint64_t> SumFileSizes(const std::vector<InputFile>& files) {
  uint64_t total_bytes = 0;
  for (const InputFile& file : files) {
    ARROW_ASSIGN_OR_RAISE(const auto contents, file.OpenContents());
    ARROW_ASSIGN_OR_RAISE(const int64_t size, contents->GetSize());
    total_bytes += size;
  }
  return total_bytes;
}

void DrawProgress(ProgressBar& bar, const SortInput& input, const SortProgress& progress) {
  const auto divide = [](uint64_t done, uint64_t total) {
    return std::min(1.0, static_cast<double>(done) / static_cast<double>(total + 1));
  };
  if (progress.written_row_count == 0) {
    bar.SetProgress(divide(progress.read_bytes, input.byte_count) / 2,
                    std::format("{} rows read", progress.read_row_count));
  } else {
    bar.SetProgress(
        (1 + divide(progress.written_row_count, progress.read_row_count)) / 2,
        std::format("{} of {} rows written", progress.written_row_count, progress.read_row_count));
  }
}

Status CheckFitsFormat(const SortInput& input, std::string_view extension) {
  // CSV would have their raw bytes.
  const auto lacks_text = [](const auto& type) {
    return type != nullptr && (type->is_UUID() || type->is_interval());
  };
  for (const auto& [field, declared] :
       std::views::zip(input.schema->fields(), input.declared_columns)) {
    if (extension == "parquet") {
      ARROW_RETURN_NOT_OK(CheckFitsParquet(field));
    } else if (field->type()->num_fields() > 0 ||
               std::ranges::any_of(declared.leaf_types, lacks_text)) {
      return Status::Invalid("column '", field->name(), "' has the type ", declared.FormatType(),
                             ", which CSV cannot store; pass --format parquet or --ignore-column");
    }
  }
  return Status::OK();
}

// Other threads may still rename temporary files to parts, so those are removed first.
Status RemoveIncompleteOutput(const std::filesystem::path& directory) {
  Status status = RemoveOutputFiles(directory, [](const std::string& name) {
    return name == kManifestName || name.starts_with('.');
  });
  // A manifest never describes missing parts.
  if (PathExists(directory / kManifestName)) return status;
  return status & RemoveOutputFiles(directory, [](const std::string&) { return true; });
}

Status RunSort(const SortCommandOptions& options) {
  if (options.memory_bytes < kMinMemoryBytes) {
    return Status::Invalid("--memory must be at least ", FormatByteSize(kMinMemoryBytes));
  }
  LimitHeap(options.memory_bytes);
  const std::filesystem::path& directory = options.output.directory;
  ProgressBar progress("sort:");
  progress.SetProgress(std::nullopt, "finding the column types");
  const SortLimits limits(options.memory_bytes, options.thread_count);
  LimitReadAhead(limits.read_ahead_chunk_count);
  // Never deleted, because Arrow's I/O threads may release its buffers after an early return.
  static auto& ipc_pool = *new SpillingPool(limits.ipc_bytes, options.temporary_directory);
  ARROW_ASSIGN_OR_RAISE(const std::vector<InputFile> files, OpenFiles(options, ipc_pool));
  ARROW_ASSIGN_OR_RAISE(const uint64_t file_bytes, SumFileSizes(files));
  // Such an input must not need a temporary file, even if it is one record batch.
  if (file_bytes <= limits.unspilled_input_bytes) {
    ipc_pool.set_max_heap_bytes(limits.unspilled_input_bytes);
  }
  const bool is_written_as_csv = options.output.extension == "csv";
  ARROW_ASSIGN_OR_RAISE(const SortInput input,
                        OpenSortInput(files, options.key_names, limits.GetSplitBytes(),
                                      is_written_as_csv, is_written_as_csv && !options.normalizes));
  ARROW_RETURN_NOT_OK(CheckFitsFormat(input, options.output.extension));
  for (const std::string& warning : input.warnings) progress.PrintNotice("warning: " + warning);

  // Set once the directory is this command's.
  std::optional<Descriptor> lock;
  bool is_complete = false;
  CleanupGuard guard;
  ARROW_RETURN_NOT_OK(guard.Acquire(
      [&] { return ClaimOutputDirectory(directory, options.overwrites).Value(&lock); },
      [&] { return !lock || is_complete ? Status::OK() : RemoveIncompleteOutput(directory); }));
  SortOptions output = options.output;
  output.guard = &guard;
  output.report_progress = std::bind_front(DrawProgress, std::ref(progress), std::cref(input));
  const bool is_local = options.ignores_cluster || options.connection.cluster.empty();
  const auto open_local_store = [&] { return OpenLocalSortStore(options.temporary_directory); };
  output.open_store = [&]() -> Result<std::unique_ptr<BlockStore>> {
    if (is_local) return open_local_store();
    ARROW_ASSIGN_OR_RAISE(auto store,
                          OpenClusterSortStore(options.connection, input.schema, guard));
    return MakePrefixBlockStore(std::move(store), {.prefix_bytes = kMaxClusterFenceKeyBytes,
                                                   .key_indices = input.key_indices,
                                                   .max_group_bytes = limits.max_run_bytes,
                                                   .open_group_store = open_local_store});
  };
  ARROW_ASSIGN_OR_RAISE(const Manifest manifest, SortFiles(input, limits, output));
  ARROW_RETURN_NOT_OK(guard.RunUninterrupted([&] {
    ARROW_RETURN_NOT_OK(WriteManifest(directory, manifest));
    is_complete = true;
    RemoveReplacedOutput(directory);
    return Status::OK();
  }));
  progress.PrintLine(std::format("sorted {} rows into {} ({} {})", manifest.CountRows(),
                                 directory.string(), manifest.parts.size(),
                                 manifest.parts.size() == 1 ? "part" : "parts"));
  return Status::OK();
}

}  // namespace

void AddSortCommand(CLI::App& app) {
  auto options = std::make_shared<SortCommandOptions>();
  CLI::App& command = AddCommand(
      app, "sort", "Sort files of any size, keeping rows with equal keys in input order",
      "buftree sort payments/*.parquet --key merchant_id,ts --output sorted\n"
      "buftree sort payments.csv.gz --key amount --output sorted --format csv --memory 2GiB",
      [options] { return RunSort(*options); });
  command
      .add_option("FILE", options->paths,
                  "Parquet, CSV, JSON Lines or Arrow IPC, with equal columns; - is standard input; "
                  "a partitioned directory stands for its files")
      ->required();
  command.add_option("--key", options->key_names, "The columns to sort by, ascending, nulls last")
      ->type_name("A,B,C")
      ->delimiter(',')
      ->allow_extra_args(false)
      ->required();
  command.add_option("--output", options->output.directory, "A new or empty directory")
      ->type_name("DIR")
      ->required();
  command.add_option("--format", options->output.extension, "Of the output (default: parquet)")
      ->check(CLI::IsMember({"parquet", "csv"}));
  command.add_flag("--normalize", options->normalizes,
                   "Write CSV with standard spellings, such as 1200.5 for $1,200.5");
  AddParsedOption(
      command, "--compression", ParseCompression,
      [options](arrow::Compression::type type) { options->output.compression = type; },
      "Of Parquet; snappy is faster, and zstd smaller (default: zstd)")
      ->type_name("snappy|zstd");
  command.add_flag("--overwrite", options->overwrites, "Replace an earlier output in DIR");
  AddSizeOption(command, "--part-size", options->output.part_bytes,
                "The most data in one part, before compression (default: 512MiB)");
  AddSizeOption(command, "--memory", options->memory_bytes, "Default: half of the machine's");
  command.add_option("--threads", options->thread_count, "Default: one for each core")
      ->check(CLI::Range(1, 1024));
  command
      .add_option("--temp-dir", options->temporary_directory,
                  "For the rows that exceed --memory and go to no cluster (default: $TMPDIR)")
      ->type_name("DIR");
  command.add_flag("--no-cluster", options->ignores_cluster,
                   "Use --temp-dir even if a cluster is named, which is faster");
  AddInferenceOptions(command, options->input);
  AddConnectionOptions(command, options->connection);
}

}  // namespace buftree
