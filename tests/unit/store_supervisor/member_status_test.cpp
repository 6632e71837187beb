#include "store/supervisor/member_status.h"

#include <gmock/gmock.h>

namespace privacy_relay::store_supervisor {
namespace {

using testing::HasSubstr;

MemberStatus make_member(std::uint64_t term, std::uint64_t index, std::uint64_t cluster_id = 1) {
  return {.history = {.last_write_position = {term, index}},
          .log = LogSummary{.cluster_id = cluster_id, .last_position = {term, index}, .current_term = term}};
}

const MemberStatus kEmptyMember;

TEST(SelectSeedTest, PrefersALaterTermToALongerLog) {
  EXPECT_EQ(select_seed({make_member(2, 90), make_member(3, 50), make_member(3, 49)}).seed_index, 1);
}

TEST(SelectSeedTest, BreaksTiesByIndex) {
  EXPECT_EQ(select_seed({kEmptyMember, make_member(3, 50), make_member(3, 50)}).seed_index, 1);
}

TEST(SelectSeedTest, TermExceedsEveryTermThatAMemberHasSeen) {
  MemberStatus candidate = make_member(2, 10);
  candidate.log->current_term = 8;
  const SeedDecision decision = select_seed({candidate, make_member(3, 50), kEmptyMember});
  EXPECT_EQ(decision.seed_index, 1);
  EXPECT_EQ(decision.min_term, 9);
}

TEST(SelectSeedTest, FirstMemberCreatesANewCluster) {
  EXPECT_EQ(select_seed({kEmptyMember, kEmptyMember, kEmptyMember}).seed_index, 0);
}

TEST(SelectSeedTest, RefusesWhenAMajorityIsEmpty) {
  const SeedDecision decision = select_seed({kEmptyMember, kEmptyMember, make_member(3, 50)});
  EXPECT_EQ(decision.seed_index, std::nullopt);
  EXPECT_THAT(decision.refusal, HasSubstr("2 of 3 members have no data"));
}

TEST(SelectSeedTest, ResumesAnInterruptedBootstrap) {
  MemberStatus seed = make_member(2, 4);
  seed.is_bootstrapping = true;
  EXPECT_EQ(select_seed({seed, kEmptyMember, kEmptyMember}).seed_index, 0);
}

TEST(SelectSeedTest, RefusesDataOfDifferentClusters) {
  const SeedDecision decision = select_seed({make_member(3, 50), make_member(3, 50), make_member(9, 9, 2)});
  EXPECT_EQ(decision.seed_index, std::nullopt);
  EXPECT_THAT(decision.refusal, HasSubstr("members 0 and 2"));
}

TEST(SelectSeedTest, RefusesWhenARecoveryLeftOutEntriesOfAMajority) {
  MemberStatus seed = make_member(100, 60);
  seed.history.recoveries = {{.branch_position = {3, 50}, .term = 100}};
  EXPECT_EQ(select_seed({make_member(3, 51), make_member(3, 50), seed}).seed_index, 2);
  const SeedDecision decision = select_seed({make_member(3, 51), make_member(40, 9), seed});
  EXPECT_EQ(decision.seed_index, std::nullopt);
  EXPECT_THAT(decision.refusal, HasSubstr("members 0 and 1 have log entries"));
}

TEST(SelectSeedTest, BranchesAfterAFailedRecoveryOnlyIfAnotherMemberHasItsEntries) {
  MemberStatus seed = make_member(100, 55);
  seed.history.last_write_position = {3, 50};
  EXPECT_EQ(select_seed({seed, make_member(3, 50), kEmptyMember}).branch_position, (LogPosition{3, 50}));
  EXPECT_EQ(select_seed({seed, make_member(100, 53), kEmptyMember}).branch_position, (LogPosition{100, 55}));
}

TEST(MemberStatusTest, RoundTripsAll64Bits) {
  MemberStatus status = make_member(3, 50, UINT64_MAX);
  status.reserved_term = UINT64_MAX - 2;
  status.history.recoveries = {{.branch_position = {2, 7}, .term = UINT64_MAX - 3}};
  status.session_id = UINT64_MAX - 1;
  status.observed_session_ids = {1, UINT64_MAX - 1};
  EXPECT_EQ(decode_member_status(encode_member_status(status)), status);
  EXPECT_EQ(decode_member_status(R"({"state":"waiting"})"), std::nullopt);
}

}  // namespace
}  // namespace privacy_relay::store_supervisor
