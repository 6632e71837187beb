#include "controller/admission/ticket.h"

#include <fmt/format.h>
#include <openssl/crypto.h>
#include <openssl/hmac.h>
#include <openssl/sha.h>

#include <array>
#include <stdexcept>

#include "foundation/base/types.h"

namespace privacy_relay::controller {
namespace {

using Signature = std::array<std::uint8_t, SHA256_DIGEST_LENGTH>;

Signature compute_signature(std::string_view content, std::string_view key) {
  Signature signature{};
  if (HMAC(EVP_sha256(), key.data(), static_cast<int>(key.size()), to_bytes(content).data(), content.size(),
           signature.data(), nullptr) == nullptr) {
    throw std::runtime_error("HMAC-SHA256 of a ticket failed");
  }
  return signature;
}

}  // namespace

std::string sign_ticket(const wire::TicketContent& content, std::string_view key) {
  std::string ticket = content.SerializeAsString();
  ticket += to_string_view(compute_signature(ticket, key));
  return ticket;
}

std::optional<wire::TicketContent> verify_ticket(std::string_view ticket, std::string_view key) {
  if (ticket.size() < sizeof(Signature)) {
    return std::nullopt;
  }
  const std::string_view body = ticket.substr(0, ticket.size() - sizeof(Signature));
  const Signature expected = compute_signature(body, key);
  wire::TicketContent content;
  if (CRYPTO_memcmp(expected.data(), ticket.substr(body.size()).data(), expected.size()) != 0 ||
      !content.ParseFromArray(body.data(), static_cast<int>(body.size()))) {
    return std::nullopt;
  }
  return content;
}

std::string derive_stream_token(Action action, StreamId stream, CreatorId creator, std::string_view key) {
  // Half of a signature, so that a stream token can never complete a ticket.
  const Signature signature = compute_signature(
      fmt::format("stream token {} {} {}", to_integer(action), to_integer(stream), to_integer(creator)), key);
  return std::string(to_string_view(signature).substr(0, signature.size() / 2));
}

}  // namespace privacy_relay::controller
