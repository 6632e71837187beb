#pragma once

#include <filesystem>
#include <optional>
#include <string>

#include "foundation/config/config.h"
#include "foundation/http/http_client.h"

namespace CLI {
class App;
}

namespace privacy_relay {

struct AdminFlags {
  std::filesystem::path config_path;
  std::string token;  // Empty issues one with the admin key of the key directory.
  bool prints_json = false;
};

// Adds --config, --token and --json. `flags` must outlive `command`.
void add_admin_flags(CLI::App& command, AdminFlags& flags);

[[nodiscard]] std::string get_admin_token(const AdminFlags& flags, const Config& config);

// A blocking client of the administration API.
class AdminClient {
 public:
  explicit AdminClient(const AdminFlags& flags);

  // Returns the body of the first successful response, starting with the leader. Throws std::runtime_error
  // with the cause if the request is refused or no controller can serve it.
  std::string send_request(const std::string& method, const std::string& target);
  // Sends the request to every controller, and returns the body of a successful response. Throws
  // std::runtime_error unless one succeeds, and a majority succeeds or answers 409.
  std::string broadcast_request(const std::string& method, const std::string& target);
  [[nodiscard]] HttpResult fetch_status(std::size_t controller_index);
  // Returns the index of the controller that leads the highest term.
  [[nodiscard]] std::optional<std::size_t> find_leader();

  [[nodiscard]] const Config& get_config() const { return config_; }
  [[nodiscard]] const std::string& get_token() const { return token_; }

 private:
  Config config_;
  std::string token_;
  BlockingHttpClient client_;
  std::optional<std::size_t> first_index_;
};

}  // namespace privacy_relay
