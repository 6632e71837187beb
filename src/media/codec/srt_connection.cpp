#include "media/codec/srt_connection.h"

#include <dlfcn.h>
#include <srt/srt.h>

#include <thread>
#include <utility>

extern "C" {
#include <libavutil/opt.h>
}

namespace privacy_relay {
namespace {

// Covers the timers of libsrt and libav, and the scheduling of the peer.
constexpr std::chrono::milliseconds kTimingMargin{300};
constexpr std::chrono::milliseconds kPollPeriod{10};
// libsrt converts it to microseconds in an int.
constexpr int kMaxIdleTimeoutMs = 2'000'000;

bool is_idle_timeout_suspended = false;
thread_local std::int32_t received_sequence_number = SRT_SEQNO_NONE;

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
    : socket_(find_socket(stream)), peer_latency_(get_socket_option(socket_, SRTO_PEERLATENCY).value_or(0)) {
  const bool has_timeout =
      get_socket_option(socket_, SRTO_PEERIDLETIMEO).value_or(kMaxIdleTimeoutMs) != kMaxIdleTimeoutMs;
  check_status(is_idle_timeout_suspended && has_timeout ? AVERROR(ENOTSUP) : 0, "set SRT's idle timeout");
}

void SrtConnection::suspend_idle_timeout() {
  is_idle_timeout_suspended = true;
}

int SrtConnection::count_lost_datagrams() {
  const std::int32_t number = std::exchange(received_sequence_number, SRT_SEQNO_NONE);
  const std::optional<std::int32_t> previous_number =
      std::exchange(sequence_number_, number >= 0 ? std::optional(number) : std::nullopt);
  // The numbers have 31 bits.
  return number >= 0 && previous_number ? (number - *previous_number - 1) & INT32_MAX : 0;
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

// Replaces libsrt's function for libav, which has no option for the idle timeout and connects the socket
// before it returns.
extern "C" SRTSOCKET srt_create_socket() {
  const SRTSOCKET socket = reinterpret_cast<SRTSOCKET (*)()>(dlsym(RTLD_NEXT, "srt_create_socket"))();
  if (privacy_relay::is_idle_timeout_suspended) {
    srt_setsockflag(socket, SRTO_PEERIDLETIMEO, &privacy_relay::kMaxIdleTimeoutMs, sizeof(int));
  }
  return socket;
}

// Replaces libsrt's function for libav, which discards the sequence number.
extern "C" int srt_recvmsg(SRTSOCKET socket, char* buffer, int size) {
  SRT_MSGCTRL control = srt_msgctrl_default;
  const int count = srt_recvmsg2(socket, buffer, size, &control);
  privacy_relay::received_sequence_number = control.pktseq;
  return count;
}
