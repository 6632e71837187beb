#pragma once

#include <deque>

#include "media/codec/libav.h"
#include "media/codec/rtp_sequencer.h"

namespace privacy_relay {

// Turns the ordered RTP packets of one media description into frames. libav parses the payloads. It gets no
// RTCP, from which it would derive timestamps that follow each step of the sender's wall clock.
class RtpTrack {
 public:
  // `description` is a media section of SDP. Throws std::runtime_error if libav refuses it.
  explicit RtpTrack(const std::string& description);
  RtpTrack(const RtpTrack&) = delete;
  RtpTrack& operator=(const RtpTrack&) = delete;

  // Call it before the first packet. The RTP timestamp `timestamp` is `delay` after the start of the session.
  void set_time_origin(std::uint32_t timestamp, std::chrono::microseconds delay);
  // Returns the time from the start of the session of a recent RTP timestamp, if the track has an origin.
  [[nodiscard]] std::optional<std::chrono::microseconds> find_time(std::uint32_t timestamp) const;
  [[nodiscard]] bool has_time_origin() const { return timestamp_.has_value(); }

  // Throws std::runtime_error if a frame is too large.
  void push_packet(const RtpPacket& packet);
  // Call it at the end of the input.
  void flush_frame();
  // Returns false if no frame is complete. The flags are those of Demuxer::read_packet().
  [[nodiscard]] bool pop_frame(AVPacket& frame);
  // MPEG-TS has several streams, and any other payload has one.
  [[nodiscard]] AVStream& get_stream(int index) const { return *input_->streams[index]; }

 private:
  struct ByteStreamDeleter {
    void operator()(AVIOContext* stream) const;
  };
  using ByteStream = std::unique_ptr<AVIOContext, ByteStreamDeleter>;

  static int read_pending_bytes(void* track, std::uint8_t* buffer, int size);
  [[nodiscard]] ByteStream create_byte_stream(bool is_unbuffered);
  // Returns true if the packet continues a NAL unit whose start is missing.
  [[nodiscard]] bool check_fragments(const RtpPacket& packet);
  void add_payload(const AVPacket& payload);
  void add_audio_frame(AVPacket& frame);
  // Does nothing while the frame has only metadata, which then precedes the next one.
  void finish_frame();

  int payload_type_ = 0;
  std::string_view pending_bytes_;
  ByteStream byte_stream_;
  FormatContext input_{avformat_alloc_context()};
  bool is_transport_stream_ = false;
  std::optional<std::uint32_t> timestamp_;  // Of the last packet.
  std::int64_t time_ = 0;                   // The same from the start of the session. It does not wrap.
  std::int64_t audio_offset_ = 0;           // Of the next frame in the same packet.
  int lost_count_ = 0;                      // Of packets, since the last payload of video.
  bool is_unit_unfinished_ = false;         // The last packet was a fragment, but not the final one.
  std::string frame_bytes_;
  bool is_frame_corrupt_ = false;
  int preceding_loss_count_ = 0;  // Of packets, before frame_bytes_.
  // The marker ends a frame without waiting for the next one, but some senders mark each slice.
  bool has_marked_slices_ = false;
  std::optional<std::int64_t> finished_time_;  // Of the last frame.
  std::deque<LibavPacket> frames_;
};

}  // namespace privacy_relay
