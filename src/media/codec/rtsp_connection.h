#pragma once

#include <variant>

#include "foundation/base/file_descriptor.h"
#include "media/codec/rtsp_message.h"

namespace privacy_relay {

// A TCP connection to an RTSP server, with its authentication. All methods throw std::runtime_error if it
// fails. No message has more of the URL than its host and port.
class RtspConnection {
 public:
  // An RTP or RTCP packet between the messages.
  struct InterleavedPacket {
    std::uint8_t channel = 0;
    std::string_view bytes;  // Valid until the next call.
  };

  explicit RtspConnection(const std::string& url);

  // Without the credentials.
  [[nodiscard]] const std::string& get_url() const { return url_; }
  [[nodiscard]] int get_descriptor() const { return socket_.get(); }

  // `headers` are complete lines. Returns false if the server has closed the connection.
  bool send_request(std::string_view method, std::string_view url, std::string_view headers);
  // Also waits for the response, and repeats the request with credentials if that asks for them.
  [[nodiscard]] RtspMessage exchange_messages(std::string_view method, std::string_view url,
                                              std::string_view headers);
  // Call it if the descriptor is readable. Returns false if the server has closed the connection.
  [[nodiscard]] bool receive_bytes();
  // Skips messages. Returns nullopt if it needs more bytes.
  [[nodiscard]] std::optional<InterleavedPacket> pop_packet();

 private:
  [[nodiscard]] std::variant<std::monostate, InterleavedPacket, RtspMessage> pop_item();
  [[nodiscard]] RtspMessage wait_for_response();

  std::string url_;
  std::string credentials_;
  FileDescriptor socket_;
  int request_count_ = 0;
  std::optional<RtspMessage> refusal_;  // The last response with status 401.
  std::string received_bytes_;
  std::size_t consumed_byte_count_ = 0;
};

}  // namespace privacy_relay
