#include "controller/admission/ejection_state.h"

#include <gtest/gtest.h>

namespace privacy_relay::controller {
namespace {

constexpr Duration kPeriod = 250ms;

class EjectionStateTest : public testing::Test {
 protected:
  // Returns the time until the relay is ejected if `is_gray`, or else until it returns. At most `timeout`.
  Duration run_until_change(bool is_gray, Duration timeout = 1h) {
    Duration duration{};
    for (; state.is_ejected() != is_gray && duration < timeout; duration += kPeriod) {
      state.record_judgment(kPeriod, is_gray, false);
    }
    return duration;
  }

  void run_healthy_for(Duration duration) { state.record_judgment(duration, false, false); }

  EjectionState state;
};

TEST_F(EjectionStateTest, EachRelapseTriplesTheBackoff) {
  for (const Duration backoff : {2s, 6s, 18s, 54s, 64s, 64s}) {
    EXPECT_EQ(run_until_change(true), 2s);
    EXPECT_EQ(run_until_change(false), backoff);
    run_healthy_for(30s);
  }
  run_healthy_for(5min);
  run_until_change(true);
  EXPECT_EQ(run_until_change(false), 2s);
}

TEST_F(EjectionStateTest, SeparateStallsEjectNoRelay) {
  for (int count = 0; count < 20; ++count) {
    run_until_change(true, 1750ms);
    ASSERT_FALSE(state.is_ejected());
    run_healthy_for(2s);
  }
}

TEST_F(EjectionStateTest, RelayThatIsCutOffIsEjectedAtOnce) {
  state.record_judgment(kPeriod, false, true);
  EXPECT_TRUE(state.is_ejected());
}

}  // namespace
}  // namespace privacy_relay::controller
