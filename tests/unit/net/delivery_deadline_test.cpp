#include <thread>

#include "unit/net/connection_fixture.h"

namespace privacy_relay {
namespace {

class DeliveryDeadlineTest : public ConnectionTest {
 protected:
  void SetUp() override {
    std::tie(sender_, receiver_) = open_connection(relay_);
    sender_->connection->limit_retransmission(30s);
  }

  void send_with_deadline(Duration timeout) {
    sender_->connection->send(MessageType::kDispatch, {}, make_random_payload(5000, 1));
    sender_->connection->set_delivery_deadline(relay_loop_.now() + timeout);
  }

  // The receiver's write makes the sender's kernel repeat a reset that was dropped.
  void expect_nothing_was_delivered() {
    receiver_->connection->send(MessageType::kPing, {}, {});
    EXPECT_TRUE(wait_until([&] { return sender_->close_reason && receiver_->close_reason; }));
    EXPECT_TRUE(receiver_->messages.empty());
  }

  RecordingConnection* sender_ = nullptr;
  RecordingConnection* receiver_ = nullptr;
};

TEST_F(DeliveryDeadlineTest, DiscardsOutputThatAPartitionOfTheSenderHolds) {
  relay_loop_.set_partitioned(true);
  send_with_deadline(50ms);
  ASSERT_TRUE(wait_until([&] { return sender_->close_reason.has_value(); }));
  relay_loop_.set_partitioned(false);
  expect_nothing_was_delivered();
}

TEST_F(DeliveryDeadlineTest, DiscardsTheKernelsQueueWhilePacketsAreDropped) {
  server_loop_.set_partitioned(true);
  send_with_deadline(50ms);
  ASSERT_TRUE(wait_until([&] { return sender_->close_reason.has_value(); }));
  server_loop_.set_partitioned(false);
  expect_nothing_was_delivered();
}

TEST_F(DeliveryDeadlineTest, KernelStopsRetransmittingWhileTheSenderIsPaused) {
  sender_->connection->limit_retransmission(100ms);
  server_loop_.set_partitioned(true);
  send_with_deadline(60s);
  ASSERT_TRUE(wait_until([&] { return sender_->connection->get_queued_bytes() == 0; }));
  std::this_thread::sleep_for(1s);
  server_loop_.set_partitioned(false);
  expect_nothing_was_delivered();
}

TEST_F(DeliveryDeadlineTest, WritesNothingAfterAPauseBeyondTheDeadline) {
  const auto timer = relay_loop_.create_timer([&] {
    send_with_deadline(1ms);
    std::this_thread::sleep_for(5ms);
  });
  timer->arm_at(relay_loop_.now());
  expect_nothing_was_delivered();
}

TEST_F(DeliveryDeadlineTest, IgnoresUnacknowledgedOutputThatFollowedTheDeadline) {
  send_with_deadline(1s);
  ASSERT_TRUE(wait_until([&] { return receiver_->messages.size() == 1; }));
  // The answer carries the acknowledgment.
  receiver_->connection->send(MessageType::kPong, {}, {});
  ASSERT_TRUE(wait_until([&] { return sender_->messages.size() == 1; }));
  server_loop_.set_partitioned(true);
  sender_->connection->send(MessageType::kPing, {}, {});
  run_for(1100ms);
  server_loop_.set_partitioned(false);
  EXPECT_TRUE(wait_until([&] { return receiver_->messages.size() == 2; }));
  EXPECT_FALSE(sender_->close_reason);
}

}  // namespace
}  // namespace privacy_relay
