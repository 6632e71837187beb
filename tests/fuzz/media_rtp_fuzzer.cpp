// Arbitrary datagrams as one RTP track, from their reordering to complete frames.
#include <fuzzer/FuzzedDataProvider.h>

#include <cstdlib>

#include "media/codec/rtp_track.h"

namespace privacy_relay {
namespace {

// They are constant, because libav would resolve a host in them.
constexpr std::array kDescriptions = {"m=video 0 RTP/AVP 96\r\na=rtpmap:96 H264/90000\r\n",
                                      "m=video 0 RTP/AVP 96\r\na=rtpmap:96 H265/90000\r\n",
                                      "m=video 0 RTP/AVP 96\r\na=rtpmap:96 VP8/90000\r\n",
                                      "m=video 0 RTP/AVP 96\r\na=rtpmap:96 MP2T/90000\r\n",
                                      "m=audio 0 RTP/AVP 96\r\na=rtpmap:96 opus/48000/2\r\n",
                                      "m=video 0 RTP/AVP 96\r\n",
                                      "m=video 0 RTP/AVP 96\r\na=rtpmap:96 H264/0\r\n"};

void fuzz_track(FuzzedDataProvider& provider) {
  RtpTrack track(provider.PickValueInArray(kDescriptions));
  RtpSequencer sequencer;
  RtpSequencer::TimePoint now;
  std::optional<RtpPacket> previous_packet;
  const LibavPacket frame(av_packet_alloc());
  for (bool has_ended = false; !has_ended;) {
    const std::string datagram = provider.ConsumeRandomLengthString();
    now += std::chrono::milliseconds(provider.ConsumeIntegral<std::uint8_t>());
    has_ended = provider.remaining_bytes() == 0;
    if (std::optional<RtpPacket> packet = RtpPacket::parse(datagram)) {
      if (!track.has_time_origin()) {
        track.set_time_origin(packet->timestamp, {});
      }
      sequencer.push_packet(std::move(*packet), now);
    }
    while (const auto packet = sequencer.pop_packet(has_ended ? RtpSequencer::TimePoint::max() : now)) {
      // Every discontinuity must count as a loss.
      if (previous_packet && packet->lost_count <= 0 &&
          (packet->source != previous_packet->source ||
           packet->sequence_number != static_cast<std::uint16_t>(previous_packet->sequence_number + 1))) {
        std::abort();
      }
      previous_packet = packet;
      track.push_packet(*packet);
    }
    if (has_ended) {
      track.flush_frame();
    }
    while (track.pop_frame(*frame)) {
      (void)is_video(track.get_stream(frame->stream_index));
    }
  }
}

}  // namespace
}  // namespace privacy_relay

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  av_log_set_level(AV_LOG_QUIET);
  FuzzedDataProvider provider(data, size);
  privacy_relay::fuzz_track(provider);
  return 0;
}
