#pragma once

#include <cstdint>
#include <functional>
#include <map>
#include <nlohmann/json_fwd.hpp>
#include <optional>
#include <span>
#include <string>

namespace privacy_relay::ingest {

enum class RtmpMessageType : std::uint8_t {
  kSetChunkSize = 1,
  kAbort = 2,
  kAcknowledgment = 3,
  kWindowSize = 5,
  kPeerBandwidth = 6,
  kAudio = 8,
  kVideo = 9,
  kAmf3Command = 17,
  kCommand = 20,
  kAggregate = 22,
};

struct RtmpMessage {
  RtmpMessageType type{};
  std::uint32_t timestamp = 0;  // In milliseconds.
  std::string body;
};

// The parts of the URL that a phone publishes to.
struct RtmpTarget {
  std::string path;
  std::string query;
};

// The server's side of one publisher's connection. See Adobe's RTMP specification 1.0. All methods block, and
// throw std::runtime_error if the peer violates the protocol or a limit.
class RtmpConnection {
 public:
  // Both transfer all of the bytes, or throw.
  struct Transport {
    std::function<void(std::span<char>)> read_bytes;
    std::function<void(std::string_view)> write_bytes;
  };

  explicit RtmpConnection(Transport transport) : transport_(std::move(transport)) {}

  // Performs the handshake, and answers commands until `publish`, which one of the next two methods answers.
  [[nodiscard]] RtmpTarget read_target();
  void accept_publisher();
  void refuse_publisher(const std::string& cause) { send_status("error", "NetStream.Publish.Denied", cause); }
  // Returns the next audio or video message, or nullopt once the phone has ended its stream.
  [[nodiscard]] std::optional<RtmpMessage> read_media();

 private:
  struct ChunkStream {
    RtmpMessage message;  // Incomplete.
    std::size_t message_bytes = 0;
    std::uint32_t timestamp_field = 0;
    bool has_extended_timestamp = false;
  };

  // Handles the control messages, and returns the first other one.
  [[nodiscard]] RtmpMessage read_message();
  [[nodiscard]] std::optional<RtmpMessage> read_chunk();
  [[nodiscard]] std::string read_bytes(std::size_t byte_count);
  [[nodiscard]] std::uint32_t read_integer(std::size_t byte_count);
  void send_message(RtmpMessageType type, std::string_view body, bool is_for_stream = false);
  void send_integer(RtmpMessageType type, std::uint32_t value, std::string_view suffix = {});
  void send_status(std::string_view level, std::string_view code, std::string_view description);

  Transport transport_;
  std::map<std::uint32_t, ChunkStream> chunk_streams_;
  bool is_accepted_ = false;
  std::size_t chunk_bytes_ = 128;
  std::uint64_t received_byte_count_ = 0;
  std::uint64_t acknowledged_byte_count_ = 0;
};

}  // namespace privacy_relay::ingest
