// Several publishers' connections to one relay as substreams of one shared connection
// (docs/reference/protocol.md).
#pragma once

#include <absl/container/inlined_vector.h>

#include <stdexcept>

#include "protocol/codec.h"

namespace privacy_relay {

// At 3 Mbit/s each, they fill a third of the relay's read buffer in one coalescing interval.
inline constexpr std::size_t kMaxSubstreamsPerConnection = 64;

// The body of SubstreamOpen, SubstreamCredit and SubstreamClose.
struct SubstreamControlHeader {
  std::uint32_t substream_id = 0;
  std::uint32_t credit_bytes = 0;  // Only in a SubstreamCredit.
};

// Followed by the body of a message of `type`.
struct SubstreamMessageHeader {
  std::uint32_t substream_id = 0;
  MessageType type{};
  std::uint16_t reserved = 0;
};

// The credit that a message consumes. The constant bounds the number of small messages.
[[nodiscard]] constexpr std::size_t get_credit_cost(std::size_t body_bytes) {
  return body_bytes + 256;
}

inline void send_on_substream(Connection& connection, std::uint32_t substream_id, MessageType type,
                              ByteView head, const Buffer& payload) {
  const SubstreamMessageHeader header{substream_id, type};
  absl::InlinedVector<std::uint8_t, 64> joined(sizeof(header) + head.size());
  std::memcpy(joined.data(), &header, sizeof(header));
  std::copy(head.begin(), head.end(), joined.begin() + sizeof(header));
  connection.send(MessageType::kSubstreamMessage, {joined.data(), joined.size()}, payload);
}

// What both ends of a substream have in common. Each end overrides the optional methods that its side of a
// publisher's connection calls; the others throw std::logic_error.
class Substream : public Connection {
 public:
  void set_handler(ConnectionHandler& handler) final { handler_ = &handler; }
  void request_drain_notification() final { throw_unsupported("request_drain_notification"); }
  void limit_retransmission(Duration /*timeout*/) override { throw_unsupported("limit_retransmission"); }
  void set_delivery_deadline(TimePoint /*deadline*/) override { throw_unsupported("set_delivery_deadline"); }
  void set_reading_enabled(bool /*is_enabled*/) override { throw_unsupported("set_reading_enabled"); }
  void set_max_message_bytes(std::size_t /*byte_count*/) override {
    throw_unsupported("set_max_message_bytes");
  }
  [[nodiscard]] std::string bind_failure_domain(const std::string& /*declared_domain*/) final {
    throw_unsupported("bind_failure_domain");
  }

 protected:
  [[nodiscard]] ConnectionHandler& get_handler() const { return *handler_; }

 private:
  [[noreturn]] static void throw_unsupported(const std::string& method_name) {
    throw std::logic_error(method_name + "() is not supported by this end of a substream");
  }

  ConnectionHandler* handler_ = nullptr;
};

}  // namespace privacy_relay
