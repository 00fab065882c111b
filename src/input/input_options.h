#pragma once

#include <cstdint>
#include <map>
#include <memory>
#include <string>
#include <vector>

#include <arrow/type_fwd.h>

namespace buftree {

enum class DateOrder : uint8_t { kUnspecified, kDayFirst, kMonthFirst };
enum class DecimalSeparator : uint8_t { kUnspecified, kPoint, kComma };

class PeerFiles;

// What a data file cannot say about itself.
struct InputOptions {
  // For dates such as 01/02/2024, which are invalid without it.
  DateOrder date_order = DateOrder::kUnspecified;
  // For numbers such as 1,234, which are invalid without it unless the input shows the separator.
  DecimalSeparator decimal_separator = DecimalSeparator::kUnspecified;
  // From names in the file to names in the table.
  std::map<std::string, std::string> renamed_columns;
  std::vector<std::string> ignored_columns;
  // Columns of text files that are inferred to be strings, whatever they hold.
  std::vector<std::string> text_columns;
  // Whether directories named `name=value` in a file's path are not columns.
  bool ignores_partitions = false;
  // Whether a CSV row of only empty fields is a row of nulls. It is never a valid operation.
  bool keeps_empty_rows = false;
  // All files of the command (input/input_survey.h), or null if it has only one.
  std::shared_ptr<PeerFiles> peer_files;
  // Whether an earlier run of the command has read the file, perhaps with fewer peer files. It is
  // then read as that run did, even if the added files would make it ambiguous, or if that run was
  // of a release that refused less. The cluster refuses rows that differ from the saved ones.
  bool is_repeated = false;
  // Holds the record batches of Arrow IPC files, and outlives them. By default, a SpillingPool.
  arrow::MemoryPool* ipc_pool = nullptr;
};

}  // namespace buftree
