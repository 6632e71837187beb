#include "foundation/base/backoff.h"

#include <gtest/gtest.h>

namespace privacy_relay {
namespace {

TEST(Backoff, DoublesUpToTheMaximumUntilItIsReset) {
  Backoff backoff(10ms, 35ms);
  for (const Duration expected : {10ms, 20ms, 35ms, 35ms}) {
    EXPECT_EQ(backoff.take_delay(), expected);
  }
  backoff.reset();
  EXPECT_EQ(backoff.take_delay(), 10ms);
}

TEST(Backoff, JitterSpansHalfToOneAndAHalfTimesTheDelay) {
  Backoff backoff(10ms, 10ms);
  EXPECT_EQ(backoff.take_jittered_delay(0), 5ms);
  EXPECT_EQ(backoff.take_jittered_delay(9'999), 15ms - 1us);
  EXPECT_EQ(backoff.take_jittered_delay(10'000), 5ms);
}

}  // namespace
}  // namespace privacy_relay
