// Client tokens: HS256 JWTs with the claims sub (creator ID in decimal, or "*"), action and exp.
#pragma once

#include <chrono>
#include <filesystem>
#include <map>
#include <mutex>
#include <optional>
#include <string>
#include <vector>

#include "foundation/security/authorizer.h"

namespace privacy_relay {

// Issues and checks tokens. Thread-safe.
class TokenAuthority : public Authorizer {
 public:
  // Loads the keys of `actions`; every other action is denied. A relay passes {kPublish, kSubscribe}.
  // Throws std::runtime_error if a key file is missing or invalid.
  explicit TokenAuthority(std::filesystem::path key_directory,
                          const std::vector<Action>& actions = {Action::kPublish, Action::kSubscribe,
                                                                Action::kFace, Action::kAdmin,
                                                                Action::kBackend});

  // Reads the key files again. If one is invalid it throws std::runtime_error, and the previous keys stay in
  // use.
  void reload_keys();

  // A `creator` of nullopt is the subject "*": required for kAdmin, allowed for kSubscribe and kBackend.
  // Throws std::invalid_argument for any other combination, or if the key of `action` is not loaded.
  [[nodiscard]] std::string issue_token(Action action, std::optional<CreatorId> creator,
                                        std::chrono::seconds lifetime = std::chrono::hours(1)) const;

  // Returns the token with the header and the claims of `content`, which it does not check. Requires the key
  // of `action`.
  [[nodiscard]] std::string append_signature(Action action, const std::string& content) const;

  [[nodiscard]] std::optional<std::string> find_denial(std::string_view token, Action action,
                                                       CreatorId creator) const override;

 private:
  [[nodiscard]] std::optional<std::string> find_key(Action action) const;

  std::filesystem::path key_directory_;
  std::vector<Action> actions_;
  mutable std::mutex mutex_;
  std::map<Action, std::string> keys_;
};

// Accepts a decimal integer below 2^63 and nothing else.
[[nodiscard]] std::optional<CreatorId> parse_creator_id(std::string_view text);

}  // namespace privacy_relay
