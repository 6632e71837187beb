// The only code that lets a phone's pixels or sound reach a gateway's encoder. P1 depends on it.
#pragma once

#include <deque>
#include <optional>
#include <vector>

#include "content/detect/region_history.h"
#include "content/thumbnail/thumbnail.h"
#include "media/video/codec_record.h"

namespace privacy_relay::gateway {

// A decoded picture, which stays on the gateway, and the sound that was read before it was published.
struct SourceFrame {
  std::vector<std::uint8_t> picture;  // Valid.
  std::vector<CodecRecord> sound;
};

// One frame for the encoder: a picture with its own verified mask, or black and silent. Only a MaskGate
// constructs one.
class EncoderInput {
 public:
  [[nodiscard]] bool is_black() const { return !mask_; }
  [[nodiscard]] const std::optional<Mask>& get_mask() const { return mask_; }
  // Writes the sound and the masked picture, or only a black picture if `now` is past the frame's deadline.
  // The encoder checks the deadline again. Returns false if the encoder has closed the pipe.
  [[nodiscard]] bool write_to_encoder(int descriptor, TimePoint now) const;

 private:
  friend class MaskGate;
  explicit EncoderInput(const PictureHeader& header) : header_(header) {}
  EncoderInput(SourceFrame source, Mask mask, TimePoint deadline);

  PictureHeader header_;
  SourceFrame source_;  // Empty if the frame is black.
  std::optional<Mask> mask_;
  TimePoint deadline_;
};

// Turns each frame of one stream into exactly one EncoderInput, in order, and keeps the stream's region
// history, which therefore outlasts a change of relay.
class MaskGate {
 public:
  struct Resolution {
    PictureSize size;
    Duration delay{};  // Since add_frame().
  };

  explicit MaskGate(StreamId stream) : stream_(stream) {}

  // `input_hash` is that of the frame's thumbnail, which is published at `now`. Sequence numbers increase.
  void add_frame(SequenceNumber sequence, SourceFrame source, Hash128 input_hash, TimePoint now);
  // `mask` is the relay's answer, or nullopt if that is black. Answers arrive in order. A mask that arrives
  // after its deadline only adds to the history. Returns nullopt unless `mask` is bound to this frame.
  std::optional<Resolution> resolve_frame(SequenceNumber sequence, const std::optional<BoundMask>& mask,
                                          TimePoint now);
  // Returns the oldest frame if it is resolved or has reached its deadline.
  [[nodiscard]] std::optional<EncoderInput> pop_frame(TimePoint now);
  // Of the oldest frame that pop_frame() has not returned.
  [[nodiscard]] std::optional<TimePoint> get_next_deadline() const;

 private:
  struct Frame {
    SequenceNumber sequence{};
    Hash128 input_hash;
    PictureHeader header;
    TimePoint deadline;
    SourceFrame source;
    bool is_resolved = false;
    std::optional<Mask> mask;
  };

  StreamId stream_;
  RegionHistory history_;
  // The first popped_count_ are kept for late masks, without their pictures.
  std::deque<Frame> frames_;
  std::size_t popped_count_ = 0;
};

}  // namespace privacy_relay::gateway
