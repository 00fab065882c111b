#include "etcd/member_supervisor.h"

#include <algorithm>
#include <atomic>
#include <condition_variable>
#include <mutex>
#include <thread>

#include <grpcpp/grpcpp.h>
#include <spdlog/spdlog.h>

#include "etcd/hedged_client.h"
#include "etcd/member_directory.h"
#include "etcd/membership.h"
#include "etcd/start_rule.h"
#include "etcd/supervisor.grpc.pb.h"

namespace buftree {
namespace {

using Clock = std::chrono::steady_clock;
using supervisor::v1::GetMemberStateRequest;
using supervisor::v1::GetMemberStateResponse;

constexpr char kGetMemberStateMethod[] = "/buftree.supervisor.v1.Supervisor/GetMemberState";
constexpr Duration kPollInterval = std::chrono::milliseconds(25);
constexpr Duration kMaxRetryDelay = std::chrono::milliseconds(500);
constexpr Duration kWarningInterval = std::chrono::seconds(5);

class EtcdSupervisor final : public MemberSupervisor, supervisor::v1::Supervisor::Service {
 public:
  EtcdSupervisor(MemberOptions options, MemberDirectory directory, EtcdRecovery recovery)
      : options_(std::move(options)), directory_(std::move(directory)), recovery_(recovery) {
    for (const HostPort& address : options_.coordinator_addresses) {
      supervisors_.push_back(std::make_unique<HedgedClient>(
          std::vector{OffsetPort(address, kSupervisorPortOffset)}, stop_.get_token()));
    }
    if (supervisors_.size() > 1) rejoin_client_.emplace(options_, stop_.get_token());
  }

  ~EtcdSupervisor() override {
    stop_.request_stop();
    if (thread_.joinable()) thread_.join();
    if (server_) server_->Shutdown(gpr_inf_past(GPR_CLOCK_MONOTONIC));
  }

  Status StartThreads() {
    const std::string address = OffsetPort(options_.listen_address, kSupervisorPortOffset);
    grpc::ServerBuilder builder;
    builder.AddChannelArgument(GRPC_ARG_ALLOW_REUSEPORT, 0);
    builder.AddListeningPort(address, grpc::InsecureServerCredentials());
    builder.RegisterService(this);
    server_ = builder.BuildAndStart();
    if (!server_) return Status::IOError("cannot listen on ", address);
    thread_ = std::thread([this] { SuperviseMember(); });
    return Status::OK();
  }

  std::optional<int> GetEtcdPid() const override {
    const int pid = etcd_pid_;
    return pid == 0 ? std::nullopt : std::optional(pid);
  }

 private:
  grpc::Status GetMemberState(grpc::ServerContext* /*context*/,
                              const GetMemberStateRequest* /*request*/,
                              GetMemberStateResponse* response) override {
    const Result<RaftPosition> position = directory_.ReadPosition();
    if (!position.ok()) return {grpc::INTERNAL, position.status().message()};
    response->set_id(options_.id);
    response->set_term(position->term);
    response->set_index(position->index);
    response->set_is_running(is_voter_running_);
    return grpc::Status::OK;
  }

  void SuperviseMember() {
    Duration retry_delay = kPollInterval;
    while (!stop_.stop_requested()) {
      const Clock::time_point start_time = Clock::now();
      const Status reason = RunMember();
      is_voter_running_ = false;
      ReportDelay(reason);
      const bool has_run_long = Clock::now() - start_time > kWarningInterval;
      retry_delay = has_run_long ? kPollInterval : std::min(retry_delay * 5 / 4, kMaxRetryDelay);
      SleepFor(retry_delay);
    }
  }

  // Returns why etcd could not start, or after it has ended.
  Status RunMember() {
    if (const EtcdRecovery recovery = std::exchange(recovery_, EtcdRecovery::kNone);
        recovery != EtcdRecovery::kNone) {
      return RunOnOwnDirectory(/*forces_new_cluster=*/recovery == EtcdRecovery::kSoleSurvivor);
    }
    Result<std::vector<MemberState>> states = CollectStates();
    // Skips the probe's timeout where it cannot succeed.
    const bool may_have_quorum =
        !states.ok() || std::ranges::any_of(*states, [](const auto& state) {
          return state.is_running && state.position != RaftPosition{};
        });
    if (rejoin_client_ && may_have_quorum) {
      if (rejoin_client_->CommitProbe().ok()) return RunAsLearner();
      states = CollectStates();
    }
    ARROW_RETURN_NOT_OK(states.status());
    if (!MayStartOnOwnDirectory(*states, options_.id)) {
      return Status::IOError("waiting for the members with later logs to form a quorum");
    }
    if (directory_.IsRejoining()) {
      return Status::IOError("all other members have empty directories");
    }
    return RunOnOwnDirectory(/*forces_new_cluster=*/false);
  }

