#include "gateway/mask_gate.h"

#include "content/picture/drawing.h"

namespace privacy_relay::gateway {

EncoderInput::EncoderInput(SourceFrame source, Mask mask, TimePoint deadline)
    : header_(parse_picture_header(source.picture).value()),
      source_(std::move(source)),
      mask_(std::move(mask)),
      deadline_(deadline) {}

bool EncoderInput::write_to_encoder(int descriptor, TimePoint now) const {
  if (!mask_ || now > deadline_) {
    const Buffer black =
        create_picture(header_, [](const MutablePictureView& picture) { fill_picture(picture, kBlack); });
    return write_codec_record(descriptor, {}, black.view());
  }
  const auto write_sound = [descriptor](const CodecRecord& sound) {
    return write_codec_record(
        descriptor, {.kind = CodecRecordKind::kSound, .timestamp = sound.header.timestamp}, sound.bytes);
  };
  return std::ranges::all_of(source_.sound, write_sound) &&
         write_codec_record(descriptor, {.expiry = deadline_}, apply_mask(source_.picture, *mask_).view());
}

void MaskGate::add_frame(SequenceNumber sequence, SourceFrame source, Hash128 input_hash, TimePoint now) {
  const PictureHeader header = parse_picture_header(source.picture).value();
  frames_.push_back({.sequence = sequence,
                     .input_hash = input_hash,
                     .header = header,
                     .deadline = now + kFrameDeadline,
                     .source = std::move(source)});
  for (; popped_count_ > RegionHistory::kHeldPictureCount; --popped_count_) {
    frames_.pop_front();
  }
}

std::optional<MaskGate::Resolution> MaskGate::resolve_frame(SequenceNumber sequence,
                                                            const std::optional<BoundMask>& mask,
                                                            TimePoint now) {
  const auto frame = std::ranges::find(frames_, sequence, &Frame::sequence);
  if (frame == frames_.end() || std::exchange(frame->is_resolved, true) || !mask || mask->stream != stream_ ||
      mask->sequence != sequence || mask->input_hash != frame->input_hash) {
    return std::nullopt;
  }
  // A frame without a mask gets no entry, so the next pictures are masked as if it had held a stranger.
  std::ignore = history_.expect_boxes(stream_, sequence);
  history_.record_mask(stream_, sequence, frame->header.size, mask->regions, true);
  if (now <= frame->deadline) {
    frame->mask = history_.add_held_regions(stream_, sequence, frame->header.size, mask->regions);
  }
  return Resolution{frame->header.size, now - (frame->deadline - kFrameDeadline)};
}

std::optional<EncoderInput> MaskGate::pop_frame(TimePoint now) {
  if (popped_count_ == frames_.size()) {
    return std::nullopt;
  }
  Frame& frame = frames_[popped_count_];
  if (!frame.is_resolved && now < frame.deadline) {
    return std::nullopt;
  }
  ++popped_count_;
  SourceFrame source = std::exchange(frame.source, {});
  return frame.mask && now <= frame.deadline ? EncoderInput(std::move(source), *frame.mask, frame.deadline)
                                             : EncoderInput(frame.header);
}

std::optional<TimePoint> MaskGate::get_next_deadline() const {
  return popped_count_ < frames_.size() ? std::optional(frames_[popped_count_].deadline) : std::nullopt;
}

}  // namespace privacy_relay::gateway
