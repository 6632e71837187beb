#include "controller/admission/ejection_state.h"

#include <gtest/gtest.h>

namespace privacy_relay::controller {
namespace {

class EjectionStateTest : public testing::Test {
 protected:
  // Returns the time until the relay is ejected if `is_gray`, or else until it returns.
  Duration run_until_change(bool is_gray) {
    const TimePoint start_time = now;
    for (state.record_judgment(now, is_gray); state.should_be_ejected(now) != is_gray; now += 50ms) {
      state.record_judgment(now, is_gray);
    }
    state.set_ejected(now, is_gray);
    return now - start_time;
  }

  void run_healthy_for(Duration duration) { state.record_judgment(now += duration, false); }

  EjectionState state;
  TimePoint now{1h};
};

TEST_F(EjectionStateTest, EachRelapseDoublesTheBackoffAndTheRamp) {
  for (const Duration backoff : {2s, 4s, 8s, 16s, 32s, 64s, 64s}) {
    EXPECT_EQ(run_until_change(true), 100ms);
    EXPECT_EQ(run_until_change(false), backoff);
    run_healthy_for(2 * backoff);
    EXPECT_DOUBLE_EQ(state.get_load_fraction(), 0.5);
  }
  run_healthy_for(5min);
  EXPECT_EQ(state.get_load_fraction(), 1);
  run_until_change(true);
  EXPECT_EQ(run_until_change(false), 2s);
}

TEST_F(EjectionStateTest, ReturnForLackOfRelaysIsNoRelapse) {
  for (int count = 0; count < 5; ++count) {
    run_until_change(true);
    state.set_ejected(now += 1s, false);
  }
  run_until_change(true);
  EXPECT_EQ(run_until_change(false), 2s);
}

}  // namespace
}  // namespace privacy_relay::controller
