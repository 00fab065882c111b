#include "etcd/membership.h"

#include <algorithm>
#include <utility>

#include "etcd/etcd.pb.h"
#include "etcd/etcd_methods.h"
#include "etcd/supervisor.pb.h"

namespace buftree {
namespace {

constexpr char kGetMemberStateMethod[] = "/buftree.supervisor.v2.Supervisor/GetMemberState";
constexpr char kGetEntryFingerprintMethod[] =
    "/buftree.supervisor.v2.Supervisor/GetEntryFingerprint";
constexpr char kReadRetainedLogMethod[] = "/buftree.supervisor.v2.Supervisor/ReadRetainedLog";
constexpr char kProbeKey[] = "/buftree-supervisor/probe";
// Longer than an election.
constexpr CallOptions kProbeCall{.timeout = std::chrono::milliseconds(1500)};
constexpr CallOptions kSingleCall{.is_hedged = false};

std::vector<std::string> GetOtherEndpoints(const MemberOptions& options) {
  std::vector<std::string> endpoints = GetEtcdEndpoints(options.coordinator_addresses);
  endpoints.erase(endpoints.begin() + options.id);
  return endpoints;
}

std::optional<etcd::Member> FindMember(const auto& response, const HostPort& address) {
  for (const etcd::Member& member : response.members()) {
    for (const bool uses_tls : {false, true}) {
      if (std::ranges::contains(member.peer_urls(), GetPeerUrl(address, uses_tls))) return member;
    }
  }
  return std::nullopt;
}

// The list is local to the endpoint that answered last, so it is as recent as that answer.
Result<etcd::MemberListResponse> ListMembers(HedgedClient& client) {
  return client.Call<etcd::MemberListResponse>(etcd::kMemberListMethod, etcd::Empty(), kSingleCall);
}

Result<std::optional<etcd::Member>> ReadMember(HedgedClient& client, const MemberOptions& options) {
  ARROW_ASSIGN_OR_RAISE(const auto response, ListMembers(client));
  return FindMember(response, options.coordinator_addresses[options.id]);
}

Status ChangeMember(HedgedClient& client, const std::string& method, const etcd::Member& member) {
  etcd::MemberId request;
  request.set_id(member.id());
  return client.Call<etcd::Empty>(method, request, kSingleCall).status();
}

Status CommitProbe(HedgedClient& client) {
  etcd::PutRequest request;
  request.set_key(kProbeKey);
  return client.Call<etcd::Empty>(etcd::kPutMethod, request, kProbeCall).status();
}

}  // namespace

RejoinClient::RejoinClient(const MemberOptions& options, const std::stop_token& stop_token)
    : options_(options),
      stop_token_(stop_token),
      other_members_(GetOtherEndpoints(options), stop_token, options.credentials) {}

Result<std::set<uint32_t>> RejoinClient::ListVoters() {
  ARROW_RETURN_NOT_OK(CommitProbe(other_members_));
  ARROW_ASSIGN_OR_RAISE(const auto response, ListMembers(other_members_));
  std::set<uint32_t> ids;
  for (uint32_t id = 0; id < options_.coordinator_addresses.size(); ++id) {
    const auto member = FindMember(response, options_.coordinator_addresses[id]);
    if (member && !member->is_learner()) ids.insert(id);
  }
  return ids;
}

Status RejoinClient::SetTlsPeerUrl() {
  ARROW_ASSIGN_OR_RAISE(const auto member, ReadMember(other_members_, options_));
  if (!member) return Status::IOError("member ", options_.id, " is not in the member list");
  etcd::MemberUpdateRequest request;
  request.set_id(member->id());
  request.add_peer_urls(GetPeerUrl(options_.coordinator_addresses[options_.id], /*uses_tls=*/true));
  return other_members_.Call<etcd::Empty>(etcd::kMemberUpdateMethod, request, kSingleCall).status();
}

Result<PeerUrls> RejoinClient::ReplaceWithLearner() {
  previous_commit_index_.reset();
  ARROW_ASSIGN_OR_RAISE(const auto old_member, ReadMember(other_members_, options_));
  if (old_member) {
    ARROW_RETURN_NOT_OK(ChangeMember(other_members_, etcd::kMemberRemoveMethod, *old_member));
    // The leader drops a membership change until it has applied the previous one.
    ARROW_RETURN_NOT_OK(CommitProbe(other_members_));
  }
  etcd::MemberAddRequest request;
  request.add_peer_urls(
      GetPeerUrl(options_.coordinator_addresses[options_.id], options_.credentials.has_value()));
  request.set_is_learner(true);
  ARROW_ASSIGN_OR_RAISE(const auto response, other_members_.Call<etcd::MemberAddResponse>(
                                                 etcd::kMemberAddMethod, request, kSingleCall));
  PeerUrls peer_urls;
  for (uint32_t id = 0; id < options_.coordinator_addresses.size(); ++id) {
    if (const auto member = FindMember(response, options_.coordinator_addresses[id])) {
      peer_urls[id] = member->peer_urls(0);
      if (member->is_learner()) continue;
      // Until a voter has applied the removal, it sends the old member's Raft messages to this URL,
      // and the bundled etcd would accept them. A member answers a write once it has applied it.
      HedgedClient voter({GetEtcdEndpoints(options_.coordinator_addresses)[id]}, stop_token_,
                         options_.credentials);
      ARROW_RETURN_NOT_OK(CommitProbe(voter));
    }
  }
  return peer_urls;
}

Status RejoinClient::PromoteLearner(RaftPosition own_position) {
  ARROW_RETURN_NOT_OK(CommitProbe(other_members_));
  ARROW_ASSIGN_OR_RAISE(const auto member, ReadMember(other_members_, options_));
  if (!member) return Status::IOError("the learner is not in the member list");
  if (member->is_learner()) {
    ARROW_ASSIGN_OR_RAISE(const auto status, other_members_.Call<etcd::StatusResponse>(
                                                 etcd::kStatusMethod, etcd::Empty()));
    const auto required_index = std::exchange(previous_commit_index_, status.commit_index());
    if (!required_index || own_position.index < *required_index) {
      return Status::IOError("the learner has entry ", own_position.index, " of ",
                             status.commit_index());
    }
    ARROW_RETURN_NOT_OK(ChangeMember(other_members_, etcd::kMemberPromoteMethod, *member));
  }
  // Members sync their commit index only with a later entry. Without one, a power loss could make
  // them forget the promotion.
  return CommitProbe(other_members_);
}

Status CheckOwnRaftId(HedgedClient& own_member, const MemberOptions& options) {
  ARROW_ASSIGN_OR_RAISE(const auto status, own_member.Call<etcd::StatusResponse>(
                                               etcd::kStatusMethod, etcd::Empty(), kSingleCall));
  ARROW_ASSIGN_OR_RAISE(const auto response, ListMembers(own_member));
  for (uint32_t id = 0; id < options.coordinator_addresses.size(); ++id) {
    const auto member = FindMember(response, options.coordinator_addresses[id]);
    if (id == options.id || !member || member->id() != status.header().member_id()) continue;
    return Status::Invalid(options.data_directory.string(), " is the directory of coordinator ", id,
                           ", but --id is ", options.id);
  }
  return Status::OK();
}

SupervisorClient::SupervisorClient(const std::vector<HostPort>& coordinator_addresses,
                                   const std::stop_token& stop_token,
                                   const std::optional<HostCredentials>& credentials,
                                   Duration initial_log_timeout)
    : log_timeouts_(coordinator_addresses.size()) {
  for (std::atomic<Duration>& timeout : log_timeouts_) timeout = initial_log_timeout;
  for (const HostPort& address : coordinator_addresses) {
    supervisors_.push_back(std::make_unique<HedgedClient>(
        std::vector{OffsetPort(address, kSupervisorPortOffset)}, stop_token, credentials));
  }
}

template <typename Response>
Result<Response> SupervisorClient::CallWithLogTimeout(uint32_t id, const std::string& method,
                                                      const google::protobuf::Message& request) {
  const Duration timeout = log_timeouts_[id];
  const auto deadline = std::chrono::steady_clock::now() + timeout;
  Result<Response> response =
      supervisors_[id]->Call<Response>(method, request, {.timeout = timeout, .is_hedged = false});
  if (std::chrono::steady_clock::now() >= deadline) log_timeouts_[id] = 2 * timeout;
  return response;
}

Result<std::vector<MemberState>> SupervisorClient::CollectStates(bool includes_position) {
  std::vector<MemberState> states(supervisors_.size());
  for (uint32_t id = 0; id < supervisors_.size(); ++id) {
    ARROW_ASSIGN_OR_RAISE(states[id], GetState(id, includes_position));
  }
  return states;
}

Status SupervisorClient::CompareLogs(std::span<MemberState> states, uint32_t own_id,
                                     const std::filesystem::path& etcd_path) {
  const auto read_entry = [&](uint32_t id, uint64_t index) -> Result<EntryFingerprint> {
    if (id == own_id) return ReadEntryFingerprint(etcd_path, index);
    supervisor::v2::GetEntryFingerprintRequest request;
    request.set_index(index);
    ARROW_ASSIGN_OR_RAISE(const auto entry, CallWithLogTimeout<supervisor::v2::EntryFingerprint>(
                                                id, kGetEntryFingerprintMethod, request));
    return EntryFingerprint{entry.index(), entry.hash()};
  };
  for (uint32_t id = 0; id < states.size(); ++id) {
    const EntryFingerprint& last_request = states[id].log.last_request;
    if (last_request.index == 0) continue;
    std::vector<EntryFingerprint>& entries = states[id].compared_entries = {last_request};
    for (const MemberState& other : states) {
      const uint64_t index = other.log.last_request.index;
      if (index == 0 || index > last_request.index ||
          std::ranges::contains(entries, index, &EntryFingerprint::index)) {
        continue;
      }
      ARROW_ASSIGN_OR_RAISE(const EntryFingerprint entry, read_entry(id, index));
      if (entry.index != 0) entries.push_back(entry);
    }
  }
  return Status::OK();
}

Result<std::vector<MemberState>> SupervisorClient::CompareWithRunningMembers(
    uint32_t own_id, const MemberDirectory& directory) {
  std::vector<MemberState> states(supervisors_.size());
  MemberState& own_state = states[own_id];
  ARROW_ASSIGN_OR_RAISE(own_state.identity, directory.ReadIdentity());
  own_state.position = directory.ReadPosition().ValueOr(RaftPosition{});
  if (own_state.position != RaftPosition{}) {
    own_state.log = SummarizeCommittedLog(directory.GetEtcdPath());
  }
  for (uint32_t id = 0; id < states.size(); ++id) {
    if (id == own_id) continue;
    const Result<MemberState> state = GetState(id, /*includes_position=*/true);
    if (state.ok() && state->is_running) states[id] = *state;
  }
  ARROW_RETURN_NOT_OK(CompareLogs(states, own_id, directory.GetEtcdPath()));
  return states;
}

Status SupervisorClient::CheckAllVote() {
  for (uint32_t id = 0; id < supervisors_.size(); ++id) {
    ARROW_ASSIGN_OR_RAISE(const MemberState state, GetState(id, /*includes_position=*/false));
    if (!state.is_verified || state.needs_tls_peer_url) {
      return Status::IOError("the member of coordinator ", id,
                             state.is_verified ? " has yet to turn on TLS" : " is not a voter");
    }
    if (!state.identity.is_in_every_directory) {
      return Status::IOError("coordinator ", id, " has yet to record the cluster's identity");
    }
  }
  return Status::OK();
}

Status SupervisorClient::CopyRetainedLog(uint32_t id, RaftPosition end,
                                         const std::filesystem::path& etcd_path) {
  ARROW_ASSIGN_OR_RAISE(uint64_t first_index, ReadCommitIndex(etcd_path));
  while (true) {
    supervisor::v2::ReadRetainedLogRequest request;
    request.set_first_index(first_index);
    ARROW_ASSIGN_OR_RAISE(const auto response,
                          CallWithLogTimeout<supervisor::v2::ReadRetainedLogResponse>(
                              id, kReadRetainedLogMethod, request));
    std::vector<RaftEntry> entries;
    for (const auto& entry : response.entries()) {
      entries.push_back({{entry.term(), entry.index()}, entry.data()});
    }
    ARROW_RETURN_NOT_OK(ExtendRaftLog(etcd_path, entries));
    if (entries.back().position == end) return Status::OK();
    if (entries.back().position.index <= first_index) {
      return Status::IOError("the log of coordinator ", id, " ends before index ", end.index);
    }
    first_index = entries.back().position.index;
  }
}

Result<MemberState> SupervisorClient::GetState(uint32_t id, bool includes_position) {
  supervisor::v2::GetMemberStateRequest request;
  using Response = supervisor::v2::GetMemberStateResponse;
  // The first call reads no log, so an unreachable supervisor costs only the short timeout.
  auto response = supervisors_[id]->Call<Response>(kGetMemberStateMethod, request, kSingleCall);
  if (response.ok() && includes_position) {
    request.set_includes_position(true);
    response = CallWithLogTimeout<Response>(id, kGetMemberStateMethod, request);
  }
  if (!response.ok()) {
    return Status::IOError("coordinator ", id, " does not answer: ", response.status().message());
  }
  if (response->id() != id) {
    return Status::IOError("the process at the address of coordinator ", id, " has id ",
                           response->id());
  }
  return MemberState{
      .position = {response->term(), response->index()},
      .is_running = response->is_running(),
      .is_failing = response->is_failing(),
      .is_verified = response->is_verified(),
      .needs_tls_peer_url = response->needs_tls_peer_url(),
      .retained_position = {response->retained_term(), response->retained_index()},
      .stop_id = response->stop_id(),
      .observed_stop_ids = {response->observed_stop_ids().begin(),
                            response->observed_stop_ids().end()},
      .identity = {response->identity().id(), response->identity().is_in_every_directory()},
      .log = {{response->last_request().index(), response->last_request().hash()},
              response->common_index(),
              response->control_cluster_id()},
      .cluster_token = response->cluster_token()};
}

}  // namespace buftree
