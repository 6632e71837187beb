#include "dispatch/quorum_shedder.h"

#include <gtest/gtest.h>

namespace privacy_relay::dispatch {
namespace {

class QuorumShedderTest : public testing::Test {
 protected:
  // Returns the number of the 100 streams that are shed at the end, and expects them to be the newest.
  std::uint64_t run_for(Duration duration, bool is_quorum_raised, Duration pool_wait) {
    std::uint64_t shed_count = 0;
    for (const TimePoint end_time = now_ + duration; now_ < end_time; now_ += 10ms) {
      if (is_quorum_raised) {
        shedder_.record_raised_quorum(now_, 3);
      }
      shedder_.update_selection(now_, 10ms, pool_wait);
      shed_count = 0;
      for (std::uint64_t stream = 1; stream <= 100; ++stream) {
        const bool is_shed = shedder_.should_shed_frame(StreamId{stream}, now_);
        EXPECT_TRUE(is_shed || shed_count == 0);
        shed_count += is_shed ? 1 : 0;
      }
    }
    return shed_count;
  }

 private:
  QuorumShedder shedder_;
  TimePoint now_;
};

TEST_F(QuorumShedderTest, ShedsTheNewestStreamsOnlyWhileARaisedQuorumCausesABacklog) {
  EXPECT_EQ(run_for(1s, false, 100ms), 0U);
  EXPECT_EQ(run_for(1s, true, 10ms), 0U);
  EXPECT_GE(run_for(100ms, true, 40ms), 33U);
  EXPECT_LE(run_for(1s, true, 100ms), 60U);
  EXPECT_EQ(run_for(200ms, false, 100ms), 0U);
}

TEST_F(QuorumShedderTest, RestoresStreamsWhenTheBacklogEnds) {
  EXPECT_GT(run_for(1s, true, 100ms), 0U);
  EXPECT_EQ(run_for(4s, true, 0ms), 0U);
}

}  // namespace
}  // namespace privacy_relay::dispatch
