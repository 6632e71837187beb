// The protocol between a gateway and its ingest process, on a SOCK_SEQPACKET socket.
//
// The gateway sends its certificate and key as PEM, at the start and after each change. The process sends
// kReadyMessage once it listens, and then a request for each phone: the JSON of MediaMTX's authHTTPAddress,
// with a stream socket. The gateway writes an Answer to that socket. If it admits the phone, the socket
// becomes the standard input of the stream's decoder.
#pragma once

#include <optional>
#include <string>

#include "foundation/base/file_descriptor.h"

namespace privacy_relay::ingest {

inline constexpr std::string_view kReadyMessage = "ready";
inline constexpr std::string_view kSrtProtocol = "srt";

struct ControlMessage {
  std::string text;
  FileDescriptor descriptor;
};

struct Answer {
  static constexpr int kAccepted = 200;
  static constexpr int kDenied = 401;
  static constexpr int kUnavailable = 503;

  int status = kUnavailable;
  // The cause of a refusal. For an accepted SRT handshake, the passphrase.
  std::string text;
};

// `type` is SOCK_STREAM or SOCK_SEQPACKET. Throws std::system_error.
[[nodiscard]] std::pair<FileDescriptor, FileDescriptor> create_socket_pair(int type);

// Both are thread-safe. `text` is not empty. A failure of the peer shows in receive_message(), as nullopt.
void send_message(int socket, std::string_view text, int descriptor = -1);
[[nodiscard]] std::optional<ControlMessage> receive_message(int socket);

// Does not block.
void write_answer(const FileDescriptor& socket, const Answer& answer);

// The ingest process's end of one request. Its standard input is the control socket.
struct GatewayRequest {
  // Blocks until the gateway answers. The arguments are the values of the JSON.
  GatewayRequest(std::string_view protocol, std::string_view address, std::string_view path,
                 std::string_view query, bool is_handshake = false);

  FileDescriptor socket;
  Answer answer;
};

}  // namespace privacy_relay::ingest
