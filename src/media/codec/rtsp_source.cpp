#include <netinet/in.h>
#include <poll.h>

#include <algorithm>
#include <cstring>
#include <map>

#include "media/codec/byte_parsing.h"
#include "media/codec/endpoint.h"
#include "media/codec/libav_log.h"
#include "media/codec/rtp_source.h"
#include "media/codec/rtsp_connection.h"

namespace privacy_relay {
namespace {

using Clock = Endpoint::Clock;

constexpr int kMaxRedirectionCount = 4;
constexpr std::uint32_t kDefaultSessionTimeoutSeconds = 60;
constexpr int kMaxPortAttemptCount = 100;
// For the burst of a key frame. The system may grant less.
constexpr int kReceiveBufferBytes = 4 << 20;

void require_success(const RtspMessage& response, std::string_view method) {
  if (response.status / 100 != 2) {
    throw std::runtime_error(
        fmt::format("cannot open the input: the RTSP server answered {} with status {}{}", method,
                    response.status, response.status == 401 ? "; check the user and the password" : ""));
  }
}

// An address of either family, which have their ports at the same offset.
struct SocketAddress {
  [[nodiscard]] sockaddr* get_pointer() { return reinterpret_cast<sockaddr*>(&address); }
  [[nodiscard]] bool has_same_host(SocketAddress other) const {
    other.address.sin6_port = address.sin6_port;
    return std::memcmp(&other.address, &address, sizeof(address)) == 0;
  }

  sockaddr_in6 address{};
  socklen_t size = sizeof(address);
};

class RtspSource final : public RtpSource {
 public:
  RtspSource(const std::string& url, bool needs_audio) : connection_(url) {
    const RtspMessage description = describe_session();
    const std::string_view content_base = description.get_header("content-base");
    session_url_ =
        resolve_control_url("\n" + find_section(description.body, ""),
                            content_base.empty() ? connection_.get_url() : std::string(content_base));
    const std::string video = find_section(description.body, "video");
    check_status(video.empty() ? AVERROR_STREAM_NOT_FOUND : 0, "find video in the input");
    set_up_track(video);
    if (const std::string audio = find_section(description.body, "audio"); needs_audio && !audio.empty()) {
      set_up_track(audio);
    }
    const RtspMessage response =
        connection_.exchange_messages("PLAY", session_url_, session_header_ + "Range: npt=0.000-\r\n");
    require_success(response, "PLAY");
    read_start_timestamps(response.get_header("rtp-info"));
    keepalive_time_ = Clock::now() + keepalive_period_;
  }

  // A camera has few sessions, and would keep this one until its timeout.
  ~RtspSource() override { connection_.send_request("TEARDOWN", session_url_, session_header_); }

  [[nodiscard]] const std::vector<Track>& get_tracks() const override { return tracks_; }

  [[nodiscard]] std::optional<Datagram> read_datagram() override {
    const Clock::time_point deadline = Clock::now() + Endpoint::kTimeout;
    while (true) {
      if (Clock::now() >= keepalive_time_) {
        keepalive_time_ = Clock::now() + keepalive_period_;
        connection_.send_request(keepalive_method_, session_url_, session_header_);
      }
      while (const auto packet = connection_.pop_packet()) {
        if (const auto track = track_indexes_.find(packet->channel); track != track_indexes_.end()) {
          return Datagram{track->second, packet->bytes};
        }
      }
      check_status(Clock::now() >= deadline ? AVERROR(ETIMEDOUT) : 0, "read the input");
      std::vector<pollfd> requests;
      for (const FileDescriptor& socket : udp_sockets_) {
        requests.push_back({.fd = socket.get(), .events = POLLIN});
      }
      requests.push_back({.fd = connection_.get_descriptor(), .events = POLLIN});
      const auto timeout =
          std::chrono::ceil<std::chrono::milliseconds>(std::min(deadline, keepalive_time_) - Clock::now());
      poll(requests.data(), requests.size(), std::max(0, static_cast<int>(timeout.count())));
      const auto ready = std::ranges::find_if(requests, &pollfd::revents);
      const auto index = static_cast<std::size_t>(ready - requests.begin());
      if (index < udp_sockets_.size()) {
        if (const std::string_view bytes = receive_udp_bytes(ready->fd); !bytes.empty()) {
          return Datagram{index / 2, bytes};
        }
      } else if (ready != requests.end() && !connection_.receive_bytes()) {
        return std::nullopt;
      }
    }
  }

 private:
  RtspMessage describe_session() {
    for (int redirection_count = 0;; ++redirection_count) {
      const RtspMessage options = connection_.exchange_messages("OPTIONS", connection_.get_url(), "");
      // Some servers extend a session only for this method.
      keepalive_method_ = options.get_header("public").find("GET_PARAMETER") != std::string_view::npos
                              ? "GET_PARAMETER"
                              : "OPTIONS";
      const RtspMessage response = options.status / 100 == 3
                                       ? options
                                       : connection_.exchange_messages("DESCRIBE", connection_.get_url(),
                                                                       "Accept: application/sdp\r\n");
      const std::string location(response.get_header("location"));
      if (response.status / 100 != 3 || !location.starts_with("rtsp://") ||
          redirection_count == kMaxRedirectionCount) {
        require_success(response, "DESCRIBE");
        return response;
      }
      connection_ = RtspConnection(location);
    }
  }

