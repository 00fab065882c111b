#include "input/part_types.h"

#include <fnmatch.h>

#include <string>

#include <nlohmann/json.hpp>

#include "os/files.h"
#include "record/schema.h"

namespace buftree {

bool HasPartName(const std::filesystem::path& path) {
  return fnmatch("part-??????\?-??????.csv*", path.filename().c_str(), 0) == 0;
}

Result<arrow::DataTypeVector> ReadPartTypes(const std::filesystem::path& path,
                                            uint64_t byte_count) try {
  arrow::DataTypeVector types;
  std::error_code ignored_error;
  const std::filesystem::path target = std::filesystem::canonical(path, ignored_error);
  const std::string name = target.filename();
  const std::filesystem::path manifest_path = target.parent_path() / "_manifest.json";
  if (!name.starts_with("part-") || !name.ends_with(".csv") || !PathExists(manifest_path)) {
    return types;
  }
  const Result<std::string> text = ReadWholeFile(manifest_path);
  if (!text.ok()) return Status::Invalid(text.status().message());
  const auto manifest = nlohmann::json::parse(*text);
  for (const auto& part : manifest.at("parts")) {
    if (part.at("file") != name) continue;
    if (part.at("byte_count") != byte_count) {
      return Status::Invalid("'", path.string(), "' has ", byte_count,
                             " bytes, but was written with ", part.at("byte_count").dump(),
                             "; if it was edited on purpose, remove '", manifest_path.string(),
                             "'");
    }
    for (const auto& column : manifest.at("schema").at("columns")) {
      const auto type = ParseTypeName(column.at("type").get<std::string>());
      types.push_back(type.ok() && !column.value("is_verbatim", false) ? *type : nullptr);
    }
  }
  return types;
} catch (const nlohmann::json::exception&) {
  // Other programs also write files with the manifest's name.
  return arrow::DataTypeVector();
}

}  // namespace buftree