  Result<std::vector<MemberState>> CollectStates() {
    std::vector<MemberState> states;
    for (uint32_t id = 0; id < supervisors_.size(); ++id) {
      const auto response = supervisors_[id]->Call<GetMemberStateResponse>(
          kGetMemberStateMethod, GetMemberStateRequest(), {.is_hedged = false});
      if (!response.ok()) {
        return Status::IOError("there is no quorum, and coordinator ", id,
                               " may have the latest log; start it, with an empty directory if its "
                               "own is lost (",
                               response.status().message(), ")");
      }
      if (response->id() != id) {
        return Status::IOError("the process at the address of coordinator ", id, " has id ",
                               response->id());
      }
      states.push_back({{response->term(), response->index()}, response->is_running()});
    }
    return states;
  }

  Status RunOnOwnDirectory(bool forces_new_cluster) {
    SpawnOptions command = MakeEtcdCommand(options_, directory_.GetEtcdPath());
    if (forces_new_cluster) command.arguments.emplace_back("--force-new-cluster");
    spdlog::info("starting etcd on its own directory");
    is_voter_running_ = true;
    return RunEtcd(command);
  }

  // REQUIRES: the others have committed a probe since this member stopped.
  Status RunAsLearner() {
    spdlog::info("rejoining etcd as a learner");
    // The directory is discarded first: once a removal is in any log, it can no longer vote.
    ARROW_RETURN_NOT_OK(directory_.BeginRejoin());
    ARROW_ASSIGN_OR_RAISE(const auto member_ids, rejoin_client_->ReplaceWithLearner());
    return RunEtcd(MakeEtcdCommand(options_, directory_.GetEtcdPath(), member_ids));
  }

  Status RunEtcd(const SpawnOptions& command) {
    ARROW_ASSIGN_OR_RAISE(const ProcessHandle etcd, ProcessHandle::Spawn(command));
    etcd_pid_ = etcd.pid();
    while (!stop_.stop_requested() && !etcd.WaitForExit(kPollInterval)) {
      if (!is_voter_running_) ReportDelay(FinishRejoin());
    }
    // A graceful shutdown would wait for seconds on peers that are stopping too.
    etcd.Kill();
    etcd_pid_ = 0;
    if (!stop_.stop_requested()) spdlog::warn("etcd process {} exited", etcd.pid());
    return Status::OK();
  }

  Status FinishRejoin() {
    ARROW_RETURN_NOT_OK(rejoin_client_->PromoteLearner());
    ARROW_RETURN_NOT_OK(directory_.EndRejoin());
    is_voter_running_ = true;
    spdlog::info("etcd has caught up and is a voter");
    return Status::OK();
  }

  // Logs `reason` once it has persisted for kWarningInterval.
  void ReportDelay(const Status& reason) {
    const Clock::time_point now = Clock::now();
    if (!reason.ok() && now - last_report_time_ < kWarningInterval) return;
    if (!reason.ok()) spdlog::warn("etcd is not a voter yet: {}", reason.message());
    last_report_time_ = now;
  }

  void SleepFor(Duration delay) {
    std::mutex mutex;
    std::unique_lock lock(mutex);
    std::condition_variable_any().wait_for(lock, stop_.get_token(), delay, [] { return false; });
  }

  const MemberOptions options_;
  const MemberDirectory directory_;
  std::stop_source stop_;
  std::atomic<bool> is_voter_running_ = false;
  std::atomic<int> etcd_pid_ = 0;

  // Used by `thread_` only.
  EtcdRecovery recovery_;
  std::vector<std::unique_ptr<HedgedClient>> supervisors_;  // In id order, this one included.
  std::optional<RejoinClient> rejoin_client_;
  Clock::time_point last_report_time_ = Clock::now();

  std::unique_ptr<grpc::Server> server_;
  std::thread thread_;
};

}  // namespace

Result<std::unique_ptr<MemberSupervisor>> MemberSupervisor::Start(MemberOptions options,
                                                                  EtcdRecovery recovery) {
  ARROW_ASSIGN_OR_RAISE(MemberDirectory directory, MemberDirectory::Open(options.data_directory));
  if (recovery != EtcdRecovery::kNone) {
    ARROW_ASSIGN_OR_RAISE(const RaftPosition position, directory.ReadPosition());
    if (position == RaftPosition{}) {
      return Status::Invalid("cannot recover etcd from ", options.data_directory.string(),
                             ": it holds no complete log");
    }
  }
  auto supervisor =
      std::make_unique<EtcdSupervisor>(std::move(options), std::move(directory), recovery);
  ARROW_RETURN_NOT_OK(supervisor->StartThreads());
  return std::unique_ptr<MemberSupervisor>(std::move(supervisor));
}

}  // namespace buftree
