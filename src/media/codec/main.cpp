// privacy-relay-codec converts between video and concatenated pictures. `publish`, `subscribe` and `face
// register` run it as a child process, so that no other process loads libav. Its command line is internal:
//   decode URL MAX_HEIGHT MAX_FRAMES_PER_SECOND [CA_FILE [creator-only]]
//                                                           writes pictures to standard output
//   decode-paced, with the same arguments                   writes the byte of an InputPacing before them
//   decode-sandboxed                                        is decode-paced for the URL pipe:0, in a sandbox
//   encode URL [CA_FILE [no-audio]]                         reads pictures from standard input
//   gateway-decode URL SOUND MAX_HEIGHT MAX_FRAMES_PER_SECOND, and gateway-encode URL SOUND
//                                                           do the same with the records of codec_record.h
// URL may be env:NAME.
#include <poll.h>

#include <csignal>
#include <cstdio>
#include <system_error>
#include <vector>

#include "content/picture/drawing.h"
#include "foundation/base/environment_reference.h"
#include "foundation/process/core_dumps.h"
#include "media/codec/decoder.h"
#include "media/codec/encoder.h"
#include "media/codec/gateway_codec.h"
#include "media/codec/gateway_encoder.h"
#include "media/codec/libav_log.h"
#include "media/sandbox/sandbox.h"

namespace privacy_relay {
namespace {

constexpr Duration kMaxBlackInterval = 1s;

void write_picture(const Buffer& picture) {
  if (std::fwrite(picture.data(), picture.size(), 1, stdout) != 1 || std::fflush(stdout) != 0) {
    throw std::system_error(errno, std::generic_category(), "cannot write a picture");
  }
}

// Returns false at the end of the input.
bool read_picture(std::vector<std::uint8_t>& picture) {
  std::array<std::uint8_t, kFrameHeaderBytes> prefix{};
  if (std::fread(prefix.data(), prefix.size(), 1, stdin) != 1) {
    return false;
  }
  picture.resize(parse_frame_bytes(prefix).value_or(prefix.size()));
  std::ranges::copy(prefix, picture.begin());
  if (std::fread(picture.data() + prefix.size(), picture.size() - prefix.size(), 1, stdin) != 1 ||
      !parse_picture_header(picture)) {
    throw std::runtime_error("standard input has an invalid or truncated picture");
  }
  return true;
}

// Requires that standard input is unbuffered.
bool has_waiting_input() {
  pollfd request{.fd = STDIN_FILENO, .events = POLLIN};
  return poll(&request, 1, 0) == 1 && (request.revents & POLLIN) != 0;
}

// The output is opened only for the first picture, so that a failed subscription does not truncate a
// recording.
void encode_video(const std::string& url, const std::string& ca_path, bool is_audio_omitted) {
  std::setvbuf(stdin, nullptr, _IONBF, 0);
  std::vector<std::uint8_t> picture;
  if (!read_picture(picture)) {
    return;
  }
  Encoder encoder(url, parse_picture_header(picture).value(), ca_path,
                  is_audio_omitted ? AudioTracks::kNone : AudioTracks::kAacForRtmp);
  std::optional<Duration> black_start_time;
  Duration encoded_time{};
  do {
    const PictureHeader header = parse_picture_header(picture).value();
    black_start_time = header.size == kBlackPlaceholderSize
                           ? std::optional<Duration>(black_start_time.value_or(header.timestamp))
                           : std::nullopt;
    // The black frames of an outage arrive at once. Encoding them all would delay the live ones for seconds.
    const bool is_redundant = black_start_time && header.timestamp > *black_start_time + kMaxBlackInterval &&
                              header.timestamp < encoded_time + kMaxBlackInterval && has_waiting_input();
    if (!is_redundant) {
      encoder.encode_picture(picture, header.timestamp);
      encoded_time = header.timestamp;
    }
  } while (read_picture(picture));
  encoder.finish();
}

void run_command(std::vector<std::string> arguments) {
  arguments.emplace_back();  // The default of CA_FILE.
  if (arguments.size() > 4 &&
      (arguments[0] == "decode" || arguments[0] == "decode-paced" || arguments[0] == "decode-sandboxed")) {
    DecoderOptions options{resolve_environment_reference(arguments[1]), std::stoi(arguments[2]),
                           std::stod(arguments[3]), arguments[4],
                           arguments.size() > 5 && arguments[5] == "creator-only"};
    if (arguments[0] == "decode-sandboxed") {
      enter_sandbox(SandboxProfile::kCodec);
    }
    if (arguments[0] != "decode") {
      options.on_start = [](InputPacing pacing) { std::putchar(static_cast<char>(pacing)); };
    }
    decode_video(options, write_picture);
  } else if (arguments.size() > 2 && arguments[0] == "encode") {
    encode_video(resolve_environment_reference(arguments[1]), arguments[2],
                 arguments.size() > 3 && arguments[3] == "no-audio");
  } else if (arguments.size() > 5 && arguments[0] == "gateway-decode") {
    decode_to_records({.url = resolve_environment_reference(arguments[1]),
                       .max_height = std::stoi(arguments[3]),
                       .max_frames_per_second = std::stod(arguments[4])},
                      arguments[2] == "sound");
  } else if (arguments.size() > 3 && arguments[0] == "gateway-encode") {
    encode_from_records(resolve_environment_reference(arguments[1]), arguments[2] == "sound");
  } else {
    throw std::invalid_argument("this program is internal; use privacy-relay publish or subscribe");
  }
}

}  // namespace
}  // namespace privacy_relay

int main(int argument_count, char** arguments) {
  // A terminal or service manager signals the parent too, which then ends the input, so that the output is
  // complete.
  std::signal(SIGINT, SIG_IGN);
  std::signal(SIGTERM, SIG_IGN);
  std::signal(SIGPIPE, SIG_IGN);
  try {
    privacy_relay::disable_core_dumps();
    privacy_relay::run_command({arguments + 1, arguments + argument_count});
    return 0;
  } catch (const std::exception& error) {
    privacy_relay::write_log_line(fmt::format("privacy-relay-codec: {}", error.what()),
                                  std::chrono::seconds(1));
    return 1;
  }
}
