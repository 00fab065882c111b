#include "etcd/membership.h"

#include <algorithm>
#include <optional>

#include "etcd/etcd.pb.h"
#include "etcd/etcd_methods.h"

namespace buftree {
namespace {

constexpr char kProbeKey[] = "/buftree-supervisor/probe";
// Longer than an election.
constexpr CallOptions kProbeCall{.timeout = std::chrono::milliseconds(1500)};
constexpr CallOptions kSingleCall{.is_hedged = false};

std::vector<std::string> GetOtherEndpoints(const MemberOptions& options) {
  std::vector<std::string> endpoints = GetEtcdEndpoints(options.coordinator_addresses);
  endpoints.erase(endpoints.begin() + options.id);
  return endpoints;
}

std::optional<etcd::Member> FindMember(const auto& response, const std::string& peer_url) {
  for (const etcd::Member& member : response.members()) {
    if (std::ranges::contains(member.peer_urls(), peer_url)) return member;
  }
  return std::nullopt;
}

// The list is local to the endpoint that answered last, so it is as recent as that answer.
Result<std::optional<etcd::Member>> ReadMember(HedgedClient& client, const std::string& peer_url) {
  ARROW_ASSIGN_OR_RAISE(
      const auto response,
      client.Call<etcd::MemberListResponse>(etcd::kMemberListMethod, etcd::Empty(), kSingleCall));
  return FindMember(response, peer_url);
}

Status ChangeMember(HedgedClient& client, const std::string& method, const etcd::Member& member) {
  etcd::MemberId request;
  request.set_id(member.id());
  return client.Call<etcd::Empty>(method, request, kSingleCall).status();
}

}  // namespace

RejoinClient::RejoinClient(const MemberOptions& options, const std::stop_token& stop_token)
    : options_(options),
      peer_url_(GetPeerUrl(options.coordinator_addresses[options.id])),
      other_members_(GetOtherEndpoints(options), stop_token),
      own_member_({GetEtcdEndpoints(options.coordinator_addresses)[options.id]}, stop_token) {}

Result<int64_t> RejoinClient::CommitProbe() {
  etcd::PutRequest request;
  request.set_key(kProbeKey);
  ARROW_ASSIGN_OR_RAISE(const auto response, other_members_.Call<etcd::PutResponse>(
                                                 etcd::kPutMethod, request, kProbeCall));
  return response.header().revision();
}

Result<std::vector<uint32_t>> RejoinClient::ReplaceWithLearner() {
  ARROW_ASSIGN_OR_RAISE(const auto old_member, ReadMember(other_members_, peer_url_));
  if (old_member) {
    ARROW_RETURN_NOT_OK(ChangeMember(other_members_, etcd::kMemberRemoveMethod, *old_member));
    // The leader drops a membership change until it has applied the previous one.
    ARROW_RETURN_NOT_OK(CommitProbe());
  }
  etcd::MemberAddRequest request;
  request.add_peer_urls(peer_url_);
  request.set_is_learner(true);
  ARROW_ASSIGN_OR_RAISE(const auto response, other_members_.Call<etcd::MemberAddResponse>(
                                                 etcd::kMemberAddMethod, request, kSingleCall));
  std::vector<uint32_t> member_ids;
  for (uint32_t id = 0; id < options_.coordinator_addresses.size(); ++id) {
    if (FindMember(response, GetPeerUrl(options_.coordinator_addresses[id]))) {
      member_ids.push_back(id);
    }
  }
  return member_ids;
}

Status RejoinClient::PromoteLearner() {
  ARROW_ASSIGN_OR_RAISE(const int64_t revision, CommitProbe());
  ARROW_ASSIGN_OR_RAISE(const auto member, ReadMember(other_members_, peer_url_));
  if (!member) return Status::IOError("the learner is not in the member list");
  if (member->is_learner()) {
    ARROW_ASSIGN_OR_RAISE(const auto status, own_member_.Call<etcd::StatusResponse>(
                                                 etcd::kStatusMethod, etcd::Empty(), kSingleCall));
    if (status.header().revision() < revision) return Status::IOError("the learner is catching up");
    ARROW_RETURN_NOT_OK(ChangeMember(other_members_, etcd::kMemberPromoteMethod, *member));
  }
  // Members sync their commit index only with a later entry. Without one, a power loss could make
  // them forget the promotion.
  return CommitProbe().status();
}

Status CheckAllMembersVote(const std::vector<HostPort>& coordinator_addresses) {
  etcd::KeyRange request;
  request.set_key(kProbeKey);
  // A learner rejects this read.
  for (const std::string& endpoint : GetEtcdEndpoints(coordinator_addresses)) {
    ARROW_RETURN_NOT_OK(
        HedgedClient({endpoint})
            .Call<etcd::Empty>(etcd::kRangeMethod, request,
                               {.timeout = kProbeCall.timeout, .is_hedged = false}));
  }
  return Status::OK();
}

}  // namespace buftree
