// Arbitrary bytes as an RTSP server's responses, with their challenges and session descriptions.
#include <cstdlib>

#include "foundation/base/buffer.h"
#include "media/codec/byte_parsing.h"
#include "media/codec/rtsp_message.h"

namespace privacy_relay {
namespace {

void fuzz_description(std::string_view description) {
  for (const char* media_type : {"", "video", "audio"}) {
    const std::string section = find_section(description, media_type);
    if (resolve_control_url(section, "rtsp://camera/").find_first_of("\r\n") != std::string::npos) {
      std::abort();
    }
    // libav skips the spaces before a line. It must get no host to resolve, and no second stream.
    int media_line_count = 0;
    for (std::string_view lines = section; !lines.empty();) {
      consume_bytes(lines, lines.find_first_not_of(" \t\r\n"));
      const std::string_view line = consume_until(lines, "\n");
      media_line_count += line.starts_with("m=") ? 1 : 0;
      if (line.starts_with("c=") || media_line_count > 1) {
        std::abort();
      }
    }
  }
}

}  // namespace
}  // namespace privacy_relay

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  using namespace privacy_relay;
  std::string_view bytes = to_string_view(ByteView(data, size));
  fuzz_description(bytes);
  while (const std::optional<RtspMessage> message = RtspMessage::consume(bytes)) {
    (void)parse_leading_number(find_parameter(message->get_header("transport"), "interleaved"));
    if (create_authorization(*message, "user:password", "PLAY", "rtsp://camera/", 1).find('\n') !=
        std::string::npos) {
      std::abort();
    }
  }
  return 0;
}
