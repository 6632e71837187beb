#pragma once

#include <chrono>
#include <deque>
#include <map>
#include <optional>
#include <string>
#include <utility>

#include "media/codec/byte_parsing.h"

namespace privacy_relay {

// See RFC 3550, 5.1.
struct RtpPacket {
  static constexpr std::size_t kHeaderBytes = 12;

  // Returns nullopt for RTCP and for invalid data.
  [[nodiscard]] static std::optional<RtpPacket> parse(std::string_view bytes) {
    std::string_view fields = bytes;
    const std::uint64_t version = consume_big_endian(fields, 1) >> 6U;
    const std::uint64_t type = consume_big_endian(fields, 1);
    const bool is_rtcp = type >= 192 && type <= 223;  // RFC 5761, 4.
    if (bytes.size() < kHeaderBytes || version != 2 || is_rtcp) {
      return std::nullopt;
    }
    return RtpPacket{.has_marker = type >= 0x80,
                     .payload_type = static_cast<int>(type % 0x80),
                     .sequence_number = static_cast<std::uint16_t>(consume_big_endian(fields, 2)),
                     .timestamp = static_cast<std::uint32_t>(consume_big_endian(fields, 4)),
                     .source = static_cast<std::uint32_t>(consume_big_endian(fields, 4)),
                     .bytes = std::string(bytes)};
  }

  [[nodiscard]] std::string_view get_payload() const {
    std::string_view rest = bytes;
    const std::uint64_t flags = consume_big_endian(rest, 1);
    consume_bytes(rest, kHeaderBytes - 1 + 4 * (flags & 0x0fU));
    if ((flags & 0x10U) != 0) {
      consume_bytes(rest, 4 * (consume_big_endian(rest, 4) & 0xffffU));  // A header extension.
    }
    return rest;
  }

  bool has_marker = false;
  int payload_type = 0;
  std::uint16_t sequence_number = 0;
  std::uint32_t timestamp = 0;
  std::uint32_t source = 0;
  std::string bytes;   // With the header.
  int lost_count = 0;  // Of the packets directly before this one. Set by RtpSequencer.
};

// Restores the order of one track's packets, and marks the first packet after each gap.
class RtpSequencer {
 public:
  using TimePoint = std::chrono::steady_clock::time_point;

  // Also over TCP, because a server forwards the order of its own source.
  static constexpr std::chrono::milliseconds kReorderTimeout{100};
  // A number that is further from the expected one starts a new sequence, and counts as this many losses.
  static constexpr int kMaxDistance = 1024;

  void push_packet(RtpPacket packet, TimePoint now) {
    const auto distance = static_cast<std::int16_t>(packet.sequence_number - next_number_);
    if (source_ != packet.source || std::abs(distance) > kMaxDistance) {
      release_packets(TimePoint::max());
      packet.lost_count = std::exchange(source_, packet.source) ? kMaxDistance : 0;
      next_number_ = packet.sequence_number;
      held_packets_.emplace(next_number_, std::pair(std::move(packet), now));
    } else if (distance >= 0) {
      held_packets_.try_emplace(next_number_ + distance, std::move(packet), now);
    }
  }

  // At the end of the input, pass TimePoint::max().
  [[nodiscard]] std::optional<RtpPacket> pop_packet(TimePoint now) {
    release_packets(now);
    if (ready_packets_.empty()) {
      return std::nullopt;
    }
    RtpPacket packet = std::move(ready_packets_.front());
    ready_packets_.pop_front();
    return packet;
  }

 private:
  void release_packets(TimePoint now) {
    for (; !held_packets_.empty(); held_packets_.erase(held_packets_.begin())) {
      auto& [number, held] = *held_packets_.begin();
      auto& [packet, arrival_time] = held;
      if (number != next_number_ && now < arrival_time + kReorderTimeout) {
        return;
      }
      packet.lost_count += static_cast<int>(number - std::exchange(next_number_, number + 1));
      ready_packets_.push_back(std::move(packet));
    }
  }

  std::optional<std::uint32_t> source_;
  std::int64_t next_number_ = 0;  // It does not wrap.
  std::map<std::int64_t, std::pair<RtpPacket, TimePoint>> held_packets_;
  std::deque<RtpPacket> ready_packets_;
};

}  // namespace privacy_relay
