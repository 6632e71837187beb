#include <gmock/gmock.h>

#include "unit/dispatch/dispatch_fixture.h"

namespace privacy_relay::dispatch {
namespace {

using testing::Each;
using testing::IsEmpty;

// Six workers with 48 slots, which all streams share.
class BurstTest : public DispatchTest {
 protected:
  BurstTest() {
    start_cluster(6);
    stream_frames(1000, 10ms);
  }

  // Opens a stream and submits `frame_count` frames of it at once.
  void submit_to_new_stream(std::size_t frame_count) {
    previous_routes_.push_back(std::move(route));
    route = dispatcher->open_route(StreamId{previous_routes_.size() + 1}, CreatorId{1}, 30, *this);
    route->set_face(std::make_shared<Face>(Face{CreatorId{1}, FaceVersion{1}, std::string(16, 'a')}));
    for (std::size_t index = 0; index < frame_count; ++index) {
      submit_frame();
    }
  }

  [[nodiscard]] double count_hedges() const {
    return metrics.add_counter("attempts_total", "", {{"kind", "hedge"}}).Value();
  }

 private:
  std::vector<std::unique_ptr<Route>> previous_routes_;
};

TEST_F(BurstTest, SendsOneBurstAttemptPerSlotUntilAWorkerAnswers) {
  const std::uint64_t frame_count = count_all_real_frames();
  submit_to_new_stream(200);
  network.run_for(3ms);
  // Up to four frames precede the burst.
  EXPECT_LE(count_all_real_frames() - frame_count, 48 + 4);
  stream_frames(0);
  EXPECT_THAT(black_reasons, IsEmpty());
}

TEST_F(BurstTest, StreamsShareTheSlotsWhenTheirBurstsExceedThePool) {
  std::map<StreamId, int> dispatch_counts;
  network.set_send_interceptor([&](const auto&, const auto&, Message& message) {
    if (message.type == MessageType::kDispatch) {
      ++dispatch_counts[parse_header<DispatchHeader>(message).value().binding.stream];
    }
    return true;
  });
  submit_to_new_stream(500);
  submit_to_new_stream(500);
  stream_frames(0);
  network.set_send_interceptor(nullptr);
  EXPECT_NEAR(dispatch_counts[StreamId{2}], dispatch_counts[StreamId{3}], 48);
}

TEST_F(BurstTest, FramesThatExpireBehindFullWindowsDoNotReportAMissingWorker) {
  submit_to_new_stream(1000);
  network.run_for(100ms);
  submit_to_new_stream(1000);
  stream_frames(0);
  EXPECT_THAT(black_reasons, Each(BlackReason::kDeadline));
}

TEST_F(BurstTest, WorkerThatStallsDuringABurstCostsNoFrame) {
  workers[0].worker->set_fault({.mode = worker::FaultMode::kStall});
  submit_to_new_stream(240);
  stream_frames(0);
  EXPECT_THAT(black_reasons, IsEmpty());
}

TEST_F(BurstTest, DoesNotHedgeAttemptsThatYieldToABurst) {
  const double hedge_count = count_hedges();
  submit_to_new_stream(340);
  for (int index = 0; index < 50; ++index) {
    submit_to_new_stream(1);
    network.run_for(2ms);
  }
  stream_frames(0);
  EXPECT_THAT(black_reasons, IsEmpty());
  EXPECT_EQ(count_hedges(), hedge_count);
}

}  // namespace
}  // namespace privacy_relay::dispatch
