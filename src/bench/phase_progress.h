#pragma once

#include <unistd.h>

#include <format>
#include <mutex>
#include <optional>
#include <print>
#include <string>

#include "bench/clock.h"
#include "console/progress_bar.h"

namespace buftree::bench {

// A progress bar on a terminal, and otherwise a line every 10 s. Thread-safe.
class PhaseProgress {
 public:
  explicit PhaseProgress(const std::string& name) : name_(name), bar_(name) {}

  void SetProgress(std::optional<double> fraction, const std::string& detail) {
    bar_.SetProgress(fraction, detail);
    const std::scoped_lock lock(mutex_);
    if (isatty(STDERR_FILENO) != 0 || GetTime() < next_line_time_) return;
    next_line_time_ = GetTime() + kLineSeconds;
    std::println(stderr, "{}{}: {}", name_,
                 fraction ? std::format(" {:.0f}%", 100 * *fraction) : "", detail);
  }

 private:
  static constexpr double kLineSeconds = 10;

  std::string name_;
  ProgressBar bar_;
  std::mutex mutex_;
  double next_line_time_ = GetTime() + kLineSeconds;
};

}  // namespace buftree::bench
