#include "media/ingest/rtmp_connection.h"

#include <fmt/format.h>

#include "media/codec/byte_parsing.h"
#include "media/ingest/amf.h"

namespace privacy_relay::ingest {
namespace {

using Type = RtmpMessageType;

constexpr char kVersion = 3;
constexpr std::size_t kHandshakeBytes = 1536;
constexpr std::uint32_t kExtendedTimestamp = 0xffffff;
// Every message of the server fits in one chunk.
constexpr std::uint32_t kOutputChunkBytes = 4096;
constexpr std::uint32_t kWindowBytes = 2'500'000;
// More often than any phone's window requires.
constexpr std::uint32_t kAcknowledgmentPeriodBytes = 100'000;
constexpr std::uint32_t kMessageStreamId = 1;
// These bound the memory of a connection, before and after its token is checked.
constexpr std::size_t kMaxAnonymousBytes = 64 << 10;
constexpr std::size_t kMaxMessageBytes = 4 << 20;
constexpr std::size_t kMaxChunkStreamCount = 16;

// Returns null for any other message.
nlohmann::json decode_command(const RtmpMessage& message) {
  if (message.type != Type::kCommand && message.type != Type::kAmf3Command) {
    return nullptr;
  }
  std::string_view body = message.body;
  consume_bytes(body, message.type == Type::kAmf3Command ? 1 : 0);
  return decode_amf_values(body.substr(0, kMaxAnonymousBytes));
}

std::string get_string(const nlohmann::json& value) {
  return value.is_string() ? value.get<std::string>() : "";
}

// Apps divide a URL into the application and the stream name at any point, and put the query in either.
void append_to_target(RtmpTarget& target, std::string_view text) {
  const std::string_view path = consume_until(text, "?");
  target.path += target.path.empty() || target.path.ends_with('/') || path.empty() ? "" : "/";
  target.path += path;
  target.query += fmt::format("{}{}", target.query.empty() ? "" : "&", text);
}

}  // namespace

RtmpTarget RtmpConnection::read_target() {
  if (read_integer(1) != kVersion) {
    throw std::runtime_error("the client does not speak RTMP");
  }
  // A version of 0 in the server's packet tells the client to expect no digest.
  transport_.write_bytes(kVersion + std::string(kHandshakeBytes, '\0') + read_bytes(kHandshakeBytes));
  std::ignore = read_bytes(kHandshakeBytes);
  send_integer(Type::kWindowSize, kWindowBytes);
  send_integer(Type::kPeerBandwidth, kWindowBytes, "\x02");
  send_integer(Type::kSetChunkSize, kOutputChunkBytes);
  RtmpTarget target;
  while (true) {
    // The name, the transaction's ID, an object and further arguments. An absent one reads as null.
    nlohmann::json command = decode_command(read_message());
    const nlohmann::json transaction = command[1].is_number() ? command[1] : nlohmann::json(0);
    if (command[0] == "connect") {
      append_to_target(target, command[2].is_object() ? get_string(command[2]["app"]) : "");
      const nlohmann::json status = {{"level", "status"},
                                     {"code", "NetConnection.Connect.Success"},
                                     {"description", "Connection succeeded."},
                                     {"objectEncoding", 0}};
      const nlohmann::json properties = {{"fmsVer", "FMS/3,0,1,123"}, {"capabilities", 31}};
      send_message(Type::kCommand, encode_amf_values({"_result", transaction, properties, status}));
    } else if (command[0] == "createStream") {
      send_message(Type::kCommand, encode_amf_values({"_result", transaction, nullptr, kMessageStreamId}));
    } else if (command[0] == "publish") {
      append_to_target(target, get_string(command[3]));
      return target;
    } else if (command[0] == "play") {
      send_status("error", "NetStream.Play.Failed", "this port is for phones; viewers have another");
      throw std::runtime_error("the client asks to play on the phones' port");
    }
  }
}

void RtmpConnection::accept_publisher() {
  is_accepted_ = true;
  send_status("status", "NetStream.Publish.Start", "The stream is admitted.");
}

std::optional<RtmpMessage> RtmpConnection::read_media() {
  while (true) {
    RtmpMessage message = read_message();
    if (message.type == Type::kAudio || message.type == Type::kVideo) {
      return message;
    }
    if (message.type == Type::kAggregate) {
      throw std::runtime_error("RTMP's aggregate messages are not supported");
    }
    if (decode_command(message)[0] == "deleteStream") {
      return std::nullopt;
    }
  }
}

RtmpMessage RtmpConnection::read_message() {
  while (true) {
    std::optional<RtmpMessage> message = read_chunk();
    if (received_byte_count_ >= acknowledged_byte_count_ + kAcknowledgmentPeriodBytes) {
      acknowledged_byte_count_ = received_byte_count_;
      send_integer(Type::kAcknowledgment, static_cast<std::uint32_t>(received_byte_count_));
    }
    if (!message) {
      continue;
    }
    std::string_view body = message->body;
    if (message->type == Type::kSetChunkSize) {
      chunk_bytes_ = std::max<std::size_t>(1, consume_big_endian(body, 4));
    } else if (message->type == Type::kAbort) {
      if (const auto stream = chunk_streams_.find(consume_big_endian(body, 4));
          stream != chunk_streams_.end()) {
        stream->second.message.body.clear();
      }
    } else {
      return std::move(*message);
    }
  }
}

// See section 5.3.1. Each higher format omits more of the header, which then repeats the previous one's.
std::optional<RtmpMessage> RtmpConnection::read_chunk() {
  const std::uint32_t first_byte = read_integer(1);
  const std::uint32_t format = first_byte >> 6U;
  std::uint32_t id = first_byte & 0x3fU;
  if (id < 2) {
    const std::uint32_t low_byte = read_integer(1);
    id = 64 + low_byte + 256 * read_integer(id);
  }
  ChunkStream& stream = chunk_streams_[id];
  RtmpMessage& message = stream.message;
  if (chunk_streams_.size() > kMaxChunkStreamCount) {
    throw std::runtime_error(fmt::format("the client uses more than {} chunk streams", kMaxChunkStreamCount));
  }
  if (format < 3 && !message.body.empty()) {
    throw std::runtime_error("an RTMP message starts inside another");
  }
  if (format < 3) {
    stream.timestamp_field = read_integer(3);
    stream.has_extended_timestamp = stream.timestamp_field == kExtendedTimestamp;
  }
  if (format < 2) {
    stream.message_bytes = read_integer(3);
    message.type = Type{static_cast<std::uint8_t>(read_integer(1))};
  }
  std::ignore = read_bytes(format == 0 ? sizeof(kMessageStreamId) : 0);
  if (stream.has_extended_timestamp) {
    stream.timestamp_field = read_integer(4);
  }
  if (stream.message_bytes > kMaxMessageBytes) {
    throw std::runtime_error(fmt::format("an RTMP message has more than {} bytes", kMaxMessageBytes));
  }
  if (message.body.empty()) {
    message.timestamp = stream.timestamp_field + (format == 0 ? 0 : message.timestamp);
  }
  message.body += read_bytes(std::min(chunk_bytes_, stream.message_bytes - message.body.size()));
  if (message.body.size() < stream.message_bytes) {
    return std::nullopt;
  }
  return RtmpMessage{message.type, message.timestamp, std::exchange(message.body, {})};
}

std::string RtmpConnection::read_bytes(std::size_t byte_count) {
  received_byte_count_ += byte_count;
  if (!is_accepted_ && received_byte_count_ > kMaxAnonymousBytes) {
    throw std::runtime_error(
        fmt::format("the client sends more than {} bytes before it publishes", kMaxAnonymousBytes));
  }
  std::string bytes(byte_count, '\0');
  transport_.read_bytes(bytes);
  return bytes;
}

std::uint32_t RtmpConnection::read_integer(std::size_t byte_count) {
  const std::string field = read_bytes(byte_count);
  std::string_view bytes = field;
  return static_cast<std::uint32_t>(consume_big_endian(bytes, byte_count));
}

void RtmpConnection::send_message(RtmpMessageType type, std::string_view body, bool is_for_stream) {
  // The ID of the chunk stream, and a timestamp of 0.
  std::string chunk = {type == Type::kCommand ? '\3' : '\2', 0, 0, 0};
  append_big_endian(chunk, body.size(), 3);
  // The ID of the message stream is little-endian.
  chunk += {static_cast<char>(type), static_cast<char>(is_for_stream ? kMessageStreamId : 0), 0, 0, 0};
  transport_.write_bytes(chunk.append(body));
}

void RtmpConnection::send_integer(RtmpMessageType type, std::uint32_t value, std::string_view suffix) {
  std::string body;
  append_big_endian(body, value, sizeof(value));
  send_message(type, body.append(suffix));
}

void RtmpConnection::send_status(std::string_view level, std::string_view code,
                                 std::string_view description) {
  const nlohmann::json status = {
      {"level", level}, {"code", code}, {"description", description.substr(0, kOutputChunkBytes / 2)}};
  send_message(Type::kCommand, encode_amf_values({"onStatus", 0, nullptr, status}), true);
}

}  // namespace privacy_relay::ingest
