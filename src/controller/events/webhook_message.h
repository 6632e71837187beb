// The body and the signature of a request, by the convention Standard Webhooks (standardwebhooks.com).
#pragma once

#include <filesystem>
#include <string>
#include <vector>

#include "controller/events/events.pb.h"

namespace privacy_relay::events {

struct WebhookMessage {
  std::string id;  // Equal for equal bodies.
  std::string body;
};

// Requires at least one event.
[[nodiscard]] WebhookMessage format_message(const std::vector<Event>& events);

// Returns the key of each "whsec_BASE64" in the file. Throws std::runtime_error if it has none, or anything
// else.
[[nodiscard]] std::vector<std::string> load_webhook_keys(const std::filesystem::path& path);

// Returns the header webhook-signature, with one signature for each key.
[[nodiscard]] std::string sign_message(const WebhookMessage& message, std::int64_t unix_seconds,
                                       const std::vector<std::string>& keys);

}  // namespace privacy_relay::events
