#pragma once

#include <optional>
#include <string>
#include <string_view>

#include "controller/records.pb.h"
#include "foundation/security/authorizer.h"

namespace privacy_relay::controller {

// A ticket proves to any later leader that a stream was admitted: its content followed by an HMAC-SHA256.
[[nodiscard]] std::string sign_ticket(const wire::TicketContent& content, std::string_view key);

// Returns nullopt unless `ticket` was signed with `key`.
[[nodiscard]] std::optional<wire::TicketContent> verify_ticket(std::string_view ticket, std::string_view key);

// See protocol/stream_token.h. Every leader derives the same token.
[[nodiscard]] std::string derive_stream_token(Action action, StreamId stream, CreatorId creator,
                                              std::string_view key);

}  // namespace privacy_relay::controller
