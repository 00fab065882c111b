#include "console/progress_bar.h"

#include <sys/ioctl.h>
#include <unistd.h>

#include <algorithm>
#include <format>
#include <iostream>
#include <utility>

namespace buftree {
namespace {

constexpr size_t kBarWidth = 24;
constexpr auto kDrawInterval = std::chrono::milliseconds(100);
constexpr std::string_view kEraseLine = "\r\x1b[K";

size_t GetTerminalWidth() {
  winsize size{};
  return ioctl(STDERR_FILENO, TIOCGWINSZ, &size) == 0 && size.ws_col > 0 ? size.ws_col : 80;
}

}  // namespace

ProgressBar::ProgressBar(std::string label)
    : label_(std::move(label)), is_terminal_(isatty(STDERR_FILENO) == 1) {}

ProgressBar::~ProgressBar() { EraseBar(); }

void ProgressBar::SetProgress(std::optional<double> fraction, std::string_view detail) {
  if (!is_terminal_) return;
  const std::scoped_lock lock(mutex_);
  const auto now = std::chrono::steady_clock::now();
  if (now < next_draw_time_) return;
  next_draw_time_ = now + kDrawInterval;

  std::string line = label_;
  if (fraction) {
    const double clamped = *fraction > 0 ? std::min(*fraction, 1.0) : 0.0;
    const std::string filled(static_cast<size_t>(clamped * kBarWidth), '=');
    line += std::format(" [{:<{}}] {:3.0f}%", filled, kBarWidth, clamped * 100);
  }
  line.append(" ").append(detail);
  // A line that wraps could not be erased.
  line.resize(std::min(line.size(), GetTerminalWidth() - 1));
  std::cerr << std::string(kEraseLine) + line;
  is_drawn_ = true;
}

void ProgressBar::PrintLine(std::string_view line) {
  const std::scoped_lock lock(mutex_);
  EraseBar();
  std::cout << line << '\n' << std::flush;
}

void ProgressBar::PrintNotice(std::string_view line) {
  const std::scoped_lock lock(mutex_);
  EraseBar();
  std::cerr << line << '\n';
}

void ProgressBar::EraseBar() {
  if (std::exchange(is_drawn_, false)) std::cerr << kEraseLine;
}

}  // namespace buftree
