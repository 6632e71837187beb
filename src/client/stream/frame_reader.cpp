#include "client/stream/frame_reader.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <poll.h>

#include <algorithm>
#include <system_error>

#include "content/frame/picture.h"

namespace privacy_relay {

FrameReader::FrameReader(const std::filesystem::path& path)
    : name_(path == "-" ? "standard input" : path.string()),
      descriptor_(path == "-" ? dup(STDIN_FILENO) : open(path.c_str(), O_RDONLY | O_CLOEXEC)) {
  if (!descriptor_) {
    throw std::system_error(errno, std::generic_category(), fmt::format("cannot open {}", name_));
  }
}

std::optional<Buffer> FrameReader::read_frame() {
  if (frame_.empty()) {
    if (!fill_bytes(header_)) {
      return std::nullopt;
    }
    const std::optional<std::size_t> frame_bytes = parse_frame_bytes(header_);
    if (!frame_bytes) {
      throw std::runtime_error(fmt::format(
          "{} has no frame at byte {}: expected the magic \"SYN1\" and 1 to {} tiles, or \"PIC1\" "
          "and even sides",
          name_, offset_, kMaxTileCount));
    }
    frame_ = Buffer::allocate(*frame_bytes);
    std::ranges::copy(header_, frame_.mutable_view().begin());
  }
  if (!fill_bytes(frame_.mutable_view())) {
    return std::nullopt;
  }
  offset_ += std::exchange(filled_bytes_, 0);
  return std::exchange(frame_, {});
}

bool FrameReader::fill_bytes(MutableByteView destination) {
  pollfd request{.fd = descriptor_.get(), .events = POLLIN};
  while (filled_bytes_ < destination.size() && !is_at_end_ && poll(&request, 1, 0) > 0) {
    const ssize_t read_count =
        read(descriptor_.get(), &destination[filled_bytes_], destination.size() - filled_bytes_);
    if (read_count < 0) {
      throw std::system_error(errno, std::generic_category(), fmt::format("cannot read {}", name_));
    }
    filled_bytes_ += read_count;
    is_at_end_ = read_count == 0;
  }
  if (is_at_end_ && filled_bytes_ > 0) {
    throw std::runtime_error(fmt::format("{} ends inside the frame at byte {}: found {} of {} bytes", name_,
                                         offset_, filled_bytes_, destination.size()));
  }
  return filled_bytes_ == destination.size();
}

}  // namespace privacy_relay
