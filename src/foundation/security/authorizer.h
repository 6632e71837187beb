#pragma once

#include <optional>
#include <string>
#include <string_view>

#include "foundation/base/types.h"

namespace privacy_relay {

// A token for kBackend also permits kFace, and has the same key.
enum class Action : std::uint8_t { kPublish, kSubscribe, kFace, kAdmin, kBackend };

// The denial of a token that is valid in every other respect.
inline constexpr std::string_view kExpiredTokenDenial = "the token has expired";

// Whether a token with this result of find_denial() selects the client's quota. Any other token is arbitrary
// text.
[[nodiscard]] inline bool identifies_client(const std::optional<std::string>& denial) {
  return !denial || *denial == kExpiredTokenDenial;
}

// Checks client tokens. An interface because expiry needs the wall clock, which the simulator lacks.
class Authorizer {
 public:
  virtual ~Authorizer() = default;
  // Returns nullopt if `token` permits `action` on `creator`, or else the cause of the denial.
  // `creator` is ignored for kAdmin. Thread-safe.
  [[nodiscard]] virtual std::optional<std::string> find_denial(std::string_view token, Action action,
                                                               CreatorId creator) const = 0;
};

}  // namespace privacy_relay
