#include "app/bench/output_checker.h"

#include <algorithm>

namespace privacy_relay::bench {

Buffer PlantedStream::create_next_frame() {
  const std::uint32_t write_index = history_.get_acknowledged_index();
  if (segments_.empty() || segments_.back().acknowledged_write_index != write_index) {
    segments_.push_back({frame_count_, write_index, history_.get_recent_identities(write_index)});
  }
  return generator_.create_input(frame_count_++, segments_.back().identities);
}

Buffer PlantedStream::get_expected_output(std::uint64_t sequence, const Segment& segment,
                                          std::uint32_t write_index) const {
  if (cached_output_ && cached_output_->sequence == sequence && cached_output_->write_index == write_index) {
    return cached_output_->content;
  }
  Buffer content = generator_.create_output(sequence, segment.identities, history_.get_identity(write_index));
  if (has_viewers_) {
    cached_output_ = {sequence, write_index, content};
  }
  return content;
}

ContentVerdict PlantedStream::check_content(const ObservedFrame& frame) const {
  if (frame.sequence >= frame_count_) {
    return ContentVerdict::kWrong;
  }
  if (frame.black_reason) {
    // A relay that never received the input reports unknown dimensions.
    const bool has_valid_dimensions =
        frame.dimensions == generator_.get_dimensions(frame.sequence) || frame.dimensions == Dimensions{};
    const bool has_valid_reason = to_integer(*frame.black_reason) < kBlackReasonNames.size();
    return frame.payload.empty() && has_valid_dimensions && has_valid_reason ? ContentVerdict::kCorrect
                                                                             : ContentVerdict::kWrong;
  }
  const Segment& segment =
      *std::find_if(segments_.rbegin(), segments_.rend(),
                    [&frame](const Segment& entry) { return entry.first_sequence <= frame.sequence; });
  const auto matches_any_write = [&](std::uint32_t begin_index, std::uint32_t end_index) {
    for (std::uint32_t write_index = begin_index; write_index < end_index; ++write_index) {
      const Buffer expected = get_expected_output(frame.sequence, segment, write_index);
      if (to_string_view(expected.view()) == to_string_view(frame.payload)) {
        return true;
      }
    }
    return false;
  };
  // A write that had not been acknowledged when the frame was published may or may not apply to it.
  if (matches_any_write(segment.acknowledged_write_index, history_.get_last_index() + 1)) {
    return ContentVerdict::kCorrect;
  }
  return matches_any_write(0, segment.acknowledged_write_index) ? ContentVerdict::kStaleReference
                                                                : ContentVerdict::kWrong;
}

void OutputChecker::check_content(const ObservedFrame& frame) {
  const ContentVerdict verdict = stream_.check_content(frame);
  violations_.wrong_frames += verdict == ContentVerdict::kWrong ? 1 : 0;
  violations_.stale_reference_frames += verdict == ContentVerdict::kStaleReference ? 1 : 0;
}

void OutputChecker::check_rejected_frame(const ObservedFrame& frame, std::uint64_t expected_sequence) {
  check_content(frame);
  ++(frame.sequence < expected_sequence ? violations_.duplicate_frames : violations_.reordered_frames);
}

bool OutputChecker::check_frame(const ObservedFrame& frame) {
  check_content(frame);
  if (frame.sequence >= stream_.get_frame_count()) {
    return false;
  }
  if (frame.sequence < next_sequence_) {
    if (skipped_sequences_.erase(frame.sequence) == 0) {
      ++violations_.duplicate_frames;
    } else {
      ++violations_.reordered_frames;
      --violations_.missing_frames;
    }
    return false;
  }
  for (; next_sequence_ < frame.sequence; ++next_sequence_) {
    skipped_sequences_.insert(next_sequence_);
    ++violations_.missing_frames;
  }
  ++next_sequence_;
  return true;
}

void OutputChecker::check_completeness() {
  violations_.missing_frames += stream_.get_frame_count() - next_sequence_;
  next_sequence_ = stream_.get_frame_count();
}

}  // namespace privacy_relay::bench
