#pragma once

#include <algorithm>
#include <ctime>

namespace buftree {

inline double GetThreadNanoseconds() {
  timespec time{};
  clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
  return (time.tv_sec * 1e9) + time.tv_nsec;
}

// Returns the shortest CPU time of several calls.
template <typename Function>
double MeasureNanoseconds(Function function) {
  constexpr double kMinMeasuredNanoseconds = 1e8;
  constexpr int kMinRepetitionCount = 5;
  double shortest = 1e18;
  double total = 0;
  for (int count = 0; count < kMinRepetitionCount || total < kMinMeasuredNanoseconds; ++count) {
    const double start = GetThreadNanoseconds();
    function();
    const double duration = GetThreadNanoseconds() - start;
    shortest = std::min(shortest, duration);
    total += duration;
  }
  return shortest;
}

}  // namespace buftree
