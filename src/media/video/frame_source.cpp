#include "media/video/frame_source.h"

#include <poll.h>

#include <fstream>

#include "content/frame/picture.h"

namespace privacy_relay {
namespace {

// Only a regular file can be examined without consuming its first bytes, so any other path holds frames.
bool needs_decoder(const std::string& location) {
  if (is_codec_url(location)) {
    return true;
  }
  std::string magic(kPictureMagic.size(), '\0');
  return location != "-" && std::filesystem::is_regular_file(location) &&
         std::ifstream(location, std::ios::binary).read(magic.data(), std::ssize(magic)) && magic != "SYN1" &&
         magic != kPictureMagic;
}

}  // namespace

FrameSource::FrameSource(const std::string& location, const VideoInputOptions& options)
    : decoder_(needs_decoder(location) ? CodecProcess::start_decoder(to_codec_url(location), options)
                                       : nullptr),
      reader_(decoder_ ? decoder_->get_pipe_path() : std::filesystem::path(location)) {
  if (options.is_creator_only && !decoder_) {
    throw std::invalid_argument(
        "--creator-only needs video as --input; a picture in a file of frames has its own flag");
  }
}

std::optional<Buffer> FrameSource::read_frame() {
  if (decoder_ && !pacing_) {
    pollfd request{.fd = get_descriptor(), .events = POLLIN};
    if (poll(&request, 1, 0) != 1) {
      return std::nullopt;
    }
    std::ignore = read(get_descriptor(), &pacing_.emplace(InputPacing::kRecording), 1);
  }
  std::optional<Buffer> frame = reader_.read_frame();
  if (decoder_ && reader_.is_at_end() && !decoder_->finish()) {
    throw std::runtime_error("the video decoder failed on --input");
  }
  return frame;
}

}  // namespace privacy_relay
