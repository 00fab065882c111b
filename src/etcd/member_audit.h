#pragma once

#include <compare>
#include <cstdint>
#include <memory>
#include <optional>
#include <span>
#include <stop_token>
#include <vector>

#include "base/status.h"
#include "etcd/etcd_command.h"
#include "etcd/hedged_client.h"

// etcd checks neither its database's pages nor that its members agree. The audit commits a probe,
// and compares the members' databases as of that write.

namespace buftree {

// Equal for members with equal databases.
struct DatabaseFingerprint {
  // The revision at which the member applied the probe, or 0 if it lacks the probe.
  int64_t revision = 0;
  int64_t compact_revision = 0;
  uint32_t hash = 0;

  bool operator==(const DatabaseFingerprint&) const = default;
};

struct MemberSample {
  DatabaseFingerprint fingerprint;
  // Whether the checkpoint and every entry from it to the head exist and pass their checksums.
  bool is_readable = true;
  uint64_t head_index = 0;
};

enum class AuditDecision : uint8_t {
  kNoAnswer,
  // Another member ranks higher.
  kDamaged,
  // The control log is damaged, but no member that answered ranks higher.
  kUnreadable,
  // No member ranks higher, and none has the same database.
  kUnconfirmed,
  // No member ranks higher, and another has the same database or there is no other.
  kVerified,
};

inline bool IsValidSource(AuditDecision decision) {
  return decision == AuditDecision::kUnconfirmed || decision == AuditDecision::kVerified;
}

// Ranks the members by whether their log is readable, then by its length, and only then by how many
// have the same database, so that copies of a damaged member never outvote an intact one.
std::vector<AuditDecision> ClassifySamples(std::span<const std::optional<MemberSample>> samples);

bool AreAllVerified(std::span<const AuditDecision> verdicts);

// Returns whether member `id` and another have a damaged control log, while a member that did not
// answer may have an intact one.
bool IsDamageShared(std::span<const AuditDecision> verdicts, size_t id);

// Not thread-safe.
class MemberAuditor {
 public:
  MemberAuditor(const MemberOptions& options, const std::stop_token& stop_token);

  // Returns a decision for each member, in id order, or an error if the probe does not commit.
  // Unless `always_reads_log`, the control log is read only if the fingerprints differ.
  Result<std::vector<AuditDecision>> AuditMembers(bool always_reads_log);

  // Writes kCommonIndexKey, unless a member fails another audit.
  Status RecordCommonIndex();

 private:
  Result<std::vector<AuditDecision>> AuditOnce(bool always_reads_log);
  Result<std::string> CommitProbe();
  Result<DatabaseFingerprint> ReadFingerprint(size_t id, const std::string& probe_key);
  Result<uint64_t> ReadWholeLog(size_t id, int64_t revision) const;

  const MemberOptions& options_;
  const std::stop_token stop_token_;
  const std::vector<std::string> endpoints_;
  HedgedClient any_member_;
  std::vector<std::unique_ptr<HedgedClient>> members_;
};

}  // namespace buftree
