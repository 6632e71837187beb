#include "client/stream/frame_writer.h"

#include <fmt/format.h>

#include <cmath>
#include <cstring>
#include <nlohmann/json.hpp>
#include <string>
#include <system_error>

#include "content/frame/picture.h"

namespace privacy_relay {
namespace {

// For a stream that ended before a relay reported its rate.
constexpr double kDefaultFramesPerSecond = 30;

// A synthetic frame has no timestamp of its own, and a black picture has lost its timestamp.
std::optional<std::chrono::microseconds> get_timestamp(const OutputFrame& frame) {
  if (frame.format == FrameFormat::kPicture) {
    const std::optional<PictureHeader> header = parse_picture_header(frame.payload.view());
    return header ? std::optional(header->timestamp) : std::nullopt;
  }
  if (frame.frames_per_second <= 0) {
    return std::nullopt;
  }
  return std::chrono::microseconds(
      std::llround(1e6 * static_cast<double>(to_integer(frame.sequence)) / frame.frames_per_second));
}

std::string format_json_line(const OutputFrame& frame) {
  nlohmann::ordered_json line = {{"stream_id", std::to_string(to_integer(frame.stream))},
                                 {"sequence", to_integer(frame.sequence)},
                                 {"column_count", frame.dimensions.column_count},
                                 {"row_count", frame.dimensions.row_count},
                                 {"outcome", frame.black_reason ? "black" : "verified"}};
  if (const std::optional<std::chrono::microseconds> timestamp = get_timestamp(frame)) {
    line["timestamp_microseconds"] = timestamp->count();
  }
  if (frame.black_reason) {
    line["reason"] = get_name(*frame.black_reason);
  } else {
    line["face_version"] = std::to_string(to_integer(frame.face_version));
    line["output_hash"] = format_hash(compute_hash(frame.payload.view()));
  }
  return line.dump() + '\n';
}

// Nearest-neighbor scaling. `source` is a row of samples in the first of `source_column_count` adjacent
// tiles.
void scale_row(const std::uint8_t* source, std::size_t source_column_count, std::uint8_t* destination,
               std::size_t column_count) {
  if (source_column_count == column_count) {
    for (std::size_t column = 0; column < column_count; ++column) {
      std::memcpy(destination + column * kTileSideSamples, source + column * kTileBytes, kTileSideSamples);
    }
    return;
  }
  for (std::size_t x = 0; x < column_count * kTileSideSamples; ++x) {
    const std::size_t source_x = x * source_column_count / column_count;
    destination[x] = source[source_x / kTileSideSamples * kTileBytes + source_x % kTileSideSamples];
  }
}

}  // namespace

void FrameWriter::write_frame(const OutputFrame& frame) {
  if (!frames_per_second_ && frame.frames_per_second > 0) {
    frames_per_second_ = frame.frames_per_second;
  }
  if (format_ == OutputFormat::kJson) {
    output_ << format_json_line(frame);
  } else if (frame.black_reason) {
    const std::size_t tile_count = get_tile_count(frame.dimensions);
    dimensions_ = tile_count > 0 && tile_count <= kMaxTileCount ? frame.dimensions : dimensions_;
    ++waiting_black_count_;
    write_waiting_black_frames();
  } else if (const auto dimensions = validate_frame(frame.payload.view())) {
    dimensions_ = *dimensions;
    write_waiting_black_frames();
    write_picture(frame.payload);
  } else {
    throw std::runtime_error(fmt::format("frame {} from the relay is invalid: {}", to_integer(frame.sequence),
                                         describe_frame_error(frame.payload.view())));
  }
  flush_output();
}

void FrameWriter::finish() {
  dimensions_ = dimensions_ == Dimensions{} ? Dimensions{1, 1} : dimensions_;
  write_waiting_black_frames();
  flush_output();
}

void FrameWriter::write_waiting_black_frames() {
  for (; waiting_black_count_ > 0 && dimensions_ != Dimensions{}; --waiting_black_count_) {
    const std::string tiles(get_tile_count(dimensions_) * kTileBytes, '\0');
    write_picture(encode_frame(dimensions_, to_bytes(tiles)));
  }
}

void FrameWriter::write_picture(const Buffer& frame) {
  if (format_ == OutputFormat::kY4m) {
    write_y4m_picture(frame.view());
  } else {
    output_ << to_string_view(frame.view());
  }
}

void FrameWriter::write_y4m_picture(ByteView frame) {
  const bool is_first = video_dimensions_ == Dimensions{};
  video_dimensions_ = is_first ? dimensions_ : video_dimensions_;
  const std::size_t width = video_dimensions_.column_count * kTileSideSamples;
  const std::size_t height = video_dimensions_.row_count * kTileSideSamples;
  if (is_first) {
    output_ << fmt::format("YUV4MPEG2 W{} H{} F{}:1000 Ip A1:1 Cmono XCOLORRANGE=FULL\n", width, height,
                           std::lround(frames_per_second_.value_or(kDefaultFramesPerSecond) * 1000));
  }
  picture_.resize(width * height);
  std::uint8_t* destination = picture_.data();
  for (std::size_t y = 0; y < height; ++y, destination += width) {
    const std::size_t source_y = y * dimensions_.row_count / video_dimensions_.row_count;
    const ByteView row = get_tile(frame, source_y / kTileSideSamples * dimensions_.column_count);
    scale_row(&row[source_y % kTileSideSamples * kTileSideSamples], dimensions_.column_count, destination,
              video_dimensions_.column_count);
  }
  output_ << "FRAME\n" << to_string_view(picture_);
}

void FrameWriter::flush_output() {
  if (!output_.flush()) {
    throw std::system_error(errno, std::generic_category(), "cannot write the output");
  }
}

}  // namespace privacy_relay
