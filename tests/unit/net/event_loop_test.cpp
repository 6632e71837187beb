#include "foundation/net/event_loop.h"

#include <gtest/gtest.h>
#include <rapidcheck.h>

#include <algorithm>
#include <csignal>
#include <map>
#include <thread>

#include "foundation/net/timer_queue.h"
#include "support/loopback.h"

namespace privacy_relay {
namespace {

TEST(TimerQueue, RunsArmedTimersInOrderOfExpiryThenArming) {
  // Each operation is a timer index and an expiry; the expiry 0 cancels.
  EXPECT_TRUE(rc::check([](const std::vector<std::pair<std::uint8_t, std::uint8_t>>& operations) {
    TimerQueue queue;
    std::vector<int> fired;
    std::map<int, std::unique_ptr<Timer>> timers;
    std::vector<std::pair<int, int>> expected;
    for (const auto& operation : operations) {
      const int index = operation.first % 32;
      const int expiry = operation.second % 16;
      if (!timers.contains(index)) {
        timers[index] = queue.create_timer([&fired, index] { fired.push_back(index); });
      }
      std::erase_if(expected, [index](const auto& entry) { return entry.second == index; });
      if (expiry == 0) {
        timers[index]->cancel();
      } else {
        timers[index]->arm_at(TimePoint(Duration(expiry)));
        expected.emplace_back(expiry, index);
      }
    }
    std::stable_sort(expected.begin(), expected.end(),
                     [](auto left, auto right) { return left.first < right.first; });
    queue.run_expired(TimePoint(Duration(16)));
    RC_ASSERT(std::equal(fired.begin(), fired.end(), expected.begin(), expected.end(),
                         [](int index, auto entry) { return index == entry.second; }));
  }));
}

class EventLoopTest : public testing::Test {
 protected:
  EventLoop loop_{get_shared_key_directory(), Role::kClient};
};

TEST_F(EventLoopTest, TimerNeverRunsEarlyAndMayDestroyItself) {
  const TimePoint expiry = loop_.now() + 5ms;
  std::unique_ptr<Timer> timer;
  timer = loop_.create_timer([&, text = std::string(100, 'x')] {
    timer.reset();
    EXPECT_GE(loop_.now(), expiry);
    EXPECT_EQ(text, std::string(100, 'x'));
  });
  timer->arm_at(expiry);
  EXPECT_TRUE(loop_.run_until([&] { return !timer; }, 5s));
}

TEST_F(EventLoopTest, IdleTimeCountsWaitsAndNotCallbacks) {
  bool has_fired = false;
  const auto timer = loop_.create_timer([&] {
    std::this_thread::sleep_for(50ms);
    has_fired = true;
  });
  const TimePoint start_time = loop_.now();
  timer->arm_at(start_time + 200ms);
  EXPECT_TRUE(loop_.run_until([&] { return has_fired; }, 5s));
  EXPECT_GT(loop_.get_idle_time(), 0ms);
  EXPECT_LE(loop_.get_idle_time(), loop_.now() - start_time - 50ms);
}

TEST_F(EventLoopTest, TimerThatRearmsInThePastStarvesNothing) {
  std::unique_ptr<Timer> busy_timer;
  busy_timer = loop_.create_timer([&] { busy_timer->arm_at(TimePoint{}); });
  busy_timer->arm_at(TimePoint{});
  bool has_fired = false;
  const auto timer = loop_.create_timer([&] { has_fired = true; });
  timer->arm_at(loop_.now() + 1ms);
  EXPECT_TRUE(loop_.run_until([&] { return has_fired; }, 5s));
}

TEST_F(EventLoopTest, RunsTasksOfAnotherThreadInOrder) {
  std::vector<int> values;
  const std::jthread thread([&] {
    for (int value = 0; value < 10'000; ++value) {
      loop_.post([&values, value] { values.push_back(value); });
    }
    loop_.post([this] { loop_.stop(); });
  });
  loop_.run();
  EXPECT_EQ(values.size(), 10'000);
  EXPECT_TRUE(std::is_sorted(values.begin(), values.end()));
}

TEST_F(EventLoopTest, RethrowsTheExceptionOfACallback) {
  loop_.post([] { throw std::logic_error("expected"); });
  EXPECT_THROW(loop_.run(), std::logic_error);
}

TEST_F(EventLoopTest, DeliversSignals) {
  bool is_delivered = false;
  loop_.handle_signal(SIGUSR1, [&] { is_delivered = true; });
  ASSERT_EQ(std::raise(SIGUSR1), 0);
  EXPECT_TRUE(loop_.run_until([&] { return is_delivered; }, 5s));
}

}  // namespace
}  // namespace privacy_relay
