#include "codec/srt_connection.h"

#include <srt/srt.h>

#include <optional>
#include <thread>

extern "C" {
#include <libavutil/opt.h>
}

namespace privacy_relay {
namespace {

// Covers the timers of libsrt and libav, and the scheduling of the peer.
constexpr std::chrono::milliseconds kTimingMargin{300};
constexpr std::chrono::milliseconds kPollPeriod{10};

// The first members of SRTContext in libavformat/libsrt.c, which has no accessor for the socket.
struct LibavSrtContext {
  const AVClass* option_class;
  SRTSOCKET socket;
};

SRTSOCKET find_socket(AVIOContext& stream) {
  void* context = nullptr;
  av_opt_find2(&stream, "peerlatency", nullptr, 0, AV_OPT_SEARCH_CHILDREN, &context);
  const SRTSOCKET socket =
      context != nullptr ? static_cast<const LibavSrtContext*>(context)->socket : SRT_INVALID_SOCK;
  check_status(srt_getsockstate(socket) == SRTS_NONEXIST ? AVERROR(ENOTSOCK) : 0, "find libav's SRT socket");
  return socket;
}

// Returns nullopt once libsrt has closed the socket.
std::optional<int> get_socket_option(SRTSOCKET socket, SRT_SOCKOPT option) {
  int value = 0;
  int size = sizeof(value);
  return srt_getsockflag(socket, option, &value, &size) == 0 ? std::optional(value) : std::nullopt;
}

}  // namespace

SrtConnection::SrtConnection(AVIOContext& stream)
    : socket_(find_socket(stream)),
      idle_timeout_(get_socket_option(socket_, SRTO_PEERIDLETIMEO).value_or(0)),
      peer_latency_(get_socket_option(socket_, SRTO_PEERLATENCY).value_or(0)) {}

void SrtConnection::record_arrivals() {
  SRT_TRACEBSTATS statistics{};
  if (srt_bstats(socket_, &statistics, 0) == 0 && statistics.pktRecvTotal != received_packet_count_) {
    received_packet_count_ = statistics.pktRecvTotal;
    arrival_time_ = Clock::now();
  }
}

bool SrtConnection::has_idle_timeout_expired() const {
  return Clock::now() + kTimingMargin >= arrival_time_ + idle_timeout_;
}

void SrtConnection::wait_for_delivery(std::chrono::seconds timeout) const {
  const Clock::time_point deadline = Clock::now() + timeout;
  while (get_socket_option(socket_, SRTO_SNDDATA) != 0) {
    check_status(srt_getsockstate(socket_) != SRTS_CONNECTED ? AVERROR(ECONNRESET) : 0, "finish the output");
    check_status(Clock::now() > deadline ? AVERROR(ETIMEDOUT) : 0, "finish the output");
    std::this_thread::sleep_for(kPollPeriod);
  }
  std::this_thread::sleep_for(peer_latency_ + kTimingMargin);
}

}  // namespace privacy_relay
