#include "media/codec/rtp_sequencer.h"

#include <gtest/gtest.h>

namespace privacy_relay {
namespace {

using namespace std::chrono_literals;

class RtpSequencerTest : public testing::Test {
 protected:
  // Returns the released numbers, with "!" before one that follows a loss.
  std::string push_packets(std::initializer_list<std::uint16_t> numbers, std::uint32_t source = 1) {
    for (const std::uint16_t number : numbers) {
      sequencer.push_packet({.sequence_number = number, .source = source}, now);
    }
    std::string released;
    while (const std::optional<RtpPacket> packet = sequencer.pop_packet(now)) {
      released += (packet->lost_count > 0 ? "!" : "") + std::to_string(packet->sequence_number) + " ";
    }
    return released;
  }

  RtpSequencer sequencer;
  RtpSequencer::TimePoint now;
};

TEST_F(RtpSequencerTest, RestoresTheOrderAcrossAWrap) {
  EXPECT_EQ(push_packets({65'534, 0, 1}), "65534 ");
  EXPECT_EQ(push_packets({65'535, 0, 65'534}), "65535 0 1 ");
}

TEST_F(RtpSequencerTest, ReportsAGapAfterTheTimeoutAndDiscardsItsLatePacket) {
  EXPECT_EQ(push_packets({1, 3, 4}), "1 ");
  now += RtpSequencer::kReorderTimeout - 1ms;
  EXPECT_EQ(push_packets({}), "");
  now += 1ms;
  EXPECT_EQ(push_packets({}), "!3 4 ");
  EXPECT_EQ(push_packets({2, 5}), "5 ");
}

TEST_F(RtpSequencerTest, NewSequenceFollowsALoss) {
  EXPECT_EQ(push_packets({5'000, 5'002, 10, 11}), "5000 !5002 !10 11 ");
  EXPECT_EQ(push_packets({30'000}), "!30000 ");
  EXPECT_EQ(push_packets({30'001}, /*source=*/2), "!30001 ");
}

}  // namespace
}  // namespace privacy_relay
