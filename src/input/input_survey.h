#pragma once

#include <map>
#include <memory>
#include <mutex>
#include <optional>
#include <string>
#include <vector>

#include <arrow/type_fwd.h>

#include "input/block_reader.h"
#include "input/input_file.h"
#include "input/text_spelling.h"

namespace buftree {

// Returns the value of InputOptions::peer_files for a command that reads `paths`.
std::shared_ptr<PeerFiles> MakePeerFiles(std::vector<std::string> paths);

// Answers the questions about a file that one block cannot, by reading ahead in the file and the
// first chunk of the command's other files. It reads nothing before the first question, and leaves
// read errors to the file's main reader. Thread-safe.
class InputSurvey {
 public:
  // `expected_names` is as for InputFile::OpenReader. `table_fields` is empty if types are
  // inferred.
  InputSurvey(InputFile file, std::vector<std::string> expected_names,
              arrow::FieldVector table_fields = {});

  // Returns what the input shows about the decimal separator of the file's column `column_name`.
  // docs/cli.md has the rules.
  SeparatorEvidence FindDecimalSeparator(const std::string& column_name);

  // Returns whether FileBlock::quotes_every_field holds for all blocks of the file.
  bool QuotesEveryField();

  // As the free function, knowing the columns of the whole input.
  std::optional<std::string> ResolveColumnName(std::string_view name);

  // Returns whether --text-column names the column `resolved_name`.
  bool IsTextColumn(const std::string& resolved_name);

  const InputOptions& options() const { return file_.options(); }

 private:
  SeparatorEvidence WeighSeparatorEvidence(const std::string& column_name) const;
  bool HasColumn(const std::string& name);

  const InputFile file_;
  const std::vector<std::string> expected_names_;
  const arrow::FieldVector table_fields_;
  std::mutex mutex_;
  std::map<std::string, SeparatorEvidence> separator_cache_;
  std::map<std::string, bool> has_column_cache_;
  std::optional<bool> quotes_every_field_;
};

}  // namespace buftree
