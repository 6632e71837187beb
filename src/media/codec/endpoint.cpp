#include "media/codec/endpoint.h"

#include "media/codec/libav_log.h"

namespace privacy_relay {
namespace {

// Up to FFmpeg 7, the OpenSSL backend accepts a valid certificate for any host.
bool can_verify_hosts() {
  return std::string_view(avformat_configuration()).find("--enable-gnutls") != std::string_view::npos;
}

}  // namespace

Endpoint::Endpoint(std::string url, std::string ca_path)
    : url_(std::move(url)),
      ca_path_(std::move(ca_path)),
      interrupt_callback_{is_network_url(url_) ? check_timeout : nullptr, this} {
  install_log_handler(url_);
  if (!can_verify_hosts() &&
      (url_.starts_with("https:") || url_.starts_with("rtmps:") || url_.starts_with("tls:"))) {
    throw std::runtime_error(
        "this libav cannot verify the certificate's host; TLS needs one that is built with GnuTLS");
  }
  // libav 5.1 opens these connections without the TLS options. RTMP authentication needs a second connection.
  std::array<char, 2> credentials{};
  av_url_split(nullptr, 0, credentials.data(), credentials.size(), nullptr, 0, nullptr, nullptr, 0,
               url_.c_str());
  if (url_.starts_with("rtsps:") || url_.starts_with("rtmpts:") ||
      (url_.starts_with("rtmps:") && credentials[0] != 0)) {
    throw std::runtime_error(
        "libav cannot verify the certificate of rtsps://, rtmpts:// or rtmps://USER:PASSWORD@; use https://, "
        "rtmps:// with a stream key, or srt:// with a passphrase");
  }
}

void Endpoint::configure_context(AVFormatContext& context) {
  context.interrupt_callback = interrupt_callback_;
  context.protocol_blacklist = av_strdup("tls");  // RTSP may redirect to rtsps://.
}

AVIOContext* Endpoint::open_stream(int mode) {
  if (url_ == kSrtRecordInput) {
    return stream_ = &records_.emplace().get_stream();
  }
  // A listener waits for its peer without a deadline, so rw_timeout limits the handshake. It exceeds
  // kTimeout, because RTMP and SRT would report its expiry in mid-stream as a normal end.
  const std::string handshake_timeout = std::to_string(std::chrono::microseconds(kTimeout).count() * 11 / 10);
  LibavOptions options = {{"rw_timeout", handshake_timeout.c_str()},
                          {"tls_verify", "1"},
                          {"protocol_blacklist", can_verify_hosts() ? nullptr : "tls"},  // For a redirection.

                          {"ca_file", ca_path_.empty() ? nullptr : ca_path_.c_str()},
                          {"tcp_nodelay", "1"},
                          // Without keep-alive, libav does not report a truncated chunked HTTP response.
                          {"multiple_requests", mode == AVIO_FLAG_READ ? "1" : "0"}};
  if (mode == AVIO_FLAG_READ) {
    SrtConnection::suspend_idle_timeout();
  }
  check_status(avio_open2(&stream_, url_.c_str(), mode, &interrupt_callback_, options.get()),
               mode == AVIO_FLAG_READ ? "open the input" : "open the output");
  if (url_.starts_with("srt:")) {
    srt_.emplace(*stream_);
  }
  return stream_;
}

int Endpoint::count_lost_datagrams() {
  if (records_) {
    return records_->count_lost_datagrams();
  }
  return srt_ ? srt_->count_lost_datagrams() : 0;
}

void Endpoint::finish_output() {
  if (srt_) {
    srt_->wait_for_delivery(kTimeout);
  }
  check_status(close_stream(), "close the output");
}

// RTMP and SRT report the sender's disconnection as EIO, and have no other way to end.
// So does an HTTP response with neither a length nor chunks.
bool Endpoint::is_end_status(int status) const {
  const bool is_unframed_response = url_.starts_with("http") && stream_->error == AVERROR(EIO) &&
                                    avio_size(stream_) < 0 && !is_last_chunk_outstanding();
  return url_.starts_with("rtmp") || url_.starts_with("srt") || is_unframed_response
             ? status == AVERROR_EOF || status == AVERROR(EIO)
             : status == AVERROR_EOF && !is_input_cut_off();
}

bool Endpoint::is_input_cut_off() const {
  return stream_ != nullptr &&
         (stream_->error < 0 || (stream_->eof_reached != 0 && is_last_chunk_outstanding()));
}

int Endpoint::check_timeout(void* endpoint) {
  Endpoint& self = *static_cast<Endpoint*>(endpoint);
  if (self.stream_ != nullptr && self.stream_->bytes_read != self.received_byte_count_) {
    self.received_byte_count_ = self.stream_->bytes_read;
    self.deadline_ = Clock::now() + kTimeout;
  }
  self.has_timed_out_ |= Clock::now() > self.deadline_;
  return self.has_timed_out_ ? 1 : 0;
}

}  // namespace privacy_relay
