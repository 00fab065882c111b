#include "input/input_file.h"

#include <unistd.h>

#include <algorithm>
#include <cstdio>
#include <filesystem>
#include <string_view>
#include <utility>

#include <arrow/io/api.h>

#include "base/bytes.h"
#include "input/column_names.h"
#include "input/columnar_reader.h"
#include "input/csv_reader.h"
#include "input/decompression.h"
#include "input/json_reader.h"
#include "input/part_types.h"
#include "input/spilling_pool.h"
#include "input/text_scanning.h"
#include "os/files.h"
#include "os/local_file.h"
#include "os/machine.h"
#include "record/schema.h"

namespace buftree {
namespace {

using namespace std::string_view_literals;
using FilePointer = std::shared_ptr<arrow::io::RandomAccessFile>;
using StreamPointer = std::shared_ptr<arrow::io::InputStream>;

constexpr int64_t kSampleBytes = 4 * kKiB;

// Never deleted, because threads may hold its buffers until the process ends.
arrow::MemoryPool* GetDefaultIpcPool() {
  static auto* const pool =
      new SpillingPool(std::min<uint64_t>(GetMemoryLimit() / 8, 256 * kMiB), {});
  return pool;
}

Result<AnonymousFile> CopyToTemporaryFile(const std::string& path) {
  ARROW_ASSIGN_OR_RAISE(AnonymousFile copy,
                        AnonymousFile::Create(std::filesystem::temp_directory_path()));
  const std::unique_ptr<FILE, decltype([](FILE* file) { fclose(file); })> input(
      path == "-" ? fdopen(dup(STDIN_FILENO), "rb") : fopen(path.c_str(), "rbe"));
  if (input == nullptr) return Status::Invalid(MakeSystemError("open", path).message());
  struct stat original{};
  if (fstat(fileno(input.get()), &original) != 0) return MakeSystemError("examine", path);
  std::string buffer(kMiB, '\0');
  while (feof(input.get()) == 0) {
    const size_t size = fread(buffer.data(), 1, buffer.size(), input.get());
    if (ferror(input.get()) != 0) return Status::Invalid(MakeSystemError("read", path).message());
    ARROW_RETURN_NOT_OK(copy.output->Write(buffer.data(), static_cast<int64_t>(size)));
  }
  if (S_ISREG(original.st_mode)) {
    ARROW_RETURN_NOT_OK(CheckFileIsUnchanged(fileno(input.get()), original, path));
  }
  return copy;
}

// The first name of a CSV header may also start with Parquet's magic number.
Result<bool> IsParquet(arrow::io::RandomAccessFile& file, std::string_view start) {
  constexpr std::string_view kMagic = "PAR1";
  if (!TakePrefix(start, kMagic)) return false;
  if (start.empty() ||
      !(IsDigit(start[0]) || IsLetter(start[0]) || "_-.,;|\t\r\n"sv.contains(start[0]))) {
    return true;
  }
  ARROW_ASSIGN_OR_RAISE(const int64_t size, file.GetSize());
  ARROW_ASSIGN_OR_RAISE(const Bytes end, file.ReadAt(size - std::ssize(kMagic), kMagic.size()));
  return ViewBytes(end) == kMagic;
}

Status CheckIsText(std::string_view sample) {
  if (sample.starts_with("\xff\xfe") || sample.starts_with("\xfe\xff")) {
    return Status::Invalid("the file is UTF-16; save it as UTF-8");
  }
  if (sample.starts_with("PK\x03\x04") || sample.starts_with("\xd0\xcf\x11\xe0")) {
    return Status::Invalid("the file is a spreadsheet or a ZIP archive; save the data as CSV");
  }
  if (sample.substr(0, sample.find('\n')).contains('\0')) {
    return Status::Invalid(
        "the file is neither Parquet, Arrow IPC nor UTF-8 text, and only text may be compressed, "
        "with gzip, zstd, LZ4 or bzip2");
  }
  if (sample.starts_with('[') && TrimSpace(sample.substr(1)).starts_with('{')) {
    return Status::Invalid("the file is a JSON array; write one object per line (JSON Lines)");
  }
  return Status::OK();
}

Result<std::unique_ptr<BlockReader>> OpenByContent(const FilePointer& file,
                                                   const CsvOptions& csv_options,
                                                   const InputOptions& options) {
  ARROW_ASSIGN_OR_RAISE(const Bytes magic, file->ReadAt(0, 8));
  ARROW_ASSIGN_OR_RAISE(const bool is_parquet, IsParquet(*file, ViewBytes(magic)));
  if (is_parquet) return OpenParquetReader(file, options.ignored_columns);
  if (ViewBytes(magic).starts_with("ARROW1\0"sv)) return OpenIpcFileReader(file, options.ipc_pool);

  ARROW_ASSIGN_OR_RAISE(StreamPointer stream, OpenDecompressed(file));
  ARROW_ASSIGN_OR_RAISE(const Bytes sample_bytes, stream->Read(kSampleBytes));
  ARROW_ASSIGN_OR_RAISE(stream, OpenDecompressed(file));
  std::string_view sample = ViewBytes(sample_bytes);
  if (sample.starts_with("\xff\xff\xff\xff")) return OpenIpcStreamReader(file, options.ipc_pool);
  if (constexpr auto kByteOrderMark = "\xef\xbb\xbf"sv; sample.starts_with(kByteOrderMark)) {
    ARROW_RETURN_NOT_OK(stream->Advance(kByteOrderMark.size()));
    sample.remove_prefix(kByteOrderMark.size());
  }
  sample = TrimSpace(sample);
  if (sample.empty() && sample_bytes->size() < kSampleBytes) {
    return Status::Invalid("the file is empty");
  }
  ARROW_RETURN_NOT_OK(CheckIsText(sample));
  return sample.starts_with('{') ? OpenJsonReader(stream) : OpenCsvReader(stream, csv_options);
}

}  // namespace

Result<InputFile> InputFile::Open(const std::string& path, InputOptions options) {
  InputFile file;
  file.path_ = path;
  file.options_ = std::move(options);
  if (file.options_.ipc_pool == nullptr) file.options_.ipc_pool = GetDefaultIpcPool();
  if (!file.options_.ignores_partitions) {
    ARROW_ASSIGN_OR_RAISE(file.partition_columns_, ParsePartitionColumns(path));
    std::erase_if(file.partition_columns_, [&](const PartitionColumn& column) {
      return !ResolveColumnName(column.name, file.options_);
    });
  }
  struct stat original{};
  if (path != "-" && stat(path.c_str(), &original) != 0) {
    return Status::Invalid(MakeSystemError("open", path).message());
  }
  if (S_ISDIR(original.st_mode)) {
    return Status::Invalid("'", path, "' is a directory; pass a file in it");
  }
  if (!S_ISREG(original.st_mode)) {
    ARROW_ASSIGN_OR_RAISE(const AnonymousFile copy, CopyToTemporaryFile(path));
    file.is_piped_ =
        path != "-" || fstat(STDIN_FILENO, &original) != 0 || !S_ISREG(original.st_mode);
    // A new handle, because a ReadableFile takes its size when it is opened.
    ARROW_ASSIGN_OR_RAISE(file.temporary_copy_,
                          arrow::io::ReadableFile::Open(dup(copy.input->file_descriptor())));
  } else if (access(path.c_str(), R_OK) != 0) {
    return Status::Invalid(MakeSystemError("open", path).message());
  } else {
    file.regular_file_ = std::make_shared<UnchangedFile>(path, original);
    ARROW_ASSIGN_OR_RAISE(file.stated_types_, ReadPartTypes(path, original.st_size));
  }
  return file;
}

Result<std::unique_ptr<BlockReader>> InputFile::OpenReader(
    const std::vector<std::string>& expected_names) const {
  const auto open_reader = [&]() -> Result<std::unique_ptr<BlockReader>> {
    ARROW_ASSIGN_OR_RAISE(const FilePointer file, OpenContents());
    std::vector<std::string> names = expected_names;
    std::vector<std::string> value_names = value_names_;
    for (const auto& [old_name, new_name] : options_.renamed_columns) {
      names.push_back(old_name);
      if (!FindColumnName(new_name, expected_names)) value_names.push_back(old_name);
    }
    const auto is_op_column = [&](const std::string& name) {
      return FindColumnName(ResolveColumnName(name, options_).value_or(name), {kOpColumn});
    };
    const auto is_nullable = [&](const std::vector<std::string>& header_names) {
      // The key columns of a range operation can be empty too.
      return !FindColumnName(header_names.back(), names) ||
             FindColumnName(header_names.back(), value_names) ||
             std::any_of(header_names.begin(), header_names.end() - 1, is_op_column);
    };
    return OpenByContent(file,
                         {.expected_names = names,
                          .is_nullable = is_nullable,
                          .keeps_empty_rows = options_.keeps_empty_rows,
                          .is_piped = is_piped_,
                          .is_repeated = options_.is_repeated,
                          .has_part_name = HasPartName(path_),
                          .stated_types = stated_types_},
                         options_);
  };
  auto reader = open_reader();
  if (!reader.ok()) return Status::Invalid(reader.status().message());
  return AddPartitionColumns(*std::move(reader), partition_columns_);
}

Result<std::unique_ptr<BlockReader>> InputFile::OpenSplit(const FileSplit& split) const {
  ARROW_ASSIGN_OR_RAISE(const FilePointer contents, OpenContents());
  ARROW_ASSIGN_OR_RAISE(auto reader, split.open_reader(contents));
  return AddPartitionColumns(std::move(reader), partition_columns_);
}

void InputFile::SetValueColumns(std::vector<std::string> names) {
  value_names_ = names;
  // A renamed column is a value column if its new name is one.
  for (const auto& [old_name, new_name] : options_.renamed_columns) {
    if (FindColumnName(new_name, names)) {
      value_names_.push_back(old_name);
    } else if (const auto index = FindColumnName(old_name, value_names_)) {
      value_names_.erase(value_names_.begin() + static_cast<ptrdiff_t>(*index));
    }
  }
}

std::vector<std::string> InputFile::RemovePartitionColumnsExcept(
    const std::vector<std::string>& names) {
  std::vector<std::string> removed_names;
  std::erase_if(partition_columns_, [&](const PartitionColumn& column) {
    const std::optional<std::string> name = ResolveColumnName(column.name, options_);
    if (name && FindColumnName(*name, names)) return false;
    removed_names.push_back(column.name);
    return true;
  });
  return removed_names;
}

Result<FilePointer> InputFile::OpenContents() const {
  if (temporary_copy_ != nullptr) return temporary_copy_;
  return regular_file_->OpenContents();
}

Status AddFileName(const Status& status, const std::string& path) {
  if (status.ok()) return status;
  const bool names_row = status.message().starts_with("row ");
  return status.WithMessage(path == "-" ? "standard input" : path, ": ", status.message(),
                            names_row ? " (data rows count from 0)" : "");
}

}  // namespace buftree
