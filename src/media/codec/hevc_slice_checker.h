#pragma once

#include <libde265/de265.h>

#include "media/codec/libav.h"

namespace privacy_relay {

// Finds an H.265 frame that lacks some of its bytes. libav decodes the others to arbitrary blocks without an
// error, but the slice then ends before or after its last block. See journal/hevc-undetected-loss.md.
class HevcSliceChecker {
 public:
  // Replaces the frame allocator of `decoder`, which must decode on the calling thread.
  explicit HevcSliceChecker(AVCodecContext& decoder);
  HevcSliceChecker(const HevcSliceChecker&) = delete;
  HevcSliceChecker& operator=(const HevcSliceChecker&) = delete;

  // Call it after `decoder` has received `packet`, which must have start codes. Returns false if it is
  // damaged.
  [[nodiscard]] bool check_packet(const AVPacket& packet);
  // Call it after any damage. libde265 then receives no packet before the next key packet.
  void skip_to_key_packet() { needs_key_packet_ = true; }

 private:
  static int allocate_frame(AVCodecContext* decoder, AVFrame* frame, int flags);
  [[nodiscard]] bool has_undecoded_block() const;
  [[nodiscard]] bool has_unterminated_slice(const AVPacket& packet);

  LibavFrame last_frame_{av_frame_alloc()};
  std::unique_ptr<de265_decoder_context, decltype(&de265_free_decoder)> parser_{de265_new_decoder(),
                                                                                de265_free_decoder};
  bool needs_key_packet_ = false;
};

}  // namespace privacy_relay
