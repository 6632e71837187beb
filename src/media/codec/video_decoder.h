#pragma once

#include <deque>
#include <functional>

#include "media/codec/bitstream_checker.h"
#include "media/codec/damage_tracker.h"
#include "media/codec/orientation_tracker.h"
#include "media/codec/timestamp_gap_checker.h"

namespace privacy_relay {

struct DecodedFrame {
  AVFrame& frame;
  DisplayMatrix matrix;
  bool is_intact;  // False if the frame may depend on lost or invalid data.
  // True if the input looks the same with a loss before this frame as without one.
  bool may_follow_hidden_loss;
};

// Decodes the packets of one video stream, and tracks their damage and orientation.
class VideoDecoder {
 public:
  using FrameHandler = std::function<void(const DecodedFrame&)>;

  // With `is_recording`, H.265 and H.264 of one slice use several threads, which delays each frame by a
  // few packets, and slices are searched for zeroed bytes. Throws std::runtime_error if libav cannot decode
  // the codec. `has_capture_times` is that of DecoderOptions.
  VideoDecoder(const AVStream& stream, const AVPacket& first_packet, bool is_recording,
               bool has_capture_times);

  // `packet` has the flags of Demuxer::read_packet(). An empty one flushes the decoder.
  void decode_packet(AVPacket& packet, const FrameHandler& on_frame);
  // Returns the frames per second that the bitstream declares.
  [[nodiscard]] std::optional<double> find_declared_rate() const;

 private:
  // A packet that the decoder may not have finished.
  struct PendingPacket {
    std::int64_t index = 0;
    bool is_metadata = false;
    bool is_corrupt = false;
    bool may_lack_end = false;
    BitstreamChecker::HeaderResult headers;
  };

  void add_extradata(ByteView extradata);
  void prepare_packet(AVPacket& packet);
  void record_error(bool is_flushing);
  // Passes the damage of the packets up to `last_index`, which the decoder has finished, to damage_.
  void check_packets(std::int64_t last_index);
  // Call it in display order, before check_packets().
  [[nodiscard]] bool has_timestamp_gap(const AVFrame& frame, std::int64_t packet_index);

  std::optional<BitstreamChecker> checker_;  // It outlives the threads of decoder_.
  CodecContext decoder_;
  OrientationTracker orientation_;
  DamageTracker damage_;
  DamageTracker possible_damage_;  // From the losses that intact video can resemble.
  TimestampGapChecker timestamp_gaps_;
  TimestampGapChecker packet_times_;  // For gaps in the sequence numbers.
  bool is_recording_;
  bool has_capture_times_;
  std::size_t length_prefix_bytes_ = 0;
  std::int64_t packet_index_ = 0;
  std::deque<PendingPacket> pending_packets_;
  LibavFrame frame_{av_frame_alloc()};
};

}  // namespace privacy_relay
