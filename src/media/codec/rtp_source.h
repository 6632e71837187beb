#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <string>
#include <vector>

namespace privacy_relay {

// The tracks and datagrams of an RTP session. All functions throw std::runtime_error if it fails or is silent
// for Endpoint::kTimeout.
class RtpSource {
 public:
  struct Track {
    std::string description;                       // A media section of SDP.
    std::optional<std::uint32_t> start_timestamp;  // The RTP timestamp at the start of the session.
  };

  struct Datagram {
    std::size_t track_index = 0;
    std::string_view bytes;  // RTP or RTCP. Valid until the next read.
  };

  RtpSource() = default;
  RtpSource(const RtpSource&) = delete;
  RtpSource& operator=(const RtpSource&) = delete;
  virtual ~RtpSource() = default;

  // The first has the video.
  [[nodiscard]] virtual const std::vector<Track>& get_tracks() const = 0;
  // Returns nullopt once the sender has closed its connection.
  [[nodiscard]] virtual std::optional<Datagram> read_datagram() = 0;
};

// Plays the first video track of an rtsp:// URL and, if `needs_audio`, its first audio track.
[[nodiscard]] std::unique_ptr<RtpSource> open_rtsp_source(const std::string& url, bool needs_audio);

}  // namespace privacy_relay
