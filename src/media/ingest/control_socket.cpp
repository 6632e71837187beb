#include "media/ingest/control_socket.h"

#include <sys/socket.h>

#include <cstring>
#include <nlohmann/json.hpp>

#include "foundation/process/system_call.h"

namespace privacy_relay::ingest {
namespace {

constexpr std::size_t kMaxMessageBytes = 128 << 10;
// A token has at most 2,048 bytes.
constexpr std::size_t kMaxTargetBytes = 4096;

struct DescriptorHeader {
  alignas(cmsghdr) std::array<char, CMSG_SPACE(sizeof(int))> bytes{};
};

// A phone's own text may be invalid UTF-8.
std::string format_json(const nlohmann::json& value) {
  return value.dump(-1, ' ', false, nlohmann::json::error_handler_t::replace);
}

}  // namespace

std::pair<FileDescriptor, FileDescriptor> create_socket_pair(int type) {
  std::array<int, 2> ends{};
  check_system_call(socketpair(AF_UNIX, type | SOCK_CLOEXEC, 0, ends.data()), "socketpair");
  return {FileDescriptor(ends[0]), FileDescriptor(ends[1])};
}

void send_message(int socket, std::string_view text, int descriptor) {
  iovec vector{const_cast<char*>(text.data()), text.size()};
  msghdr message{.msg_iov = &vector, .msg_iovlen = 1};
  DescriptorHeader header;
  if (descriptor >= 0) {
    message.msg_control = header.bytes.data();
    message.msg_controllen = header.bytes.size();
    cmsghdr* control = CMSG_FIRSTHDR(&message);
    *control = {.cmsg_len = CMSG_LEN(sizeof(int)), .cmsg_level = SOL_SOCKET, .cmsg_type = SCM_RIGHTS};
    std::memcpy(CMSG_DATA(control), &descriptor, sizeof(int));
  }
  TEMP_FAILURE_RETRY(sendmsg(socket, &message, MSG_NOSIGNAL));
}

std::optional<ControlMessage> receive_message(int socket) {
  ControlMessage result{std::string(kMaxMessageBytes, '\0')};
  iovec vector{result.text.data(), result.text.size()};
  DescriptorHeader header;
  msghdr message{.msg_iov = &vector,
                 .msg_iovlen = 1,
                 .msg_control = header.bytes.data(),
                 .msg_controllen = CMSG_LEN(sizeof(int))};
  const ssize_t size = TEMP_FAILURE_RETRY(recvmsg(socket, &message, MSG_CMSG_CLOEXEC));
  if (size <= 0) {
    return std::nullopt;
  }
  result.text = result.text.substr(0, static_cast<std::size_t>(size));
  if (const cmsghdr* control = CMSG_FIRSTHDR(&message);
      control != nullptr && control->cmsg_type == SCM_RIGHTS) {
    int descriptor = -1;
    std::memcpy(&descriptor, CMSG_DATA(control), sizeof(int));
    result.descriptor = FileDescriptor(descriptor);
  }
  return result;
}

void write_answer(const FileDescriptor& socket, const Answer& answer) {
  const std::string text = format_json({{"status", answer.status}, {"text", answer.text}});
  send(socket.get(), text.data(), text.size(), MSG_NOSIGNAL | MSG_DONTWAIT);
  shutdown(socket.get(), SHUT_WR);
}

GatewayRequest::GatewayRequest(std::string_view protocol, std::string_view address, std::string_view path,
                               std::string_view query, bool is_handshake) {
  auto [own_end, gateway_end] = create_socket_pair(SOCK_STREAM);
  socket = std::move(own_end);
  // Like MediaMTX, it gives an ID only to a request that starts a stream.
  send_message(STDIN_FILENO,
               format_json({{"action", "publish"},
                            {"protocol", protocol},
                            {"ip", address},
                            {"id", is_handshake ? "" : "ingest"},
                            {"path", path.substr(0, kMaxTargetBytes)},
                            {"query", query.substr(0, kMaxTargetBytes)}}),
               gateway_end.get());
  gateway_end = {};
  std::array<char, kMaxTargetBytes> text{};
  const ssize_t size = TEMP_FAILURE_RETRY(recv(socket.get(), text.data(), text.size(), MSG_WAITALL));
  const auto json =
      nlohmann::json::parse(text.begin(), text.begin() + std::max<ssize_t>(0, size), nullptr, false);
  answer = json.is_object() ? Answer{json.at("status"), json.at("text")}
                            : Answer{.text = "the gateway has stopped"};
}

}  // namespace privacy_relay::ingest
