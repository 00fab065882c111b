#include "etcd/member_audit.h"

#include <algorithm>
#include <chrono>
#include <format>
#include <tuple>

#include "etcd/etcd.pb.h"
#include "etcd/etcd_control_store.h"
#include "etcd/etcd_methods.h"
#include "etcd/logged_read.h"
#include "etcd/raft_log.h"

namespace buftree {
namespace {

// Longer than an election.
constexpr Duration kProbeTimeout = std::chrono::milliseconds(1500);
constexpr CallOptions kHashCall{.timeout = std::chrono::seconds(10), .is_hedged = false};
// A compaction between the reads of two members makes their fingerprints differ once.
constexpr int kConfirmationCount = 3;

using Samples = std::span<const std::optional<MemberSample>>;

size_t CountEqualSamples(Samples samples, const MemberSample& sample) {
  return std::ranges::count_if(samples, [&](const std::optional<MemberSample>& other) {
    return other && other->fingerprint == sample.fingerprint;
  });
}

AuditDecision JudgeSample(Samples samples, const MemberSample& sample) {
  const auto get_rank = [&](const MemberSample& member) {
    return std::tuple(member.is_readable, member.head_index,
                      member.is_readable ? CountEqualSamples(samples, member) : 0);
  };
  for (const std::optional<MemberSample>& other : samples) {
    if (other && get_rank(*other) > get_rank(sample)) return AuditDecision::kDamaged;
  }
  if (!sample.is_readable) return AuditDecision::kUnreadable;
  return CountEqualSamples(samples, sample) > 1 || samples.size() == 1
             ? AuditDecision::kVerified
             : AuditDecision::kUnconfirmed;
}

bool HaveEqualFingerprints(Samples samples) {
  const size_t answer_count = samples.size() - std::ranges::count_if(samples, std::logical_not());
  return std::ranges::all_of(samples, [&](const std::optional<MemberSample>& sample) {
    return !sample || CountEqualSamples(samples, *sample) == answer_count;
  });
}

}  // namespace

std::vector<AuditDecision> ClassifySamples(Samples samples) {
  std::vector<AuditDecision> verdicts;
  for (const std::optional<MemberSample>& sample : samples) {
    verdicts.push_back(sample ? JudgeSample(samples, *sample) : AuditDecision::kNoAnswer);
  }
  return verdicts;
}

bool AreAllVerified(std::span<const AuditDecision> verdicts) {
  return std::ranges::all_of(
      verdicts, [](AuditDecision decision) { return decision == AuditDecision::kVerified; });
}

bool IsDamageShared(std::span<const AuditDecision> verdicts, size_t id) {
  return verdicts[id] == AuditDecision::kUnreadable &&
         std::ranges::count(verdicts, AuditDecision::kUnreadable) > 1 &&
         std::ranges::contains(verdicts, AuditDecision::kNoAnswer);
}

MemberAuditor::MemberAuditor(const MemberOptions& options, const std::stop_token& stop_token)
    : options_(options),
      stop_token_(stop_token),
      endpoints_(GetEtcdEndpoints(options.coordinator_addresses)),
      any_member_(endpoints_, stop_token, options.credentials) {
  for (const std::string& endpoint : endpoints_) {
    members_.push_back(
        std::make_unique<HedgedClient>(std::vector{endpoint}, stop_token, options.credentials));
  }
}

Result<std::vector<AuditDecision>> MemberAuditor::AuditMembers(bool always_reads_log) {
  ARROW_ASSIGN_OR_RAISE(std::vector<AuditDecision> verdicts, AuditOnce(always_reads_log));
  for (int count = 1;
       count < kConfirmationCount && std::ranges::contains(verdicts, AuditDecision::kDamaged);
       ++count) {
    const std::vector<AuditDecision> previous_verdicts = verdicts;
    ARROW_ASSIGN_OR_RAISE(verdicts, AuditOnce(always_reads_log));
    for (size_t id = 0; id < verdicts.size(); ++id) {
      if (verdicts[id] == AuditDecision::kDamaged && previous_verdicts[id] != verdicts[id]) {
        verdicts[id] = AuditDecision::kNoAnswer;
      }
    }
  }
  return verdicts;
}

Status MemberAuditor::RecordCommonIndex() {
  ARROW_ASSIGN_OR_RAISE(const auto status, members_[options_.id]->Call<etcd::StatusResponse>(
                                               etcd::kStatusMethod, etcd::Empty()));
  // A member that has applied the audit's probe has every earlier entry.
  ARROW_ASSIGN_OR_RAISE(const auto verdicts, AuditOnce(/*always_reads_log=*/false));
  if (!AreAllVerified(verdicts)) return Status::IOError("a member has not passed the audit");
  etcd::PutRequest request;
  request.set_key(kCommonIndexKey);
  request.set_value(std::to_string(status.commit_index()));
  return any_member_.Call<etcd::Empty>(etcd::kPutMethod, request, {.timeout = kProbeTimeout})
      .status();
}

Result<std::vector<AuditDecision>> MemberAuditor::AuditOnce(bool always_reads_log) {
  ARROW_ASSIGN_OR_RAISE(const std::string probe_key, CommitProbe());
  std::vector<std::optional<MemberSample>> samples(members_.size());
  for (size_t id = 0; id < samples.size(); ++id) {
    const Result<DatabaseFingerprint> fingerprint = ReadFingerprint(id, probe_key);
    if (fingerprint.ok()) samples[id] = MemberSample{.fingerprint = *fingerprint};
  }
  if (!always_reads_log && HaveEqualFingerprints(samples)) return ClassifySamples(samples);
  for (size_t id = 0; id < samples.size(); ++id) {
    std::optional<MemberSample>& sample = samples[id];
    if (!sample) continue;
    const Result<uint64_t> head_index = ReadWholeLog(id, sample->fingerprint.revision);
    sample->is_readable = head_index.ok();
    sample->head_index = head_index.ValueOr(0);
    if (!head_index.ok() && !IsCorruption(head_index.status())) sample.reset();
  }
  return ClassifySamples(samples);
}

// Each probe has a new key, whose creation identifies one Raft entry even if the request is
// executed several times. The clock only orders the keys for their deletion.
Result<std::string> MemberAuditor::CommitProbe() {
  const std::string prefix = std::format("/buftree-supervisor/audit/{}/", options_.id);
  const std::string key =
      std::format("{}{:016x}", prefix, std::chrono::system_clock::now().time_since_epoch().count());
  etcd::TransactionRequest request;
  etcd::KeyRange& older_keys = *request.add_on_success()->mutable_erase();
  older_keys.set_key(prefix);
  older_keys.set_end_key(key);
  request.add_on_success()->mutable_put()->set_key(key);
  ARROW_RETURN_NOT_OK(
      any_member_.Call<etcd::Empty>(etcd::kTransactionMethod, request, {.timeout = kProbeTimeout}));
  return key;
}

Result<DatabaseFingerprint> MemberAuditor::ReadFingerprint(size_t id,
                                                           const std::string& probe_key) {
  ARROW_ASSIGN_OR_RAISE(const auto transaction,
                        members_[id]->Call<etcd::TransactionResponse>(
                            etcd::kTransactionMethod, etcd::MakeLoggedRead(probe_key),
                            {.timeout = kProbeTimeout, .is_hedged = false}));
  ARROW_ASSIGN_OR_RAISE(const auto probe, etcd::GetLoggedReadResult(transaction));
  if (probe.pairs().empty()) return DatabaseFingerprint{};
  etcd::HashRequest request;
  request.set_revision(probe.pairs(0).create_revision());
  ARROW_ASSIGN_OR_RAISE(const auto response, members_[id]->Call<etcd::HashResponse>(
                                                 etcd::kHashMethod, request, kHashCall));
  return DatabaseFingerprint{request.revision(), response.compact_revision(), response.hash()};
}

// Returns the index of the head.
Result<uint64_t> MemberAuditor::ReadWholeLog(size_t id, int64_t revision) const {
  if (revision == 0) return MakeCorruption("member ", id, " lacks a committed probe");
  const auto store = CreateEtcdControlStore({.endpoints = {endpoints_[id]},
                                             .key_prefix = options_.key_prefix,
                                             .stop_token = stop_token_,
                                             .credentials = options_.credentials,
                                             .read_revision = revision});
  ARROW_ASSIGN_OR_RAISE(const LogHead head, store->ReadHead());
  ARROW_ASSIGN_OR_RAISE(const auto checkpoint, store->ReadCheckpoint());
  for (uint64_t index = checkpoint ? checkpoint->index : 0; index < head.index;) {
    ARROW_ASSIGN_OR_RAISE(const auto entries, store->ReadEntries(index + 1));
    if (entries.empty()) return MakeCorruption("member ", id, " lacks entry ", index + 1);
    index += entries.size();
  }
  return head.index;
}

}  // namespace buftree
