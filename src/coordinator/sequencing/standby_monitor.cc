#include "coordinator/sequencing/standby_monitor.h"

#include <algorithm>
#include <chrono>
#include <string>
#include <vector>

#include <spdlog/spdlog.h>

#include "control/control_timeouts.h"

namespace buftree {
namespace {

constexpr Duration kPollInterval = std::chrono::milliseconds(50);
// A call ends after this long if the active coordinator is alive but does not answer.
constexpr Duration kCallStallTimeout = kControlStallTimeout / 4;
// A probe and its reply wait for a core four times. Where this process has recently waited for
// one, the timeout grows by a multiple of that lag, up to kMaxLagAllowance.
constexpr int kLagFactor = 6;
constexpr Duration kMaxLagAllowance = kControlStallTimeout / 2;
constexpr Duration kLagLifetime = std::chrono::seconds(5);
// A process that mostly sleeps gets a core promptly, so its lag understates that of a busy one. The
// timeout also grows by its own length for each thread per core beyond this many.
constexpr double kToleratedSlowdown = 4;
constexpr Duration kMaxCallStallTimeout = 3 * kControlStallTimeout;

Duration ScaleDuration(Duration duration, double factor) {
  return std::chrono::duration_cast<Duration>(duration * factor);
}

}  // namespace

StandbyMonitor::StandbyMonitor(Runtime& runtime, ControlReplica& replica,
                               const ControlClient& client, const CoordinatorOptions& options)
    : runtime_(runtime), replica_(replica), client_(client), options_(options), scope_(runtime) {
  scope_.Spawn(MeasureLoopLag());
}

Task<> StandbyMonitor::MeasureLoopLag() {
  while (true) {
    const Time due_time = runtime_.GetTime() + kPollInterval;
    co_await Sleep(runtime_, kPollInterval);
    const Time now = runtime_.GetTime();
    std::erase_if(loop_lags_, [&](const auto& lag) {
      return lag.first <= now - due_time || lag.second < now - kLagLifetime;
    });
    loop_lags_.emplace_back(now - due_time, now);
  }
}

double StandbyMonitor::GetSlowdown() const {
  return runtime_.GetTime() < slowdown_expiry_time_ ? slowdown_ : 1;
}

void StandbyMonitor::MeasureSlowdown() {
  if (runtime_.GetTime() < slowdown_expiry_time_) return;
  slowdown_ = options_.measure_cpu_slowdown();
  slowdown_expiry_time_ = runtime_.GetTime() + kLagLifetime;
}

Duration StandbyMonitor::StaggerTimeout(Duration timeout) const {
  return timeout + timeout * options_.process.id / 4;
}

Duration StandbyMonitor::GetSilenceTimeout(int timeout_count) const {
  const Duration lag = loop_lags_.empty() ? Duration::zero() : loop_lags_.front().first;
  // The lag of an idle machine is within the timeout.
  const Duration allowance = std::clamp(kLagFactor * lag - options_.takeover_timeout / 2,
                                        Duration::zero(), kMaxLagAllowance);
  return StaggerTimeout(options_.takeover_timeout + allowance) +
         (timeout_count - 1) * options_.takeover_timeout;
}

Duration StandbyMonitor::GetSaturatedSilenceTimeout() const {
  const Duration allowance =
      ScaleDuration(options_.takeover_timeout, GetSlowdown() - kToleratedSlowdown);
  return StaggerTimeout(options_.takeover_timeout + std::min(allowance, kMaxLagAllowance));
}

Task<> StandbyMonitor::FollowUntilFailure(int timeout_count, std::function<void()> on_answer) {
  const ControlState& state = replica_.state();
  const Duration stall_timeout =
      StaggerTimeout(std::max(kControlStallTimeout, options_.takeover_timeout));
  // Only calls count, each up to its timeout, so that a pause of this process is no failure.
  Duration silence_duration{};
  Duration stall_duration{};
  for (Duration elapsed_time{};;) {
    std::vector<std::string> peers = client_.GetCoordinators();
    std::erase(peers, options_.process.coordinator_addresses[options_.process.id]);
    Duration call_timeout = GetSilenceTimeout(1);
    // On saturated cores, one longer call follows. It fails at once if the process has ended.
    const bool is_last_call = silence_duration >= GetSilenceTimeout(timeout_count);
    if (is_last_call) {
      // A silent peer holds every call for longer.
      if (elapsed_time < options_.takeover_timeout / 2) break;
      MeasureSlowdown();
      call_timeout = GetSaturatedSilenceTimeout() - silence_duration;
      if (call_timeout <= Duration::zero() || peers.empty()) break;
      peers.resize(1);
    }
    const double slowdown = GetSlowdown();
    const Duration call_stall_timeout =
        std::min(ScaleDuration(kCallStallTimeout, slowdown), kMaxCallStallTimeout);
    const CallTimeouts timeouts = {.hedge = options_.takeover_timeout / 2,
                                   .call = call_timeout,
                                   .stall = std::max(call_stall_timeout, 2 * call_timeout)};
    const Time start_time = runtime_.GetTime();
    const uint64_t start_index = state.cluster.index();
    const Status status = co_await replica_.FollowLog(std::move(peers), timeouts, kPollInterval);
    if (status.IsCancelled()) replica_.DiscardState();
    const bool is_answered = status.ok() || status.IsCancelled();
    // This also lets MeasureLoopLag see a pause that has just ended.
    if (!is_answered) co_await Sleep(runtime_, kMinRetryDelay);
    elapsed_time = runtime_.GetTime() - start_time;
    if (is_answered) {
      on_answer();
      silence_duration = {};
      timeout_count = 1;
    } else if (elapsed_time < timeouts.stall) {
      silence_duration += std::min(elapsed_time, call_timeout);
      if (is_last_call) break;
      continue;
    } else if (is_last_call) {
      silence_duration = {};
    }
    const bool has_progress =
        state.cluster.index() != start_index ||
        (is_answered && (state.cluster.is_halted() || replica_.IsReceivingSnapshot()));
    // This is the CPU time that the standby would have had.
    stall_duration =
        has_progress ? Duration::zero()
                     : stall_duration +
                           ScaleDuration(std::min(elapsed_time, call_stall_timeout), 1 / slowdown);
    if (stall_duration >= stall_timeout) {
      spdlog::warn("the active coordinator has appended no entry for {} s",
                   stall_duration / std::chrono::seconds(1));
      co_return;
    }
    if (stall_duration >= kCallStallTimeout) MeasureSlowdown();
  }
  spdlog::info("no active coordinator has answered for {} ms",
               silence_duration / std::chrono::milliseconds(1));
}

}  // namespace buftree
