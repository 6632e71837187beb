#include "client/stream/frame_merger.h"

#include <gtest/gtest.h>

namespace privacy_relay {
namespace {

class FrameMergerTest : public testing::Test, private SubscriptionHandler {
 protected:
  void add_ordered(std::uint64_t sequence, std::optional<BlackReason> reason = {}, std::uint64_t count = 1) {
    merger.add_ordered_frames({.sequence = SequenceNumber{sequence}, .black_reason = reason}, count,
                              now + 100ms);
    run_for({});
  }
  void add_hedged(std::uint64_t sequence) {
    merger.add_hedged_frame({.sequence = SequenceNumber{sequence}, .face_version = FaceVersion{1}},
                            now + 100ms);
    run_for({});
  }
  void run_for(Duration duration) { wake_time = merger.deliver_frames(now += duration, min_skip_time); }

  FrameMerger merger{*this};
  TimePoint now;
  TimePoint min_skip_time;
  TimePoint wake_time;
  std::string output;  // For each frame: 'o' from the current relay, 'h' if hedged, or '-' if black.

 private:
  void on_frame(const OutputFrame& frame) override {
    EXPECT_EQ(to_integer(frame.sequence), output.size());
    output += frame.black_reason ? '-' : frame.face_version == FaceVersion{} ? 'o' : 'h';
  }
  void on_protocol_violation(const OutputFrame& /*frame*/, SequenceNumber /*expected*/) override {}
  void on_finished(const std::optional<wire::Error>& /*error*/) override {}
};

TEST_F(FrameMergerTest, FirstVerifiedCopyWins) {
  add_ordered(0);
  add_hedged(0);
  add_hedged(1);
  add_hedged(3);
  add_ordered(1);
  EXPECT_EQ(output, "oh");
  add_ordered(2);
  EXPECT_EQ(output, "ohoh");
  EXPECT_EQ(merger.get_ordered_end(), SequenceNumber{4});
}

TEST_F(FrameMergerTest, ProvisionalBlackWaitsForItsCopyUntilItExpires) {
  add_ordered(0, BlackReason::kNoLease);
  add_ordered(1, BlackReason::kNoWorker);
  add_ordered(2);
  EXPECT_EQ(output, "");
  add_hedged(0);
  EXPECT_EQ(output, "h");
  EXPECT_EQ(wake_time, now + 100ms);
  run_for(100ms);
  EXPECT_EQ(output, "h-o");
}

TEST_F(FrameMergerTest, FinalBlackNeitherWaitsNorYields) {
  add_hedged(1);
  add_hedged(3);
  add_ordered(0, BlackReason::kForced);
  add_ordered(1, BlackReason::kShed);
  add_ordered(2, BlackReason::kUnverified);
  EXPECT_EQ(output, "---");
}

TEST_F(FrameMergerTest, HedgedFramesFillARunThatIsNotRetained) {
  add_hedged(2);
  add_ordered(0, BlackReason::kNotRetained, 4);
  run_for(100ms);
  EXPECT_EQ(output, "--h-");
}

TEST_F(FrameMergerTest, FramesBeforeAHedgedOneAreBlackOnlyIfTheCurrentRelayIsSilent) {
  min_skip_time = now + 300ms;
  add_hedged(2);
  run_for(200ms);
  EXPECT_EQ(output, "");
  run_for(100ms);
  add_ordered(0);
  EXPECT_EQ(output, "--h");
}

TEST_F(FrameMergerTest, HedgedFrameFarAheadIsDropped) {
  add_hedged(1000);
  run_for(1s);
  EXPECT_EQ(output, "");
}

}  // namespace
}  // namespace privacy_relay
