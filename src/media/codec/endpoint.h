#pragma once

#include <chrono>
#include <optional>
#include <string>
#include <utility>

#include "media/codec/srt_connection.h"
#include "media/codec/srt_record_reader.h"

namespace privacy_relay {

// The file or network peer of an input or output. It verifies a TLS peer, times out a silent peer, and keeps
// the URL's secrets out of libav's log.
class Endpoint {
 public:
  using Clock = std::chrono::steady_clock;

  static constexpr std::chrono::seconds kTimeout{10};

  // An empty `ca_path` selects the system's certificate authorities. Throws std::runtime_error for a URL
  // whose certificate libav cannot verify.
  Endpoint(std::string url, std::string ca_path);
  Endpoint(const Endpoint&) = delete;
  Endpoint& operator=(const Endpoint&) = delete;
  ~Endpoint() { close_stream(); }

  // Covers the connections that `context` opens itself, as for RTSP. This object must outlive `context`.
  void configure_context(AVFormatContext& context);
  // `mode` is AVIO_FLAG_READ or AVIO_FLAG_WRITE. This object owns the result. Throws std::runtime_error.
  [[nodiscard]] AVIOContext* open_stream(int mode);
  int close_stream() {
    srt_.reset();
    return records_ ? 0 : call_with_timeout(avio_close, std::exchange(stream_, nullptr));
  }
  // Closes an output once its peer has received everything. Throws std::runtime_error.
  void finish_output();

  // True if the input is SRT, whose sequence numbers show every loss.
  [[nodiscard]] bool has_sequence_numbers() const {
    return srt_ ? srt_->has_sequence_numbers() : records_.has_value();
  }
  // Call it after each read. Returns the number of SRT datagrams that are missing before the one just read.
  [[nodiscard]] int count_lost_datagrams();

  // True if `status` is how this protocol reports that the sender has ended.
  [[nodiscard]] bool is_end_status(int status) const;
  // True if the connection has ended before the last byte of the input.
  [[nodiscard]] bool is_input_cut_off() const;

  // Returns the status of a blocking libav function, or ETIMEDOUT once a network peer has been silent for
  // kTimeout.
  int call_with_timeout(auto function, auto... arguments) {
    deadline_ = Clock::now() + kTimeout;
    const int status = function(arguments...);
    return has_timed_out_ ? AVERROR(ETIMEDOUT) : status;
  }

 private:
  // libav calls it before each transfer, and every 100 ms while it waits.
  static int check_timeout(void* endpoint);

  std::string url_;
  std::string ca_path_;
  AVIOInterruptCB interrupt_callback_;
  AVIOContext* stream_ = nullptr;
  std::optional<SrtConnection> srt_;
  std::optional<SrtRecordReader> records_;  // It owns `stream_`.
  Clock::time_point deadline_ = Clock::time_point::max();
  std::int64_t received_byte_count_ = 0;
  bool has_timed_out_ = false;
};

}  // namespace privacy_relay
