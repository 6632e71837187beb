#include "media/ingest/process/srt_listener.h"

#include <spdlog/spdlog.h>
#include <srt/access_control.h>
#include <srt/srt.h>

#include <cstring>
#include <thread>

#include "foundation/net/socket.h"
#include "media/codec/byte_parsing.h"
#include "media/ingest/control_socket.h"
#include "media/video/codec_record.h"

namespace privacy_relay::ingest {
namespace {

constexpr int kBacklog = 1024;
constexpr int kSilenceTimeoutMs = 10'000;
constexpr int kMaxStreamIdBytes = 512;

void check_srt(int result, std::string_view operation) {
  if (result == SRT_ERROR) {
    throw std::runtime_error(fmt::format("cannot {}: {}", operation, srt_getlasterror_str()));
  }
}

std::string format_peer(const sockaddr& peer) {
  SocketAddress address{};
  std::memcpy(&address, &peer, peer.sa_family == AF_INET6 ? sizeof(sockaddr_in6) : sizeof(sockaddr_in));
  return format_socket_address(address);
}

GatewayRequest ask_gateway(const std::string& address, std::string_view stream_id, bool is_handshake) {
  const std::string_view path = consume_until(stream_id, ":");
  return {kSrtProtocol, address, path, fmt::format("token={}", stream_id), is_handshake};
}

// It runs on libsrt's receiving thread, so the gateway waits only briefly for the cluster. The peer has
// not proved its passphrase yet, so it must not replace a stream either.
int handle_handshake(void* /*context*/, SRTSOCKET socket, int /*version*/, const sockaddr* peer,
                     const char* stream_id) try {
  const Answer answer = ask_gateway(format_peer(*peer), stream_id, true).answer;
  if (answer.status != Answer::kAccepted || answer.text.empty()) {
    srt_setrejectreason(socket, answer.status == Answer::kDenied ? SRT_REJX_UNAUTHORIZED : SRT_REJX_DOWN);
    return SRT_ERROR;
  }
  return srt_setsockflag(socket, SRTO_PASSPHRASE, answer.text.data(), static_cast<int>(answer.text.size()));
} catch (const std::exception& error) {
  spdlog::warn("rejected an SRT connection: {}", error.what());
  return SRT_ERROR;
}

void serve_phone(SRTSOCKET socket, const std::string& address) {
  std::array<char, kMaxStreamIdBytes + 1> stream_id{};
  int size = kMaxStreamIdBytes + 1;
  check_srt(srt_getsockflag(socket, SRTO_STREAMID, stream_id.data(), &size), "read the stream ID");
  const GatewayRequest request = ask_gateway(address, stream_id.data(), false);
  std::array<char, SRT_LIVE_MAX_PLSIZE> bytes{};
  std::optional<std::int32_t> previous_number;
  for (SRT_MSGCTRL control = srt_msgctrl_default;
       request.answer.status == Answer::kAccepted &&
       (size = srt_recvmsg2(socket, bytes.data(), bytes.size(), &control)) > 0;
       previous_number = control.pktseq) {
    // The numbers have 31 bits.
    const int lost_count = previous_number ? (control.pktseq - *previous_number - 1) & INT32_MAX : 0;
    if (!write_codec_record(request.socket.get(), {.lost_datagram_count = lost_count},
                            to_bytes(std::string_view(bytes.data(), size)))) {
      return;
    }
  }
}

// libsrt reports a wrong passphrase only here.
void write_srt_message(void* /*context*/, int /*level*/, const char* /*file*/, int /*line*/,
                       const char* /*area*/, const char* message) {
  spdlog::warn("libsrt{}", message);
}

}  // namespace

SrtListener::SrtListener(const std::string& address) {
  srt_setloglevel(LOG_ERR);
  srt_setlogflags(SRT_LOGF_DISABLE_TIME | SRT_LOGF_DISABLE_THREADNAME | SRT_LOGF_DISABLE_SEVERITY |
                  SRT_LOGF_DISABLE_EOL);
  srt_setloghandler(nullptr, write_srt_message);
  check_srt(srt_startup(), "start libsrt");
  socket_ = srt_create_socket();
  const int is_ipv6_only = 0;
  const SocketAddress local = resolve_address(parse_address(address));
  if (local.generic.sa_family == AF_INET6) {
    srt_setsockflag(socket_, SRTO_IPV6ONLY, &is_ipv6_only, sizeof(int));
  }
  for (const SRT_SOCKOPT option : {SRTO_RCVTIMEO, SRTO_PEERIDLETIMEO}) {
    srt_setsockflag(socket_, option, &kSilenceTimeoutMs, sizeof(int));
  }
  check_srt(srt_listen_callback(socket_, handle_handshake, nullptr), "configure SRT");
  check_srt(srt_bind(socket_, &local.generic, sizeof(local)), "bind SRT to " + address);
}

void SrtListener::accept_connections() const {
  check_srt(srt_listen(socket_, kBacklog), "listen for SRT");
  while (true) {
    SocketAddress peer{};
    int peer_bytes = sizeof(peer);
    const SRTSOCKET socket = srt_accept(socket_, &peer.generic, &peer_bytes);
    if (socket == SRT_INVALID_SOCK) {
      continue;
    }
    const auto run_connection = [socket, address = format_socket_address(peer)] {
      try {
        serve_phone(socket, address);
      } catch (const std::exception& error) {
        spdlog::warn("closed the SRT connection of {}: {}", address, error.what());
      }
      srt_close(socket);
    };
    try {
      std::thread(run_connection).detach();
    } catch (const std::system_error& error) {
      spdlog::warn("closed an SRT connection, for which no thread can be started: {}", error.what());
      srt_close(socket);
    }
  }
}

}  // namespace privacy_relay::ingest