  // The first track decides between TCP, which loses nothing, and UDP.
  void set_up_track(const std::string& description) {
    const std::string& url = track_urls_.emplace_back(resolve_control_url(description, session_url_));
    const auto request_transport = [&](const std::string& transport) {
      return connection_.exchange_messages("SETUP", url,
                                           fmt::format("{}Transport: {}\r\n", session_header_, transport));
    };
    const std::size_t channel = 2 * tracks_.size();
    RtspMessage response;
    if (udp_sockets_.empty()) {
      response =
          request_transport(fmt::format("RTP/AVP/TCP;unicast;interleaved={}-{}", channel, channel + 1));
      const std::size_t granted_channel =
          parse_leading_number(find_parameter(response.get_header("transport"), "interleaved"))
              .value_or(channel);
      track_indexes_[granted_channel] = track_indexes_[granted_channel + 1] = tracks_.size();
    }
    if (!udp_sockets_.empty() || (tracks_.empty() && response.status / 100 != 2)) {
      const int port = bind_udp_sockets();
      response = request_transport(fmt::format("RTP/AVP;unicast;client_port={}-{}", port, port + 1));
      open_udp_path(response.get_header("transport"));
    }
    require_success(response, "SETUP");
    if (std::string_view session = response.get_header("session"); !session.empty()) {
      const std::uint32_t seconds = parse_leading_number(find_parameter(session, "timeout")).value_or(0);
      keepalive_period_ = std::chrono::milliseconds(
                              std::chrono::seconds(seconds > 0 ? seconds : kDefaultSessionTimeoutSeconds)) /
                          2;
      session_header_ = fmt::format("Session: {}\r\n", consume_until(session, ";"));
    }
    tracks_.push_back({description});
  }

  // Returns the even port of RTP. That of RTCP is the next one.
  int bind_udp_sockets() {
    SocketAddress local;
    getsockname(connection_.get_descriptor(), local.get_pointer(), &local.size);
    getpeername(connection_.get_descriptor(), server_.get_pointer(), &server_.size);
    const auto bind_socket = [&local](int port) {
      FileDescriptor descriptor(socket(local.address.sin6_family, SOCK_DGRAM | SOCK_CLOEXEC, 0));
      setsockopt(descriptor.get(), SOL_SOCKET, SO_RCVBUF, &kReceiveBufferBytes, sizeof(int));
      local.address.sin6_port = htons(port);
      const bool is_bound = bind(descriptor.get(), local.get_pointer(), local.size) == 0 &&
                            getsockname(descriptor.get(), local.get_pointer(), &local.size) == 0;
      return is_bound ? std::move(descriptor) : FileDescriptor();
    };
    for (int attempt_count = 0; attempt_count < kMaxPortAttemptCount; ++attempt_count) {
      FileDescriptor rtp = bind_socket(0);
      const int port = ntohs(local.address.sin6_port);
      if (FileDescriptor rtcp = rtp && port % 2 == 0 ? bind_socket(port + 1) : FileDescriptor()) {
        udp_sockets_.push_back(std::move(rtp));
        udp_sockets_.push_back(std::move(rtcp));
        return port;
      }
    }
    throw std::runtime_error("cannot open the input, because no pair of UDP ports is free");
  }

  // A firewall or NAT admits the server's datagrams once the socket has sent one, here an empty RTP packet.
  void open_udp_path(std::string_view transport) {
    if (const auto port = parse_leading_number(find_parameter(transport, "server_port"))) {
      const std::array<std::uint8_t, 12> packet = {0x80};
      server_.address.sin6_port = htons(*port);
      sendto(udp_sockets_.end()[-2].get(), packet.data(), packet.size(), 0, server_.get_pointer(),
             server_.size);
    }
  }

  // Returns "" for a datagram of another host.
  std::string_view receive_udp_bytes(int descriptor) {
    SocketAddress sender;
    const ssize_t count = recvfrom(descriptor, udp_buffer_.data(), udp_buffer_.size(), MSG_DONTWAIT,
                                   sender.get_pointer(), &sender.size);
    return {udp_buffer_.data(),
            count > 0 && server_.has_same_host(sender) ? static_cast<std::size_t>(count) : 0};
  }

  // A server may give a track's URL relative to the session's, or with another host.
  void read_start_timestamps(std::string_view entries) {
    while (!entries.empty()) {
      const std::string_view entry = consume_until(entries, ",");
      const std::string_view url = find_parameter(entry, "url");
      for (std::size_t index = 0; index < tracks_.size(); ++index) {
        if (track_urls_[index].ends_with(url.substr(url.rfind('/') + 1))) {
          tracks_[index].start_timestamp = parse_leading_number(find_parameter(entry, "rtptime"));
        }
      }
    }
  }

  RtspConnection connection_;
  std::string session_url_;
  std::string session_header_;
  std::string_view keepalive_method_;
  std::chrono::milliseconds keepalive_period_ = std::chrono::seconds(kDefaultSessionTimeoutSeconds / 2);
  Clock::time_point keepalive_time_;
  std::vector<Track> tracks_;
  std::vector<std::string> track_urls_;
  std::map<std::size_t, std::size_t> track_indexes_;  // By interleaved channel.
  std::vector<FileDescriptor> udp_sockets_;           // RTP and RTCP of each track.
  SocketAddress server_;
  std::array<char, 1 << 16> udp_buffer_{};
};

}  // namespace

std::unique_ptr<RtpSource> open_rtsp_source(const std::string& url, bool needs_audio) {
  install_log_handler(url);
  return std::make_unique<RtspSource>(url, needs_audio);
}

}  // namespace privacy_relay
