#pragma once

#include <functional>

#include "media/codec/libav.h"

namespace privacy_relay {

// For a packet with AV_PKT_FLAG_CORRUPT: all that is missing are `count` RTP packets between the previous
// frame and this one's first unit. 0 means that anything may be missing.
inline void set_preceding_loss_count(AVPacket& packet, int count) {
  packet.opaque = reinterpret_cast<void*>(static_cast<std::intptr_t>(count));
}

[[nodiscard]] inline int get_preceding_loss_count(const AVPacket& packet) {
  return static_cast<int>(reinterpret_cast<std::intptr_t>(packet.opaque));
}

// Reads the packets of an input's video stream. All methods throw std::runtime_error if the input fails.
class Demuxer {
 public:
  Demuxer() = default;
  Demuxer(const Demuxer&) = delete;
  Demuxer& operator=(const Demuxer&) = delete;
  virtual ~Demuxer() = default;

  // Returns false at the end of the input. A packet that may lack data, or that is the first after lost ones,
  // has AV_PKT_FLAG_CORRUPT.
  [[nodiscard]] virtual bool read_packet(AVPacket& packet) = 0;

  // The following methods require that a packet has been read.
  [[nodiscard]] virtual AVStream& get_stream() const = 0;
  // True if read_packet() reports every loss between the sender and this process.
  [[nodiscard]] virtual bool reports_every_loss() const = 0;
  // False if libav invents them, as for raw H.264 and MJPEG.
  [[nodiscard]] virtual bool has_timestamps() const = 0;
  // True for a file, and for any other input whose length is known in advance.
  [[nodiscard]] virtual bool is_recording() const = 0;

  // read_packet() passes it the packets of the first audio stream.
  std::function<void(const AVStream&, const AVPacket&)> on_audio_packet;
};

}  // namespace privacy_relay
