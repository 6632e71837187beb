// What a phone sends after RTMP's handshake.
#include <stdexcept>

#include "media/ingest/rtmp_connection.h"

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  const std::string bytes = std::string(1 + 2 * 1536, '\3').append(reinterpret_cast<const char*>(data), size);
  std::string_view input = bytes;
  const auto read_bytes = [&input](std::span<char> destination) {
    if (input.copy(destination.data(), destination.size()) < destination.size()) {
      throw std::runtime_error("the input has ended");
    }
    input.remove_prefix(destination.size());
  };
  privacy_relay::ingest::RtmpConnection connection({read_bytes, [](std::string_view /*bytes*/) {}});
  try {
    std::ignore = connection.read_target();
    connection.accept_publisher();
    while (connection.read_media()) {
    }
  } catch (const std::runtime_error&) {  // NOLINT(bugprone-empty-catch): it closes the connection.
  }
  return 0;
}
