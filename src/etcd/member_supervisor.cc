#include "etcd/member_supervisor.h"

#include <sys/wait.h>

#include <algorithm>
#include <atomic>
#include <condition_variable>
#include <mutex>
#include <random>
#include <set>
#include <span>
#include <thread>

#include <grpcpp/grpcpp.h>
#include <spdlog/spdlog.h>

#include "etcd/cluster_identity.h"
#include "etcd/etcd.pb.h"
#include "etcd/etcd_methods.h"
#include "etcd/member_audit.h"
#include "etcd/member_directory.h"
#include "etcd/membership.h"
#include "etcd/start_rule.h"
#include "etcd/supervisor.grpc.pb.h"

namespace buftree {
namespace {

using Clock = std::chrono::steady_clock;
using supervisor::v2::GetEntryFingerprintRequest;
using supervisor::v2::GetMemberStateRequest;
using supervisor::v2::GetMemberStateResponse;
using supervisor::v2::ReadRetainedLogRequest;
using supervisor::v2::ReadRetainedLogResponse;

constexpr Duration kPollInterval = std::chrono::milliseconds(25);
constexpr Duration kMaxRetryDelay = std::chrono::milliseconds(500);
constexpr Duration kWarningInterval = std::chrono::seconds(5);
constexpr Duration kLeaderPollInterval = std::chrono::milliseconds(500);
constexpr Duration kAuditInterval = std::chrono::seconds(5);
constexpr Duration kAuditRetryDelay = std::chrono::milliseconds(50);
constexpr Duration kCommonIndexInterval = std::chrono::minutes(1);
constexpr Duration kIdentityRetryDelay = std::chrono::milliseconds(100);
// A member that has not named a leader for this long is not reported as a voter.
constexpr Duration kVoterTimeout = std::chrono::seconds(2);
// How long etcd may answer no audit while the cluster commits.
constexpr Duration kStallTimeout = std::chrono::seconds(20);
// This many crashes or stalls, without a run of kStableRunTime between them, mean a faulty
// directory.
constexpr int kMaxFailureCount = 2;
constexpr Duration kStableRunTime = std::chrono::minutes(2);

// Several elections.
constexpr Duration kNoLeaderTimeout = std::chrono::seconds(5);
// With one more entry of at most 2 MiB, a response stays below kMaxGrpcResponseBytes.
constexpr size_t kRetainedLogPageBytes = 2 * kMiB;

enum class StartMode : uint8_t { kOwnDirectory, kSoleSurvivor, kRebuild };

enum class ExitKind : uint8_t { kRunning, kKilled, kCrashed };

// Does not reap the child. The Go runtime turns panics and memory faults into exit codes, so an end
// by a signal says nothing about the directory.
ExitKind GetExitKind(const ProcessHandle& child) {
  siginfo_t info{};
  if (waitid(P_PID, child.pid(), &info, WEXITED | WNOHANG | WNOWAIT) != 0) return ExitKind::kKilled;
  if (info.si_pid == 0) return ExitKind::kRunning;
  return info.si_code == CLD_EXITED ? ExitKind::kCrashed : ExitKind::kKilled;
}

uint64_t GenerateNonzeroId() {
  std::random_device device;
  return std::uniform_int_distribution<uint64_t>(1)(device);
}

Status PrepareSoleSurvivor(const MemberDirectory& directory) {
  ARROW_RETURN_NOT_OK(CommitWholeLog(directory.GetEtcdPath()));
  return directory.SetSoleSurvivor(true);
}

Status MakeForeignDirectoryError(const MemberOptions& options) {
  return Status::Invalid(
      options.data_directory.string(),
      " belongs to another cluster than the other coordinators' directories, and was left "
      "unchanged. Correct --dir or the mount of whichever is wrong. To replace this directory, "
      "move it aside");
}

Status MakeLaterDirectoryError(const MemberOptions& options) {
  return Status::IOError(
      options.data_directory.string(),
      " belongs to a copy of this cluster, or the directories of both other coordinators are old. "
      "All were left unchanged. Correct --dir or the mounts. To keep the other two, move this "
      "directory aside; to keep this one, start it once with --etcd-sole-survivor");
}

bool IsForeignToRunningMembers(std::span<const MemberState> states, size_t id) {
  return CountConflicts(states, id) > 0 || IsAheadOfAllOthers(states, id);
}

// An operator's statement must not let etcd join the running members of another cluster.
Status CheckRunningMembers(const MemberOptions& options, const MemberDirectory& directory) {
  SupervisorClient supervisors(options.coordinator_addresses, {}, options.credentials);
  ARROW_ASSIGN_OR_RAISE(const auto states,
                        supervisors.CompareWithRunningMembers(options.id, directory));
  return IsForeignToRunningMembers(states, options.id) ? MakeForeignDirectoryError(options)
                                                       : Status::OK();
}

std::shared_ptr<grpc::ServerCredentials> MakeServerCredentials(
    const std::optional<HostCredentials>& credentials) {
  if (!credentials) return grpc::InsecureServerCredentials();
  grpc::SslServerCredentialsOptions options(
      GRPC_SSL_REQUEST_AND_REQUIRE_CLIENT_CERTIFICATE_AND_VERIFY);
  options.pem_root_certs = credentials->authorities;
  options.pem_key_cert_pairs = {
      {credentials->key_pair.private_key, credentials->key_pair.certificate}};
  return grpc::SslServerCredentials(options);
}

class EtcdSupervisor final : public MemberSupervisor, supervisor::v2::Supervisor::Service {
 public:
  EtcdSupervisor(MemberOptions options, MemberDirectory directory, ClusterIdentity identity,
                 EtcdRecovery recovery, RefusalHandler handle_refusal)
      : options_(std::move(options)),
        directory_(std::move(directory)),
        handle_refusal_(std::move(handle_refusal)),
        cluster_token_(PathExists(directory_.GetEtcdPath() / "member/wal")
                           ? directory_.ReadClusterToken()
                           : GenerateNonzeroId()),
        identity_(identity),
        recovery_(recovery),
        supervisors_(options_.coordinator_addresses, stop_.get_token(), options_.credentials),
        auditor_(options_, stop_.get_token()),
        own_member_({GetEtcdEndpoints(options_.coordinator_addresses)[options_.id]},
                    stop_.get_token(), options_.credentials) {
    if (options_.coordinator_addresses.size() > 1)
      rejoin_client_.emplace(options_, stop_.get_token());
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
    // By default the keepalive pings of a client that waits for a slow read close the connection.
    builder.AddChannelArgument(GRPC_ARG_HTTP2_MIN_RECV_PING_INTERVAL_WITHOUT_DATA_MS, 5000);
    builder.AddListeningPort(address, MakeServerCredentials(options_.credentials));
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

  bool IsVoter() const override { return is_verified_ && has_leader_ && IsLeaderPollRecent(); }
  bool NeedsRebuild() const override { return IsFailing() || directory_.IsMarkedForRebuild(); }
  int GetDamageCount() const override { return damage_count_; }
  bool IsLeader() const override { return is_voter_running_ && is_leader_ && IsLeaderPollRecent(); }

 private:
  grpc::Status GetMemberState(grpc::ServerContext* /*context*/,
                              const GetMemberStateRequest* request,
                              GetMemberStateResponse* response) override {
    // It is read first: the log is final only if etcd had ended before.
    const bool is_stopped = etcd_pid_ == 0 && !is_voter_running_;
    // It is read before the position, which it thus never exceeds.
    const CommittedLogSummary log = request->includes_position()
                                        ? SummarizeCommittedLog(directory_.GetEtcdPath())
                                        : CommittedLogSummary{};
    const Result<RaftPosition> position =
        request->includes_position() ? directory_.ReadPosition() : RaftPosition{};
    // A running etcd may delete a file during the read.
    if (!position.ok() && etcd_pid_ != 0) return {grpc::INTERNAL, position.status().message()};
    if (position.ValueOr(RaftPosition{}) != RaftPosition{}) {
      response->mutable_last_request()->set_index(log.last_request.index);
      response->mutable_last_request()->set_hash(log.last_request.hash);
      response->set_common_index(log.common_index);
      response->set_control_cluster_id(log.control_cluster_id);
    }
    response->set_id(options_.id);
    response->set_term(position.ValueOr(RaftPosition{}).term);
    response->set_index(position.ValueOr(RaftPosition{}).index);
    response->set_is_running(is_voter_running_);
    response->set_is_failing(IsFailing());
    response->set_is_verified(is_verified_);
    response->set_needs_tls_peer_url(NeedsTlsPeerUrl());
    if (request->includes_position() && is_stopped) {
      const RaftPosition retained_position = directory_.ReadRetainedPosition();
      response->set_retained_term(retained_position.term);
      response->set_retained_index(retained_position.index);
    }
    response->set_cluster_token(cluster_token_);
    response->set_stop_id(stop_id_);
    const std::scoped_lock lock(mutex_);
    response->mutable_observed_stop_ids()->Assign(observed_stop_ids_.begin(),
                                                  observed_stop_ids_.end());
    response->mutable_identity()->set_id(identity_.id);
    response->mutable_identity()->set_is_in_every_directory(identity_.is_in_every_directory);
    return grpc::Status::OK;
  }

  grpc::Status GetEntryFingerprint(grpc::ServerContext* /*context*/,
                                   const GetEntryFingerprintRequest* request,
                                   supervisor::v2::EntryFingerprint* response) override {
    const EntryFingerprint entry = ReadEntryFingerprint(directory_.GetEtcdPath(), request->index());
    response->set_index(entry.index);
    response->set_hash(entry.hash);
    return grpc::Status::OK;
  }

  grpc::Status ReadRetainedLog(grpc::ServerContext* /*context*/,
                               const ReadRetainedLogRequest* request,
                               ReadRetainedLogResponse* response) override {
    const auto entries =
        ReadRaftEntries(directory_.GetEtcdPath(), request->first_index(), kRetainedLogPageBytes);
    if (!entries.ok()) return {grpc::INTERNAL, entries.status().message()};
    for (const RaftEntry& entry : *entries) {
      ReadRetainedLogResponse::Entry& message = *response->add_entries();
      message.set_term(entry.position.term);
      message.set_index(entry.position.index);
      message.set_data(entry.data);
    }
    return grpc::Status::OK;
  }

  // A hung disk can block `thread_`, which then updates neither `has_leader_` nor `is_leader_`.
  bool IsLeaderPollRecent() const {
    return Clock::now() - last_leader_time_.load() < kStallTimeout;
  }

  bool IsFailing() const { return failure_count_ >= kMaxFailureCount; }

  // A sole member has no peer that uses its URL.
  bool NeedsTlsPeerUrl() const {
    return options_.credentials && rejoin_client_ && !directory_.HasTlsPeerUrl();
  }

  // Returns whether all members are verified, and this is the first that has yet to turn on TLS.
  bool IsNextToTurnOnTls() {
    if (!NeedsTlsPeerUrl()) return false;
    const auto states = supervisors_.CollectStates(/*includes_position=*/false);
    return states.ok() && std::ranges::all_of(*states, &MemberState::is_verified) &&
           std::ranges::none_of(std::span(*states).first(options_.id),
                                &MemberState::needs_tls_peer_url);
  }

  void SuperviseMember() {
    Duration retry_delay = kPollInterval;
    while (!stop_.stop_requested()) {
      const Clock::time_point start_time = Clock::now();
      const Status reason = RunMember();
      is_voter_running_ = false;
      if (!refusal_.ok()) return handle_refusal_(refusal_);
      ReportDelay(reason);
      const bool has_run_long = Clock::now() - start_time > kWarningInterval;
      retry_delay = has_run_long ? kPollInterval : std::min(retry_delay * 5 / 4, kMaxRetryDelay);
      SleepFor(retry_delay);
    }
  }

  // Returns why etcd could not start, or after it has ended.
  Status RunMember() {
    const EtcdRecovery recovery = std::exchange(recovery_, EtcdRecovery::kNone);
    if (recovery != EtcdRecovery::kNone || !rejoin_client_) {
      return RunOnOwnDirectory(/*forces_new_cluster=*/recovery == EtcdRecovery::kSoleSurvivor);
    }
    ARROW_ASSIGN_OR_RAISE(StartMode mode, ChooseStartMode());
    if (mode == StartMode::kOwnDirectory) {
      // Only a decision made after this announcement counts. The first one avoids an announcement
      // that would needlessly hold back another member.
      is_voter_running_ = true;
      ARROW_ASSIGN_OR_RAISE(mode, ChooseStartMode());
    }
    if (mode != StartMode::kRebuild) {
      return RunOnOwnDirectory(/*forces_new_cluster=*/mode == StartMode::kSoleSurvivor);
    }
    is_voter_running_ = false;
    return RunAsLearner();
  }

  // Returns an error if the member must wait.
  Result<StartMode> ChooseStartMode() {
    Result<std::vector<MemberState>> states = ObserveStates();
    if (!states.ok() || IsProbeUseful(*states)) {
      const auto verdicts = auditor_.AuditMembers(/*always_reads_log=*/true);
      if (verdicts.ok()) return ChooseStartModeWithQuorum(*verdicts);
      states = ObserveStates();
    }
    if (states.status().IsInvalid()) return states.status();
    if (!states.ok()) {
      return Status::IOError(
          "there is no quorum, and any member may have the latest log. Start every "
          "coordinator, with an empty directory if its own is lost. Now ",
          states.status().message());
    }
    return ChooseStartModeWithoutQuorum(*states);
  }

  // Reports the directory of another cluster as an empty one. Returns Invalid if this member must
  // not run without a quorum because of such a directory.
  Result<std::vector<MemberState>> CollectOwnClusterStates() {
    ARROW_ASSIGN_OR_RAISE(std::vector<MemberState> states, supervisors_.CollectStates());
    ARROW_RETURN_NOT_OK(supervisors_.CompareLogs(states, options_.id, directory_.GetEtcdPath()));
    ARROW_ASSIGN_OR_RAISE(const std::optional<size_t> foreign_id, FindForeignMember(states));
    if (!foreign_id) return states;
    if (foreign_id == options_.id) return MakeForeignDirectoryError(options_);
    MemberState& foreign = states[*foreign_id];
    if (foreign.is_running) {
      return Status::Invalid("coordinator ", *foreign_id, " runs etcd of another cluster");
    }
    foreign.position = foreign.retained_position = {};
    foreign.log = {};
    foreign.cluster_token = states[(*foreign_id + 1) % states.size()].cluster_token;
    return states;
  }

  // REQUIRES: etcd is not running.
  Result<std::vector<MemberState>> ObserveStates() {
    ARROW_ASSIGN_OR_RAISE(std::vector<MemberState> states, CollectOwnClusterStates());
    const std::scoped_lock lock(mutex_);
    observed_stop_ids_.clear();
    for (const MemberState& state : states) observed_stop_ids_.push_back(state.stop_id);
    return states;
  }

  Result<StartMode> ChooseStartModeWithoutQuorum(std::span<const MemberState> states) {
    if (IsAheadOfAllOthers(states, options_.id))
      return refusal_ = MakeLaterDirectoryError(options_);
    for (size_t id = 0; id < states.size(); ++id) {
      if (IsAheadOfAllOthers(states, id)) {
        return Status::IOError("the directory of coordinator ", id,
                               " belongs to a copy of this cluster, or both others are old");
      }
    }
    if (const auto id = FindLogForSoleSurvivor(states, options_.id, directory_.IsSoleSurvivor())) {
      spdlog::warn("the other etcd members are damaged or lost; this one becomes the only voter");
      if (*id != options_.id) {
        ARROW_RETURN_NOT_OK(supervisors_.CopyRetainedLog(*id, states[*id].retained_position,
                                                         directory_.GetEtcdPath()));
      }
      ARROW_RETURN_NOT_OK(PrepareSoleSurvivor(directory_));
      return StartMode::kSoleSurvivor;
    }
    const auto survivor_id = FindSurvivorOfSharedFailure(states, options_.id);
    if (survivor_id && !directory_.IsMarkedForRebuild() &&
        CanExtendLog(states[*survivor_id].position)) {
      ARROW_RETURN_NOT_OK(directory_.MarkAsDamaged());
    }
    if (!MayStartWithoutQuorum(states)) {
      return Status::IOError("waiting for the other members to form a quorum");
    }
    for (size_t id = 0; id < states.size(); ++id) {
      if (HasOutlivedMember(states, id, options_.id)) {
        return Status::IOError("waiting for the member of coordinator ", id, " to restart");
      }
    }
    if (states[options_.id].position == RaftPosition{}) {
      cluster_token_ = ChooseClusterToken(states);
      ARROW_RETURN_NOT_OK(directory_.WriteClusterToken(cluster_token_));
    }
    return StartMode::kOwnDirectory;
  }

  // Returns whether this member's log has no gap after `position`.
  bool CanExtendLog(RaftPosition position) const {
    const auto entries = ReadRaftEntries(directory_.GetEtcdPath(), position.index, 0);
    return entries.ok() && (entries->empty() || entries->front().position.index == position.index);
  }

  bool MayStartWithoutQuorum(std::span<const MemberState> states) const {
    return !directory_.IsMarkedForRebuild() && MayStartOnOwnDirectory(states, options_.id);
  }

  // Avoids the probe's timeout in a cold start. Fewer members than a majority have a quorum only
  // after kSoleSurvivor, and this one is then no member.
  bool IsProbeUseful(std::span<const MemberState> states) const {
    const size_t running_count = std::ranges::count_if(states, [&](const MemberState& state) {
      return &state != &states[options_.id] && state.is_running &&
             state.position.term > kBootstrapTerm;
    });
    return running_count > states.size() / 2 ||
           (running_count > 0 && !MayStartWithoutQuorum(states));
  }

  // REQUIRES: the audit that gave `verdicts` began after this member stopped.
  Result<StartMode> ChooseStartModeWithQuorum(const std::vector<AuditDecision>& verdicts) {
    ARROW_ASSIGN_OR_RAISE(const std::set<uint32_t> voter_ids, rejoin_client_->ListVoters());
    // Any voter may become the leader, and replace this member's database with its own.
    for (const uint32_t id : voter_ids) {
      if (id != options_.id && !IsValidSource(verdicts[id])) {
        return Status::IOError("the member of coordinator ", id, " has not passed the audit");
      }
    }
    const RaftPosition position = directory_.ReadPosition().ValueOr(RaftPosition{});
    ARROW_ASSIGN_OR_RAISE(auto states,
                          supervisors_.CompareWithRunningMembers(options_.id, directory_));
    ARROW_ASSIGN_OR_RAISE(const ClusterIdentity identity, rejoin_client_->ReadIdentity());
    // Only a supervisor creates the identity, so one runs beside each voter.
    if (identity.id != 0 && std::ranges::none_of(voter_ids, [&](uint32_t id) {
          return id != options_.id && states[id].is_running;
        })) {
      return Status::IOError("no other coordinator has answered, so the logs were not compared");
    }
    // A directory records only an id that its cluster has committed.
    if ((identity_.id != 0 && identity.id == 0) || IsForeignToRunningMembers(states, options_.id) ||
        AreOfDifferentClusters({.position = position, .identity = identity_},
                               {.identity = identity})) {
      // Not Invalid, whose exit code stops restarts: the others may be the ones that are wrong.
      return refusal_ = Status::IOError(MakeForeignDirectoryError(options_).message());
    }
    if (position == RaftPosition{} || IsFailing() || !voter_ids.contains(options_.id)) {
      ARROW_RETURN_NOT_OK(SaveIdentity(identity));
      return StartMode::kRebuild;
    }
    if (NeedsTlsPeerUrl()) {
      ARROW_RETURN_NOT_OK(rejoin_client_->SetTlsPeerUrl());
      ARROW_RETURN_NOT_OK(directory_.SetTlsPeerUrl(true));
    }
    return StartMode::kOwnDirectory;
  }

  Status RunOnOwnDirectory(bool forces_new_cluster) {
    SpawnOptions command = MakeEtcdCommand(options_, directory_.GetEtcdPath(),
                                           directory_.HasTlsPeerUrl(), cluster_token_);
    if (forces_new_cluster) command.arguments.emplace_back("--force-new-cluster");
    spdlog::info("starting etcd on its own directory");
    if (NeedsTlsPeerUrl()) spdlog::warn("etcd's peer port has no TLS until all coordinators run");
    is_voter_running_ = true;
    is_forcing_new_cluster_ = forces_new_cluster;
    return RunEtcd(command);
  }

  // REQUIRES: the others have passed an audit since this member stopped.
  Status RunAsLearner() {
    spdlog::info("rebuilding etcd's directory as a learner");
    // The directory is marked first: once a removal is in any log, it can no longer vote.
    ARROW_RETURN_NOT_OK(directory_.BeginRebuild());
    const bool uses_tls = options_.credentials.has_value();
    ARROW_RETURN_NOT_OK(directory_.SetTlsPeerUrl(uses_tls));
    ARROW_ASSIGN_OR_RAISE(const PeerUrls members, rejoin_client_->ReplaceWithLearner());
    return RunEtcd(
        MakeEtcdCommand(options_, directory_.GetEtcdPath(), uses_tls, cluster_token_, members));
  }

  Status RunEtcd(const SpawnOptions& command) {
    ARROW_ASSIGN_OR_RAISE(const ProcessHandle etcd, ProcessHandle::Spawn(command));
    etcd_pid_ = etcd.pid();
    const Clock::time_point start_time = Clock::now();
    next_audit_time_ = last_leader_time_ = start_time;
    stall_start_time_.reset();
    next_identity_time_ = next_common_index_time_ = start_time;
    is_identity_current_ = false;
    Status reason;
    while (reason.ok() && !stop_.stop_requested()) {
      SleepFor(kPollInterval);
      if (is_verified_ && Clock::now() - start_time > kStableRunTime) failure_count_ = 0;
      reason = CheckEtcd(etcd);
    }
    is_verified_ = false;
    // A graceful shutdown would wait for seconds on peers that are stopping too.
    etcd.Kill();
    stop_id_ = GenerateNonzeroId();
    etcd_pid_ = 0;
    if (!reason.ok()) spdlog::warn("etcd process {} ended: {}", etcd.pid(), reason.message());
    return Status::OK();
  }

  // Returns why `etcd` has ended or must end, if so.
  Status CheckEtcd(const ProcessHandle& etcd) {
    const ExitKind exit_kind = GetExitKind(etcd);
    if (exit_kind == ExitKind::kKilled) return Status::IOError("it received a signal");
    if (exit_kind == ExitKind::kCrashed) return CountFailure("it exited");
    if (!is_voter_running_) {
      ReportDelay(FinishRebuild());
      return Status::OK();
    }
    if (const uint64_t inode = directory_.GetDatabaseInode();
        std::exchange(database_inode_, inode) != inode) {
      // The sender of the snapshot may have been damaged since its last audit.
      is_verified_ = false;
      next_audit_time_ = Clock::now();
    }
    ARROW_RETURN_NOT_OK(PollLeadership());
    if (Clock::now() >= next_audit_time_) {
      ARROW_RETURN_NOT_OK(AuditOwnMember());
      next_audit_time_ = Clock::now() + (is_verified_ ? kAuditInterval : kAuditRetryDelay);
    }
    if (is_verified_ && Clock::now() >= next_identity_time_) {
      const Status status = RecordIdentity();
      if (status.IsInvalid()) return refusal_ = status;
      next_identity_time_ =
          status.ok() ? Clock::time_point::max() : Clock::now() + kIdentityRetryDelay;
    }
    return IsNextToTurnOnTls() ? Status::Cancelled("it restarts to turn on TLS for its peers")
                               : Status::OK();
  }

  Status SaveIdentity(ClusterIdentity identity) {
    if (identity.id == 0) return Status::OK();
    ARROW_RETURN_NOT_OK(directory_.WriteIdentity(identity));
    const std::scoped_lock lock(mutex_);
    identity_ = identity;
    return Status::OK();
  }

  // Copies the identity from etcd to the directory. Succeeds once every directory has it, and
  // returns Invalid if the directory is another coordinator's. REQUIRES: the member is verified.
  Status RecordIdentity() {
    if (!is_identity_current_) {
      ARROW_RETURN_NOT_OK(CheckOwnRaftId(own_member_, options_));
      ARROW_ASSIGN_OR_RAISE(const ClusterIdentity stored,
                            CreateClusterIdentity(own_member_, GenerateNonzeroId()));
      ARROW_RETURN_NOT_OK(SaveIdentity(stored));
      is_identity_current_ = true;
    }
    if (identity_.is_in_every_directory) return Status::OK();
    ARROW_ASSIGN_OR_RAISE(const auto states,
                          supervisors_.CollectStates(/*includes_position=*/false));
    for (const MemberState& state : states) {
      if (state.identity.id != identity_.id)
        return Status::IOError("a directory lacks the identity");
    }
    const ClusterIdentity identity{.id = identity_.id, .is_in_every_directory = true};
    ARROW_RETURN_NOT_OK(UpdateClusterIdentity(own_member_, identity));
    return SaveIdentity(identity);
  }

  Status CountFailure(const std::string& reason) {
    if (!IsFailing() && ++failure_count_ == kMaxFailureCount) ++damage_count_;
    return Status::IOError(reason);
  }

  // Returns an error if etcd must stop.
  Status AuditOwnMember() {
    const auto verdicts = auditor_.AuditMembers(/*always_reads_log=*/!is_verified_);
    if (verdicts.ok() && (*verdicts)[options_.id] == AuditDecision::kNoAnswer) {
      if (!stall_start_time_) stall_start_time_ = Clock::now();
      if (Clock::now() - *stall_start_time_ < kStallTimeout) return Status::OK();
      return CountFailure("it answers no request although the cluster commits");
    }
    stall_start_time_.reset();
    if (!verdicts.ok()) return Status::OK();
    const AuditDecision decision = (*verdicts)[options_.id];
    if (decision == AuditDecision::kDamaged || IsDamageShared(*verdicts, options_.id)) {
      failure_count_ = kMaxFailureCount;
      ++damage_count_;
      ARROW_RETURN_NOT_OK(directory_.MarkAsDamaged());
      return MakeCorruption("its data is damaged or has diverged, and will be rebuilt");
    }
    if (rejoin_client_ && AreAllVerified(*verdicts) && Clock::now() >= next_common_index_time_ &&
        auditor_.RecordCommonIndex().ok()) {
      next_common_index_time_ = Clock::now() + kCommonIndexInterval;
    }
    if (decision == AuditDecision::kUnreadable) {
      is_verified_ = false;
      ReportDelay(MakeCorruption("the control log is damaged in every member that answers"));
    } else if (decision == AuditDecision::kVerified && !is_verified_) {
      failure_count_ = std::min<int>(failure_count_, kMaxFailureCount - 1);
      ReportDelay(directory_.RemovePreviousFiles());
      last_leader_time_ = Clock::now();
      has_leader_ = true;
      is_verified_ = true;
      spdlog::info("etcd has caught up and is verified");
    }
    if (directory_.IsSoleSurvivor() && supervisors_.CheckAllVote().ok()) {
      ReportDelay(directory_.SetSoleSurvivor(false));
    }
    return Status::OK();
  }

  // Returns an error if etcd must stop.
  Status PollLeadership() {
    if (Clock::now() < next_leader_poll_time_) return Status::OK();
    const auto status = own_member_.Call<etcd::StatusResponse>(
        etcd::kStatusMethod, etcd::Empty(), {kLeaderPollInterval, /*is_hedged=*/false});
    is_leader_ = status.ok() && status->leader_id() == status->header().member_id();
    next_leader_poll_time_ = Clock::now() + kLeaderPollInterval;
    if (status.ok() && status->leader_id() != 0) {
      last_leader_time_ = Clock::now();
      has_leader_ = true;
      is_forcing_new_cluster_ = false;
      return Status::OK();
    }
    if (Clock::now() - last_leader_time_.load() > kVoterTimeout) has_leader_ = false;
    return is_forcing_new_cluster_ || !rejoin_client_ ? Status::OK() : CheckWithoutLeader();
  }

  // Returns an error if a quorum can form only after etcd has stopped, or should not form.
  Status CheckWithoutLeader() {
    const auto states = CollectOwnClusterStates();
    if (states.status().IsInvalid()) return states.status();
    if (!states.ok()) return Status::OK();
    const bool has_timed_out = Clock::now() - last_leader_time_.load() > kNoLeaderTimeout;
    if (has_timed_out &&
        FindLogForSoleSurvivor(*states, options_.id, directory_.IsSoleSurvivor())) {
      return Status::Cancelled("it restarts as the only voter");
    }
    if (!has_timed_out && std::ranges::count_if(*states, &MemberState::is_running) > 1) {
      return Status::OK();
    }
    for (size_t id = 0; id < states->size(); ++id) {
      if (!(*states)[id].is_running && MayStartOnOwnDirectory(*states, id) &&
          HasOutlivedMember(*states, options_.id, id)) {
        return Status::Cancelled("it has no quorum, and restarts with the member of coordinator ",
                                 id);
      }
    }
    return Status::OK();
  }

  Status FinishRebuild() {
    // The learner itself may answer no client until seconds after it has caught up.
    ARROW_ASSIGN_OR_RAISE(const RaftPosition position, ReadRaftPosition(directory_.GetEtcdPath()));
    ARROW_RETURN_NOT_OK(rejoin_client_->PromoteLearner(position));
    ARROW_RETURN_NOT_OK(directory_.EndRebuild());
    failure_count_ = 0;
    is_voter_running_ = true;
    spdlog::info("etcd is promoted to a voter");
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
  const RefusalHandler handle_refusal_;
  std::atomic<uint64_t> cluster_token_;
  std::stop_source stop_;
  std::atomic<bool> is_voter_running_ = false;
  std::atomic<bool> is_verified_ = false;
  std::atomic<int> failure_count_ = 0;
  std::atomic<int> damage_count_ = 0;
  std::atomic<bool> is_leader_ = false;
  std::atomic<bool> has_leader_ = false;
  std::atomic<Clock::time_point> last_leader_time_;
  std::atomic<int> etcd_pid_ = 0;
  std::atomic<uint64_t> stop_id_ = GenerateNonzeroId();
  std::mutex mutex_;
  // Guarded by `mutex_`.
  std::vector<uint64_t> observed_stop_ids_;
  // As in the directory. Only `thread_` changes it, and holds `mutex_` to do so.
  ClusterIdentity identity_;

  // Used by `thread_` only.
  EtcdRecovery recovery_;
  SupervisorClient supervisors_;
  MemberAuditor auditor_;
  HedgedClient own_member_;
  Status refusal_;
  // Whether `identity_` has been read from etcd since its start.
  bool is_identity_current_ = false;
  Clock::time_point next_identity_time_;
  Clock::time_point next_common_index_time_;
  Clock::time_point next_audit_time_;
  std::optional<Clock::time_point> stall_start_time_;
  Clock::time_point next_leader_poll_time_;
  // From a start with --force-new-cluster until etcd has a leader.
  bool is_forcing_new_cluster_ = false;
  uint64_t database_inode_ = 0;
  std::optional<RejoinClient> rejoin_client_;
  Clock::time_point last_report_time_ = Clock::now();

  std::unique_ptr<grpc::Server> server_;
  std::thread thread_;
};

}  // namespace

Result<std::unique_ptr<MemberSupervisor>> MemberSupervisor::Start(MemberOptions options,
                                                                  EtcdRecovery recovery,
                                                                  RefusalHandler handle_refusal) {
  ARROW_ASSIGN_OR_RAISE(MemberDirectory directory,
                        MemberDirectory::Open(options.data_directory, options.id));
  ARROW_ASSIGN_OR_RAISE(const ClusterIdentity identity, directory.ReadIdentity());
  if (!PathExists(directory.GetEtcdPath())) {
    ARROW_RETURN_NOT_OK(directory.SetTlsPeerUrl(options.credentials.has_value()));
  } else if (directory.HasTlsPeerUrl() && !options.credentials) {
    return Status::Invalid("the etcd member in ", options.data_directory.string(),
                           " uses TLS, which cannot be turned off; give --credentials");
  }
  if (recovery != EtcdRecovery::kNone) {
    ARROW_ASSIGN_OR_RAISE(const RaftPosition position, directory.ReadPosition());
    if (position.term <= kBootstrapTerm) {
      return Status::Invalid("cannot recover etcd from ", options.data_directory.string(),
                             ": it holds no complete log");
    }
    ARROW_RETURN_NOT_OK(CheckRunningMembers(options, directory));
  }
  if (recovery == EtcdRecovery::kSoleSurvivor) {
    ARROW_RETURN_NOT_OK(PrepareSoleSurvivor(directory));
  }
  auto supervisor = std::make_unique<EtcdSupervisor>(std::move(options), std::move(directory),
                                                     identity, recovery, std::move(handle_refusal));
  ARROW_RETURN_NOT_OK(supervisor->StartThreads());
  return std::unique_ptr<MemberSupervisor>(std::move(supervisor));
}

}  // namespace buftree
