#include "controller/admission/ticket.h"

#include <fmt/format.h>
#include <openssl/crypto.h>

#include "foundation/security/hmac.h"

namespace privacy_relay::controller {

std::string sign_ticket(const wire::TicketContent& content, std::string_view key) {
  std::string ticket = content.SerializeAsString();
  ticket += compute_hmac(key, ticket);
  return ticket;
}

std::optional<wire::TicketContent> verify_ticket(std::string_view ticket, std::string_view key) {
  if (ticket.size() < kHmacBytes) {
    return std::nullopt;
  }
  const std::string_view body = ticket.substr(0, ticket.size() - kHmacBytes);
  const std::string expected = compute_hmac(key, body);
  wire::TicketContent content;
  if (CRYPTO_memcmp(expected.data(), ticket.substr(body.size()).data(), expected.size()) != 0 ||
      !content.ParseFromArray(body.data(), static_cast<int>(body.size()))) {
    return std::nullopt;
  }
  return content;
}

std::string derive_stream_token(Action action, StreamId stream, CreatorId creator, std::string_view key) {
  // Half of a signature, so that a stream token can never complete a ticket.
  return compute_hmac(key, fmt::format("stream token {} {} {}", to_integer(action), to_integer(stream),
                                       to_integer(creator)))
      .substr(0, kHmacBytes / 2);
}

}  // namespace privacy_relay::controller
