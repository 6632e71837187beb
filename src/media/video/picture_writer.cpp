#include "media/video/picture_writer.h"

#include <fmt/format.h>

#include <system_error>

#include "content/picture/drawing.h"

namespace privacy_relay {
namespace {

// FLV and Matroska have a resolution of 1 ms.
constexpr auto kMinTimestampStep = 1ms;
constexpr PictureSize kUnknownSize = {320, 180};

}  // namespace

PictureWriter::PictureWriter(std::ostream& output, double frames_per_second, bool is_output_scaled)
    : output_(output), is_output_scaled_(is_output_scaled), duration_(std::lround(1e6 / frames_per_second)) {}

void PictureWriter::write_frame(const OutputFrame& frame) {
  if (std::exchange(stream_, frame.stream) != frame.stream) {
    time_offset_.reset();
  }
  if (frame.frames_per_second > 0) {
    duration_ = Time(std::lround(1e6 / frame.frames_per_second));
  }
  if (frame.black_reason) {
    const PictureSize size{frame.dimensions.column_count, frame.dimensions.row_count};
    size_ = is_valid_picture_size(size) ? size : size_;
    ++waiting_black_count_;
    write_waiting_black_frames();
    return;
  }
  const std::optional<PictureHeader> header = validate_picture(frame.payload.view());
  if (!header) {
    throw std::runtime_error(
        fmt::format("frame {} from the relay is not a valid picture", to_integer(frame.sequence)));
  }
  size_ = header->size;
  write_waiting_black_frames();
  if (header->timestamp <= std::exchange(previous_input_time_, header->timestamp)) {
    time_offset_.reset();
  }
  // The fillers stand for a part of the publisher's interval, unless they are longer.
  if (std::exchange(has_fillers_, false) && time_offset_ &&
      header->timestamp + *time_offset_ < get_next_nominal_time()) {
    time_offset_.reset();
  }
  time_offset_ = time_offset_.value_or(get_next_nominal_time() - header->timestamp);
  write_picture(Buffer::copy_from(frame.payload.view()), *size_, header->timestamp + *time_offset_);
}

void PictureWriter::write_filler() {
  has_fillers_ = true;
  waiting_black_count_ += size_ ? 1 : 0;
  write_waiting_black_frames();
}

void PictureWriter::finish() {
  size_ = size_.value_or(kUnknownSize);
  write_waiting_black_frames();
}

void PictureWriter::write_waiting_black_frames() {
  for (; waiting_black_count_ > 0 && size_; --waiting_black_count_) {
    // The first picture sets the size of an encoder's output.
    const PictureSize size = is_output_scaled_ && last_time_ ? kBlackPlaceholderSize : *size_;
    write_picture(create_picture({.size = size},
                                 [](const MutablePictureView& picture) { fill_picture(picture, kBlack); }),
                  size, get_next_nominal_time());
  }
}

void PictureWriter::write_picture(Buffer picture, PictureSize size, Time timestamp) {
  last_time_ = last_time_ ? std::max<Time>(timestamp, *last_time_ + kMinTimestampStep) : timestamp;
  write_picture_header(picture.mutable_view(),
                       {.size = size, .timestamp = *last_time_, .duration = duration_});
  if (!(output_ << to_string_view(picture.view())).flush()) {
    throw std::system_error(errno, std::generic_category(), "cannot write the output");
  }
}

}  // namespace privacy_relay
