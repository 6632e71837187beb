#pragma once

#include "media/codec/frame_number_checker.h"

namespace privacy_relay {

// Finds the losses that an H.264 or H.265 bitstream shows, and that libav conceals without an error. See
// journal/input-loss.md.
class BitstreamChecker {
 public:
  struct Result {
    bool is_key = false;             // Only for H.264: an IDR frame or a recovery point.
    bool is_self_contained = false;  // Only for H.264: an IDR frame with its parameter sets.
    bool follows_loss = false;
    bool is_incomplete = false;
    // `follows_loss` covers the loss of up to this many RTP packets before the frame.
    int max_visible_loss_count = 0;
  };

  // Replaces the frame allocator of `decoder`, which must not be open yet, and must not use frame threads.
  explicit BitstreamChecker(AVCodecContext& decoder);
  BitstreamChecker(const BitstreamChecker&) = delete;
  BitstreamChecker& operator=(const BitstreamChecker&) = delete;

  void add_extradata(ByteView extradata);
  // Call it directly after `decoder` has decoded the packet.
  [[nodiscard]] Result check_packet(std::span<const NalUnit> units);

 private:
  static int allocate_frame(AVCodecContext* decoder, AVFrame* frame, int flags);

  AVCodecID codec_id_;
  int allocation_count_ = 0;  // For the current packet.
  // For H.265, the samples of the packet's frame.
  LibavFrame samples_{av_frame_alloc()};
  // For H.264, the packet's frame in the decoder's picture buffer, which lives as long as the decoder.
  const AVFrame* decoder_frame_ = nullptr;
  FrameNumberChecker frame_numbers_;
};

}  // namespace privacy_relay
