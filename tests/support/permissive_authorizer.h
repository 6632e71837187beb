#pragma once

#include "foundation/security/authorizer.h"

namespace privacy_relay {

// Permits every token except kDeniedToken.
class PermissiveAuthorizer : public Authorizer {
 public:
  static constexpr const char* kDeniedToken = "denied";

  [[nodiscard]] std::optional<std::string> find_denial(std::string_view token, Action /*action*/,
                                                       CreatorId /*creator*/) const override {
    return token == kDeniedToken ? std::optional<std::string>("the token is denied") : std::nullopt;
  }
};

}  // namespace privacy_relay
