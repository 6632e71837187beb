#pragma once

#include <mutex>

#include "media/codec/frame_number_checker.h"

namespace privacy_relay {

// Finds the losses that an H.264 or H.265 bitstream shows, and that libav conceals without an error. See
// journal/input-loss.md.
class BitstreamChecker {
 public:
  struct HeaderResult {
    bool is_key = false;             // An IDR frame or a recovery point. Only for H.264.
    bool is_self_contained = false;  // An IDR frame with its parameter sets.
    bool follows_loss = false;       // Only for H.264.
    // This or DecodingResult shows the loss of up to this many frames or RTP packets before the frame.
    int max_visible_loss_count = 0;
  };

  struct DecodingResult {
    bool follows_loss = false;
    bool is_incomplete = false;
  };

  // Replaces the frame allocator of `decoder`, which must have its thread count, and not be open yet.
  explicit BitstreamChecker(AVCodecContext& decoder);
  BitstreamChecker(const BitstreamChecker&) = delete;
  BitstreamChecker& operator=(const BitstreamChecker&) = delete;

  void add_extradata(ByteView extradata);
  // Call it for each packet, in decoding order.
  [[nodiscard]] HeaderResult check_headers(std::span<const NalUnit> units);
  // Call it once the decoder has finished the frame of the packet whose tag has this magnitude.
  [[nodiscard]] DecodingResult check_decoding(std::int64_t packet_index);

 private:
  struct Allocations {
    int count = 0;
    LibavFrame frame{av_frame_alloc()};  // The packet's own.
    // With concealment, the same in the decoder's picture buffer, which lives as long as the decoder.
    const AVFrame* decoder_frame = nullptr;
  };

  static int allocate_frame(AVCodecContext* decoder, AVFrame* frame, int flags);

  AVCodecID codec_id_;
  FrameNumberChecker frame_numbers_;
  int frame_count_since_idr_ = 0;  // Only for H.265.
  std::mutex mutex_;
  std::map<std::int64_t, Allocations> allocations_;  // By packet index.
};

}  // namespace privacy_relay
