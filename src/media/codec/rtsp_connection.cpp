#include "media/codec/rtsp_connection.h"

#include <netdb.h>
#include <sys/socket.h>

#include <algorithm>
#include <charconv>

#include "media/codec/byte_parsing.h"
#include "media/codec/endpoint.h"

namespace privacy_relay {
namespace {

constexpr int kDefaultPort = 554;
constexpr std::size_t kReadBytes = 1 << 16;
constexpr std::size_t kMaxMessageBytes = 1 << 20;

std::string decode_percent_escapes(std::string_view text) {
  std::string result;
  while (!text.empty()) {
    std::uint8_t byte = 0;
    const bool is_escape = text.front() == '%' && text.size() >= 3 &&
                           std::from_chars(&text[1], text.data() + 3, byte, 16).ptr == text.data() + 3;
    result += is_escape ? static_cast<char>(byte) : text.front();
    text.remove_prefix(is_escape ? 3 : 1);
  }
  return result;
}

// The socket's timeouts report EINPROGRESS and EAGAIN.
int get_socket_status() {
  return AVERROR(errno == EINPROGRESS || errno == EAGAIN ? ETIMEDOUT : errno);
}

FileDescriptor connect_socket(const char* host, int port) {
  const addrinfo hints{.ai_socktype = SOCK_STREAM};
  addrinfo* addresses = nullptr;
  if (const int status = getaddrinfo(host, std::to_string(port).c_str(), &hints, &addresses); status != 0) {
    throw std::runtime_error(
        fmt::format("cannot open the input: name resolution failed: {}", gai_strerror(status)));
  }
  const std::unique_ptr<addrinfo, decltype(&freeaddrinfo)> owner(addresses, freeaddrinfo);
  int status = 0;
  for (const addrinfo* address = addresses; address != nullptr; address = address->ai_next) {
    FileDescriptor descriptor(socket(address->ai_family, SOCK_STREAM | SOCK_CLOEXEC, 0));
    const timeval timeout{.tv_sec = Endpoint::kTimeout.count()};
    setsockopt(descriptor.get(), SOL_SOCKET, SO_SNDTIMEO, &timeout, sizeof(timeout));
    setsockopt(descriptor.get(), SOL_SOCKET, SO_RCVTIMEO, &timeout, sizeof(timeout));
    if (connect(descriptor.get(), address->ai_addr, address->ai_addrlen) == 0) {
      return descriptor;
    }
    status = get_socket_status();
  }
  check_status(status, "open the input, because the connection failed");
  return {};
}

}  // namespace

RtspConnection::RtspConnection(const std::string& url) {
  if (std::ranges::any_of(url, [](unsigned char character) { return character < ' '; })) {
    throw std::runtime_error("cannot open the input, whose URL has a control character");
  }
  // No part is longer than the URL.
  const int size = static_cast<int>(url.size() + 1);
  std::vector<char> credentials(size);
  std::vector<char> host(size);
  std::vector<char> path(size);
  int port = -1;
  av_url_split(nullptr, 0, credentials.data(), size, host.data(), size, &port, path.data(), size,
               url.c_str());
  port = port < 0 ? kDefaultPort : port;
  credentials_ = decode_percent_escapes(credentials.data());
  const std::string host_name = host.data();
  url_ = fmt::format("rtsp://{}:{}{}",
                     host_name.find(':') == std::string::npos ? host_name : "[" + host_name + "]", port,
                     path.data());
  socket_ = connect_socket(host.data(), port);
}

bool RtspConnection::send_request(std::string_view method, std::string_view url, std::string_view headers) {
  ++request_count_;
  const std::string authorization =
      refusal_ ? create_authorization(*refusal_, credentials_, method, url, request_count_) : "";
  const std::string request = fmt::format(
      "{} {} RTSP/1.0\r\nCSeq: {}\r\nUser-Agent: privacy-relay\r\n{}{}\r\n", method, url, request_count_,
      authorization.empty() ? "" : "Authorization: " + authorization + "\r\n", headers);
  return send(socket_.get(), request.data(), request.size(), MSG_NOSIGNAL) == std::ssize(request);
}

RtspMessage RtspConnection::exchange_messages(std::string_view method, std::string_view url,
                                              std::string_view headers) {
  for (bool is_repetition = false;; is_repetition = true) {
    check_status(send_request(method, url, headers) ? 0 : get_socket_status(), "open the input");
    RtspMessage response = wait_for_response();
    if (response.status != 401 || is_repetition || credentials_.empty()) {
      return response;
    }
    refusal_ = std::move(response);
  }
}

RtspMessage RtspConnection::wait_for_response() {
  const auto deadline = Endpoint::Clock::now() + Endpoint::kTimeout;
  while (true) {
    auto item = pop_item();
    if (auto* message = std::get_if<RtspMessage>(&item); message != nullptr && message->status != 0) {
      return std::move(*message);
    }
    check_status(Endpoint::Clock::now() > deadline ? AVERROR(ETIMEDOUT) : 0, "open the input");
    if (std::holds_alternative<std::monostate>(item)) {
      check_status(receive_bytes() ? 0 : AVERROR(ECONNRESET), "open the input");
    }
  }
}

bool RtspConnection::receive_bytes() {
  received_bytes_.erase(0, std::exchange(consumed_byte_count_, 0));
  check_status(received_bytes_.size() > kMaxMessageBytes ? AVERROR(EMSGSIZE) : 0, "read the input");
  std::array<char, kReadBytes> buffer;
  const ssize_t count = recv(socket_.get(), buffer.data(), buffer.size(), 0);
  // A server that closes its socket with an unread request resets the connection.
  check_status(count < 0 && errno != ECONNRESET ? get_socket_status() : 0, "read the input");
  received_bytes_.append(buffer.data(), std::max<ssize_t>(count, 0));
  return count > 0;
}

std::optional<RtspConnection::InterleavedPacket> RtspConnection::pop_packet() {
  while (true) {
    auto item = pop_item();
    if (auto* message = std::get_if<RtspMessage>(&item); message == nullptr) {
      const auto* packet = std::get_if<InterleavedPacket>(&item);
      return packet != nullptr ? std::optional(*packet) : std::nullopt;
    } else if (message->status == 401) {
      refusal_ = std::move(*message);  // The nonce has expired.
    }
  }
}

// See RFC 2326, 10.12.
std::variant<std::monostate, RtspConnection::InterleavedPacket, RtspMessage> RtspConnection::pop_item() {
  std::string_view bytes = std::string_view(received_bytes_).substr(consumed_byte_count_);
  std::variant<std::monostate, InterleavedPacket, RtspMessage> item;
  if (!bytes.starts_with('$')) {
    if (std::optional<RtspMessage> message = RtspMessage::consume(bytes)) {
      item = std::move(*message);
    }
  } else if (bytes.size() >= 4) {
    const auto channel = static_cast<std::uint8_t>(consume_big_endian(bytes, 2));
    if (const std::size_t size = consume_big_endian(bytes, 2); size <= bytes.size()) {
      item = InterleavedPacket{channel, consume_bytes(bytes, size)};
    }
  }
  if (!std::holds_alternative<std::monostate>(item)) {
    consumed_byte_count_ = received_bytes_.size() - bytes.size();
  }
  return item;
}

}  // namespace privacy_relay
