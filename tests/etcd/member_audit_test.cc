#include "etcd/member_audit.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

namespace buftree {
namespace {

using enum AuditDecision;
using testing::ElementsAre;

constexpr MemberSample kIntact{.fingerprint = {.hash = 1}, .head_index = 9};
constexpr MemberSample kDifferent{.fingerprint = {.hash = 2}, .head_index = 9};
constexpr MemberSample kBehind{.fingerprint = {.hash = 3}, .head_index = 8};
constexpr MemberSample kCorrupt{.fingerprint = {.hash = 4}, .is_readable = false};

std::vector<AuditDecision> Judge(const std::vector<std::optional<MemberSample>>& samples) {
  return ClassifySamples(samples);
}

TEST(MemberAuditTest, VerificationNeedsAnEqualMemberIfThereAreOthers) {
  EXPECT_THAT(Judge({kIntact}), ElementsAre(kVerified));
  EXPECT_THAT(Judge({kIntact, {}, {}}), ElementsAre(kUnconfirmed, kNoAnswer, kNoAnswer));
  EXPECT_THAT(Judge({kIntact, {}, kIntact}), ElementsAre(kVerified, kNoAnswer, kVerified));
}

TEST(MemberAuditTest, MajorityDecidesBetweenEqualLogs) {
  EXPECT_THAT(Judge({kIntact, kDifferent, {}}), ElementsAre(kUnconfirmed, kUnconfirmed, kNoAnswer));
  EXPECT_THAT(Judge({kIntact, kDifferent, kIntact}), ElementsAre(kVerified, kDamaged, kVerified));
}

TEST(MemberAuditTest, CopiesOfADamagedMemberDoNotOutvoteAnIntactOne) {
  for (const MemberSample& damaged : {kBehind, kCorrupt}) {
    EXPECT_THAT(Judge({damaged, kIntact, {}}), ElementsAre(kDamaged, kUnconfirmed, kNoAnswer));
    EXPECT_THAT(Judge({damaged, kIntact, damaged}), ElementsAre(kDamaged, kUnconfirmed, kDamaged));
  }
}

TEST(MemberAuditTest, UnreadableMembersAreKeptWithoutABetterOne) {
  EXPECT_THAT(Judge({kCorrupt, kCorrupt, {}}), ElementsAre(kUnreadable, kUnreadable, kNoAnswer));
  EXPECT_FALSE(IsValidSource(kUnreadable));
}

}  // namespace
}  // namespace buftree
