#pragma once

#include <chrono>
#include <mutex>
#include <optional>
#include <string>
#include <string_view>

namespace buftree {

// One line of progress on standard error, drawn only if that is a terminal, at most 10 times per
// second, and erased on destruction. Thread-safe.
class ProgressBar {
 public:
  explicit ProgressBar(std::string label);
  ~ProgressBar();

  // `fraction` is between 0 and 1, or unset if the total is unknown. `detail` follows the bar.
  void SetProgress(std::optional<double> fraction, std::string_view detail = {});

  // Writes `line` and a newline to standard output without garbling the bar, and flushes.
  void PrintLine(std::string_view line);

  // As PrintLine, to standard error.
  void PrintNotice(std::string_view line);

 private:
  void EraseBar();

  const std::string label_;
  const bool is_terminal_;
  std::mutex mutex_;
  std::chrono::steady_clock::time_point next_draw_time_;
  bool is_drawn_ = false;
};

}  // namespace buftree
